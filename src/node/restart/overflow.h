// Takes kept replicas that do not fit a node's memory to its drives, before the node serves.
//
// They pass through the arena a few at a time, while it is still empty. So the node never needs much more
// memory than its predecessor left. See journal/bugs/less-memory-lost-last-copies.md.
#pragma once

#include <functional>

#include "node/store.h"

namespace rangewell::node {

class Overflow {
 public:
  struct Hooks {
    std::function<void()> recover = [] {};  // Has the drives scanned, if the store has any.
    std::function<void()> pause = [] {};    // Lets them work for about a millisecond.
  };

  // It returns once the store lists what its drives have, or they have stalled.
  Overflow(Store& store, Hooks hooks);

  // Waits until the arena has room for an object on its way out. False if the drives will not take it. Only a
  // last copy may overwrite what they have.
  bool AwaitRoom(uint64_t size, bool last_copy);
  // All that was sent to the drives has then left memory, saved or evicted.
  void Finish() { AwaitAtMost(0); }

 private:
  void AwaitScans();
  void AwaitAtMost(uint64_t bytes);

  Store& store_;
  const Hooks hooks_;
  bool drives_work_ = false;
};

}  // namespace rangewell::node
