// A node that has a lease has missed no change: not while it was absent, nor while polls renewed its lease.
// These stories look at the nodes' leases after every event, so they see what a reader could only stumble on.
#include "meta/log/ledger_keys.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using meta::Stats;

// The pools have one shard.
class Leases : public Story {
 protected:
  static bool HasLease(Program& node) {
    return node.running() && node.node->store().leases().CoverAll(node.process->Now());
  }

  // Puts "k" on one node, which is the holder from then on.
  void BeginWithOneReplica(PoolShape shape = {}) {
    shape.shards = 1;
    shape.drift_ppm = 40'000;
    Begin(shape);
    Put("k", /*replicas=*/1);
    holder = Holders("k").at(0);
    version = Latest("k").version;
    sim->RunFor(12s);  // The first views are retired.
  }

  // Ends the holder's version without a remove, which always logs a tombstone, and leaves no later one.
  void ReplaceAndLoseTheObject() {
    EXPECT_TRUE(Put("k", /*replicas=*/1).yes);
    Program& other = *Holders("k").at(0);
    sim->Stop(other);
    Until([&] { return !other.running(); });
    sim->Start(other);
  }

  void LoseARemoveThatOnlyLateNodesKnow();
  bool Served() { return holder->Holds(version) && HasLease(*holder); }
  void ExpectNeverServed() {
    EXPECT_FALSE(sim->RunUntil([&] { return Served(); }, 20s));
  }
  // The operator drops only what `recover` cannot prove.
  void ExpectNeverServedThroughARecovery() {
    ExpectNeverServed();
    RecoverAndDrop();
    ExpectNeverServed();
  }
  void ExpectServedFor(Duration span) {
    EXPECT_FALSE(sim->RunUntil([&] { return !Served(); }, span));
  }

  // Cuts the standby, the holder and other nodes, `count` in all, off from the ledger and the other servers.
  // Gives those nodes, with the holder first.
  std::vector<Program*> Partition(size_t count) {
    std::vector<Program*> beyond = {holder};
    for (Program& node : sim->nodes()) {
      if (&node != holder && beyond.size() < count) beyond.push_back(&node);
    }
    owner = &Owner("k"), standby = &Standby("k");
    CutOff(beyond);
    return beyond;
  }

  void CutOff(const std::vector<Program*>& beyond) {
    Cut(*standby, *owner), Cut(*standby, Client(0)), Cut(standby->id(), sim->ledger().place().id);
    for (Program& node : sim->nodes()) Cut(node, std::ranges::count(beyond, &node) > 0 ? *owner : *standby);
  }

  // As `rangewell forget` asks it of each meta server.
  wire::Answer Forget(const Program& dead) { return Forget(dead.address); }
  wire::Answer Forget(const std::string& address) {
    wire::Message forget;
    forget.mutable_forget()->set_address(address);
    std::optional<wire::Caller> caller;
    std::optional<wire::Answer> answer;
    Client(0).process->After(0s, [&] {
      caller.emplace(*Client(0).loops[0], nullptr, Owner("k").address);
      caller->Call(forget, 5s, [&](wire::Message* said) {
        answer = said != nullptr && said->has_response() ? said->response().answer() : wire::UNAVAILABLE;
      });
    });
    Until([&] { return answer.has_value(); });
    return answer.value_or(wire::UNAVAILABLE);
  }

  void RestartMetasOn(
      const LedgerService::Contents& ledger, const std::function<void()>& meanwhile = [] {}) {
    for (Program& meta : sim->metas()) {
      if (meta.running()) sim->Kill(meta);
    }
    meanwhile();
    sim->ReplaceLedger(ledger);
    RestartMetas();
    sim->RunFor(30s);
  }

  // The holder is absent from a log that has been restored from the backup that this gives. Meanwhile a wiped
  // ledger had it to itself, and synced it.
  LedgerService::Contents BeginWithAForgottenSync() {
    BeginWithOneReplica();
    const auto change_places = [&] {
      for (Program& node : sim->nodes()) node.paused() ? sim->Resume(node) : sim->Pause(node);
    };
    MakeAbsent(*holder);
    sim->RunFor(5s);
    LedgerService::Contents backup = sim->ledger().contents();
    RestartMetasOn({}, change_places);
    RecoverAndKeep();
    sim->RunFor(20s);
    EXPECT_TRUE(Served());
    RestartMetasOn(backup, change_places);
    return backup;
  }

  Program *holder = nullptr, *owner = nullptr, *standby = nullptr;
  Version version;
};

INSTANTIATE_TEST_SUITE_P(, Leases, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(Leases, ALeaseCountsFromItsHeartbeatAndARemoveWaitsItOut) {
  BeginWithOneReplica({.metas = 1});
  const meta::NodeInfo& known =
      *std::ranges::find(Owner("k").meta->nodes(), holder->address, &meta::NodeInfo::address);
  Until([&, before = known.heartbeat_at] { return known.heartbeat_at > before; });
  const Instant asked = sim->now();
  const auto held = sim->network().Add({Owner("k").id(), holder->id()});
  Slow(holder->id(), Owner("k").id(), kForever);
  sim->RunFor(1800ms);  // The answer comes just before the node would hang up.
  sim->network().Remove(held);
  const Call& remove = sim->Remove(0, "k", 30s);
  // Its end is no event, so waiting for one would see it late.
  while (HasLease(*holder) && sim->now() < asked + 2 * kLease) sim->RunFor(1ms);
  EXPECT_EQ(remove.end, kForever);  // The holder has the order to drop it, but the owner cannot know that.
  EXPECT_NEAR((sim->now() - asked) / 1ms, kLease / 1ms, 450);  // Its clock drifts by up to 4%.
  EXPECT_TRUE(sim->Await(remove).yes);
  EXPECT_LT(remove.end - remove.start, kLeaseWait + 1s);
  ExpectNeverServed();
}

// A handover takes no time, so almost all of that lease is left.
TEST_P(Leases, ARemoveWaitsOutALeaseThatTheLastOwnerGranted) {
  BeginWithOneReplica();
  Program& leaver = Owner("k");
  sim->network().ResetConnections(holder->id(), 100);
  sim->Pause(*holder);
  sim->RunFor(10ms);
  sim->Leave(leaver);
  Until([&] { return !leaver.running(); });
  EXPECT_CODE(Remove("k"), kOk);
  ExpectNeverServed();
}

// It leaves the map by its own write, and loses the ledger before it hears so. It is then still confirmed.
TEST_P(Leases, ARemoveWaitsOutTheLeasesOfAServerThatHasLeftUnawares) {
  Begin({.shards = 1, .drift_ppm = GetParam() > 4 ? 40'000 : 0});
  Put("k", /*replicas=*/1);
  holder = Holders("k")[0], version = Latest("k").version, owner = &Owner("k");
  Program& leaver = Standby("k");
  sim->RunFor(12s + GetParam() * 250ms);
  Read("k", 1);
  Cut(*holder, *owner);
  sim->RunFor(3s);
  sim->ledger().on_commit = [&, key = meta::keys::Membership(leaver.meta->membership().id())](
                                Place, const ledger::Transaction& transaction) {
    if (std::ranges::count(transaction.writes, key, &ledger::Cell::key) == 0) return;
    Cut(leaver.id(), sim->ledger().place().id);
    for (const Program& node : sim->nodes()) {
      if (&node != holder) Cut(node, leaver);  // Their marks would raise a doubt.
    }
  };
  sim->Leave(leaver);
  Until([&] { return sim->Map().members_size() == 1; });
  sim->ledger().on_commit = nullptr;
  EXPECT_CODE(Remove("k"), kOk);
  EXPECT_FALSE(Served());
  EXPECT_FALSE(Read("k", 1).ok());
  sim->Kill(leaver);
}

// The seed's bits choose whether the key is removed or replaced, and whether the owner that does so, and the
// one that the node comes back to, have taken over cold. Nothing but the tombstone is left of the change.
TEST_P(Leases, AnAbsentNodeGetsNoLeaseUntilItHasDroppedWhatItMissed) {
  BeginWithOneReplica();
  (GetParam() & 1) != 0 ? MakeAbsentAndUnknown(*holder) : MakeAbsent(*holder);
  if ((GetParam() & 2) != 0) {
    ASSERT_TRUE(Put("k").yes);
    for (Program* node : Holders("k")) Restart(*node);
  } else {
    EXPECT_CODE(Remove("k"), kOk);
  }
  if ((GetParam() & 4) != 0) RestartMetas();
  sim->RunFor(8s);
  Slow(holder->id(), Owner("k").id(), 500ms);
  sim->Resume(*holder);
  ExpectNeverServed();
  EXPECT_TRUE(HasLease(*holder));
}

TEST_P(Leases, ANodeWhoseLeaseRunsKeepsItThroughALongInventory) {
  BeginWithOneReplica({.nodes = 1, .metas = 1, .replicas = 1, .outage_limit = 0s});
  // Writes that have only begun are not listed, but they take their places in the messages.
  constexpr uint64_t kFillers = 24 * 1024;
  node::Store& store = holder->node->store();
  for (uint64_t i = 1; i <= kFillers; ++i) ASSERT_TRUE(store.Begin("other/k", {0, i}, 0));
  RestartMetas();
  Until([&] { return Total(&Stats::cold_takeovers) > 0; });
  Slow(holder->id(), Owner("k").id(), 1200ms);
  ExpectServedFor(20s);
  for (uint64_t i = 1; i <= kFillers; ++i) store.Drop("other/k", {0, i});
}

TEST_P(Leases, AfterAWarmTakeoverOnlyTheKeysOfASilentNodeWait) {
  BeginWithOneReplica();
  CutFromMetas(*holder);
  const uint64_t cold = Standby("k").meta->stats().cold_takeovers;
  sim->Kill(Owner("k"));
  EXPECT_CODE(Read("other", 0, 5s), kMiss);
  EXPECT_TRUE(sim->Await(sim->Put(0, "other", kSize, 1s)).yes);
  EXPECT_EQ(Total(&Stats::cold_takeovers), cold);
  EXPECT_TRUE(Remove("k").ok());
  ExpectNeverServed();
}

// The put may be acknowledged only once a view without that standby has been logged.
TEST_P(Leases, AStandbyThatMissedAPutDoesNotTakeOverWarm) {
  Begin({.shards = 1});
  Cut(Owner("k"), Standby("k"));
  ASSERT_TRUE(Put("k", /*replicas=*/1).yes);
  holder = Holders("k")[0], version = Latest("k").version;
  CutFromMetas(*holder);
  sim->Kill(Owner("k"), /*lose_power=*/true);
  EXPECT_NE(Read("k", 1, 6s).status.code(), Code::kMiss);
  EXPECT_TRUE(Remove("k").ok());
  Heal();
  ExpectNeverServed();
}

TEST_P(Leases, ATombstoneCountsOnlyOnceNodesHaveItsMark) {
  BeginWithOneReplica();
  MakeAbsent(*holder);
  const Call& remove = sim->Remove(0, "k");
  Until([&] { return Head("k").tombstones_size() > 0; });  // The owner has yet to hear that it has landed.
  Slow(Owner("k").id(), NodeOtherThan(*holder).id(), kForever);  // One of the three that are left.
  sim->RunFor(1s);
  EXPECT_FALSE(remove.ended());
  Heal();
  EXPECT_CODE(sim->Await(remove), kOk);
}

// At the takeover, only a node that has just started is there to be asked.
void Leases::LoseARemoveThatOnlyLateNodesKnow() {
  const LedgerService::Contents earlier = sim->ledger().contents();
  EXPECT_CODE(Remove("k"), kOk);
  for (Program& node : sim->nodes()) sim->Pause(node);
  sim->ReplaceLedger(earlier);
  RestartMetas();
  sim->AddNode();
  Until([&] { return Total(&Stats::log_entries) > 1; });
  sim->RunFor(GetParam() * 2s);
  ASSERT_FALSE(sim->on_call().IsNeeded());

  sim->Resume(NodeOtherThan(*holder));
  Until([&] { return sim->on_call().IsNeeded(); });
  sim->Resume(*holder);
  ExpectNeverServedThroughARecovery();
}

TEST_P(Leases, AMarkThatComesLateStillShowsThatTheLogIsBehind) {
  BeginWithOneReplica();
  MakeAbsent(*holder);
  LoseARemoveThatOnlyLateNodesKnow();
}

// The floor has risen already, so the view log loses nothing.
TEST_P(Leases, SoDoesTheMarkOfTheShardsLogAlone) {
  BeginWithOneReplica();
  Put("everywhere", /*replicas=*/4);
  MakeAbsent(*holder);
  EXPECT_CODE(Remove("everywhere"), kOk);
  sim->RunFor(3s);
  LoseARemoveThatOnlyLateNodesKnow();
}

TEST_P(Leases, ReadsOutlastTheLedgerAServerAndUnderAQuarterOfTheNodes) {
  BeginWithOneReplica({.nodes = 5});
  Cut(sim->ledger().place().id);
  sim->Kill(GetParam() % 2 == 0 ? Owner("k") : Standby("k"), /*lose_power=*/GetParam() > 4);
  sim->Kill(NodeOtherThan(*holder), /*lose_power=*/GetParam() > 4);
  ExpectServedFor(60s);
  EXPECT_CODE(Read("k", 1), kOk);

  sim->Kill(sim->nodes()[holder == &sim->nodes()[4] ? 3 : 4]);
  sim->RunFor(kRenewalWait);
  EXPECT_CODE(Read("k", 1), kUnavailable);
  EXPECT_CODE(sim->Await(sim->Read(1, {{"k", {{0, 10}}}}, 1s, /*accept_expired=*/true)), kOk);
}

TEST_P(Leases, ReadsOutlastTheLedgerAndAServerThatDieJustAfterAViewHasChanged) {
  BeginWithOneReplica({.nodes = 6});
  sim->Stop(NodeOtherThan(*holder));
  sim->RunFor(100ms);
  Cut(sim->ledger().place().id);
  sim->Kill(Owner("k"));
  ExpectServedFor(20s);
}

TEST_P(Leases, PollsEndAtTheOutageLimit) {
  const Duration limit = GetParam() % 2 == 0 ? 0s : 40s;
  BeginWithOneReplica({.outage_limit = limit});
  Cut(sim->ledger().place().id);
  const Duration expected = std::max(limit, kLease);
  ExpectServedFor(expected - 4s);
  sim->RunFor(8s);
  ExpectNeverServed();
}

// The other quarter closes the view, so the owner goes on without them.
TEST_P(Leases, ThreeQuartersOfAViewAreTooFewForAPoll) {
  BeginWithOneReplica({.nodes = 8});
  Partition(6);
  EXPECT_TRUE(Remove("k").yes);
  ExpectNeverServed();
}

// The owner goes on, or restarts.
TEST_P(Leases, NothingIsRemovedWhileAViewGoesOnBeyondAPartition) {
  BeginWithOneReplica({.nodes = 5});
  Partition(4);
  if (GetParam() % 3 != 0) Restart(*owner);
  ExpectServedFor(50s);
  // A restarted owner does not know which keys those nodes have.
  EXPECT_EQ(Read("absent").status.code(), GetParam() % 3 != 0 ? Code::kUnavailable : Code::kMiss);
  const Call& remove = Remove("k");
  EXPECT_CODE(remove, kUnavailable);
  EXPECT_NE(remove.status.message().find(standby->address), std::string::npos) << remove.ToString();
  EXPECT_TRUE(Served());
  Heal();
  sim->RunFor(5s);
  EXPECT_TRUE(Remove("k").yes);
}

TEST_P(Leases, NorIfTheLedgerIsWipedMeanwhile) {
  BeginWithOneReplica({.nodes = 5});
  Partition(4);
  sim->ReplaceLedger({});
  Restart(*owner);
  ExpectServedFor(50s);
  EXPECT_CODE(Remove("k"), kUnavailable);
  EXPECT_TRUE(Served());
  Heal();
  sim->RunFor(5s);
  Recover();
  EXPECT_TRUE(Remove("k").yes);
}

TEST_P(Leases, ARemoveWaitsOutTheLastRenewalOfAViewThatHasClosed) {
  BeginWithOneReplica({.nodes = 5});
  std::vector<Program*> beyond = Partition(4);
  ExpectServedFor(20s);
  Program& crosser = *beyond.back();
  Heal();
  Cut(*standby, *owner), Cut(*standby, Client(0)), Cut(standby->id(), sim->ledger().place().id);
  for (Program* node : beyond) {
    if (node != &crosser) Cut(*node, *owner);  // It answers polls until it has the owner's view.
  }
  Until([&] { return Views().latest().voters.size() == 2; });
  sim->RunFor(200ms);
  ASSERT_TRUE(Served());
  sim->RunFor(1s);
  EXPECT_NE(sim->Await(sim->Stat(0, "k", 200ms)).status.code(), Code::kMiss);
  ASSERT_TRUE(Served());
  EXPECT_CODE(Remove("k"), kOk);
  ExpectNeverServed();
}

TEST_P(Leases, AViewBeyondAPartitionClosesAtTheOutageLimit) {
  BeginWithOneReplica({.nodes = 5, .outage_limit = 30s});
  Partition(4);
  for (const Instant began = sim->now(); !Remove("k").ok(); sim->RunFor(200ms))
    ASSERT_TRUE(sim->now() < began + 50s && !sim->violations().any());
  ExpectNeverServed();
}

// On even seeds the dead server starts again, and on the others an operator forgets it.
TEST_P(Leases, AViewThatDiedWithItsServerHoldsChangesUpUntilThatIsKnownToBeGone) {
  BeginWithOneReplica({.nodes = 2});
  Program& dead = Owner("k");
  for (Program* program : {&dead, &sim->nodes()[0], &sim->nodes()[1]})
    sim->Kill(*program, /*lose_power=*/true);
  sim->AddNode(), sim->AddNode();
  sim->RunFor(30s);
  EXPECT_CODE(Read("k"), kUnavailable);
  EXPECT_CODE(Put("k"), kUnavailable);
  EXPECT_CODE(Read("other"), kMiss);
  EXPECT_TRUE(Put("other").yes);

  if (GetParam() % 2 == 0) {
    sim->Start(dead);
  } else {
    EXPECT_EQ(Forget(dead), wire::OK);
  }
  sim->RunFor(5s);
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kSize, kLeaseWait)).yes);
}

TEST_P(Leases, ANodeThatSaysGoodbyeCostsNoWaitAndNoTombstone) {
  BeginWithOneReplica();
  sim->Stop(*holder);
  sim->RunFor(100ms);
  EXPECT_CODE(Read("k", 0, 2s), kMiss);
  if (GetParam() % 2 == 0) sim->RunFor(1s), RestartMetas(), sim->RunFor(6s);
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kSize, 2s)).yes);
  sim->RunFor(1s);
  EXPECT_TRUE(Put("other").yes);
  EXPECT_TRUE(sim->Await(sim->Remove(0, "k", 2s)).yes);
  EXPECT_EQ(Total(&Stats::tombstones), 1);  // The remove's.
}

// Changes leave no tombstones for it, so it has to drop everything.
TEST_P(Leases, ANodeThatWasForgottenByMistakeBringsNothingBack) {
  BeginWithOneReplica();
  EXPECT_EQ(Forget(*holder), wire::INVALID);
  MakeAbsent(*holder);
  EXPECT_EQ(Forget(*holder), wire::OK);
  ReplaceAndLoseTheObject();
  EXPECT_EQ(Total(&Stats::tombstones), 0);
  if (GetParam() % 2 == 0) RestartMetas();
  sim->Resume(*holder);
  ExpectNeverServed();
  EXPECT_TRUE(HasLease(*holder));
}

TEST_P(Leases, NorIfItStillHadItsLease) {
  BeginWithOneReplica();
  sim->Pause(*holder);
  sim->RunFor(5s);
  for (int tries = 0; Forget(*holder) != wire::OK; sim->RunFor(200ms)) ASSERT_LT(++tries, 40);
  ReplaceAndLoseTheObject();
  sim->Resume(*holder);
  ExpectNeverServed();
}

TEST_P(Leases, NorDoesItAfterTheLedgerIsWiped) {
  BeginWithOneReplica();
  MakeAbsent(*holder);
  EXPECT_EQ(GetParam() % 2 == 0 ? Forget(*holder) : Forget("absent"), wire::OK);
  EXPECT_CODE(Remove("k"), kOk);
  sim->ReplaceLedger({});
  if (GetParam() <= 4) Recover(), sim->RunFor(20s);
  sim->Resume(*holder);
  ExpectNeverServedThroughARecovery();
}

// The seed's bits choose whether the ledger is wiped or restored, and whether the other node is absent when
// it is forgotten, or left together with the holder.
TEST_P(Leases, AnEarlierSleeperKeepsItsObjectsIfTheLedgerLosesAForget) {
  BeginWithOneReplica({.nodes = 6});
  const LedgerService::Contents backup = sim->ledger().contents();
  Program& dead = NodeOtherThan(*holder);
  (GetParam() & 2) != 0 ? sim->Pause(*holder) : MakeAbsent(*holder);
  sim->Pause(dead);
  sim->RunFor(20s);
  EXPECT_EQ(Forget(dead), wire::OK);
  sim->RunFor(2s);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->ReplaceLedger((GetParam() & 1) != 0 ? backup : LedgerService::Contents());
  RestartMetas();
  Recover();
  sim->RunFor(20s);
  sim->Resume(*holder);
  sim->RunFor(20s);
  EXPECT_TRUE(Served());
  EXPECT_CODE(Read("k"), kOk);
}

// Here the holder is the one that is forgotten. On even seeds the ledger is then wiped.
TEST_P(Leases, ANodeThatIsForgottenBesideASleeperCostsAtMostOneTombstoneAndBringsNothingBack) {
  BeginWithOneReplica({.nodes = 6});
  MakeAbsent(NodeOtherThan(*holder));
  sim->Pause(*holder);
  sim->RunFor(20s);
  EXPECT_EQ(Forget(*holder), wire::OK);
  if (GetParam() <= 4) RestartMetas(), sim->RunFor(10s);
  ReplaceAndLoseTheObject();
  sim->RunFor(2s);
  // The floor has passed the holder. The tombstone is for the sleeper, if nobody knows what that has.
  EXPECT_EQ(AbsentRuns(), 1);
  EXPECT_EQ(Total(&Stats::tombstones), GetParam() <= 4 ? 1 : 0);
  EXPECT_EQ(AbsentRuns("k"), 1);
  if (GetParam() % 2 == 0) sim->ReplaceLedger({});
  sim->Resume(*holder);
  GetParam() % 2 == 0 ? ExpectNeverServedThroughARecovery() : ExpectNeverServed();
}

TEST_P(Leases, AForgottenNodeLeavesTheLogWhenTheSleeperIsBack) {
  BeginWithOneReplica({.nodes = 6});
  Program& dead = NodeOtherThan(*holder);
  MakeAbsent(*holder);
  sim->Pause(dead);
  sim->RunFor(20s);
  EXPECT_EQ(Forget(dead), wire::OK);
  if (GetParam() % 2 == 0) RestartMetas();
  sim->Resume(*holder);
  sim->RunFor(20s);
  EXPECT_TRUE(Served());
  EXPECT_EQ(AbsentRuns("k"), 0);
}

TEST_P(Leases, ForgettingTheAbsentEndsTheWaitForARestart) {
  Begin({.shards = 1});
  Put("k");
  sim->RunFor(12s);
  sim->StopToRestart(*Holders("k").at(0));
  sim->RunFor(15s);
  const auto repaired = [&] {
    return std::ranges::any_of(sim->nodes(), [](const Program& n) { return n.node->traffic().repairs > 0; });
  };
  EXPECT_FALSE(repaired());
  EXPECT_EQ(Forget("absent"), wire::OK);
  EXPECT_TRUE(sim->RunUntil(repaired, 10s));
}

TEST_P(Leases, ASyncThatARestoreForgotUndoesNoLaterRemove) {
  const LedgerService::Contents backup = BeginWithAForgottenSync();
  EXPECT_CODE(Remove("k"), kOk);
  RestartMetasOn(GetParam() % 2 == 0 ? backup : LedgerService::Contents());
  sim->Resume(*holder);
  ExpectNeverServedThroughARecovery();
}

// The floor stays below a member that the new owner has yet to sync, and so below the holder.
TEST_P(Leases, NorOneThatComesJustAfterAHandover) {
  BeginWithAForgottenSync();
  Program& member = NodeOtherThan(*holder);
  Program& leaver = Owner("k");
  sim->network().ResetConnections(member.id(), 100);
  sim->Pause(member);
  sim->Leave(leaver);
  Until([&] { return !leaver.running(); });
  EXPECT_CODE(Remove("k"), kOk);
  RestartMetasOn({});
  sim->Resume(*holder);
  ExpectNeverServedThroughARecovery();
}

TEST_P(Leases, NorIfItWasForgottenAfterTheWipe) {
  BeginWithOneReplica();
  for (Program& node : sim->nodes()) &node == holder ? sim->Pause(node) : Restart(node);
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(40s);
  EXPECT_EQ(Forget("absent"), wire::OK);
  EXPECT_CODE(Remove("k"), kOk);
  sim->Resume(*holder);
  ExpectNeverServedThroughARecovery();
}

TEST_P(Leases, ForgettingTheAbsentEndsTheTombstonesThatAWipeCosts) {
  BeginWithOneReplica({.shards = 1});
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(40s);
  Put("first");
  const uint64_t tombstones = Total(&Stats::tombstones);
  EXPECT_GT(tombstones, 0);
  EXPECT_EQ(Forget("absent"), wire::OK);
  sim->RunFor(2 * kHeartbeatInterval);  // Until the owner has seen that the pool has no disks.
  EXPECT_TRUE(Put("second").yes);
  EXPECT_EQ(Total(&Stats::tombstones), tombstones);
  EXPECT_CODE(Read("k", 1), kOk);
}

}  // namespace
}  // namespace rangewell::sim
