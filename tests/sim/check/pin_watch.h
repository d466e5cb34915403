// Once a pin has been acknowledged, some node has the object pinned until its time is over, and no node that
// has it pinned evicts or sheds it. Only the failure of such a node, or a put that has no other room, ends
// that.
#pragma once

#include <map>
#include <set>

#include "check/history.h"

namespace rangewell::sim {

class PinWatch {
 public:
  PinWatch(Pool& pool, History& history, Violations& violations)
      : pool_(pool), history_(history), violations_(violations) {}

  void Started(const Call& call);
  void Ended(const Call& call);
  void Observe(Program& node, const node::ReplicaEvent& event);  // It looks inside no node.
  void Killed(Program& node);
  void Refresh();

  uint64_t watched() const { return watched_; }

 private:
  struct Pinned {
    const Call* call = nullptr;
    const Tenure* tenure = nullptr;
    Instant until{};
    std::set<Program*> carriers = {};
    Instant carrier_failed = -kForever;
    const Program* given_up_by = nullptr;
  };

  bool IsOver(Pinned& pin);

  Pool& pool_;
  History& history_;
  Violations& violations_;
  std::map<Version, Pinned> pins_;
  std::map<std::string, std::vector<const Call*>> unpins_;
  std::map<const Program*, uint64_t> broken_seen_;
  Instant last_excuse_ = -kForever;  // A node was killed, or ended a pin for a put.
  uint64_t watched_ = 0;
};

}  // namespace rangewell::sim
