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

// They could be clones. On even seeds the server runs again too, and on the others an operator forgets it.
TEST_P(ClosedViews, NodesThatRunAgainSoonAfterAWipeAreNotEnoughWithoutWordOfTheServer) {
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
  EXPECT_CODE(Put("k"), kUnavailable);
  GetParam() % 2 == 0 ? sim->Start(owner) : void(sim->Forget(owner.address));
  sim->RunFor(kLeaseWait);
  EXPECT_TRUE(Put("k").yes);
}

// With the later seeds the other servers lose power too, and start again.
TEST_P(ClosedViews, AfterAPowerCutThatLeavesAServerDeadReadsGoOnAndChangesWaitUntilItIsForgotten) {
  Begin({.nodes = 2, .metas = 3, .shards = 1, .node_memory = 2 << 20, .drives = 1});
  for (Program& node : sim->nodes()) node.media[0].one_write_fails_in = 0;
  Put("k", /*replicas=*/1);
  const Program& holder = *Holders("k").at(0);
  for (int i = 0; i < 1000 && holder.node->store().Peek(Latest("k").version); ++i) {
    Put("other " + std::to_string(i), /*replicas=*/1);
    sim->RunFor(100ms);
  }
  sim->RunFor(12s);
  Program& dead = GetParam() % 2 == 0 ? Owner("k") : Standby("k");
  for (Program& meta : sim->metas()) {
    if (&meta == &dead || GetParam() > 2) sim->Kill(meta, /*lose_power=*/true);
    if (&meta != &dead) sim->Start(meta);
  }
  for (Program& node : sim->nodes()) sim->Kill(node, /*lose_power=*/true), sim->Start(node);
  sim->RunFor(1min);

  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_CODE(Remove("k"), kUnavailable);
  const wire::Description status = Owner("k").meta->Describe();
  ASSERT_EQ(status.awaited_servers_size(), 1);
  EXPECT_EQ(status.awaited_servers(0), dead.address);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(sim->Forget(dead.address).ok());
  EXPECT_TRUE(Remove("k").yes);
}

TEST_P(ClosedViews, WhatAServersNodesServeBeyondAPartitionIsNoMiss) {
  Begin({.nodes = 5, .shards = 1});
  Put("k", /*replicas=*/1);
  Program &holder = *Holders("k").at(0), &near = NodeOtherThan(holder);
  Program& beyond = GetParam() % 2 == 0 ? Owner("k") : Standby("k");
  Program& other = sim->metas()[&beyond == &sim->metas()[0] ? 1 : 0];
  sim->RunFor(12s);
  Cut(beyond.id(), sim->ledger().place().id), Cut(beyond, other), Cut(beyond, Client(1));
  for (const Program& node : sim->nodes()) Cut(node, &node == &near ? beyond : other);
  for (int i = 0; i < 60; ++i, sim->RunFor(500ms))
    EXPECT_NE(sim->Await(sim->Stat(1, "k", 200ms)).status.code(), Code::kMiss);
  EXPECT_TRUE(holder.node->store().leases().CoverAll(holder.process->Now()));
  EXPECT_CODE(sim->Await(sim->Stat(1, "never put")), kMiss);
}

// A known issue. The view closes, so the holder serves nothing. Servers tell each other whom they hear only
// through the ledger.
TEST_P(ClosedViews, ButANodeThatOnlyAServerWithoutTheLedgerHearsIsStillTakenForSilent) {
  Begin({.shards = 1});
  Put("k", /*replicas=*/1);
  Cut(Standby("k").id(), sim->ledger().place().id);
  Cut(*Holders("k").at(0), Owner("k"));
  sim->RunFor(30s);
  KNOWN_ISSUE(Read("k").status.code() != Code::kMiss);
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
