// The number of replicas, and whether spares are shed, belong to the pool and are in its map.
//
// A server's flags are only wishes. A setting changes if every member has the same wish, and to fewer
// replicas only as a server starts. So a rolling restart changes it, and one mistaken flag does not while the
// other servers are up. The README's known issues have what happens when they are not.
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
