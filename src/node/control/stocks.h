// How a node's memory, or one of its drives, passes into a later generation of its pool. The node only obeys:
// see meta/recovery/recovery.h.
#pragma once

#include "node/restart/kept.pb.h"

namespace rangewell::node {

// `drive` tells it from any other drive, or is 0 for memory.
wire::Stock StockOf(const kept::Control& control, uint64_t replicas, uint64_t drive = 0);

bool IsIn(const kept::Control& control, const wire::Generation& generation);

enum class Entry : uint8_t { kNotYet, kEmpty, kProved, kKeptByOrder };
// For a stock that is not in the generation of that server.
Entry EntryOf(const wire::Stock& stock, const kept::Control& control, const wire::MetaHeartbeat& server);

// The state of a stock that enters with its replicas. It has missed whatever that generation has changed.
void Enter(kept::Control& control, const wire::Generation& generation, Entry entry);

}  // namespace rangewell::node
