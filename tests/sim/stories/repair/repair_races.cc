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

// A holder restarts between the seal and the commit, and the owner dies before it can abort the put.
TEST_P(Story, AReplicaThatIsLostBeforeItsCommitIsNotTakenForEvicted) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s, 2);
  Until([&] {
    return NodeWith(*sim, "k", node::Stage::kFilling) || NodeWith(*sim, "k", node::Stage::kSealed);
  });
  Cut(Client(0), Owner("k"));
  sim->RunFor(50ms);
  Program* holder = NodeWith(*sim, "k", node::Stage::kSealed);
  ASSERT_NE(holder, nullptr);
  sim->Kill(*holder);
  sim->Start(*holder);
  sim->RunFor(50ms);
  Heal();
  UntilDecided("k");
  sim->Kill(Owner("k"));
  sim->Await(put);
}

// The put never hears of its commit, and asks just after a repair. The source has lost power with its bytes
// on the way.
TEST_P(Story, APutInDoubtDoesNotCountARepairWhoseSourceHasJustDied) {
  Begin();
  const Call& put = sim->Put(0, "k", 100, 30s);
  Restart(UntilHalfCommitted("k"));
  sim->Kill(Owner("k"));
  sim->Pause(Client(0));
  Program& source = *Holders("k").at(0);
  for (const Program& node : sim->nodes()) Slow(source.id(), node.id(), 100ms);
  Until([&] { return NodeWith(*sim, "k", node::Stage::kFilling) != nullptr; });
  sim->RunFor(10ms);
  sim->Kill(source, /*lose_power=*/true);
  Until([&] { return !Holders("k").empty(); });
  sim->Resume(Client(0));
  sim->Await(put);
}

TEST_P(Story, ANewOwnerDoesNotWaitToRebuildWhatARestartedNodeHeld) {
  Begin();
  Put("k");
  Program& holder = *Holders("k")[0];
  for (Program& meta : sim->metas()) sim->Kill(meta), sim->Start(meta);
  sim->Kill(holder);
  sim->Start(holder);
  sim->AwaitServing();
  EXPECT_TRUE(sim->RunUntil([&] { return Holders("k").size() == 2; }, 1s));
}

// The nodes know only the first server, so the second hears none of them until the first is back.
TEST_P(Story, AnOwnerThatNoNodeHadFoundDoesNotRepairWhatTheLastOneToComeHolds) {
  Begin({.metas = 1, .spare_metas = 1});
  Put("k");
  Program& first = sim->metas()[0];
  sim->Leave(first);
  Until([&] { return !first.running(); });
  sim->Start(sim->metas()[1]);
  sim->RunFor(15s);
  CutFromMetas(*Holders("k")[0]);
  sim->Start(first);
  sim->RunFor(2s);
  Heal();
  sim->RunFor(20s);
  EXPECT_EQ(sim->truth().repairs(), 0);
}

// A holder that was replaced has come back, and reports to a new owner before either member of the set.
TEST_P(Story, AHolderThatCameBackDoesNotPushTheOtherDomainOutOfTheReplicaSet) {
  Begin({.metas = 1, .domains = 2});
  Put("k");
  const auto set_on = [](const Program& node) { return node.node->store().List().at(0).replica_set; };
  std::vector<Program*> holders = Holders("k");
  if (set_on(*holders[0])[0] != holders[0]->node->traffic().incarnation) std::swap(holders[0], holders[1]);
  Program& other_domain = *holders[0];
  Program& returner = *holders[1];
  CutFromMetas(returner);
  Until([&] { return Holders("k").size() == 3; });
  Heal();
  sim->RunFor(5s);

  Program& meta = sim->metas()[0];
  sim->Leave(meta);
  Until([&] { return !meta.running(); });
  for (Program* holder : Holders("k")) {
    if (holder != &returner) Cut(*holder, meta);
  }
  sim->Start(meta);
  sim->RunFor(1s);
  Heal();
  Cut(other_domain, meta);
  sim->RunFor(2s);
  Heal();
  sim->RunFor(5s);

  // Otherwise its replica would be made again each time that it was shed.
  EXPECT_EQ(std::ranges::count(set_on(returner), other_domain.node->traffic().incarnation.load()), 1);
}

// Without prompt repairs, each object would lose its second replica before it had its first back.
TEST_P(Story, NodesThatRestartInTurnLoseNothingThoughTheMetaServersRestartToo) {
  Begin({.nodes = 6});
  for (int i = 0; i < 60; ++i) Put(std::to_string(i));
  for (int turn = 0; turn < 6; ++turn) {
    if (turn % 2 == 1) sim->Leave(sim->metas()[turn / 2 % 2]);
    sim->Kill(sim->nodes()[turn]);
    sim->RunFor(1s);
    sim->Start(sim->nodes()[turn]);
    for (Program& meta : sim->metas()) sim->Start(meta);
    sim->RunFor(3s);
  }
  for (int i = 0; i < 60; ++i) EXPECT_CODE(Read(std::to_string(i)), kOk);
}

}  // namespace rangewell::sim
