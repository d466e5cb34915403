#pragma once

#include <map>

#include "node/store.h"
#include "wire/channel.h"

namespace rangewell::node {

// Tells an owner of the replicas and relays in the shards that `epochs` lists, in one pass over the store.
void SendInventories(Store& store, size_t shard_count, const std::map<uint32_t, uint64_t>& epochs,
                     wire::Channel& owner);

}  // namespace rangewell::node
