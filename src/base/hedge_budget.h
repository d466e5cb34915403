// Hedges are earned by successes. A hedge gives up on a server that is only late, and asks another. That is
// the quick way round one server's fault, but when all are late it adds to the load that makes them so.
// See journal/budgets.md.
#pragma once

#include <algorithm>

namespace rangewell {

class HedgeBudget {
 public:
  // A request was answered with no hedge.
  void Earn() { credit_ = std::min(credit_ + 1, kMostSaved * kSuccessesPerHedge); }

  // Pays for a hedge, if it can.
  bool Spend() {
    if (credit_ < kSuccessesPerHedge) return false;
    credit_ -= kSuccessesPerHedge;
    return true;
  }

 private:
  static constexpr int kSuccessesPerHedge = 20;
  static constexpr int kMostSaved = 8;  // For as many servers that fail together.

  int credit_ = kMostSaved * kSuccessesPerHedge;
};

}  // namespace rangewell
