// A view that has closed holds up no later owner, though it stays in the log until its leases have run out.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using ClosedViews = Story;

INSTANTIATE_TEST_SUITE_P(, ClosedViews, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(ClosedViews, OneDeathOfFourHoldsNothingUpJustAfterThePoolHasGrown) {
  Begin({.nodes = 1, .metas = 1, .spare_metas = 1, .replicas = 1, .shards = 1});
  Put("k");
  for (int i = 0; i < 3; ++i) sim->AddNode();
  sim->RunFor(500ms);
  sim->Start(sim->metas()[1]);
  sim->RunFor(2s);
  Read("k");  // The client learns of that server.
  sim->Kill(sim->metas()[0], /*lose_power=*/true);
  sim->Kill(sim->nodes()[0], /*lose_power=*/true);

  EXPECT_TRUE(sim->RunUntil([&] { return Views().views().size() == 1 && AbsentRuns("k") == 1; }, 30s));
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(ClosedViews, NorIfItGrewOnlyAfterItsFirstViewHadClosed) {
  Begin({.nodes = 1, .metas = 1, .spare_metas = 1, .replicas = 1, .shards = 1});
  Put("k");
  sim->Start(sim->metas()[1]);
  sim->RunFor(2s);
  for (int i = 0; i < 3; ++i) sim->AddNode();
  sim->RunFor(2s);
  Read("k");  // The client learns of that server.
  sim->Kill(sim->metas()[0], /*lose_power=*/true);
  sim->Kill(sim->nodes()[0], /*lose_power=*/true);
  EXPECT_TRUE(sim->RunUntil([&] { return Views().views().size() == 1; }, 30s));
}

// After a wipe nobody can name the members of the earlier views, so no successor of theirs would count.
TEST_P(ClosedViews, NodesThatRunAgainAreEnoughSoonAfterAWipe) {
  Begin({.nodes = 2, .metas = 3, .shards = 1});
  Put("k");
  Program& owner = Owner("k");
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(7s);
  for (Program& node : sim->nodes()) sim->Kill(node, /*lose_power=*/true);
  sim->Kill(owner, /*lose_power=*/true);
  for (Program& node : sim->nodes()) sim->Start(node);

  sim->RunFor(30s);
  EXPECT_TRUE(Put("k").yes);
}

// No node that runs can say that it was in one of those views.
TEST_P(ClosedViews, AViewWithoutNamesClosesOnceEveryNodeRunsAgain) {
  Begin({.nodes = 2, .metas = 3, .shards = 1});
  Put("k");
  sim->Kill(Owner("k"), /*lose_power=*/true);
  sim->ReplaceLedger({});
  Recover();
  Until([&] { return Head("k").generation() == sim->Map().generation().id(); });
  for (Program& node : sim->nodes()) sim->Kill(node, /*lose_power=*/true), sim->Start(node);
  for (Program& meta : sim->metas()) {
    if (meta.running()) Restart(meta);
  }

  sim->RunFor(30s);
  EXPECT_TRUE(Put("k").yes);
}

}  // namespace
}  // namespace rangewell::sim
