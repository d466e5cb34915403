// The number of replicas, shedding and the outage limit belong to the pool, and are in its map.
//
// A server's flags are only wishes. A setting changes if every server has the same wish, and to fewer
// replicas only as a server starts. So a rolling restart changes it, and one mistaken flag does not.
//
// A server that has gone may be about to come back, so it keeps its say until it does, or for
// kDepartedCountFor. Meanwhile puts get more replicas if all the rest ask for that (wire::ReplicasOf), and
// that is stored if they are two or more.
#pragma once

#include <map>

#include "base/time.h"
#include "meta/config.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

inline constexpr Duration kDepartedCountFor = 10min;

wire::PoolMap::Settings WishesOf(const Config& config);

void GrantCommonWishes(wire::PoolMap& map);
// Only those for more replicas, or no shedding.
void GrantSaferWishes(wire::PoolMap& map);

// Quotas are among the settings, but are set by a call. 0 means none.
uint64_t QuotaOf(const wire::PoolMap& map, std::string_view name_space);
// With the date as `least_revision`, a ledger that has been restored uses no revision again.
void SetQuota(wire::PoolMap& map, const std::string& name_space, uint64_t bytes, uint64_t least_revision = 0);
// With their revision. They may be a peer's.
void CopyQuotas(const wire::PoolMap::Settings& from, wire::PoolMap::Settings& to);

// For a generation that follows `earlier`, whose servers keep their say.
void InheritSettings(wire::PoolMap& map, const wire::PoolMap& earlier);

void NoteDeparture(wire::PoolMap& map, const wire::PoolMap::Member& member);
void TakeDepartedPlace(wire::PoolMap& map, const wire::PoolMap::Member& newcomer);

// The map holds no times, so each server counts from when it first saw a departure there.
class DepartureClock {
 public:
  void ForgetOld(wire::PoolMap& map, Time now);

 private:
  std::map<uint64_t, Time> first_seen_;
};

void WarnOfChanges(const wire::PoolMap& before, const wire::PoolMap& after);
void WarnOfUngrantedWishes(const wire::PoolMap& map, const wire::PoolMap::Settings& wishes);

}  // namespace rangewell::meta
