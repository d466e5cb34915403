// Which sources have failed one read and how, and whether it is worth going on once they all have.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/placement_cache.h"
#include "rangewell/status.h"
#include "transfer/fetch.h"

namespace rangewell::client {

class SourceFailures {
 public:
  struct Retry {
    bool at_once = false;
    bool after_silence = false;  // The same placement may yet do.
    bool after_jam = false;
  };

  void Note(const std::string& node, const transfer::FetchResult& result);
  void NoteJammed(const std::string& node);  // It counts as silent without being asked.
  bool RulesOut(const std::string& node) const { return by_node_.contains(node); }
  void Clear() {
    by_node_.clear();
    jammed_ = 0;
  }

  // For when all of its sources are ruled out. Lets in those that may be tried again, or says why the read
  // fails.
  Result<Retry> StartOver(const Placement& placement, bool fail_fast);

 private:
  bool Any(transfer::FetchResult::Outcome how) const;

  std::map<std::string, transfer::FetchResult::Outcome> by_node_;
  std::string last_error_;
  int refreshes_ = 0;
  bool were_all_corrupt_ = false;
  int jammed_ = 0;  // How many of `by_node_` were not even asked.
};

}  // namespace rangewell::client
