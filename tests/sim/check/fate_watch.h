// A miss may say that its reason is unknown. Any other reason must have befallen the key's latest version.
#pragma once

#include <map>
#include <set>

#include "check/absences.h"
#include "check/history.h"

namespace rangewell::sim {

class FateWatch {
 public:
  FateWatch(Pool& pool, History& history, Absences& absences, Violations& violations)
      : pool_(pool), history_(history), absences_(absences), violations_(violations) {}

  void Observe(Program& node, const node::ReplicaEvent& event);
  // A put may take effect on its other holders though this one dies before it publishes.
  void Sealed(Program& node, const Version& version) { stories_[version].holders.insert(&node); }
  void Killed(const Program& node) { killed_at_[&node] = pool_.now(); }
  void Ended(const Call& call);

 private:
  struct Story {
    std::set<Program*> holders;  // At any time.
    bool evicted = false;
    bool failed = false;
  };

  bool Befell(MissReason reason, const Tenure& tenure);

  Pool& pool_;
  History& history_;
  Absences& absences_;
  Violations& violations_;
  std::map<Version, Story> stories_;
  std::map<const Program*, Instant> killed_at_;
};

}  // namespace rangewell::sim
