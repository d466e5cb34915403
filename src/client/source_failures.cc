#include "client/source_failures.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace rangewell::client {
namespace {

using transfer::FetchResult;

// After every holder has failed, the placement is looked up again this many times (about 130 ms in all).
constexpr int kMostRefreshes = 7;
constexpr int kMostRefreshesToFailFast = 2;

}  // namespace

void SourceFailures::Note(const std::string& node, const FetchResult& result) {
  by_node_[node] = result.outcome;
  std::string what = result.error;
  if (result.outcome == FetchResult::kLacks) what = "it no longer holds the object";
  if (result.outcome == FetchResult::kSilent) what = "it does not answer";
  if (result.outcome == FetchResult::kCorrupt) what = "its bytes failed their checksums";
  last_error_ = node + ": " + what;
}

void SourceFailures::NoteJammed(const std::string& node) {
  Note(node, {.outcome = FetchResult::kSilent});
  ++jammed_;
}

bool SourceFailures::Any(FetchResult::Outcome how) const {
  return std::ranges::any_of(by_node_, [&](const auto& failure) { return failure.second == how; });
}

Result<SourceFailures::Retry> SourceFailures::StartOver(const Placement& placement, bool fail_fast) {
  if (Any(FetchResult::kDenied))
    return Status(Code::kDenied, "a holder denied the read (" + last_error_ + ")");
  if (Any(FetchResult::kBusy)) return Status(Code::kBusy, "its holders are too busy to answer in time");
  bool all_corrupt =
      !placement.more_holders && std::ranges::all_of(placement.sources, [&](const Source& source) {
        return source.relay || by_node_.at(source.address) == FetchResult::kCorrupt;
      });
  // The placement may be from before a repair, so it is looked up once more first.
  if (all_corrupt && std::exchange(were_all_corrupt_, true))
    return Status(Code::kCorrupt, "every replica failed its checksums");

  // A node that was silent may only be slow, so it is tried again, with more patience, until the deadline.
  // Meanwhile a damaged replica may be rebuilt on the same node, so those are tried again too.
  bool silent = Any(FetchResult::kSilent);
  if (!silent && refreshes_++ == (fail_fast ? kMostRefreshesToFailFast : kMostRefreshes)) {
    return Status(Code::kUnavailable, "none of its holders can be read (" + last_error_ + ")");
  }
  // A node that was waited for, and is not jammed, may answer the next time, so another's jam is not sat out.
  const int jammed = std::exchange(jammed_, 0);
  const bool waited = std::ranges::count(by_node_ | std::views::values, FetchResult::kSilent) > jammed;
  std::erase_if(by_node_,
                [silent](const auto& failure) { return silent || failure.second != FetchResult::kCorrupt; });
  return Retry{.at_once = jammed == 0 && (silent || refreshes_ == 1),
               .after_silence = silent,
               .after_jam = jammed > 0 && !waited};
}

}  // namespace rangewell::client
