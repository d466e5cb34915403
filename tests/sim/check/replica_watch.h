// Follows every replica from the inside of its node, and checks that no last copy is shed.
#pragma once

#include <map>
#include <set>

#include "check/violations.h"
#include "pool.h"

namespace rangewell::sim {

// A node asks the other holders before it sheds a spare or drops a replica for a drain, and acts on no answer
// that is older than 500 ms by its own clock.
inline constexpr Duration kRollCall = 530ms;

class ReplicaWatch {
 public:
  ReplicaWatch(Pool& pool, Violations& violations) : pool_(pool), violations_(violations) {}

  // A version may have spares if the pool sheds, and its put left the number of replicas to the pool.
  void Committed(const Version& version, bool may_have_spares) {
    versions_[version].may_have_spares = may_have_spares;
  }
  void Observe(Program& node, const node::ReplicaEvent& event);
  void Killed(Program& node);

  // Looks for spares of a version that may have none, whether or not their nodes need the room.
  void CheckSpares(const std::string& key, const Version& version);

  bool OnlySparesLeft(const Version& version);
  // Whether the node has evicted or shed the version, and not taken it again.
  bool GaveUp(const Program& node, const Version& version) {
    return versions_[version].given_up_by.contains(node.id());
  }
  uint32_t Evictions(const Version& version) { return versions_[version].evictions; }  // Sheds included.
  // Whether `node` found its replica damaged during the roll call on which `dropper` dropped its own.
  bool DamageCrossedDrop(const Program& node, const Program& dropper, const Version& version);

 private:
  struct Replicas {
    std::map<int, Program*> holders;
    std::set<int> given_up_by;
    // By the node that found damage, until it has the version again, and then by the node that was asking.
    std::map<int, std::map<int, Instant>> damaged_in_roll_calls;
    std::map<int, Instant> dropped;
    bool may_have_spares = true;  // It stays so for a hostile tenant's objects, whose puts are not followed.
    uint32_t evictions = 0;
    // Other than by shedding. It may have been the keeper, just after it had answered.
    Instant last_loss = -kForever;
  };

  Pool& pool_;
  Violations& violations_;
  std::map<Version, Replicas> versions_;
};

}  // namespace rangewell::sim
