#include "ledger/padded.h"

#include <algorithm>
#include <utility>

namespace rangewell::ledger {
namespace {

constexpr size_t kMostPadding = 10'000;  // More than a jumbo frame.
constexpr size_t kOverheadPerCell = 100;

size_t SizeOf(const Transaction& transaction) {
  size_t bytes = 0;
  for (const auto* cells : {&transaction.guards, &transaction.writes}) {
    for (const Cell& cell : *cells)
      bytes += kOverheadPerCell + cell.key.size() + (cell.value ? cell.value->size() : 0);
  }
  return bytes;
}

}  // namespace

// The padding is a guard that always holds, so nothing of it is stored.
void PaddedLedger::Apply(Transaction transaction, Duration timeout, std::function<void(Commit)> done) {
  const size_t own = std::min(SizeOf(transaction), kMostPadding);
  const size_t padding = own < padding_ && transaction.guards.size() < kMaxCells ? padding_ : 0;
  if (padding > 0) transaction.guards.push_back({"rangewell/padding/" + std::string(padding, '.')});
  auto ended = [this, own, padding, done = std::move(done)](Commit commit) {
    if (commit.outcome == Outcome::kUnknown && !commit.too_large) {
      padding_ = std::max(padding_, own);
    } else if (std::max(own, padding) >= padding_) {
      padding_ = 0;
    }
    done(commit);
  };
  ledger_.Apply(std::move(transaction), timeout, lifetime_.Guard(std::move(ended)));
}

}  // namespace rangewell::ledger
