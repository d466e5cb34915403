// The ids of the reads that a node has lately admitted. A read arrives as several requests, on any of the
// node's threads, and this is how the node takes it for one member of a crowd.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace rangewell::node {

// Safe to use from any thread. Ids are random, and one may push another out, which is then counted a second
// time.
class RecentReads {
 public:
  // A request without an id is a read by itself.
  bool Contains(uint64_t id) const {
    return id != 0 && slots_[id % kSlots].load(std::memory_order_relaxed) == id;
  }
  void Add(uint64_t id) { slots_[id % kSlots].store(id, std::memory_order_relaxed); }

 private:
  static constexpr size_t kSlots = 2048;

  std::array<std::atomic<uint64_t>, kSlots> slots_{};
};

}  // namespace rangewell::node
