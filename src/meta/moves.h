// Tells a ledger from its copies, which hold the same pool.
//
// The map says where its ledger is. A server that finds it somewhere else, with no member beating, has a
// copy. Before it joins, it gives the map a new *site*, and writes down how far the ledger had got at the one
// before. A node follows only if it has heard of nothing later there: see node/allegiance.h.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

// The hashes of a ledger's addresses.
using Whereabouts = std::vector<uint64_t>;

inline Whereabouts WhereaboutsOf(const std::vector<std::string>& addresses) {
  Whereabouts hashes;
  for (const std::string& address : addresses) hashes.push_back(StableHash(address));
  return hashes;
}

// One address in common will do, since etcd's members may be replaced one by one.
inline bool IsAtHome(const wire::PoolMap& map, const Whereabouts& here) {
  return map.home().empty() || std::ranges::find_first_of(map.home(), here) != map.home().end();
}

inline void SetHome(wire::PoolMap& map, const Whereabouts& here) {
  map.mutable_home()->Assign(here.begin(), here.end());
}

inline void NoteMove(wire::PoolMap& map, const Whereabouts& here, uint64_t revision, uint64_t new_site) {
  constexpr int kMostRemembered = 16;
  if (map.moves_size() == kMostRemembered) map.mutable_moves()->DeleteSubrange(0, 1);
  wire::Move& move = *map.add_moves();
  move.set_from(map.site());
  move.set_revision(revision);
  map.set_site(new_site);
  SetHome(map, here);
}

}  // namespace rangewell::meta
