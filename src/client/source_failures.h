// Which sources have failed one read and how, and whether it is worth going on once they all have.
#pragma once

#include <map>
#include <set>
#include <string>

#include "client/placement_cache.h"
#include "rangewell/status.h"
#include "transfer/fetch.h"

namespace rangewell::client {

class SourceFailures {
 public:
  void Note(const std::string& node, const transfer::FetchResult& result);
  // A read gives up only on sources that fail it without getting it any further.
  void NoteProgress();
  bool RulesOut(const std::string& node) const { return by_node_.contains(node); }
  void Clear() { by_node_.clear(), damaged_.clear(); }

  // Lets in the sources that only sent the read elsewhere, and says whether there were any.
  bool ForgetRedirections();
  // Lets in every source that may have recovered, for a read that is waiting at a silent one. Meanwhile a
  // damaged replica may even have been rebuilt on the same node.
  void ForgetAllButDenials();

  // For when all of its sources are ruled out. Lets them in again, to be tried after a new lookup, or
  // says why the read fails.
  Status StartOver(const Placement& placement, bool fail_fast);
  // A miss that comes of the damage which this read has met is reported as that.
  Status Explain(Status lookup) const;
  int refreshes() const { return refreshes_; }

 private:
  bool Any(transfer::FetchResult::Outcome how) const;

  std::map<std::string, transfer::FetchResult::Outcome> by_node_;
  std::string last_error_;
  int refreshes_ = 0;
  std::set<std::string> damaged_;  // Those whose bytes have failed a check since the read last got further.
};

}  // namespace rangewell::client
