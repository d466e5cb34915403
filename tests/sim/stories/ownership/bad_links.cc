// A link between a node and a meta server is bad, and stays so.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AnOwnerThatMissesANodeHandsOverThoughAnotherKeepsRestarting) {
  Begin();
  Program &owner = Owner("k"), &restless = sim->nodes()[1];
  Cut(sim->nodes()[0], owner);
  for (int i = 0; i < 5; ++i) {
    // The owner hears it first.
    const auto late =
        sim->network().Add({restless.id(), sim->metas()[&owner == &sim->metas().front() ? 1 : 0].id()});
    Restart(restless);
    sim->RunFor(1s);
    sim->network().Remove(late);
    sim->RunFor(5s);
  }
  EXPECT_NE(&Owner("k"), &owner);
}

TEST_P(Story, AnOwnerHandsOverForAsLongAsItLosesANodesLargePackets) {
  Begin({.nodes = 3});
  for (int i = 0; i < 200; ++i) sim->Put(0, std::to_string(i), 10, 30s);
  sim->AwaitCalls();
  Program& owner = Owner("k");
  sim->network().narrow = {{sim->nodes()[0].id(), owner.id()}};
  GetParam() % 2 == 0 ? Restart(owner) : RestartMetas();
  const auto any_cut_off = [&] { return std::ranges::any_of(sim->Map().members(), &wire::Member::cut_off); };
  sim->RunFor(45s);
  for (int i = 0; i < 30; ++i, sim->RunFor(2s)) {
    EXPECT_TRUE(any_cut_off());
    EXPECT_TRUE(sim->Await(sim->Put(0, "new" + std::to_string(i), 10, 1s, /*replicas=*/3)).yes);
  }
  sim->network().narrow = {};
  Until([&] { return !any_cut_off(); });
}

TEST_P(Story, ANodeIsNotSilentWhileOnlyItsSmallPacketsReachOneServer) {
  Begin({.nodes = 3, .shards = 8});
  for (int i = 0; i < 300; ++i) sim->Put(0, std::to_string(i), 10, 30s, /*replicas=*/1);
  sim->AwaitCalls();
  const Program& node = sim->nodes()[0];
  Cut(node, sim->metas()[1]);
  sim->network().narrow = {{node.id(), sim->metas()[0].id()}};
  sim->network().ResetConnections(node.id(), 100);
  sim->RunFor(40s);
  for (int i = 0; i < 60; ++i)
    EXPECT_NE(sim->Await(sim->Stat(1, std::to_string(i), 200ms)).status.code(), Code::kMiss);
  sim->network().narrow = {};
}

TEST_P(Story, ANodeWhosePortDropsPacketsIsGivenUpWithinTenSeconds) {
  Begin();
  Put("k");
  sim->RunFor(GetParam() * 250ms);
  sim->network().blackholed = {Holders("k")[0]->address};
  sim->RunFor(5s);
  EXPECT_EQ(Holders("k").size(), 2);
  sim->RunFor(5s);
  EXPECT_EQ(Holders("k").size(), 3);
  sim->network().blackholed = {};
}

}  // namespace rangewell::sim
