#include "meta/settings.h"

#include <spdlog/spdlog.h>

#include <set>

#include "wire/pool_map.h"

namespace rangewell::meta {

using Settings = wire::PoolMap::Settings;

Settings WishesOf(const Config& config) {
  Settings wishes;
  wishes.set_replicas(config.replicas.value_or(0));
  if (config.shedding) wishes.set_shedding(*config.shedding ? Settings::ON : Settings::OFF);
  return wishes;
}

void GrantCommonWishes(wire::PoolMap& map) {
  std::set<uint32_t> replicas;
  std::set<Settings::Shedding> shedding;
  for (const wire::Member& member : map.members()) {
    replicas.insert(member.wishes().replicas());
    shedding.insert(member.wishes().shedding());
  }
  if (replicas.size() == 1 && !replicas.contains(0)) map.mutable_settings()->set_replicas(*replicas.begin());
  if (shedding.size() == 1 && !shedding.contains(Settings::UNSET))
    map.mutable_settings()->set_shedding(*shedding.begin());
}

void GrantSaferWishes(wire::PoolMap& map) {
  wire::PoolMap wished = map;
  GrantCommonWishes(wished);
  if (wire::ReplicasOf(wished) > wire::ReplicasOf(map))
    map.mutable_settings()->set_replicas(wire::ReplicasOf(wished));
  if (wire::Sheds(map) && !wire::Sheds(wished)) map.mutable_settings()->set_shedding(Settings::OFF);
}

void WarnOfChanges(const wire::PoolMap& before, const wire::PoolMap& after) {
  if (!before.has_settings()) return;
  if (wire::ReplicasOf(before) == wire::ReplicasOf(after) && wire::Sheds(before) == wire::Sheds(after))
    return;
  spdlog::warn("the pool has changed to --replicas {} --shedding {}, as every meta server in it asks",
               wire::ReplicasOf(after), wire::Sheds(after) ? "on" : "off");
}

void WarnOfUngrantedWishes(const wire::PoolMap& map, const Settings& wishes) {
  constexpr char kAdvice[] = "Mend it here, or change the pool by restarting every meta server with it";
  if (wishes.replicas() != 0 && wishes.replicas() != wire::ReplicasOf(map))
    spdlog::warn("--replicas {} is ignored, since the pool has {}. {}", wishes.replicas(),
                 wire::ReplicasOf(map), kAdvice);
  if (wishes.shedding() != Settings::UNSET && (wishes.shedding() == Settings::ON) != wire::Sheds(map))
    spdlog::warn("--shedding is ignored, since the pool has it {}. {}", wire::Sheds(map) ? "on" : "off",
                 kAdvice);
}

}  // namespace rangewell::meta
