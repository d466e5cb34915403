// Which nodes an owner could fairly have found silent for a whole lease.
#pragma once

#include <map>

#include "pool.h"

namespace rangewell::sim {

class Absences {
 public:
  explicit Absences(Pool& pool) : pool_(pool) {}

  // To be called several times a second.
  void Observe();

  bool LongAwaySince(const Program& node, Instant since) { return nodes_[node.id()].last_long_away >= since; }

  // How many failure domains have a node that every meta server must have known ever since then.
  size_t DomainsInTouchSince(Instant since);

 private:
  struct Trouble {
    Instant last_out_of_touch = -kForever;
    Instant began = -kForever;
    Instant last_seen = -kForever;
    Instant last_long_away = -kForever;
  };

  bool InTrouble(const Program& node);

  Pool& pool_;
  std::map<int, Trouble> nodes_;
};

}  // namespace rangewell::sim
