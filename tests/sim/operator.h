// An operator who is on call for a pool that halts, or whose nodes stay out.
//
// They know the truth. So they keep an unproved node's replicas only if none has been removed or replaced,
// and otherwise drop them. No wrong answer is excused by what they do, and no loss but the one they order.
#pragma once

#include "check/truth.h"

namespace rangewell::sim {

class Operator {
 public:
  Operator(Pool& pool, Truth& truth) : pool_(pool), truth_(truth) {}

  // From now on they look every few seconds. If `patient`, they often wait for missing nodes.
  void Attend(bool patient);
  bool IsNeeded() const;

  // One run of `rangewell recover --yes`. `done` is given its plan, or why that was not carried out.
  void Recover(meta::RecoveryOptions::Unproved order, std::vector<std::string> only, bool operators_word,
               const std::function<void(Result<meta::RecoveryPlan>)>& done);

  uint64_t recoveries() const { return recoveries_; }
  uint64_t orders() const { return orders_; }

  LedgerService* old_ledger = nullptr;  // `recover` can reach it.

 private:
  void LookSoon();
  void Choose(const meta::RecoveryPlan& plan);
  bool HasOnlyCurrentVersions(Program& node);

  Pool& pool_;
  Truth& truth_;
  bool attending_ = false;
  bool patient_ = false;
  uint64_t recoveries_ = 0;
  uint64_t orders_ = 0;
};

}  // namespace rangewell::sim
