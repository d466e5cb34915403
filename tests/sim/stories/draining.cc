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

}  // namespace rangewell::sim
