// For stories in a pool of one shard.
#pragma once

#include "stories/story.h"

namespace rangewell::sim {

// Changes other keys, for long enough to turn the log over twice if each remove logs a tombstone. Meanwhile
// it has room for two batches of those, and for 32 receipts.
inline void ChangeManyOtherKeys(Simulation& sim) {
  sim.RunFor(15s);  // A new owner trims nothing for a lease.
  sim.ledger().space = {.quota = 8 * kKiB};
  for (int i = 0; i < 170; ++i, sim.RunFor(500ms)) {
    const std::string key = "busy " + std::to_string(i % 40);
    EXPECT_CODE(sim.Await(sim.Put(0, key, 1, 30s, /*replicas=*/1)), kOk);
    EXPECT_CODE(sim.Await(sim.Remove(0, key, 30s)), kOk);
  }
  sim.ledger().space = {};
}

}  // namespace rangewell::sim
