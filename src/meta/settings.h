// The number of replicas, and whether spares are shed, belong to the pool and are in its map.
//
// A server's flags are only wishes. A setting changes if every member has the same wish. One that keeps fewer
// replicas counts only as a server starts. So a flag that is forgotten or mistaken changes nothing, even if
// the other servers then fail, and a rolling restart does.
#pragma once

#include "meta/config.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

wire::PoolMap::Settings WishesOf(const Config& config);

void GrantCommonWishes(wire::PoolMap& map);
// Only those for more replicas, or no shedding.
void GrantSaferWishes(wire::PoolMap& map);

void WarnOfChanges(const wire::PoolMap& before, const wire::PoolMap& after);
void WarnOfUngrantedWishes(const wire::PoolMap& map, const wire::PoolMap::Settings& wishes);

}  // namespace rangewell::meta
