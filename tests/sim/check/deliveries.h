// What meta servers have read from nodes, and when it was written. This says whether a server could have
// known of an event at a node, without relying on what either of them believes.
#pragma once

#include <map>
#include <vector>

#include "pool.h"

namespace rangewell::sim {

class Deliveries {
 public:
  explicit Deliveries(Pool& pool);

  // When `meta` first read the whole of a write that `node` made at `since` or later, or kForever.
  Instant FirstHeard(int meta, const Program& node, Instant since);

 private:
  struct Delivery {
    Instant written, read;
  };

  std::map<std::pair<int, int>, std::vector<Delivery>> to_metas_;  // By node and meta server, as read.
};

}  // namespace rangewell::sim
