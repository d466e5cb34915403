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

struct Whereabouts {
  explicit Whereabouts(const std::vector<std::string>& names) {
    for (const std::string& name : names) addresses.push_back(StableHash(name));
  }

  std::vector<uint64_t> addresses;  // Their hashes.
  uint64_t ledger_id = 0;
};

// etcd's members may be replaced one by one, so one address in common will do, as long as the cluster is the
// same. Another cluster at just the same addresses is a restore, which the revision shows.
inline bool IsAtHome(const wire::PoolMap& map, const Whereabouts& here) {
  if (map.home().empty() || std::ranges::is_permutation(map.home(), here.addresses)) return true;
  return map.home_id() == here.ledger_id &&
         std::ranges::find_first_of(map.home(), here.addresses) != map.home().end();
}

inline void SetHome(wire::PoolMap& map, const Whereabouts& here) {
  map.mutable_home()->Assign(here.addresses.begin(), here.addresses.end());
  map.set_home_id(here.ledger_id);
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
