// Follows every replica from the inside of its node, and checks that spares never rely on each other.
#pragma once

#include <map>
#include <set>

#include "check/violations.h"
#include "pool.h"

namespace rangewell::sim {

class ReplicaWatch {
 public:
  explicit ReplicaWatch(Violations& violations) : violations_(violations) {}

  // A version may have spares if the pool sheds, and its put left the number of replicas to the pool.
  void Committed(const Version& version, bool may_have_spares) {
    versions_[version].may_have_spares = may_have_spares;
  }
  void Observe(Program& node, const node::ReplicaEvent& event);
  void Killed(Program& node);

  // Few runs fill their nodes, so this looks for spares that it would be wrong to shed, as if they did.
  void CheckSpares(const std::string& key, const Version& version);

  bool OnlySparesLeft(const Version& version);
  // Whether the node has ever evicted the version, or found it damaged.
  bool GaveUp(const Program& node, const Version& version) {
    return versions_[version].given_up_by.contains(node.id());
  }
  bool Evicted(const Version& version) { return versions_[version].evicted; }

 private:
  struct Replicas {
    std::map<int, Program*> holders;
    std::set<int> given_up_by;
    bool may_have_spares = true;  // It stays so for a hostile tenant's objects, whose puts are not followed.
    bool evicted = false;
    bool lost_one =
        false;  // Other than by shedding. It may have been the keeper, of which the spares hear late.
  };

  Violations& violations_;
  std::map<Version, Replicas> versions_;
};

}  // namespace rangewell::sim
