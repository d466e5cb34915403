// A repair, or the copy that a drain makes, takes free memory or spares. Without either, it waits.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr int kPerNode = 20;
constexpr uint64_t kSmallNode = kPerNode * 200 * 1024;

void Fill(Simulation& sim, int objects) {
  for (int i = 0; i < objects; ++i) sim.Await(sim.Put(0, std::to_string(i), 200'000, 30s));
  sim.RunFor(2s);
}

std::set<std::string> KeysHeld(Simulation& sim, const std::function<bool(Program*)>& where) {
  std::set<std::string> keys;
  for (const Tenure* tenure : sim.truth().Current()) {
    if (std::ranges::any_of(sim.truth().HoldersOf(*tenure), where)) keys.insert(tenure->key);
  }
  return keys;
}

std::set<std::string> KeysHeld(Simulation& sim) {
  return KeysHeld(sim, [](Program*) { return true; });
}

uint64_t UnderReplicated(Simulation& sim) {
  uint64_t objects = 0;
  for (Program& meta : sim.metas()) objects += meta.meta->Describe().under_replicated();
  return objects;
}

Status Drain(Simulation& sim, Program& node) {
  auto ended = std::make_shared<std::optional<Status>>();
  sim.Drain(1, node, 30s, [ended](const Status& status) { *ended = status; });
  EXPECT_TRUE(sim.RunUntil([&] { return ended->has_value(); }));
  return ended->value_or(Status());
}

}  // namespace

TEST_P(Story, RepairsInAFullPoolWaitForRoom) {
  Begin({.shedding = GetParam() % 2 == 0, .node_memory = kSmallNode});
  Fill(*sim, 6 * kPerNode);
  sim->Kill(*Holders(std::to_string(6 * kPerNode - 1))[0]);
  const std::set<std::string> survivors = KeysHeld(*sim);
  sim->RunFor(20s);
  EXPECT_EQ(KeysHeld(*sim), survivors);
  EXPECT_TRUE(sim->shape().shedding || UnderReplicated(*sim) > 0);
  sim->AddNode();
  sim->RunFor(5s);
  EXPECT_EQ(UnderReplicated(*sim), 0);
  EXPECT_EQ(KeysHeld(*sim), survivors);
}

// The nearest keeper answers before the remove, and the others after it.
TEST_P(Story, ARepairThatHasBeenCalledOffTakesNoMoreSpares) {
  Begin({.nodes = 5, .node_memory = kSmallNode});
  for (int i = 0; i < 520; ++i) sim->Await(sim->Put(0, std::to_string(i), 20'000, 30s));
  sim->Await(sim->Put(0, "k", 1'000'000, 30s));
  sim->RunFor(2s);
  const Version version = Latest("k").version;
  int taken = 0;
  const auto check = sim->on_replica;
  sim->on_replica = [&](Program& node, const node::ReplicaEvent& event) {
    taken += event.kind == node::ReplicaEvent::kShed && event.arrival.version == version ? 1 : 0;
    check(node, event);
  };
  Program& dead = *Holders("k")[0];
  sim->Kill(dead);
  Duration delay = 0s;
  for (const Program& keeper : sim->nodes()) {
    delay += 15ms;
    for (const Program& asker : sim->nodes()) sim->network().Add({keeper.id(), asker.id(), delay, true});
  }
  Until([&] { return taken > 0; });
  sim->Remove(0, "k");
  sim->RunFor(10ms);
  const int before = taken;
  sim->RunFor(2s);
  EXPECT_EQ(taken, before);
  sim->on_replica = check;
}

TEST_P(Story, ARepairThatWaitsIsMadeWhenRemovesLeaveRoom) {
  Begin({.shedding = false, .node_memory = kSmallNode});
  Fill(*sim, 3 * kPerNode);
  Put("k");
  sim->Kill(*Holders("k")[0]);
  sim->RunFor(20s);
  ASSERT_EQ(Holders("k").size(), 1);
  for (int i = 0; i < 3 * kPerNode; ++i) Remove(std::to_string(i));
  sim->RunFor(2s);
  EXPECT_EQ(Holders("k").size(), 2);
}

TEST_P(Story, ARepairShedsOldSpares) {
  Begin({.node_memory = kSmallNode});
  Put("k", /*replicas=*/2);
  Fill(*sim, 5 * kPerNode / 2);
  sim->Kill(*Holders("k")[0]);
  const std::set<std::string> survivors = KeysHeld(*sim);
  const uint64_t sheds = sim->truth().sheds();
  sim->RunFor(12s);
  EXPECT_GT(sim->truth().sheds(), sheds);
  EXPECT_EQ(KeysHeld(*sim), survivors);
}

// The owner, and so the spares' nodes, take it for healthy for another 2 or 3 s.
TEST_P(Story, ADrainShedsNoSpareOfANodeThatHasJustLostPower) {
  Begin({.node_memory = kSmallNode});
  Fill(*sim, 5 * kPerNode / 2);
  sim->Kill(sim->nodes()[0], /*lose_power=*/true);
  const std::set<std::string> survivors = KeysHeld(*sim);
  sim->Drain(1, sim->nodes()[1], 10s, [](const Status&) {});
  sim->RunFor(12s);
  EXPECT_EQ(KeysHeld(*sim), survivors);
}

// It still has its leases and answers other nodes, but will stop serving in 9 s.
TEST_P(Story, ADrainShedsNoSpareOfANodeThatNoMetaServerHasHeardForASecond) {
  Begin({.node_memory = kSmallNode});
  Fill(*sim, 5 * kPerNode / 2);
  const auto others = [&](Program* node) { return node != &sim->nodes()[0]; };
  const std::set<std::string> survivors = KeysHeld(*sim, others);
  CutFromMetas(sim->nodes()[0]);
  sim->RunFor(1s);
  sim->Drain(1, sim->nodes()[1], 10s, [](const Status&) {});
  sim->RunFor(12s);
  EXPECT_TRUE(std::ranges::includes(KeysHeld(*sim, others), survivors));
}

// Reads and restarts both leave nothing that has been saved ahead.
TEST_P(Story, ADrainUsesTheFreeRoomOfDrivesThatNoPutHasUsedLately) {
  Begin({.nodes = 3, .shedding = false, .node_memory = kSmallNode, .drives = 1});
  for (int i = 0; i < 2 * kPerNode; ++i, sim->RunFor(100ms)) Put(std::to_string(i));
  const std::set<std::string> before = KeysHeld(*sim);
  if (GetParam() % 2 == 0) {
    for (const std::string& key : before) Read(key);
  } else {
    for (Program& node : sim->nodes()) sim->StopToRestart(node), sim->RunFor(2s), sim->Resume(node);
  }
  sim->RunFor(12s);
  EXPECT_TRUE(Drain(*sim, sim->nodes()[0]).ok());
  EXPECT_EQ(KeysHeld(*sim), before);
}

TEST_P(Story, ADrainOutlastsTheRestOfADriveThatFailedAWrite) {
  Begin({.nodes = 3, .shedding = false, .node_memory = kSmallNode, .drives = 1});
  const auto fail_one_write_in = [&](uint64_t count) {
    for (Program& node : sim->nodes()) node.media[0].one_write_fails_in = count;
  };
  fail_one_write_in(0);
  for (int i = 0; i < 2 * kPerNode; ++i, sim->RunFor(100ms)) Put(std::to_string(i));
  fail_one_write_in(1);
  sim->RunFor(6s);
  fail_one_write_in(0);
  EXPECT_TRUE(Drain(*sim, sim->nodes()[0]).ok());
}

TEST_P(Story, ADrainWithNoRoomSaysSoAndLosesNothing) {
  Begin({.shedding = GetParam() % 2 == 0, .node_memory = kSmallNode});
  Fill(*sim, 6 * kPerNode);
  const std::set<std::string> before = KeysHeld(*sim);
  const Status refused = Drain(*sim, sim->nodes()[0]);
  EXPECT_EQ(refused.code(), Code::kUnavailable);
  EXPECT_NE(refused.message().find("is full"), std::string::npos) << refused.ToString();
  EXPECT_EQ(KeysHeld(*sim), before);
  sim->AddNode(kSmallNode);
  sim->AwaitServing();
  EXPECT_TRUE(Drain(*sim, sim->nodes()[0]).ok());
  EXPECT_EQ(KeysHeld(*sim), before);
}

TEST_P(Story, ADrainMovesTheMostRecentlyUsedFirst) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1, .node_memory = kSmallNode});
  Fill(*sim, kPerNode - 2);
  Program& small = sim->AddNode(kSmallNode / 4);
  sim->AwaitServing();
  const std::set<std::string> used = {"2", "5", "7", "11"};
  for (const std::string& key : used) EXPECT_CODE(Read(key), kOk);
  EXPECT_FALSE(Drain(*sim, sim->nodes()[0]).ok());
  EXPECT_EQ(KeysHeld(*sim, [&](Program* node) { return node == &small; }), used);
}

// Half the seeds drain into a new node. In the others it has objects already, both older and newer.
TEST_P(Story, ADrainedObjectKeepsItsAge) {
  const bool into_new_node = GetParam() % 2 == 0;
  Begin({.nodes = into_new_node ? 1 : 2, .metas = 1, .replicas = 1, .node_memory = kSmallNode});
  constexpr int kObjects = kPerNode - 2;
  for (int i = 0; i < kObjects; ++i, sim->RunFor(1s)) Put(std::to_string(i));
  if (into_new_node) sim->AddNode(kSmallNode);
  sim->AwaitServing();
  ASSERT_TRUE(Drain(*sim, sim->nodes()[0]).ok());
  for (int i = 0; i < kPerNode / 2; ++i) Put("later" + std::to_string(i));
  // The nodes' clocks run at different rates, which blurs the middle.
  for (int i = 0; i < kObjects / 3; ++i) {
    EXPECT_TRUE(Holders(std::to_string(i)).empty()) << i;
    EXPECT_FALSE(Holders(std::to_string(kObjects - 1 - i)).empty()) << i;
  }
}

TEST_P(Story, RepairsWaitForAnEmptyNodeThoughTheirSourceIsSlow) {
  Begin({.metas = 1, .shedding = false, .node_memory = kSmallNode});
  Fill(*sim, 2 * kPerNode * 8 / 10);
  sim->Kill(sim->nodes()[0]);
  Program& empty = sim->AddNode(2 * kSmallNode);
  std::map<int, uint64_t> most;
  for (int i = 1; i < 4; ++i) {
    Slow(sim->nodes()[i].id(), empty.id(), 100ms);
    most[i] = std::max(sim->nodes()[i].node->stats().used, kSmallNode * 9 / 10);
  }
  sim->RunFor(25s);
  EXPECT_EQ(UnderReplicated(*sim), 0);
  for (int i = 1; i < 4; ++i) EXPECT_LE(sim->nodes()[i].node->stats().used, most[i]);
}

// The meta servers reach the roomier node, but it cannot fetch from the holder that is left.
TEST_P(Story, RepairsDoNotWaitForAnEmptyNodeThatFailsThem) {
  Begin({.nodes = 2});
  sim->Await(sim->Put(0, "k", kSmallNode * 9 / 10));
  Program& tight = sim->AddNode(kSmallNode);
  Cut(sim->AddNode(), sim->nodes()[1]);
  sim->RunFor(3s);
  sim->Kill(sim->nodes()[0]);
  EXPECT_TRUE(sim->RunUntil([&] { return tight.Holds(Latest("k").version); }, 25s));
}

// The newer objects can go only to the node that fails its repairs, and they keep it busy.
TEST_P(Story, RepairsThatOnlyAFailingNodeCouldMakeHoldUpNoOther) {
  Begin({.nodes = 3, .metas = 1});
  Put("k", /*replicas=*/2);
  for (int i = 0; i < 400; ++i) sim->Put(0, std::to_string(i), 1, 30s, /*replicas=*/3);
  sim->AwaitCalls();
  Program& failing = sim->AddNode();
  for (Program& node : sim->nodes()) {
    if (&node != &failing) Cut(failing, node);
  }
  sim->RunFor(3s);
  sim->Kill(*Holders("k")[0]);
  EXPECT_TRUE(sim->RunUntil([&] { return Holders("k").size() == 2; }, 16s));
}

}  // namespace rangewell::sim
