// A repair that meets another event halfway is still made exactly once.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

// Stores "k" twice, and kills one of its holders for good.
void LoseAReplica(Simulation& sim) {
  ASSERT_TRUE(sim.Await(sim.Put(0, "k", 200'000, 30s, 2)).yes);
  sim.Kill(*sim.truth().HoldersOf(sim.truth().TenuresOf("k").back()).front());
}

// The node that has `key` in this stage, among those that are not `known`.
Program* NodeWith(Simulation& sim, const std::string& key, node::Stage stage,
                  std::vector<Program*> known = {}) {
  for (Program& node : sim.nodes()) {
    if (!node.running() || std::ranges::count(known, &node) > 0) continue;
    for (const node::Holding& holding : node.node->store().List()) {
      if (holding.key == "sim/" + key && holding.stage == stage) return &node;
    }
  }
  return nullptr;
}

}  // namespace

TEST_P(Story, ARepairIsNotMadeAgainWhenItsNodesStreamBlinksAsItEnds) {
  Begin({.nodes = 5});
  LoseAReplica(*sim);
  const std::vector<Program*> survivors = Holders("k");
  Program* target = nullptr;
  Until([&] { return (target = NodeWith(*sim, "k", node::Stage::kPublished, survivors)) != nullptr; });
  sim->network().ResetConnections(target->id(), 100);
  sim->RunFor(10s);
  EXPECT_EQ(sim->truth().repairs(), 1);
}

TEST_P(Story, ANodeThatBeginsToDrainGivesUpTheCopyThatItIsMaking) {
  Begin({.nodes = 5, .network = {.link_bytes_per_second = 2'000'000}});
  LoseAReplica(*sim);
  Program* target = nullptr;
  Until([&] { return (target = NodeWith(*sim, "k", node::Stage::kFilling)) != nullptr; });
  Slow(Holders("k").front()->id(), target->id(), 400ms);
  sim->Drain(0, *target, 10s, [](const Status&) {});
  sim->RunFor(15s);
  EXPECT_EQ(sim->truth().repairs(), 1);
}

// Each coming and going used to put every repair that waited at the end of a schedule that only grew.
TEST_P(Story, RepairsAreNotPutOffByANodeThatRestartsAgainAndAgain) {
  constexpr int kObjects = 200;
  Begin({.nodes = 2, .metas = 1, .shards = 1});
  for (int i = 0; i < kObjects; ++i) sim->Await(sim->Put(0, std::to_string(i), 1));
  Program& node = sim->nodes()[1];
  sim->Kill(node);
  sim->RunFor(10s);
  for (int i = 0; i < 40; ++i) {
    sim->network().ResetConnections(sim->nodes()[0].id(), 100);
    sim->RunFor(300ms);
  }
  sim->Start(node);
  sim->RunFor(8s);
  EXPECT_EQ(node.node->stats().replicas, kObjects);
}

}  // namespace rangewell::sim
