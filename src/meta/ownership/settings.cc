#include "meta/ownership/settings.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/limits.h"
#include "base/values.h"
#include "wire/pool_map.h"

namespace rangewell::meta {
namespace {

using Settings = wire::PoolMap::Settings;

Settings UnanimousWishes(const wire::PoolMap& map) {
  auto servers = map.members();
  servers.MergeFrom(map.departed());
  return wire::CommonWishes(servers);
}

}  // namespace

Settings WishesOf(const Config& config) {
  Settings wishes;
  wishes.set_replicas(config.replicas.value_or(0));
  if (config.shedding) wishes.set_shedding(*config.shedding ? Settings::ON : Settings::OFF);
  if (config.outage_limit) wishes.mutable_outage_limit()->set_seconds(*config.outage_limit / 1s);
  return wishes;
}

void GrantCommonWishes(wire::PoolMap& map) {
  const Settings wishes = UnanimousWishes(map);
  if (wishes.has_outage_limit()) map.mutable_settings()->clear_outage_limit();
  map.mutable_settings()->MergeFrom(wishes);
}

void GrantSaferWishes(wire::PoolMap& map) {
  Settings wishes = UnanimousWishes(map);
  if (wishes.replicas() < wire::ReplicasOf(map)) wishes.clear_replicas();
  if (wishes.shedding() == Settings::ON) wishes.clear_shedding();
  wishes.clear_outage_limit();
  map.mutable_settings()->MergeFrom(wishes);
  // What two servers ask for is no slip, and those that are gone may be their own earlier runs.
  if (map.members_size() < 2) return;
  map.mutable_settings()->set_replicas(wire::ReplicasOf(map));
  if (!wire::Sheds(map)) map.mutable_settings()->set_shedding(Settings::OFF);
}

uint64_t QuotaOf(const wire::PoolMap& map, std::string_view name_space) {
  const auto& quotas = map.settings().quotas();
  const auto found = std::ranges::lower_bound(quotas, name_space, {}, &Settings::Quota::name_space);
  return found != quotas.end() && found->name_space() == name_space ? found->bytes() : 0;
}

void CopyQuotas(const Settings& from, Settings& to) {
  to.set_quotas_revision(from.quotas_revision());
  to.clear_quotas();
  for (const Settings::Quota& quota : from.quotas()) {
    const bool in_order = to.quotas().empty() || to.quotas().rbegin()->name_space() < quota.name_space();
    if (!in_order || !CheckQuota(quota.name_space(), quota.bytes()).ok()) continue;
    Settings::Quota& copy = *to.add_quotas();
    copy.set_name_space(quota.name_space());
    copy.set_bytes(quota.bytes());
    copy.set_lowered(quota.lowered());
  }
}

void SetQuota(wire::PoolMap& map, const std::string& name_space, uint64_t bytes, uint64_t least_revision) {
  Settings& settings = *map.mutable_settings();
  settings.set_quotas_revision(std::max(settings.quotas_revision() + 1, least_revision));
  std::map<std::string, Settings::Quota> quotas;
  for (const Settings::Quota& quota : settings.quotas()) quotas.emplace(quota.name_space(), quota);
  Settings::Quota& changed = quotas[name_space];
  if (changed.bytes() == 0 || bytes < changed.bytes()) changed.set_lowered(settings.quotas_revision());
  changed.set_name_space(name_space);
  changed.set_bytes(bytes);
  if (bytes == 0) quotas.erase(name_space);
  settings.clear_quotas();
  for (auto& [name, quota] : quotas) *settings.add_quotas() = std::move(quota);
}

void InheritSettings(wire::PoolMap& map, const wire::PoolMap& earlier) {
  *map.mutable_settings() = earlier.settings();
  *map.mutable_departed() = earlier.departed();
  map.mutable_departed()->MergeFrom(earlier.members());
}

void NoteDeparture(wire::PoolMap& map, const wire::Member& member) { *map.add_departed() = member; }

// One with the same wishes may stand in for a server at another address, since that silences nobody.
void TakeDepartedPlace(wire::PoolMap& map, const wire::Member& newcomer) {
  auto& departed = *map.mutable_departed();
  auto place = std::ranges::find(departed, newcomer.address(), &wire::Member::address);
  if (place == departed.end()) {
    place = std::ranges::find(departed, newcomer.wishes().SerializeAsString(),
                              [](const wire::Member& member) { return member.wishes().SerializeAsString(); });
  }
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
  spdlog::warn("the pool has changed to --replicas {} --shedding {}, since its meta servers have changed",
               wire::ReplicasOf(after), wire::Sheds(after) ? "on" : "off");
}

void WarnOfUngrantedWishes(const wire::PoolMap& map, const Settings& wishes) {
  constexpr char kAdvice[] =
      "Mend it here, or change the pool by restarting every meta server with it. One that has stopped counts "
      "for 10 minutes";
  if (wishes.replicas() != 0 && wishes.replicas() != wire::ReplicasOf(map))
    spdlog::warn("--replicas {} is ignored, since the pool has {}. {}", wishes.replicas(),
                 wire::ReplicasOf(map), kAdvice);
  if (wishes.has_outage_limit() && wishes.outage_limit().seconds() != wire::OutageLimitOf(map) / 1s)
    spdlog::warn("--outage-limit is ignored, since the pool has {} s. {}", wire::OutageLimitOf(map) / 1s,
                 kAdvice);
  if (wishes.shedding() != Settings::UNSET && (wishes.shedding() == Settings::ON) != wire::Sheds(map))
    spdlog::warn("--shedding is ignored, since the pool has it {}. {}", wire::Sheds(map) ? "on" : "off",
                 kAdvice);
}

}  // namespace rangewell::meta
