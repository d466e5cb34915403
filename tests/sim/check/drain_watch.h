// Holds a drain's success against what its node really held.
//
// The answer takes time to travel, and somebody else may cancel the drain meanwhile. So the node must have
// been draining and empty at some instant of the call, and must still be empty unless that drain has ended.
#pragma once

#include <optional>

#include "pool.h"

namespace rangewell::sim {

class DrainWatch {
 public:
  explicit DrainWatch(const Program& node) : node_(node), run_(node.process) {}

  // To be called after every event.
  void Observe() {
    if (run_->alive() && store().draining() && empty()) emptied_by_ = store().drains_begun();
  }

  bool MaySucceed() {
    if (!run_->alive()) return true;
    Observe();
    return emptied_by_ && (empty() || !store().draining() || store().drains_begun() != *emptied_by_);
  }

 private:
  node::Store& store() const { return node_.node->store(); }
  bool empty() const { return node_.node->stats().replicas + node_.node->stats().unpublished == 0; }

  const Program& node_;
  const Process* run_;
  std::optional<uint64_t> emptied_by_;  // The number of the drain.
};

}  // namespace rangewell::sim
