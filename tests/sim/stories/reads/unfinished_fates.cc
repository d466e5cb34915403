// Why a key misses whose put was cut short.
#include "stories/story.h"

namespace rangewell::sim {

// The heir has only what the owner passed on of the put, which does not include its replica set.
TEST_P(Story, AnUnfinishedPutWhoseHoldersDiedIsNotCalledEvictedByAnHeir) {
  Begin({.nodes = 3, .shards = 1});
  const Call& put = sim->Put(0, "k", kSize, 60s);
  Program& second = UntilHalfCommitted("k");
  Program& first = *Holders("k").at(0);
  for (Program& node : sim->nodes()) {
    if (&node != &first) sim->Kill(node);
  }
  sim->RunFor(100ms);
  sim->Pause(Client(0));
  sim->Kill(first);
  Program& owner = Owner("k");
  sim->Kill(owner);
  sim->Start(second);
  sim->RunFor(20s);
  // Every node died with it, so there is no miss until it is forgotten.
  Client(1).client->ForgetAsync(owner.address, {}, [](const auto& done) { EXPECT_TRUE(done.ok()); });
  sim->RunFor(kLeaseWait);
  sim->Resume(Client(0));
  sim->RunFor(1s);
  const Call& read = Read("k", 1);
  EXPECT_CODE(read, kMiss);
  EXPECT_NE(read.status.miss_reason(), MissReason::kEvicted) << put.ToString();
}

}  // namespace rangewell::sim
