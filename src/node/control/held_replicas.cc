#include "node/control/held_replicas.h"

namespace rangewell::node {

Holds::Standing StandingOf(Store& store, const Replica& replica) {
  return store.leases().holds().Of(replica.key_hash(), replica.origin().stamp);
}

Holds::Standing StandingOf(Store& store, const Version& version) {
  Holds::Standing standing = Holds::kFree;
  if (store.leases().holds().any()) {
    store.Visit(version, [&](const Replica& replica) {
      if (replica.published()) standing = StandingOf(store, replica);
    });
  }
  return standing;
}

bool MayHaveOlder(const Store& store, uint32_t shard, uint64_t epoch, Version& from, size_t budget) {
  for (bool found = false; budget > 0; --budget) {
    size_t one = 1;
    const auto next = store.VisitShard(shard, from, one, [&](const Replica& replica) {
      found = replica.published() && replica.origin().stamp.epoch < epoch;
    });
    if (found) return true;
    if (!next) return false;
    from = *next;
  }
  return true;
}

}  // namespace rangewell::node
