// Finds the versions that are read most, in fixed space and time (Metwally's Space-Saving algorithm).
#pragma once

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "rangewell/types.h"

namespace rangewell::node {

// A version that draws over a sixteenth of the reads is sure to be found. No count is ever too high.
class HeavyHitters {
 public:
  struct Count {
    Version version;
    uint64_t reads = 0;
  };

  void Add(const Version& version) {
    Slot* lightest = &slots_.front();
    for (Slot& slot : slots_) {
      if (slot.count.version == version) {
        ++slot.count.reads;
        ++slot.weight;
        return;
      }
      if (slot.weight < lightest->weight) lightest = &slot;
    }
    *lightest = {{version, 1}, lightest->weight + 1};
  }

  // The most read first. Counting then starts afresh.
  std::vector<Count> Take(size_t most) {
    std::vector<Count> counts;
    for (const Slot& slot : std::exchange(slots_, {})) {
      if (slot.weight > 0) counts.push_back(slot.count);
    }
    std::ranges::sort(counts, [](const Count& a, const Count& b) { return a.reads > b.reads; });
    counts.resize(std::min(most, counts.size()));
    return counts;
  }

 private:
  struct Slot {
    Count count;
    uint64_t weight = 0;  // Includes the reads of the versions that had the slot before.
  };
  std::array<Slot, 16> slots_;
};

}  // namespace rangewell::node
