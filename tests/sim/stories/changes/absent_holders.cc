// An object whose holders are away, or only seem to be, must be there when they are back.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

bool ReadsAsPut(Simulation& sim, const Call& put) {
  return sim
      .Await(sim.Read(1, {{put.key, {{0, put.data.size()}}, sim.truth().TenuresOf(put.key)[0].version}}))
      .ok();
}

}  // namespace

TEST_P(Story, AHolderThatNoOwnerRemembersBringsItsObjectBack) {
  Begin({.nodes = 3});
  const Call& put = Put("k");
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  Until([&] { return Holders("k").size() == 3; });
  sim->RunFor(GetParam() % 2 == 0 ? 1s : 40s);  // In the longer time it also leaves every view.
  for (Program& meta : sim->metas()) sim->Kill(meta);
  for (Program& meta : sim->metas()) sim->Start(meta);
  sim->RunFor(15s);
  for (Program& node : sim->nodes()) {
    if (&node == &sleeper) continue;
    sim->Kill(node);
    sim->Start(node);
  }
  sim->RunFor(30s);
  EXPECT_CODE(Read("k"), kMiss);

  sim->Resume(sleeper);
  sim->RunFor(5s);
  EXPECT_TRUE(ReadsAsPut(*sim, put));
}

TEST_P(Story, AnOwnerThatHasHeardNoNodeTakesNoneForLost) {
  Begin({.nodes = 3, .clients = 4});
  const Call& put = Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  for (const Program& node : sim->nodes()) CutFromMetas(node);
  if (GetParam() % 2 == 0) sim->Kill(Owner("k"));
  sim->RunFor(30s);
  EXPECT_NE(Read("k", 3).status.code(), Code::kMiss);

  Heal();
  CutFromMetas(holder);  // It is the last to find its way back.
  const Call& second = sim->Put(3, "k", kSize, 30s, /*replicas=*/1);
  sim->RunFor(5s);
  EXPECT_NE(Read("k", 3).status.code(), Code::kMiss);
  Heal();
  EXPECT_CODE(sim->Await(second), kOk);
  EXPECT_FALSE(second.yes);
  EXPECT_TRUE(ReadsAsPut(*sim, put));
}

// On every other seed the holder was lost while the owner still heard the other node.
TEST_P(Story, AnObjectIsAMissOnceEveryNodeHasStopped) {
  Begin({.nodes = 2, .tokens = GetParam() > 4});
  Put("k", /*replicas=*/1);
  EXPECT_CODE(Read("k"), kOk);
  sim->Kill(*Holders("k")[0]);
  if (GetParam() % 2 == 0) sim->RunFor(15s);
  for (Program& node : sim->nodes()) sim->Kill(node);
  sim->RunFor(13s);
  EXPECT_CODE(Read("k"), kMiss);
  EXPECT_CODE(sim->Await(sim->Stat(1, "k")), kMiss);
}

// The reader is far from the nodes, so it has no time to try their addresses for one key after another.
TEST_P(Story, ManyObjectsAreMissesAtOnceWhenEveryNodeHasStopped) {
  Begin({.nodes = 2, .clients = 3, .tokens = GetParam() > 4});
  for (int i = 0; i < 200; ++i) sim->Await(sim->Put(0, std::to_string(i), 1));
  for (Program& node : sim->nodes()) {
    sim->Kill(node);
    Slow(Client(2).id(), node.id(), 30ms);
  }
  sim->RunFor(16s);
  std::vector<const Call*> stats(200);
  for (int i = 0; i < 200; ++i) stats[i] = &sim->Stat(2, std::to_string(i));
  sim->AwaitCalls();
  EXPECT_EQ(std::ranges::count_if(stats, [](const Call* stat) { return stat->status.code() == Code::kMiss; }),
            200);
}

// No node is heard, as when all have stopped. But one holder answers the reader, or is only silent.
TEST_P(Story, AnObjectIsNoMissWhileOneHolderDoesNotRefuseTheReader) {
  Begin({.nodes = 2});
  Put("k");
  sim->Kill(sim->nodes()[0]);
  CutFromMetas(sim->nodes()[1]);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k"), kUnavailable);  // It has no lease.
  EXPECT_CODE(sim->Await(sim->Read(0, {{"k", {{0, 10}}}}, 1s, /*accept_expired=*/true)), kOk);
  Cut(sim->nodes()[1].id());
  EXPECT_NE(Read("k", 1, 3s).status.code(), Code::kMiss);
}

TEST_P(Story, AHolderThatAnotherServerHearsIsNotLost) {
  Begin({.metas = 3});
  const Call& put = Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  const bool new_owner = GetParam() % 2 == 0;
  Cut(holder, new_owner ? Standby("k") : Owner("k"));
  AddNodeHeardOnlyBy(new_owner ? Standby("k") : Owner("k"));
  sim->RunFor(20s);
  if (new_owner) sim->Kill(Owner("k"));
  sim->RunFor(30s);
  EXPECT_NE(Read("k").status.code(), Code::kMiss);
  EXPECT_FALSE(sim->Await(sim->Put(0, "k", kSize, 15s, /*replicas=*/1)).yes);

  Heal();
  sim->RunFor(5s);
  EXPECT_TRUE(ReadsAsPut(*sim, put));
}

// One link is down, and stays so. The object's holder evicts it unheard, or the owner has restarted and
// cannot tell that the node which it does not hear has no copy.
TEST_P(Story, AnEvictedObjectIsAMissThoughOneNodeCannotReachItsOwner) {
  Begin({.nodes = 3, .node_memory = 10 * kSize});
  Put("k", /*replicas=*/1);
  Program &owner = Owner("k"), &holder = *Holders("k")[0];
  const bool restart = GetParam() % 2 == 0;
  Cut(restart ? sim->nodes()[&holder == &sim->nodes()[0] ? 1 : 0] : holder, owner);
  if (restart) sim->Kill(owner), sim->Start(owner);
  sim->RunFor(8s);
  for (int i = 0; !Holders("k").empty(); ++i) {
    ASSERT_LT(i, 500);
    Put(std::to_string(i), /*replicas=*/1);
  }
  sim->RunFor(15s);
  EXPECT_CODE(Read("k"), kMiss);
  EXPECT_TRUE(Put("k").yes);
}

// A known issue.
TEST_P(Story, AnEvictedObjectIsStillNoMissIfEveryServerMissesSomeNode) {
  Begin({.nodes = 3, .node_memory = 10 * kSize});
  Put("k", /*replicas=*/1);
  Cut(*Holders("k")[0], Owner("k"));
  Program& other = sim->nodes()[Holders("k")[0] == &sim->nodes().front() ? 1 : 0];
  Cut(other, Standby("k"));
  sim->RunFor(8s);
  for (int i = 0; !Holders("k").empty(); ++i) {
    ASSERT_LT(i, 500);
    Put(std::to_string(i), /*replicas=*/1);
  }
  sim->RunFor(30s);
  KNOWN_ISSUE(Read("k").status.code() == Code::kMiss);
}

// As when the link between two racks fails, while the ledger and the client reach both.
TEST_P(Story, AHolderIsNotLostWhenTheServerThatHearsItIsCutOffFromItsOwnerToo) {
  Begin();
  const Call& put = Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  Program &owner = Owner("k"), &standby = Standby("k");
  Cut(owner, holder), Cut(owner, standby);
  AddNodeHeardOnlyBy(owner);
  sim->RunFor(25s);
  ASSERT_EQ(&Owner("k"), &owner);
  EXPECT_NE(Read("k", 1).status.code(), Code::kMiss);  // No server that knows its view can renew its lease.
  EXPECT_FALSE(sim->Await(sim->Put(0, "k", kSize, 15s, /*replicas=*/1)).yes);
  Heal();
  sim->RunFor(5s);
  EXPECT_TRUE(ReadsAsPut(*sim, put));
}

// The owner is back in touch with the ledger a second before the server that has heard the holder all along.
TEST_P(Story, AHolderIsNotLostBeforeTheOtherServersCanSayThatTheyHearIt) {
  Begin();
  const Call& put = Put("k", /*replicas=*/1);
  Program &owner = Owner("k"), &standby = Standby("k");
  Cut(owner, *Holders("k")[0]), Cut(owner, standby);
  const auto owners_cut = sim->network().Add({owner.id(), sim->ledger().place().id});
  const auto standbys_cut = sim->network().Add({standby.id(), sim->ledger().place().id});
  sim->RunFor(25s);
  sim->network().Remove(owners_cut);
  sim->RunFor(1s);
  EXPECT_NE(Read("k", 0, 100ms).status.code(), Code::kMiss);
  sim->network().Remove(standbys_cut);
  // The new epoch's view cannot name a standby that is out of reach, so the holder's lease lapses until the
  // shard moves.
  for (const Instant end = sim->now() + 17s; sim->now() < end && !sim->violations().any(); sim->RunFor(100ms))
    EXPECT_NE(Read("k", 0, 100ms).status.code(), Code::kMiss);
  EXPECT_EQ(&Owner("k"), &standby);
  EXPECT_TRUE(ReadsAsPut(*sim, put));
}

// The owner has never heard the new node, but knows that the other server does.
TEST_P(Story, ANodeThatJoinedAfterATakeoverHidesNoMiss) {
  Begin();
  Put("k", /*replicas=*/1);
  for (Program& meta : sim->metas()) sim->Kill(meta), sim->Start(meta);
  sim->RunFor(15s);
  Program& holder = *Holders("k")[0];
  sim->Kill(holder), sim->Start(holder);
  sim->RunFor(kLeaseWait - 6s);
  Cut(sim->AddNode(), Owner("k"));
  sim->RunFor(6s);
  EXPECT_CODE(Read("k"), kMiss);
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(Story, ANodeThatWakesFromALongPauseStillKnowsTheServersThatItLearnedOf) {
  Begin({.metas = 1, .spare_metas = 1});
  sim->Start(sim->metas()[1]);
  Put("k");
  sim->RunFor(5s);
  for (Program& node : sim->nodes()) sim->Pause(node);
  sim->RunFor(1s);
  sim->Kill(sim->metas()[0], /*lose_power=*/true);
  sim->RunFor(70s);
  for (Program& node : sim->nodes()) sim->Resume(node);

  sim->RunFor(10s);
  EXPECT_EQ(std::ranges::count_if(sim->metas()[1].meta->nodes(), &meta::NodeInfo::up), 4);
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(Story, APutThatFailsLeavesALostObjectAsItWas) {
  Begin();
  const Call& put = Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Pause(holder);
  sim->RunFor(8s);
  EXPECT_CODE(sim->Await(sim->Put(0, "k", kSize, 200ms)), kTimeout);  // While the holder's lease runs out.
  sim->RunFor(7s);
  EXPECT_CODE(Read("k"), kMiss);
  EXPECT_CODE(Put("k", /*replicas=*/9), kInvalid);
  EXPECT_CODE(sim->Await(sim->Put(0, "k", 20 << 20, 5ms)), kTimeout);  // While it sends.
  sim->Put(0, "k", kSize);
  Restart(UntilHalfPrepared("k"));  // It is aborted.
  Restart(Client(0));
  sim->RunFor(1s);

  sim->Resume(holder);
  sim->RunFor(5s);
  EXPECT_TRUE(ReadsAsPut(*sim, put));
}

// A tombstone that lands ends the old version, so the next owner must commit the new one's prepared replicas.
TEST_P(Story, AWriterThatDiesAsItReplacesALostObjectLeavesOneOfTheTwo) {
  Begin();
  Program& holder = PutOnAbsentNode("k");
  const bool lands = GetParam() % 2 == 0;
  bool logging = false;
  sim->ledger().fate = [&](const ledger::Transaction& transaction) -> LedgerService::Fate {
    if (std::ranges::count(transaction.writes, HeadCell("k"), &ledger::Cell::key) == 0) return {};
    logging = true;
    return {lands ? LedgerService::Mishap::kLate : LedgerService::Mishap::kDropped, 500ms};
  };
  sim->Put(0, "k", kSize, 30s);
  Until([&] { return logging; });
  sim->Kill(Client(0));
  sim->Resume(holder);
  sim->RunFor(2s);  // The holder comes back to an owner that is writing the tombstone.
  sim->Kill(Owner("k"));
  sim->ledger().fate = nullptr;

  sim->RunFor(15s);
  EXPECT_EQ(sim->truth().TenuresOf("k").size(), lands ? 2 : 1);
  EXPECT_EQ(Holders("k").size(), lands ? 2 : 1);
  EXPECT_CODE(Read("k", 1), kOk);
}

// The slow node's answer is about an entry that the owner has replaced meanwhile.
TEST_P(Story, ALostObjectThatComesBackWhileAPutIsPreparedStaysAsItWas) {
  Begin({.shards = 1});
  Program& holder = PutOnAbsentNode("k");
  const Version lost = Latest("k").version;
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Program& slow = UntilHalfPrepared("k");
  sim->Pause(slow);
  sim->Resume(holder);
  Until([&] { return holder.node->store().leases().CoverAll(holder.process->Now()); });
  sim->Resume(slow);

  EXPECT_CODE(sim->Await(put), kOk);
  EXPECT_FALSE(put.yes);
  EXPECT_CODE(sim->Await(sim->Read(1, {{"k", {{0, kSize}}, lost}})), kOk);
}

TEST_P(Story, APutIsNotAcknowledgedWithAReplicaThatDiedBeforeTheOtherWasPrepared) {
  Begin({.nodes = 2});
  const Call& put = sim->Put(0, "k", kSize, 20s);
  Program& slow = UntilHalfPrepared("k");
  sim->Pause(slow);
  sim->RunFor(100ms);
  sim->Kill(NodeOtherThan(slow), /*lose_power=*/GetParam() % 2 == 0);
  sim->RunFor(100ms);
  sim->Resume(slow);

  EXPECT_FALSE(sim->Await(put).yes);
}

TEST_P(Story, APutIsNotAcknowledgedWithAReplicaThatDiedBeforeTheOtherWasPublished) {
  Begin({.nodes = 2});
  const Call& put = sim->Put(0, "k", kSize, 20s);
  Program& slow = UntilHalfCommitted("k");
  sim->Pause(slow);
  sim->RunFor(100ms);
  sim->Kill(NodeOtherThan(slow), /*lose_power=*/GetParam() % 2 == 0);
  sim->RunFor(100ms);
  sim->Resume(slow);

  EXPECT_FALSE(sim->Await(put).yes);
}

TEST_P(Story, APutWritesAgainAReplicaThatWasEvictedBeforeTheOtherWasPublished) {
  Begin({.nodes = 2});
  const Call& put = sim->Put(0, "k", kSize, 20s);
  Program& slow = UntilHalfCommitted("k");
  sim->Pause(slow);
  node::Store& store = NodeOtherThan(slow).node->store();
  {
    const node::ObjectRef flood = store.Begin("sim/flood", {1, 1}, store.capacity());
    store.Grow({1, 1}, *flood, flood->size(), node::Arrival::kPut);
    store.Withdraw({1, 1}, flood);
  }
  ASSERT_TRUE(Holders("k").empty());
  sim->RunFor(100ms);
  sim->Resume(slow);

  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(Holders("k").size(), 2);
}

TEST_P(Story, AKeyWithNoReplicaLeftCanBePutALeaseAfterATakeover) {
  Begin({.nodes = 3});
  Put("k");
  sim->RunFor(5s);
  sim->Kill(Owner("k"));
  for (Program* node : Holders("k")) Restart(*node);

  const Instant began = sim->now();
  EXPECT_TRUE(Put("k").yes);
  EXPECT_LT(sim->now() - began, 3500ms + kLeaseWait);
}

}  // namespace rangewell::sim
