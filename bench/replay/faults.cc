#include "replay/faults.h"

#include <stdexcept>

namespace rangewell::bench {

Target ChooseTarget(const Fault& fault, std::span<const Fault> earlier, const Workload& workload, Pool& pool,
                    Client& client) {
  switch (fault.pick) {
    case Fault::Pick::kNamed:
      return fault.target;
    case Fault::Pick::kSameAsBefore:
      return earlier.back().target;
    case Fault::Pick::kEtcdLeader:
      return {Role::kEtcd, pool.EtcdLeader()};
    case Fault::Pick::kHolderOfKey:
      const Result<ObjectInfo> info = client.Stat(workload.keys[fault.key]);
      for (uint32_t node = 0; info.ok() && node < workload.pool.nodes; ++node) {
        if (pool.AddressOf({Role::kNode, node}) == info->holders.at(0)) return {Role::kNode, node};
      }
      throw std::runtime_error("cannot find a holder of " + workload.keys[fault.key] +
                               " to hit: " + info.status().ToString());
  }
  return fault.target;
}

void Inflict(const Fault& fault, Pool& pool) {
  const Target target = fault.target;
  switch (fault.action) {
    case Action::kKill:
      return pool.Kill(target);
    case Action::kStop:
      return pool.Kill(target, target.role == Role::kNode ? SIGINT : SIGTERM);  // For good.
    case Action::kRestart:
      return pool.Restart(target);
    case Action::kPause:
      return pool.Pause(target);
    case Action::kResume:
      return pool.Resume(target);
    case Action::kSuspend:
      return pool.Suspend(target);
    case Action::kReturn:
      return pool.Return(target);
    case Action::kCut:
      return pool.Cut(target);
    case Action::kHeal:
      return pool.Heal(target);
    case Action::kThrottle:
      return pool.Throttle(target, fault.amount);
    case Action::kLose:
      return pool.Lose(target, fault.amount);
    case Action::kStarve:
      return pool.Starve(target, fault.amount);
    case Action::kBackUp:
      return pool.BackUpEtcd(target.index);
    case Action::kRestore:
      return pool.RestoreEtcd(target.index);
    case Action::kReplace:
      return pool.ReplaceEtcd(target.index);
  }
}

}  // namespace rangewell::bench
