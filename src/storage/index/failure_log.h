// The complete replicas that have lately gone in any other way than to make room. An owner takes any other
// replica that a node should have, and lacks, for evicted.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <vector>

#include "storage/index/replica.h"

namespace rangewell::storage {

// Its user has a lock around it.
class FailureLog {
 public:
  static constexpr size_t kRemembered = 1024;  // Of those that were damaged, and of the rest.

  // What a drain has moved counts as damaged too: other holders' disks go on naming this node.
  void Add(Holding failure, bool damaged);
  void Forget(const Version& version);  // It is here again.
  bool WasDroppedAt(Stage stage, const Version& version) const;
  std::vector<Holding> List() const;
  // The latest epoch in which a damaged replica was put that is no longer listed, or 0.
  uint64_t forgotten_epoch() const { return forgotten_epoch_; }

 private:
  // Apart, so that a steady flow of removes does not push out the few that were damaged.
  std::deque<Holding> dropped_;
  std::deque<Holding> damaged_;
  absl::btree_map<Version, uint32_t> counts_;  // Of the entries in both.
  uint64_t forgotten_epoch_ = 0;
};

}  // namespace rangewell::storage
