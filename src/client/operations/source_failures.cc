#include "client/operations/source_failures.h"

#include <algorithm>
#include <utility>

#include "client/lookup/late_news.h"

namespace rangewell::client {
namespace {

using transfer::FetchResult;

// After every holder has failed, the placement is looked up again this many times (about 130 ms in all).
constexpr int kMaxRefreshes = 7;
constexpr int kMaxRefreshesToFailFast = 2;

}  // namespace

void SourceFailures::Note(const std::string& node, const FetchResult& result) {
  by_node_[node] = result.outcome;
  std::string what = result.error;
  if (result.outcome == FetchResult::kLacks) what = "it no longer holds the object";
  if (result.outcome == FetchResult::kCorrupt) what = "its bytes failed their checksums";
  if (result.outcome == FetchResult::kCorrupt) rechecks_.try_emplace(node, Recheck::kAwaited);
  last_error_ = node + ": " + what;
}

// A node drops a damaged replica, so it finds nothing when it is asked again.
void SourceFailures::NoteRecheck(const std::string& node, bool damaged) {
  Recheck& recheck = rechecks_[node];
  if (recheck != Recheck::kDamaged) recheck = damaged ? Recheck::kDamaged : Recheck::kNothingFound;
}

void SourceFailures::NoteProgress() {
  refreshes_ = 0;
  // Those replicas may have been rebuilt since.
  std::erase_if(rechecks_, [](const auto& recheck) { return recheck.second == Recheck::kDamaged; });
}

bool SourceFailures::ForgetRedirections() {
  return std::erase_if(by_node_, [](const auto& failure) {
           return failure.second == FetchResult::kCrowded || failure.second == FetchResult::kLoaded;
         }) > 0;
}

void SourceFailures::ForgetAllButDenials() {
  std::erase_if(by_node_, [](const auto& failure) { return failure.second != FetchResult::kDenied; });
}

bool SourceFailures::Any(FetchResult::Outcome how) const {
  return std::ranges::any_of(by_node_, [&](const auto& failure) { return failure.second == how; });
}

Status SourceFailures::StartOver(const Placement& placement, bool fail_fast, Time now, Time deadline) {
  // A cached placement may name an address that has since gone to another pool's node.
  if (Any(FetchResult::kDenied) && refreshes_ > 0)
    return Status(Code::kDenied, "a holder denied the read (" + last_error_ + ")");
  if (Any(FetchResult::kBusy)) return Status(Code::kBusy, "its holders are too busy to answer in time");
  // Its owner will hear of that, and then say "miss" or name another holder. And it grants a lease
  // to a holder that it hears, as soon as that has listed what it holds.
  if (placement.latest) lease_is_coming_ = !placement.holders_down || placement.holder_restarting;
  if (placement.without_ledger) lease_is_coming_ = false;
  const bool all_lack_it = rechecks_.empty() && std::ranges::all_of(by_node_, [&](const auto& failure) {
                             return failure.second == FetchResult::kLacks ||
                                    (failure.second == FetchResult::kNoLease && lease_is_coming_);
                           });
  if (refreshes_ == 0) failing_since_ = now;
  const bool may_be_restarting = placement.holder_restarting ||
                                 (Any(FetchResult::kBroken) && !placement.holders_down &&
                                  !placement.without_ledger && AwaitsLateNews(failing_since_, now, deadline));
  const bool waits = AwaitsRecheck() || ((all_lack_it || may_be_restarting) && !fail_fast);
  if (refreshes_++ >= (fail_fast ? kMaxRefreshesToFailFast : kMaxRefreshes) && !waits) {
    if (AllDamaged(placement, now)) return Corrupt();
    return {Code::kUnavailable, "none of its holders can be read (" + last_error_ + ")"};
  }
  by_node_.clear();  // Even those whose bytes were damaged, since that may have happened on the way.
  return {};
}

bool SourceFailures::AwaitsRecheck() const {
  return std::ranges::any_of(rechecks_,
                             [](const auto& recheck) { return recheck.second == Recheck::kAwaited; });
}

// Since an old placement was granted, another holder may have come and been given up for silent.
bool SourceFailures::AllDamaged(const Placement& placement, Time now) const {
  if (placement.more_holders || !placement.IsRecent(now)) return false;
  return std::ranges::all_of(placement.Holders(), [&](const std::string& holder) {
    const auto recheck = rechecks_.find(holder);
    return recheck != rechecks_.end() && recheck->second == Recheck::kDamaged;
  });
}

}  // namespace rangewell::client
