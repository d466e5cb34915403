#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, TheOnlyHolderIsDrainedAndStoppedUnderACachedPlacement) {
  Begin();
  Put("k", /*replicas=*/1);
  Read("k");
  Program& holder = *Holders("k")[0];
  std::optional<Status> drained;
  sim->Drain(1, holder, 30s, [&](const Status& status) { drained = status; });
  Until([&] { return drained.has_value(); });
  EXPECT_TRUE(drained->ok()) << drained->ToString();
  sim->Kill(holder);
  EXPECT_CODE(Read("k"), kOk);
  EXPECT_EQ(Holders("k").size(), 1);
}

// Each remove takes a job from the middle of the draining node's queue, while the first is under way.
TEST_P(Story, ADrainEndsThoughObjectsAreRemovedMeanwhile) {
  Begin({.nodes = 3});
  constexpr int kKeys = 150;
  for (int i = 0; i < kKeys; ++i) sim->Await(sim->Put(0, std::to_string(i), 100));
  Program& node = sim->nodes()[0];
  for (Program& other : sim->nodes()) {
    if (&other != &node) Slow(node.id(), other.id(), 10ms);
  }
  std::optional<Status> drained;
  sim->Drain(1, node, 20s, [&](const Status& status) { drained = status; });
  for (int i = 0; i < kKeys; i += 2, sim->RunFor(10ms)) sim->Remove(0, std::to_string(i), 30s);
  Until([&] { return drained.has_value(); });
  EXPECT_TRUE(drained->ok()) << drained->ToString();
}

TEST_P(Story, TheOwnerDiesAsADrainDropsAReplica) {
  Begin();
  Put("k", /*replicas=*/1);
  Read("k");
  Program& holder = *Holders("k")[0];
  sim->Drain(1, holder, 30s, [](const Status&) {});
  Until([&] { return !holder.Holds(Latest("k").version); });
  sim->Kill(Owner("k"));
  EXPECT_CODE(Read("k", 0, 250ms), kOk);
}

TEST_P(Story, ADrainKeepsAReplicaUntilItsCopyIsComplete) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  for (Program& node : sim->nodes()) {
    if (&node != &holder) Cut(holder, node);
  }
  sim->Drain(1, holder, 30s, [](const Status&) {});
  sim->RunFor(15s);
  EXPECT_TRUE(holder.Holds(Latest("k").version));
  Heal();
  Until([&] { return !holder.Holds(Latest("k").version); });
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(Story, ADrainMovesAReplicaThatOutlivedAllThatWereMadeInItsPlace) {
  Begin({.nodes = 3, .node_memory = 1 << 20});
  Put("k");
  Program& away = *Holders("k")[0];
  CutFromMetas(away);
  sim->RunFor(15s);  // Its replica is made again, and the owner stops counting on it.
  for (int i = 0; i < 100 && Holders("k").size() > 1; ++i) {
    Put(std::to_string(i));
    Read(std::to_string(i));
  }
  ASSERT_EQ(Holders("k").size(), 1u);
  Heal();
  sim->AddNode();
  sim->RunFor(3s);
  sim->Drain(1, away, 30s, [](const Status&) {});
  Until([&] { return !away.Holds(Latest("k").version); });
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(Story, ADrainDoesNotCountOnAHolderThatHasJustLostPower) {
  Begin();
  Put("k");
  Program& drained = *Holders("k")[0];
  sim->Kill(*Holders("k")[1], /*lose_power=*/true);
  sim->RunFor(1ms);
  sim->Drain(1, drained, 30s, [](const Status&) {});
  Until([&] { return !drained.Holds(Latest("k").version); });
  EXPECT_EQ(Holders("k").size(), 2);
}

// The cancel comes when the news is already on its way, which no protocol could prevent. Here that takes a
// second, since the caller also waits for a server that it cannot reach.
TEST_P(Story, ADrainThatEmptiedItsNodeSucceedsThoughACancelOvertakesTheNews) {
  Begin();
  Program& drained = sim->nodes()[3];
  Cut(Client(1), sim->metas()[1]);
  std::optional<Status> outcome;
  sim->Drain(1, drained, 30s, [&](const Status& status) { outcome = status; });
  Until([&] { return drained.node->stats().draining; });
  sim->RunFor(300ms);
  sim->CancelDrain(0, drained, 30s);
  Until([&] { return !drained.node->stats().draining; });
  sim->RunFor(10ms);
  Put("k", /*replicas=*/4);
  ASSERT_FALSE(outcome);
  Until([&] { return outcome.has_value(); });
  EXPECT_TRUE(outcome.value_or(Status(Code::kTimeout, "")).ok());
}

// The order to drop is on its way when the node that took the copy dies.
TEST_P(Story, ADrainDoesNotDropWhatHasBecomeTheLastReplica) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& drained = *Holders("k")[0];
  sim->Drain(1, drained, 30s, [](const Status&) {});
  Until([&] { return Holders("k").size() == 2; });
  if (GetParam() % 2 == 0) sim->Pause(drained);
  Slow(Owner("k").id(), drained.id(), 200ms);
  sim->RunFor(100ms);
  sim->Kill(*Holders("k")[Holders("k")[0] == &drained ? 1 : 0]);
  sim->RunFor(1s);
  sim->Resume(drained);
  sim->RunFor(1s);
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(Story, AnOrderToCancelThatWasHeldUpDoesNotUndoALaterDrain) {
  Begin();
  Program& node = sim->nodes()[0];
  sim->Drain(1, node, 30s, [](const Status&) {});
  Until([&] { return node.node->stats().draining; });
  sim->RunFor(1s);
  const auto late = sim->network().Add({sim->metas()[0].id(), node.id()});
  sim->CancelDrain(0, node, 1s);
  Until([&] { return !node.node->stats().draining; });
  sim->RunFor(100ms);
  std::optional<Status> drained;
  sim->Drain(1, node, 30s, [&](const Status& status) { drained = status; });
  Until([&] { return drained.has_value(); });
  EXPECT_TRUE(drained->ok()) << drained->ToString();
  sim->network().Remove(late);
  EXPECT_FALSE(sim->RunUntil([&] { return !node.node->stats().draining; }, 3s));
}

// The only server that answers the operator last heard the node when it was empty, before it restarted.
TEST_P(Story, ADrainDoesNotEndOnAReportFromBeforeARestart) {
  Begin({.nodes = 3, .shards = 16});
  Program& node = sim->nodes()[0];
  sim->Drain(1, node, 30s, [](const Status&) {});
  sim->RunFor(1s);
  Cut(node, sim->metas()[0]);
  sim->Kill(node);
  sim->Start(node);
  sim->RunFor(100ms);
  const Instant give_up = sim->scheduler().now() + 1500ms;  // The first server still has the old report.
  for (int i = 0; sim->scheduler().now() < give_up && node.node->stats().replicas == 0; ++i)
    Put(std::to_string(i));
  ASSERT_GT(node.node->stats().replicas, 0);
  Cut(Client(1), sim->metas()[1]);
  bool ended = false;
  sim->Drain(1, node, 10s, [&](const Status&) { ended = true; });  // It checks what a success claims.
  Until([&] { return ended; });
}

TEST_P(Story, ADrainEndsThoughAnotherHoldersPortIsBlocked) {
  Begin({.nodes = 3 + GetParam() % 2});
  Put("k");
  const std::vector<Program*> holders = Holders("k");
  sim->network().firewalled = {holders[1]->address};
  std::optional<Status> drained;
  sim->Drain(1, *holders[0], 50s, [&](const Status& status) { drained = status; });
  Until([&] { return drained.has_value(); });
  // With three nodes, no two are left that can be read.
  EXPECT_EQ(drained->code(), sim->nodes().size() == 4 ? Code::kOk : Code::kUnavailable)
      << drained->ToString();
  sim->network().firewalled = {};
}

TEST_P(Story, OfTwoDrainsAtOnceThatWouldLeaveTooFewDomainsOneIsRefused) {
  Begin({.nodes = 3});
  Put("k");
  std::vector<Code> outcomes;
  for (int i = 0; i < 2; ++i)
    sim->Drain(i, sim->nodes()[i], 50s, [&](const Status& status) { outcomes.push_back(status.code()); });
  Until([&] { return outcomes.size() == 2; });
  EXPECT_EQ(std::ranges::count(outcomes, Code::kOk), 1);
  EXPECT_CODE(Put("another"), kOk);
}

TEST_P(Story, ADrainIsRefusedIfOnlyANodeThatNobodyReachesWouldTakeItsPlace) {
  Begin({.nodes = 3});
  Program& walled = sim->nodes()[2];
  sim->Kill(walled);
  sim->network().firewalled = {walled.address};
  sim->Start(walled);
  sim->RunFor(15s);
  Put("k");
  std::optional<Status> drained;
  sim->Drain(1, sim->nodes()[0], 50s, [&](const Status& status) { drained = status; });
  Until([&] { return drained.has_value(); });
  EXPECT_EQ(drained->code(), Code::kUnavailable) << drained->ToString();
  EXPECT_CODE(Put("another"), kOk);
  sim->network().firewalled = {};
}

TEST_P(Story, ADrainDoesNotCountOnANodeThatHasJustBeenCutOff) {
  Begin({.nodes = 3, .clients = 3});  // The last client is on that node's host.
  Put("k");
  if (GetParam() % 2 == 0) {
    sim->network().firewalled = {sim->nodes()[2].address};
  } else {
    sim->Pause(sim->nodes()[2]);
  }
  std::optional<Status> drained;
  sim->Drain(GetParam() % 3, sim->nodes()[0], 50s, [&](const Status& status) { drained = status; });
  Until([&] { return drained.has_value(); });
  EXPECT_EQ(drained->code(), Code::kUnavailable) << drained->ToString();
  EXPECT_EQ(sim->nodes()[0].node->store().drains_begun(), 0);
  EXPECT_CODE(Put("another"), kOk);
  sim->network().firewalled = {};
}

TEST_P(Story, AnOperatorWhoReachesOnlyTheMetaServersCanStillDrain) {
  Begin({.nodes = 3});
  Put("k");
  for (Program& node : sim->nodes()) Cut(Client(1), node);
  std::optional<Status> drained;
  sim->Drain(1, sim->nodes()[0], 50s, [&](const Status& status) { drained = status; });
  Until([&] { return drained.has_value(); });
  EXPECT_TRUE(drained->ok()) << drained->ToString();
}

TEST_P(Story, ADrainWaitsUntilItsNodeCanAskEveryOtherHolder) {
  Begin();
  Put("k");
  const std::vector<Program*> holders = Holders("k");
  Cut(*holders[0], *holders[1]);
  std::optional<Status> drained;
  sim->Drain(1, *holders[0], 50s, [&](const Status& status) { drained = status; });
  sim->RunFor(15s);
  EXPECT_EQ(Holders("k").size(), 3);
  Heal();
  Until([&] { return drained.has_value(); });
  EXPECT_TRUE(drained->ok()) << drained->ToString();
}

TEST_P(Story, ADrainDoesNotCountOnANodeThatOnlyItsOperatorStillReaches) {
  Begin({.nodes = 3});
  Put("k");
  CutFromMetas(sim->nodes()[2]);
  std::optional<Status> drained;
  sim->Drain(1, sim->nodes()[0], 50s, [&](const Status& status) { drained = status; });
  Until([&] { return drained.has_value(); });
  EXPECT_EQ(drained->code(), Code::kUnavailable) << drained->ToString();
  EXPECT_EQ(sim->nodes()[0].node->store().drains_begun(), 0);
  EXPECT_CODE(Put("another"), kOk);
}

}  // namespace rangewell::sim
