// Small puts share their messages and connections, but each keeps its own promises and its own fate.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using enum node::Stage;

// They begin in one instant, and so travel in batches.
std::vector<const Call*> PutBurst(Simulation& sim, int count, Duration timeout,
                                  const std::string& prefix = "k") {
  std::vector<const Call*> puts;
  for (int i = 0; i < count; ++i)
    puts.push_back(&sim.Put(0, prefix + std::to_string(i), i % 7 == 0 ? 15'000 : 100 + 37 * i, timeout));
  return puts;
}

uint64_t Unpublished(Simulation& sim) {
  uint64_t count = 0;
  for (Program& node : sim.nodes()) count += node.running() ? node.node->stats().unpublished : 0;
  return count;
}

}  // namespace

TEST_P(Story, ABurstOfSmallPutsIsStoredAndSpreadOverAllNodes) {
  Begin();
  for (const Call* put : PutBurst(*sim, 300, 5s)) EXPECT_TRUE(sim->Await(*put).yes) << put->ToString();
  for (Program& node : sim->nodes()) EXPECT_GT(node.node->stats().replicas, 50u) << node.name;
  for (int i = 0; i < 300; i += 13)
    EXPECT_CODE(sim->Await(sim->Read(1, {{"k" + std::to_string(i), {{0, 100}}}})), kOk);
}

TEST_P(Story, ABurstOfSmallPutsOutlastsANodeOrItsOwner) {
  Begin();
  const auto puts = PutBurst(*sim, 80, 60s);
  const node::Stage stage = std::array{kSealed, kPrepared}[GetParam() % 2];
  Until([&] { return !NodesWith("k40", stage).empty(); });
  sim->Kill(GetParam() % 4 < 2 ? *NodesWith("k40", stage)[0] : Owner("k40"));
  for (const Call* put : puts) {
    EXPECT_TRUE(sim->Await(*put).yes) << put->ToString();
    EXPECT_EQ(sim->truth().TenuresOf(put->key).size(), 1u);
  }
}

TEST_P(Story, SmallPutsMoveFromAPausedNodeLongBeforeItCountsAsSilent) {
  Begin();
  for (const Call* put : PutBurst(*sim, 80, 5s, "warm")) sim->Await(*put);
  sim->Pause(sim->nodes()[2]);
  for (const Call* put : PutBurst(*sim, 80, 400ms)) EXPECT_TRUE(sim->Await(*put).yes) << put->ToString();
}

TEST_P(Story, ASmallPutThatTimesOutCostsItsBatchNothingAndLeavesNothing) {
  Begin({.nodes = 2, .metas = 1});
  Put("warm");
  const auto patient = PutBurst(*sim, 10, 60s);
  const Call& hasty = sim->Put(0, "hasty", 100, 100ms);
  Until([&] { return !NodesWith("hasty", kSealed).empty(); });
  Slow(Client(0).id(), Owner("hasty").id(), 300ms);
  EXPECT_CODE(sim->Await(hasty), kTimeout);
  for (const Call* put : patient) EXPECT_TRUE(sim->Await(*put).yes) << put->ToString();
  sim->RunFor(1s);
  EXPECT_EQ(Unpublished(*sim), 0u);
}

TEST_P(Story, TheLosersOfARaceOfSmallPutsLeaveNothing) {
  Begin();
  const auto firsts = PutBurst(*sim, 30, 60s);
  const auto seconds = PutBurst(*sim, 30, 60s);
  for (size_t i = 0; i < firsts.size(); ++i)
    EXPECT_NE(sim->Await(*firsts[i]).yes, sim->Await(*seconds[i]).yes);
  sim->RunFor(1s);
  EXPECT_EQ(Unpublished(*sim), 0u);
}

}  // namespace rangewell::sim
