// No replica comes to exist, or is taken to exist, without its key's owner knowing.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, ACopyThatADeadOwnerOrderedDoesNotOutliveARemove) {
  Begin({.metas = 1, .network = {.link_bytes_per_second = 2'000'000}});
  Put("k");
  sim->Kill(*Holders("k")[0]);
  Until([&] { return !NodesWith("k", node::Stage::kFilling).empty(); });
  Program& target = *NodesWith("k", node::Stage::kFilling)[0];
  Cut(*Holders("k")[0], target);
  sim->Kill(Owner("k"));
  sim->RunFor(100ms);
  EXPECT_TRUE(NodesWith("k", node::Stage::kFilling).empty()) << "no inventory would name this copy";
  sim->Start(sim->metas()[0]);
  EXPECT_TRUE(Remove("k").yes);
  Heal();
  sim->RunFor(5s);
  EXPECT_TRUE(NodesWith("k", node::Stage::kPublished).empty());
}

// Otherwise the other holder would prepare with a replica set that names a run which never had a replica.
TEST_P(Story, NoHolderPreparesACommitThatNamesANodeWhichHasRestarted) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s, 2);
  Until([&] { return !NodesWith("k", node::Stage::kFilling).empty(); });
  Cut(Client(0), Owner("k"));
  Until([&] { return NodesWith("k", node::Stage::kSealed).size() == 2; });
  sim->RunFor(50ms);
  Program& holder = *NodesWith("k", node::Stage::kSealed)[0];
  sim->Pause(Client(0));
  Restart(holder);
  sim->RunFor(500ms);
  Heal();
  EXPECT_FALSE(sim->RunUntil([&] { return !NodesWith("k", node::Stage::kPrepared).empty(); }, 1s));
  sim->Resume(Client(0));
  EXPECT_TRUE(sim->Await(put).yes);
}

}  // namespace rangewell::sim
