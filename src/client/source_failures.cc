#include "client/source_failures.h"

#include <algorithm>
#include <utility>

namespace rangewell::client {
namespace {

using transfer::FetchResult;

// After every holder has failed, the placement is looked up again this many times (about 130 ms in all).
constexpr int kMostRefreshes = 7;
constexpr int kMostRefreshesToFailFast = 2;

Status Corrupt() { return {Code::kCorrupt, "every replica failed its checksums"}; }

}  // namespace

void SourceFailures::Note(const std::string& node, const FetchResult& result) {
  by_node_[node] = result.outcome;
  std::string what = result.error;
  if (result.outcome == FetchResult::kLacks) what = "it no longer holds the object";
  if (result.outcome == FetchResult::kCorrupt) what = "its bytes failed their checksums";
  if (result.outcome == FetchResult::kCorrupt) damaged_.insert(node);
  last_error_ = node + ": " + what;
}

void SourceFailures::NoteProgress() {
  refreshes_ = 0;
  damaged_.clear();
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

Status SourceFailures::StartOver(const Placement& placement, bool fail_fast) {
  if (Any(FetchResult::kDenied))
    return Status(Code::kDenied, "a holder denied the read (" + last_error_ + ")");
  if (Any(FetchResult::kBusy)) return Status(Code::kBusy, "its holders are too busy to answer in time");
  if (refreshes_++ == (fail_fast ? kMostRefreshesToFailFast : kMostRefreshes)) {
    const bool all_damaged =
        !placement.more_holders && std::ranges::all_of(placement.sources, [&](const Source& source) {
          return source.relay || damaged_.contains(source.address);
        });
    return all_damaged ? Corrupt()
                       : Status(Code::kUnavailable, "none of its holders can be read (" + last_error_ + ")");
  }
  by_node_.clear();  // Even those whose bytes were damaged, since that may have happened on the way.
  return {};
}

Status SourceFailures::Explain(Status lookup) const {
  return lookup.code() == Code::kMiss && !damaged_.empty() ? Corrupt() : std::move(lookup);
}

}  // namespace rangewell::client
