#include "meta/settings.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "wire/pool_map.h"

namespace rangewell::meta {
namespace {

using Settings = wire::PoolMap::Settings;

bool AllWish(const auto& members, auto setting, auto value) {
  return std::ranges::all_of(
      members, [&](const wire::Member& member) { return (member.wishes().*setting)() == value; });
}

}  // namespace

Settings WishesOf(const Config& config) {
  Settings wishes;
  wishes.set_replicas(config.replicas.value_or(0));
  if (config.shedding) wishes.set_shedding(*config.shedding ? Settings::ON : Settings::OFF);
  return wishes;
}

void GrantCommonWishes(wire::PoolMap& map) {
  const auto replicas = &Settings::replicas;
  if (const uint32_t wish = map.members(0).wishes().replicas();
      wish != 0 && AllWish(map.members(), replicas, wish)) {
    const bool harmless = wish >= wire::ReplicasOf(map) && wish <= map.most_domains();
    if (harmless || AllWish(map.departed(), replicas, wish)) map.mutable_settings()->set_replicas(wish);
  }
  const auto shedding = &Settings::shedding;
  if (const auto wish = map.members(0).wishes().shedding();
      wish != Settings::UNSET && AllWish(map.members(), shedding, wish)) {
    if (wish == Settings::OFF || AllWish(map.departed(), shedding, wish))
      map.mutable_settings()->set_shedding(wish);
  }
}

void GrantSaferWishes(wire::PoolMap& map) {
  wire::PoolMap wished = map;
  GrantCommonWishes(wished);
  if (wire::ReplicasOf(wished) > wire::ReplicasOf(map))
    map.mutable_settings()->set_replicas(wire::ReplicasOf(wished));
  if (wire::Sheds(map) && !wire::Sheds(wished)) map.mutable_settings()->set_shedding(Settings::OFF);
}

void NoteDeparture(wire::PoolMap& map, const wire::Member& member) { *map.add_departed() = member; }

// A server may come back at a new address. Its wishes then tell which place was its own, so that restarts
// alone never silence one that disagrees.
void TakeDepartedPlace(wire::PoolMap& map, const wire::Member& newcomer) {
  auto& departed = *map.mutable_departed();
  const auto place = std::ranges::max_element(departed, {}, [&](const wire::Member& member) {
    return std::pair(member.address() == newcomer.address(),
                     member.wishes().SerializeAsString() == newcomer.wishes().SerializeAsString());
  });
  if (place != departed.end()) departed.erase(place);
}

void DepartureClock::ForgetOld(wire::PoolMap& map, Time now) {
  std::map<uint64_t, Time> seen;
  auto& departed = *map.mutable_departed();
  for (auto member = departed.begin(); member != departed.end();) {
    const Time since = seen[member->id()] = first_seen_.try_emplace(member->id(), now).first->second;
    member = now - since >= kDepartedCountFor ? departed.erase(member) : member + 1;
  }
  first_seen_ = std::move(seen);
}

void WarnOfChanges(const wire::PoolMap& before, const wire::PoolMap& after) {
  if (!before.has_settings()) return;
  if (wire::ReplicasOf(before) == wire::ReplicasOf(after) && wire::Sheds(before) == wire::Sheds(after))
    return;
  spdlog::warn("the pool has changed to --replicas {} --shedding {}, as every meta server in it asks",
               wire::ReplicasOf(after), wire::Sheds(after) ? "on" : "off");
}

void WarnOfUngrantedWishes(const wire::PoolMap& map, const Settings& wishes) {
  constexpr char kAdvice[] =
      "Mend it here, or change the pool by restarting every meta server with it. One that has stopped counts "
      "for 10 minutes";
  if (wishes.replicas() != 0 && wishes.replicas() != wire::ReplicasOf(map))
    spdlog::warn("--replicas {} is ignored, since the pool has {}. {}", wishes.replicas(),
                 wire::ReplicasOf(map), kAdvice);
  if (wishes.shedding() != Settings::UNSET && (wishes.shedding() == Settings::ON) != wire::Sheds(map))
    spdlog::warn("--shedding is ignored, since the pool has it {}. {}", wire::Sheds(map) ? "on" : "off",
                 kAdvice);
}

}  // namespace rangewell::meta
