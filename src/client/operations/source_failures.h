// Which sources have failed one read and how, and whether it is worth going on once they all have.
#pragma once

#include <map>
#include <string>

#include "client/lookup/placement_cache.h"
#include "rangewell/status.h"
#include "transfer/jobs/fetch.h"

namespace rangewell::client {

inline Status Corrupt() { return {Code::kCorrupt, "every replica failed its checksums"}; }

class SourceFailures {
 public:
  void Note(const std::string& node, const transfer::FetchResult& result);
  // Bytes that fail their check may have been damaged on the way. Only the node can tell, when it looks
  // itself.
  void NoteRecheck(const std::string& node, bool damaged);
  // A read gives up only on sources that fail it without getting it any further.
  void NoteProgress();
  bool RulesOut(const std::string& node) const { return by_node_.contains(node); }
  void Clear() { by_node_.clear(), rechecks_.clear(); }

  // Lets in the sources that only sent the read elsewhere, and says whether there were any.
  bool ForgetRedirections();
  // Lets in every source that may have recovered, for a read that is waiting at a silent one. Meanwhile a
  // damaged replica may even have been rebuilt on the same node.
  void ForgetAllButDenials();

  // For when all of its sources are ruled out. Lets them in again, to be tried after a new lookup, or
  // says why the read fails.
  Status StartOver(const Placement& placement, bool fail_fast, Time now, Time deadline);
  bool AwaitsRecheck() const;
  // Whether the placement lists every holder that there can be, and each has found its replica damaged.
  bool AllDamaged(const Placement& placement, Time now) const;
  int refreshes() const { return refreshes_; }

 private:
  enum class Recheck { kAwaited, kNothingFound, kDamaged };

  bool Any(transfer::FetchResult::Outcome how) const;

  std::map<std::string, transfer::FetchResult::Outcome> by_node_;
  std::string last_error_;
  int refreshes_ = 0;
  Time failing_since_ = kNever;
  bool lease_is_coming_ = true;              // Until a server knows that it is not.
  std::map<std::string, Recheck> rechecks_;  // Of those whose bytes have failed a check.
};

}  // namespace rangewell::client
