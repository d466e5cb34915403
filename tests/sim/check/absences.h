// Which nodes an owner could fairly have found silent, and for how long.
#pragma once

#include <map>
#include <optional>

#include "pool.h"

namespace rangewell::sim {

class Absences {
 public:
  explicit Absences(Pool& pool) : pool_(pool) {}

  // To be called several times a second.
  void Observe();

  bool LongAwaySince(const Program& node, Instant since) { return nodes_[node.id()].last_long_away >= since; }

  // If the node has just been paused, or cut off from `meta`, for long enough to have its replicas rebuilt:
  // when that began. A meta server that is itself paused or cut off from everyone makes no node silent.
  std::optional<Instant> SilenceTowards(const Program& node, const Program& meta);

  // How many failure domains have a node that every meta server must have known ever since then.
  size_t DomainsInTouchSince(Instant since);

 private:
  struct Spell {
    Instant began = -kForever;
    Instant last_seen = -kForever;
  };
  struct Trouble {
    std::map<int, Spell> silences;  // By meta server.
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
