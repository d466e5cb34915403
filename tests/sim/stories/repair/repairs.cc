// Which missing replicas are made again. A repair takes memory and spares, so there must be one
// for every replica that was lost to a failure, and no other.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr int kObjects = 120;  // Half as many again as the pool holds.
const PoolShape kSmall = {.metas = 3, .node_memory = 20 * 200 * 1024};

// Fills the pool, so that the older objects have lost one replica or both, and leaves it idle.
void Fill(Simulation& sim) {
  for (int i = 0; i < kObjects; ++i) sim.Await(sim.Put(0, std::to_string(i), 200'000, 30s));
  sim.RunFor(2s);
}

void KillAndStartAllMetas(Simulation& sim) {
  for (Program& meta : sim.metas()) sim.Kill(meta), sim.Start(meta);
}

size_t CountReplicas(Simulation& sim) {
  size_t replicas = 0;
  for (const Program& node : sim.nodes()) replicas += node.node->stats().replicas;
  return replicas;
}

void ExpectNoChangeFrom(Simulation& sim, const std::function<void()>& fault) {
  Fill(sim);
  sim.AddNode();  // Without room, a needless repair would only wait.
  sim.AwaitServing();
  const size_t replicas = CountReplicas(sim);
  fault();
  sim.RunFor(25s);
  EXPECT_EQ(sim.truth().repairs(), 0);
  EXPECT_EQ(CountReplicas(sim), replicas);
}

}  // namespace

TEST_P(Story, NoRepairGoesToANodeThatHasStoppedAnsweringAtItsAddress) {
  Begin();
  for (int i = 0; i < 20; ++i) Put(std::to_string(i));
  const Program& hidden = sim->nodes()[3];
  const size_t replicas = hidden.node->stats().replicas;
  sim->network().firewalled = {hidden.address};
  sim->RunFor(4s);
  sim->Kill(sim->nodes()[1]);
  sim->RunFor(20s);

  EXPECT_GT(sim->truth().repairs(), 0);
  EXPECT_EQ(hidden.node->stats().replicas, replicas);
  sim->network().firewalled = {};
}

TEST_P(Story, ReplicasOnANodeThatHasStoppedAnsweringAtItsAddressAreMadeGood) {
  Begin();
  Put("k");
  const std::vector<Program*> holders = Holders("k");
  sim->network().firewalled = {holders[0]->address};
  sim->RunFor(15s);
  EXPECT_EQ(Holders("k").size(), 3);
  EXPECT_TRUE(holders[0]->Holds(Latest("k").version));

  sim->Kill(*holders[1]);
  EXPECT_CODE(Read("k", 1), kOk);
  sim->network().firewalled = {};
}

TEST_P(Story, APutWaitsForTheNextCheckOfANodeThatDidNotAnswerAtItsAddress) {
  Begin({.nodes = 2});
  sim->network().firewalled = {sim->nodes()[0].address};
  sim->RunFor(20s);
  EXPECT_CODE(Put("k"), kUnavailable);
  sim->network().firewalled = {};
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(Story, NoSpareReliesOnANodeThatHasStoppedAnsweringAtItsAddress) {
  Begin({.nodes = 2});
  for (int i = 0; i < 20; ++i) Put(std::to_string(i));
  const node::Node& other = *sim->nodes()[1].node;
  Until([&] { return other.stats().spare_bytes > 0; });
  sim->network().firewalled = {sim->nodes()[0].address};
  EXPECT_TRUE(sim->RunUntil([&] { return other.stats().spare_bytes == 0; }, 15s));
  sim->network().firewalled = {};
}

// When it can dial again, the nodes answer one after another.
TEST_P(Story, ANewMetaServerThatCanOpenNoConnectionRepairsNothing) {
  Begin({.nodes = 6, .metas = 1});
  for (int i = 0; i < 20; ++i) Put(std::to_string(i));
  for (const Program& node : sim->nodes()) sim->network().firewalled.insert(node.address);
  sim->Kill(sim->metas()[0]), sim->Start(sim->metas()[0]);
  sim->RunFor(20s);
  for (int i = 0; i < 3; ++i) sim->network().firewalled.erase(sim->nodes()[i].address);
  sim->RunFor(1500ms);
  sim->network().firewalled = {};
  sim->RunFor(10s);
  EXPECT_EQ(sim->truth().repairs(), 0);
}

// As when it is out of descriptors.
TEST_P(Story, AMetaServerThatCanOpenNoConnectionBlamesNoNode) {
  Begin();
  sim->RunFor(3s);
  for (const Program& node : sim->nodes()) sim->network().firewalled.insert(node.address);
  sim->RunFor(20s);
  for (const Program& node : sim->nodes()) EXPECT_FALSE(node.node->traffic().unreachable);
  sim->network().firewalled = {};
}

TEST_P(Story, ANodeThatAloneStopsAnsweringAtItsAddressIsTold) {
  Begin();
  sim->RunFor(3s);
  sim->network().firewalled = {sim->nodes()[0].address};
  Until([&] { return sim->nodes()[0].node->traffic().unreachable.load(); });
  sim->network().firewalled = {};
}

TEST_P(Story, KillingEveryMetaServerChangesNothingInAFullPool) {
  Begin(kSmall);
  ExpectNoChangeFrom(*sim, [&] { KillAndStartAllMetas(*sim); });
}

TEST_P(Story, RestartingMetaServersBackToBackChangesNothingInAFullPool) {
  Begin(kSmall);
  ExpectNoChangeFrom(*sim, [&] {
    for (Program& meta : sim->metas()) {
      sim->Leave(meta);
      Until([&] { return !meta.running(); });
      sim->Start(meta);
    }
  });
}

TEST_P(Story, ABlinkOfAMetaServersNetworkChangesNothingInAFullPool) {
  Begin(kSmall);
  ExpectNoChangeFrom(*sim, [&] {
    sim->network().ResetConnections(sim->metas()[0].id(), 50);
    Cut(sim->metas()[0].id());
    sim->RunFor(1450ms);
    Heal();
  });
}

TEST_P(Story, ShortCutsBetweenAMetaServerAndEveryNodeChangeNothingInAFullPool) {
  Begin(kSmall);
  ExpectNoChangeFrom(*sim, [&] {
    sim->network().ResetConnections(sim->metas()[0].id(), 50);
    for (const Duration cut : {1800ms, 2600ms, 2600ms, 1800ms}) {
      for (Program& node : sim->nodes()) Cut(node, sim->metas()[0]);
      sim->RunFor(cut);
      Heal();
      sim->RunFor(150ms);
    }
  });
}

TEST_P(Story, PausingTwoMetaServersChangesNothingInAFullPool) {
  Begin(kSmall);
  ExpectNoChangeFrom(*sim, [&] {
    for (int i : {0, 1}) sim->Pause(sim->metas()[i]);
    sim->RunFor(4s);
    for (int i : {0, 1}) sim->Resume(sim->metas()[i]);
  });
}

TEST_P(Story, AnOwnerThatWasCutOffRepairsNothingWhileTheLastNodeMayStillBeDialling) {
  Begin({.metas = 1});
  Put("k");
  Program& last = *Holders("k")[0];
  for (const Program& node : sim->nodes()) CutFromMetas(node);
  sim->RunFor(15s);
  Heal();
  CutFromMetas(last);
  Until([&] { return std::ranges::any_of(sim->metas()[0].meta->nodes(), &meta::NodeInfo::up); });
  sim->RunFor(5500ms);
  EXPECT_EQ(Total(&meta::Stats::repairs), 0);
  Until([&] { return Total(&meta::Stats::repairs) == 1; });
}

// It stays the owner, and to it every node has failed.
TEST_P(Story, AMetaServerThatIsCutOffFromEveryNodeChangesNothingInAFullPool) {
  Begin(kSmall);
  ExpectNoChangeFrom(*sim, [&] {
    Program& owner = Owner("100");
    std::vector<Network::ObstacleId> cuts;
    for (const Program& node : sim->nodes()) cuts.push_back(sim->network().Add({node.id(), owner.id()}));
    sim->RunFor(GetParam() == 1 ? 11min : 15s);
    for (const auto cut : cuts) sim->network().Remove(cut), sim->RunFor(300ms);
  });
}

TEST_P(Story, AReplicaThatIsEvictedWhileItsOwnerIsAwayIsNotMadeAgain) {
  Begin({.node_memory = 20 * 200 * 1024});
  Put("k", /*replicas=*/2);
  Program& owner = Owner("k");
  std::vector<std::string> others;
  for (int i = 0; others.size() < kObjects; ++i) {
    if (&Owner(std::to_string(i)) != &owner) others.push_back(std::to_string(i));
  }
  // Too briefly to count as failed, but for long enough that the reports of evictions are lost.
  for (const Program& node : sim->nodes()) Cut(node, owner);
  for (size_t i = 0; Holders("k").size() == 2; ++i) Put(others.at(i));
  sim->network().ResetConnections(owner.id(), 100);
  Heal();
  sim->RunFor(20s);
  EXPECT_EQ(sim->truth().repairs(), 0);
}

// A healthy node whose dial is lost gives it up after 3 s, and may rest for 2 s more. The pause stands for
// that.
TEST_P(Story, ANodeThatIsSlowToFindARestartedMetaServerHasNotFailed) {
  Begin({.metas = 2, .node_memory = kSmall.node_memory});
  ExpectNoChangeFrom(*sim, [&] {
    sim->Kill(sim->metas()[0]);
    sim->RunFor(5s);
    sim->Start(sim->metas()[0]);
    sim->Kill(sim->metas()[1]);
    sim->Pause(sim->nodes()[0]);
    sim->RunFor(5s);
    sim->Resume(sim->nodes()[0]);
  });
}

TEST_P(Story, ANodeThatDiesWithEveryMetaServerIsMadeGoodAndNoMore) {
  Begin(kSmall);
  Fill(*sim);
  Program& victim = *Holders(std::to_string(kObjects - 1))[0];
  uint64_t survivors = 0;
  for (int i = 0; i < kObjects; ++i) {
    const auto holders = Holders(std::to_string(i));
    survivors += holders.size() == 2 && std::ranges::count(holders, &victim) > 0 ? 1 : 0;
  }
  sim->Kill(victim);
  if (GetParam() % 2 == 0) sim->Start(victim);
  if (GetParam() % 2 != 0) sim->AddNode();
  KillAndStartAllMetas(*sim);
  sim->RunFor(25s);
  EXPECT_EQ(Holders(std::to_string(kObjects - 1)).size(), 2);
  EXPECT_LE(sim->truth().repairs(), survivors);
}

TEST_P(Story, AReplicaThatIsFoundDamagedAsEveryMetaServerDiesIsMadeAgain) {
  Begin();
  Put("k");
  Program& damaged = *Holders("k")[0];
  for (Program& meta : sim->metas()) sim->Kill(meta);
  ASSERT_TRUE(sim->DamageReplica(damaged, Latest("k").version, 100));
  damaged.node->store().ReportDamage(Latest("k").version);
  for (Program& meta : sim->metas()) sim->Start(meta);
  Until([&] { return Holders("k").size() == 2; });
}

// For a while the owner knows of no replica at all.
TEST_P(Story, ADamagedReplicaIsMadeAgainWhenTheOnlyOtherComesBack) {
  Begin({.nodes = 2, .shards = 1});
  Put("k");
  Program &damaged = sim->nodes()[0], &sleeper = sim->nodes()[1];
  MakeAbsentAndUnknown(sleeper);
  ASSERT_TRUE(sim->DamageReplica(damaged, Latest("k").version, 100));
  damaged.node->store().ReportDamage(Latest("k").version);
  sim->RunFor(3s);
  sim->Resume(sleeper);
  sim->RunFor(15s);
  EXPECT_EQ(Holders("k").size(), 2);
}

// The holder's new inventory arrives while the put waits for its tombstone, and no writer is left to help.
TEST_P(Story, AReplicaThatIsLostWhileItsPutIsBeingLoggedIsMadeAgain) {
  Begin({.shards = 1});
  Put("other", /*replicas=*/4);  // An empty node would not keep its incarnation.
  Program& sleeper = sim->nodes()[3];
  MakeAbsentAndUnknown(sleeper);
  NextLogWrite("k", LedgerService::Mishap::kDropped);
  sim->Put(0, "k", 100, 5s);
  Program& holder = UntilHalfPrepared("k");
  UntilDecided("k");
  sim->Pause(Client(0));
  sim->StopToRestart(holder);
  sim->RunFor(10ms);
  sim->Resume(holder);
  sim->RunFor(15s);
  EXPECT_EQ(Holders("k").size(), 2);
  sim->Resume(Client(0));
  sim->Resume(sleeper);
}

// The repair is held up until there is another owner.
TEST_P(Story, ADamagedReplicaIsNotForgottenAmongManyRemoves) {
  Begin({.nodes = 2});
  Put("k");
  Program &damaged = sim->nodes()[0], &source = sim->nodes()[1];
  Cut(damaged, source);
  ASSERT_TRUE(sim->DamageReplica(damaged, Latest("k").version, 100));
  damaged.node->store().ReportDamage(Latest("k").version);
  // Straight on the node, since a thousand checked calls would take long.
  node::Store& store = damaged.node->store();
  for (uint64_t i = 1; i <= node::Store::kFailuresRemembered; ++i) {
    const Version version{1, i};
    store.Seal(version, *store.Begin("other/k", version, 0), ManifestBuilder({}, 0, "").Finish());
    store.Drop("other/k", version);
  }
  sim->Kill(Owner("k"));
  sim->RunFor(5s);
  Heal();
  Until([&] { return Holders("k").size() == 2; });
}

TEST_P(Story, APutWhoseNodeDiesBeforePublishingIsMadeAgainByItsWriterAndNotRepaired) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  sim->Kill(UntilHalfPrepared("k"), /*lose_power=*/GetParam() % 2 == 0);
  EXPECT_TRUE(sim->Await(put).yes);
  EXPECT_EQ(Holders("k").size(), 2);
  EXPECT_EQ(sim->truth().repairs(), 0);
}

TEST_P(Story, APutThatMayHaveBeenStoredDoesNotEndAsCorrupt) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  sim->Kill(UntilHalfCommitted("k"));
  sim->DamageTransfers(100);
  EXPECT_CODE(sim->Await(put), kUnavailable);
  sim->DamageTransfers(-100);
}

}  // namespace rangewell::sim
