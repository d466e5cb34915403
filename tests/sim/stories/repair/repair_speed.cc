// No node's trouble, present or past, holds up repairs that could be made.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr uint64_t kMemory = 16 << 20;

void PutTiny(Simulation& sim, int objects) {
  for (int i = 0; i < objects; ++i) {
    sim.Put(0, std::to_string(i), 1, 30s);
    if (i % 50 == 49) sim.AwaitCalls();
  }
  sim.AwaitCalls();
}

uint64_t UnderReplicated(Simulation& sim) { return sim.metas()[0].meta->Describe().under_replicated(); }

// Leaves them room for repairs, but too little to be preferred to an empty node.
void NearlyFill(Simulation& sim) {
  const auto roomy = [](Program& node) { return node.node->stats().used < kMemory * 88 / 100; };
  for (int i = 0; std::ranges::any_of(sim.nodes(), roomy); ++i)
    sim.Await(sim.Put(0, "filler" + std::to_string(i), 64 << 10, 30s, /*replicas=*/sim.shape().nodes));
}

}  // namespace

// The only node that can take them fails some during the cut.
TEST_P(Story, RepairsAreQuickAgainOnceACutHasHealed) {
  Begin({.nodes = 2, .metas = 1});
  PutTiny(*sim, 600);
  Cut(sim->AddNode(), sim->nodes()[1]);
  sim->Kill(sim->nodes()[0]);
  sim->RunFor(14s);
  ASSERT_EQ(UnderReplicated(*sim), 600);
  Heal();
  sim->RunFor(2500ms);
  EXPECT_EQ(UnderReplicated(*sim), 0);
}

// Two nodes have failed repairs during their cut. The third has not, but is far from the others.
TEST_P(Story, NodesThatWereCutOffShareTheRepairsAgain) {
  Begin({.nodes = 2, .metas = 1});
  PutTiny(*sim, 600);
  Program& source = sim->nodes()[1];
  for (int i = 0; i < 2; ++i) Cut(sim->AddNode(), source);
  sim->network().Add({source.id(), sim->AddNode().id(), 40ms});
  sim->Kill(sim->nodes()[0]);
  sim->RunFor(12s);
  ASSERT_GT(UnderReplicated(*sim), 300);
  Heal();
  sim->RunFor(8s);
  EXPECT_EQ(UnderReplicated(*sim), 0);
}

// Each stall is just long enough to leave the owner unconfirmed for a moment.
TEST_P(Story, RepairsAreMadeThoughTheLedgerKeepsStalling) {
  Begin({.metas = 1});
  Put("k");
  sim->Kill(*Holders("k")[0]);
  for (int stall = 0; stall < 5; ++stall) {
    Cut(sim->ledger().place().id);
    sim->RunFor(2s);
    Heal();
    sim->RunFor(3s);
  }
  EXPECT_EQ(Holders("k").size(), 2);
}

TEST_P(Story, RepairsAreMadeThoughTheLedgerIsAwayHalfOfTheTime) {
  Begin({.metas = GetParam() <= 4 ? 1 : 3});
  Put("k");
  sim->Kill(*Holders("k")[0]);
  for (int outage = 0; outage < 5; ++outage) {
    Cut(sim->ledger().place().id);
    sim->RunFor(4s);
    Heal();
    sim->RunFor(4s);
  }
  EXPECT_EQ(Holders("k").size(), 2);
}

// No copy fails. In some runs all fit in the slow node's queue, and in the others no copy waits there for
// long.
TEST_P(Story, RepairsDoNotWaitForEverForASlowEmptyNode) {
  const bool few = GetParam() % 2 == 0;
  Begin({.nodes = 3, .metas = 1, .node_memory = kMemory});
  PutTiny(*sim, few ? 90 : 600);
  NearlyFill(*sim);
  sim->Kill(sim->nodes()[0]);
  Program& empty = sim->AddNode(kMemory);
  for (int i = 1; i < 3; ++i) Slow(sim->nodes()[i].id(), empty.id(), few ? 500ms : 100ms);
  sim->RunFor(25s);
  const auto short_of_replicas = [&](const Tenure* tenure) {
    return sim->truth().HoldersOf(*tenure).size() < 2;
  };
  EXPECT_LE(std::ranges::count_if(sim->truth().Current(), short_of_replicas), 1);  // It may be making one.
}

}  // namespace rangewell::sim
