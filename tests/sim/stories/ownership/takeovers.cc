#include "base/ids.h"
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, TakeoverWhileTheOnlyHolderIsAway) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Pause(holder);
  sim->Kill(Owner("k"));
  sim->RunFor(5s);
  EXPECT_NE(Read("k", 1).status.code(), Code::kMiss) << "too soon to call it lost";
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1), kMiss);

  sim->Resume(holder);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, HoldersThatWereCutOffForLessThanALeaseAreNeverCalledLost) {
  Begin();
  Put("k");
  for (const Program* holder : Holders("k")) Cut(holder->id());
  sim->RunFor(8500ms);
  Heal();
  for (int i = 0; i < 100; ++i, sim->RunFor(100ms)) EXPECT_CODE(sim->Await(sim->Stat(1, "k")), kOk);
}

// Found by `rangewell-bench failover`: a server got its shards back before others could reach it again.
TEST_P(Story, AnOwnerThatHasHandedOverStillAnswersForAnHeirThatIsOutOfReach) {
  Begin();
  Put("k");
  Program& heir = Owner("k");
  sim->Kill(heir);
  sim->RunFor(15s);
  Cut(heir, Client(1));
  sim->Start(heir);
  Until([&] { return sim->OwnerOf("k") == &heir; });
  ASSERT_FALSE(heir.meta->Owns(*QualifiedKey(kNamespace, "k")));  // So no node has reported to it.
  for (const Program& node : sim->nodes()) Cut(heir, node);
  sim->RunFor(1s);
  EXPECT_CODE(Read("k", 1, 500ms), kOk);
  sim->RunFor(4s);
  EXPECT_CODE(Read("k", 0, 500ms), kOk);  // This client reaches the heir, which no node has.
}

// As happens when the pool's secret is replaced.
TEST_P(Story, APutWaitsForNodesThatAreReconnecting) {
  Begin();
  for (const Program& node : sim->nodes()) sim->network().ResetConnections(node.id(), 100);
  sim->RunFor(50ms);
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(Story, AStandbyAnswersTheMomentTheOwnerGoesSilent) {
  Begin();
  Put("k");
  sim->Pause(Owner("k"));
  EXPECT_CODE(Read("k", 1, 250ms), kOk);
}

TEST_P(Story, AStandbyThatIsBehindCannotDenyANewVersion) {
  Begin();
  Put("k");
  Read("k", 1);
  Cut(Owner("k"), Standby("k"));
  Remove("k");
  Put("k");
  Cut(Owner("k"), Client(1));
  const Call& read = sim->Read(1, {{"k", {{0, 10}}, Latest("k").version}}, 2s);
  sim->RunFor(500ms);
  Heal();
  EXPECT_CODE(sim->Await(read), kOk);
}

TEST_P(Story, AnOwnerThatNoNodeKnowsOfCallsNothingLost) {
  Begin({.metas = 1, .spare_metas = 1});
  Put("k");
  sim->Kill(sim->metas()[0]);
  sim->Start(sim->metas()[1]);
  sim->RunFor(20s);
  for (const Program& node : sim->nodes()) Cut(node, sim->metas()[1]);
  sim->Start(sim->metas()[0]);
  for (int i = 0; i < 30; ++i, sim->RunFor(10ms)) sim->Stat(1, "k");  // None may miss.
}

TEST_P(Story, AnOwnerThatWasReplacedUnawaresCannotSayMiss) {
  Begin();
  EXPECT_CODE(Read("k", 1), kMiss);
  Cut(Client(1), Standby("k"));
  Cut(Owner("k").id(), sim->ledger().place().id);
  EXPECT_TRUE(Put("k").yes);
  EXPECT_NE(Read("k", 1).status.code(), Code::kMiss);
}

TEST_P(Story, EveryMetaServerIsKilledAtOnce) {
  Begin();
  Put("k");
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->RunFor(20s);
  for (Program& meta : sim->metas()) sim->Start(meta);
  EXPECT_CODE(Read("k", 1, 5s), kOk);
  EXPECT_EQ(Holders("k").size(), 2u);
}

TEST_P(Story, MetaServersComeAndGoUnderReads) {
  Begin({.spare_metas = 1});
  Put("k");
  sim->Start(sim->metas()[2]);
  for (int step = 0; step < 60; ++step) {
    if (step == 20) sim->Leave(Owner("k"));
    EXPECT_CODE(sim->Await(sim->Stat(1, "k", 250ms)), kOk);
    sim->RunFor(100ms);
  }
  EXPECT_EQ(sim->Map().members_size(), 2);
}

TEST_P(Story, TheLedgerGoesAwayJustAfterATakeover) {
  Begin({.network = {.latency = 3ms}});
  Put("k");
  Program& owner = Owner("k");
  sim->Kill(owner);
  Until([&] { return &Owner("k") != &owner; });
  sim->RunFor(sim->dice().Between(0ms, 40ms));
  Cut(sim->ledger().place().id);
  sim->RunFor(15s);

  Heal();
  for (int i = 0; i < 300; ++i, sim->RunFor(5ms)) sim->Stat(i % 2, "k", 20ms);  // None may miss.
  EXPECT_FALSE(Put("k").yes);
}

// The object exists, but the put must not count that replica, so its writer makes another.
TEST_P(Story, AReplicaIsPublishedUnheardAndThePutIsAcknowledgedWithoutIt) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Until([&] { return !sim->truth().Current().empty() && !Holders("k").empty(); });
  Program& unheard = *Holders("k")[0];
  CutFromMetas(unheard);
  EXPECT_TRUE(sim->Await(put).yes);
  std::vector<Program*> heard = Holders("k");
  std::erase(heard, &unheard);
  ASSERT_EQ(heard.size(), 2);
  Program& one = *heard[0];
  sim->Kill(one);
  sim->Start(one);
  sim->RunFor(1s);

  Heal();
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
  for (const node::Holding& holding : unheard.node->store().List())
    EXPECT_EQ(holding.version, Latest("k").version);
}

// Here the owner dies before it can give the attempt up, so the replica is one of the version that is stored.
TEST_P(Story, AReplicaIsPublishedUnheardAndThenTheOthersDie) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Until([&] { return !sim->truth().Current().empty() && !Holders("k").empty(); });
  Program& unheard = *Holders("k")[0];
  CutFromMetas(unheard);
  sim->Kill(Owner("k"));
  EXPECT_TRUE(sim->Await(put).yes);
  ASSERT_TRUE(unheard.Holds(Latest("k").version));
  for (Program* holder : Holders("k")) {
    if (holder == &unheard) continue;
    sim->Kill(*holder);
    sim->Start(*holder);
  }
  sim->RunFor(1s);

  Heal();
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, ARepairFinishesUnheardAndThenItsSourceDies) {
  Begin({.nodes = 3, .network = {.link_bytes_per_second = 1'000'000}});
  Put("k");
  Program& source = *Holders("k")[0];
  sim->Kill(*Holders("k")[1]);
  Until([&] { return Holders("k").size() == 2; });
  Program& target = *Holders("k")[Holders("k")[0] == &source];
  CutFromMetas(target);
  sim->Kill(source);
  for (Program& node : sim->nodes()) sim->Start(node);
  sim->RunFor(4s);

  Heal();
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, NodesSeldomDialAServerThatHasLeftButAreBackAsSoonAsItJoins) {
  Begin();
  Program& node = sim->nodes().back();  // No client shares its host.
  Program& gone = sim->metas()[1];
  const size_t connections = sim->network().OpenConnections(node.id());
  sim->Kill(gone);
  Until([&] { return sim->Map().members_size() == 1; });
  sim->RunFor(5s);

  std::map<std::string, int> dials;
  const auto dials_of_node = [&] { return dials[node.address.substr(0, node.address.rfind(':'))]; };
  {
    const auto counter = sim->network().Listen(*Client(0).process, gone.address, 1, [&](size_t, auto stream) {
      ++dials[stream->socket().peer_host()];
    });
    ASSERT_TRUE(counter.ok());
    sim->RunFor(10s);
    EXPECT_LE(dials_of_node(), 6);
    // So that the node's next dial is as far off as can be.
    Until([&, before = dials_of_node()] { return dials_of_node() > before; });
    sim->RunFor(10ms);
  }

  sim->Start(gone);
  Until([&] { return sim->Map().members_size() == 2; });
  EXPECT_TRUE(sim->RunUntil([&] { return sim->network().OpenConnections(node.id()) >= connections; }, 500ms));
}

TEST_P(Story, TheLossOfARackOfMetaServersIsAWarmTakeover) {
  Begin({.metas = 4, .shards = 32});
  for (int i = 0; i < 4; ++i) sim->metas()[i].domain = i < 2 ? "east" : "west";
  RestartMetas();
  Put("k");
  sim->RunFor(10s);
  sim->Kill(sim->metas()[0]);
  sim->Kill(sim->metas()[1]);
  const uint64_t cold = Total(&meta::Stats::cold_takeovers);
  sim->RunFor(10s);
  EXPECT_EQ(Total(&meta::Stats::cold_takeovers), cold);
  EXPECT_TRUE(Put("new").yes);
}

}  // namespace rangewell::sim
