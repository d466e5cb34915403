// What nodes and meta servers have read from each other, and when it was written. This says whether one of
// them could have known of an event at another, without relying on what either of them believes.
#pragma once

#include <map>
#include <vector>

#include "pool.h"

namespace rangewell::sim {

class Deliveries {
 public:
  struct Write {
    int writer = 0;
    Instant when{};
  };

  explicit Deliveries(Pool& pool);

  // The write that a node is acting on: the one in which its latest read from a meta server began.
  Write LatestReadBy(const Program& node) { return latest_[node.id()]; }

  // When `meta` first read the whole of a write that `node` made at `since` or later, or kForever.
  Instant FirstHeard(int meta, const Program& node, Instant since);

 private:
  struct Delivery {
    Instant written, read;
  };

  std::map<int, Write> latest_;                                    // By node.
  std::map<std::pair<int, int>, std::vector<Delivery>> to_metas_;  // By node and meta server, as read.
};

}  // namespace rangewell::sim
