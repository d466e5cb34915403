// Meta servers that find an empty ledger found a pool by themselves. That costs no node its objects.
#include <ranges>

#include "meta/ownership/settings.h"
#include "meta/ownership/stored_map.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class EmptyLedger : public Story {
 protected:
  // Leaves "k" on the disk of the only node. There is one shard.
  void BeginWithADisk() {
    Begin({.nodes = 1, .metas = 1, .replicas = 1, .shards = 1, .node_memory = 2 << 20, .drives = 1});
    for (Medium& medium : first().media) medium.one_write_fails_in = 0;
    Put("k");
    version = Latest("k").version;
    Fill("earlier", [&] { return !first().node->store().Peek(version); });
    ASSERT_TRUE(first().Holds(version));
    sim->RunFor(7s);  // For the label.
  }

  void Fill(const std::string& prefix, const std::function<bool()>& enough) {
    for (int i = 0; i < 100 && !enough(); ++i, sim->RunFor(100ms)) Put(prefix + std::to_string(i));
    ASSERT_TRUE(enough());
  }

  // Every server fails, and starts again with this in the ledger. Gives what was there.
  LedgerService::Contents RebootWith(LedgerService::Contents contents) {
    for (Program& node : sim->nodes()) sim->Kill(node);
    for (Program& meta : sim->metas()) sim->Kill(meta);
    LedgerService::Contents before = sim->ledger().contents();
    sim->ReplaceLedger(std::move(contents));
    for (Program& meta : sim->metas()) sim->Start(meta);
    for (Program& node : sim->nodes()) sim->Start(node);
    return before;
  }

  // The first node is left down. Gives what was in the ledger.
  LedgerService::Contents BeginAnotherPoolWithAnEmptyNode() {
    sim->Kill(first());
    sim->Kill(sim->metas()[0]);
    LedgerService::Contents unmounted = sim->ledger().contents();
    sim->ReplaceLedger({});
    sim->Start(sim->metas()[0]);
    sim->AddNode();
    sim->RunFor(20s);
    return unmounted;
  }

  uint64_t HeldReplicas() {
    uint64_t held = 0;
    const wire::Description description = sim->metas()[0].meta->Describe();
    for (const auto& node : description.nodes()) held += node.up() ? node.heartbeat().held_replicas() : 0;
    return held;
  }

  // Once every server has restarted, nothing says that an operator had founded the pool.
  void BeginSelfFounded() {
    Begin();
    sim->truth().PoolReplaced();
    RebootWith({});
    sim->AwaitServing();
    ASSERT_EQ(sim->Map().generation(), 0U);
  }

  // Only the first node remembers the pool, and it sleeps until the others serve in a new one.
  void FoundAnotherPoolWithoutTheHolder() {
    Put("k", /*replicas=*/4);
    version = Latest("k").version;
    sim->Pause(first());
    sim->ReplaceLedger({});
    RestartMetas();
    for (Program& node : sim->nodes() | std::views::drop(1)) Restart(node);
    ASSERT_TRUE(Put("new").yes);
    sim->Resume(first());
    sim->RunFor(20s);
  }

  uint64_t Quota(const char* name) { return meta::QuotaOf(sim->Map(), name); }
  void SetQuota(const char* name, std::optional<uint64_t> bytes) {
    bool done = false;
    Client(0).process->After(0s, [&] {
      Client(0).client->SetQuotaAsync(name, bytes, 30s, [&](const Status& status) { done = status.ok(); });
    });
    Until([&] { return done; });
  }

  Program& first() { return sim->nodes()[0]; }

  Version version;
};

INSTANTIATE_TEST_SUITE_P(, EmptyLedger, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(EmptyLedger, NewNodesAreServedWithNoInit) {
  BeginSelfFounded();
  EXPECT_TRUE(Put("k", /*replicas=*/4).yes);
}

// With the later seeds the servers give up waiting, and serve without the disk.
TEST_P(EmptyLedger, ALedgerThatIsMountedLateAfterARebootCostsNoDisk) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = RebootWith({});
  sim->RunFor(GetParam() > 2 ? 90s : 20s);
  EXPECT_EQ(HeldReplicas() > 0, GetParam() > 2);
  EXPECT_FALSE(Read("k").ok());
  RebootWith(unmounted);
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

TEST_P(EmptyLedger, AHeldDiskDoesNotUndoAChangeThatWasMadeMeanwhile) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = RebootWith({});
  sim->AwaitServing();
  ASSERT_TRUE(GetParam() % 2 == 0 ? Remove("k").ok() : sim->Await(sim->Put(0, "k", kSize, 30s)).yes);
  sim->RunFor(2s);
  if (GetParam() == 3) {  // The hold outlasts a restart with kept memory.
    sim->StopToRestart(first());
    Until([&] { return first().paused(); });
    sim->Resume(first());
    sim->RunFor(10s);
  }
  ASSERT_GT(HeldReplicas(), 0U);
  RebootWith(unmounted);
  EXPECT_CODE(Read("k", 1, 30s), kMiss);
}

// The new pool has repaired no log. With the later seeds it has made the change before the disk comes.
TEST_P(EmptyLedger, NorDoesOneThatComesAfterANewPoolHasBegun) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = BeginAnotherPoolWithAnEmptyNode();
  if (GetParam() <= 2) sim->Start(first()), sim->RunFor(5s);
  ASSERT_TRUE(GetParam() % 2 == 0 ? Remove("k").ok() : sim->Await(sim->Put(0, "k", kSize, 30s)).yes);
  sim->Start(first());
  sim->RunFor(5s);
  ASSERT_GT(HeldReplicas(), 0U);
  RebootWith(unmounted);
  EXPECT_CODE(Read("k", 1, 30s), kMiss);
}

TEST_P(EmptyLedger, ForgettingAbsentNodesCostsAHeldDiskNothing) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = RebootWith({});
  sim->RunFor(60s);
  ASSERT_GT(HeldReplicas(), 0U);
  bool done = false;
  Client(0).client->ForgetAsync("absent", {}, [&](const auto& result) { done = result.ok(); });
  Until([&] { return done; });
  sim->RunFor(20s);
  RebootWith(unmounted);
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

TEST_P(EmptyLedger, NorIfTheNewLedgerIsFull) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = BeginAnotherPoolWithAnEmptyNode();
  sim->Start(first());
  sim->AddNode();
  sim->RunFor(5s);
  sim->Kill(sim->nodes()[2]);
  sim->RunFor(30s);
  Read("k", 0, 10s);  // The client finds the new pool.
  sim->ledger().space = {.quota = 4 * kMiB, .used = 4 * kMiB * 92 / 100};
  bool done = false;
  Client(0).client->ForgetAsync("absent", {}, [&](const auto& known) { done = known.ok() && *known; });
  Until([&] { return done; });
  sim->RunFor(20s);
  sim->ledger().space = {};
  ASSERT_GT(HeldReplicas(), 0U);
  RebootWith(unmounted);
  EXPECT_CODE(Read("k", 1, 30s), kOk);
}

// With the later seeds the disk's node comes only afterwards, and with even ones a key changes after all.
TEST_P(EmptyLedger, NorDoesForgettingANodeOfTheNewPool) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = BeginAnotherPoolWithAnEmptyNode();
  if (GetParam() <= 2) sim->Start(first());
  sim->AddNode();
  sim->RunFor(5s);
  sim->Kill(sim->nodes()[2]);
  sim->RunFor(30s);
  bool done = false;
  Read("k", 0, 10s);  // The client finds the new pool.
  Client(0).client->ForgetAsync(sim->nodes()[2].address, {},
                                [&](const auto& known) { done = known.ok() && *known; });
  Until([&] { return done; });
  sim->RunFor(10s);
  if (GetParam() % 2 == 0) Remove("k");
  sim->Start(first());
  sim->RunFor(10s);
  ASSERT_GT(HeldReplicas(), 0U);
  RebootWith(unmounted);
  EXPECT_EQ(Read("k", 1, 30s).status.code(), GetParam() % 2 == 0 ? Code::kMiss : Code::kOk);
}

// With even seeds its object has been removed meanwhile.
TEST_P(EmptyLedger, AHeldDiskIsJudgedAsSoonAsItsOwnLedgerReturns) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = RebootWith({});
  const auto on_disk = first().unjudged;
  sim->RunFor(60s);
  ASSERT_GT(HeldReplicas(), 0U);
  if (GetParam() % 2 == 0) Remove("k");
  first().unjudged = on_disk;
  sim->ReplaceLedger(unmounted);
  if (GetParam() > 2) RestartMetas();
  sim->RunFor(60s);
  EXPECT_EQ(HeldReplicas(), 0U);
  EXPECT_EQ(Read("k", 1, 20s).status.code(), GetParam() % 2 == 0 ? Code::kMiss : Code::kOk);
}

TEST_P(EmptyLedger, NorDoesItsOwnLedgerIfThatReturnsUnderARunningNode) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = RebootWith({});
  sim->RunFor(60s);
  ASSERT_GT(HeldReplicas(), 0U);
  sim->ReplaceLedger(unmounted);
  sim->RunFor(60s);
  GetParam() % 2 == 0 ? sim->Stop(first()) : sim->Kill(first());
  sim->RunFor(30s);
  sim->Start(first());
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

// A known issue on odd seeds: with the nodes gone too, nobody can say that it knew of no later quota.
TEST_P(EmptyLedger, QuotasWaitForAServerThatDiedWithTheLedgerOnlyIfTheNodesDidToo) {
  Begin();
  SetQuota(kNamespace, 2 * kSize);
  sim->RunFor(1s);
  sim->Kill(sim->metas()[1]);
  sim->ReplaceLedger({});
  sim->RunFor(6s);
  const bool all_restart = GetParam() % 2 == 1;
  for (Program& node : sim->nodes() | std::views::take(all_restart ? sim->nodes().size() : 1)) Restart(node);
  sim->RunFor(all_restart ? 60s : 15s);
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(Put(key).yes);
  sim->RunFor(all_restart ? 10s : 2s);
  EXPECT_EQ(Holders("a").size() + Holders("b").size() + Holders("c").size(), all_restart ? 6U : 2U);
  SetQuota(kNamespace, std::nullopt);
}

// A known issue.
TEST_P(EmptyLedger, ADiskWhoseNodeDidNotRunMeanwhileStillUndoesAChange) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = BeginAnotherPoolWithAnEmptyNode();
  ASSERT_TRUE(Remove("k").ok());
  sim->on_replica = [](Program&, const node::ReplicaEvent&) {};  // The checks would object.
  RebootWith(unmounted);
  Until([&] { return first().node->store().leases().CoverAll(first().process->Now()); });
  EXPECT_TRUE(first().node->store().Find(version));
  sim.reset();
}

// A known issue.
TEST_P(EmptyLedger, ADiskThatItsNodeLeftOutMeanwhileStillUndoesAChange) {
  BeginWithADisk();
  first().refitted = true;
  sim->Kill(first());
  const std::vector<Medium> left_out = std::exchange(first().media, {});
  const LedgerService::Contents unmounted = RebootWith({});
  sim->RunFor(20s);
  ASSERT_TRUE(Remove("k").ok());
  sim->RunFor(7s);
  sim->on_replica = [](Program&, const node::ReplicaEvent&) {};  // The checks would object.
  sim->Kill(first());
  first().media = left_out;
  RebootWith(unmounted);
  Until([&] { return first().node->store().leases().CoverAll(first().process->Now()); });
  EXPECT_TRUE(first().node->store().Find(version));
  sim.reset();
}

// The disk's pool may be alive elsewhere, and its nodes and clients would take a namesake for it.
TEST_P(EmptyLedger, APoolDoesNotTakeItsIdFromADisk) {
  BeginWithADisk();
  const uint64_t pool = sim->Map().pool_id();
  RebootWith({});
  sim->AwaitServing();
  EXPECT_NE(sim->Map().pool_id(), pool);
  EXPECT_GT(HeldReplicas(), 0U);
}

// An older release's label lacks the map's founding too, though the logs vouch for it.
TEST_P(EmptyLedger, ADiskThatIsServedIsNotHeld) {
  BeginWithADisk();
  wire::PoolMap map = sim->Map();
  map.set_founding(1);
  LedgerService::Contents contents = sim->ledger().contents();
  contents.cells[meta::keys::kMap] = *meta::StoredMap::Of(map).cell.value;
  RebootWith(std::move(contents));
  EXPECT_CODE(Read("k", 1, 30s), kOk);
  EXPECT_CODE(Remove("earlier0"), kOk);
  sim->RunFor(45s);
  EXPECT_EQ(HeldReplicas(), 0U);
  Restart(first());
  EXPECT_CODE(Read("k", 1, 30s), kOk);
}

TEST_P(EmptyLedger, AHeldDiskIsUsedOnceItsRoomIsNeeded) {
  BeginWithADisk();
  RebootWith({});
  sim->AwaitServing();
  ASSERT_GT(HeldReplicas(), 0U);
  ASSERT_TRUE(sim->Await(sim->Put(0, "new", kSize, 30s)).yes);
  Fill("later", [&] { return !first().node->store().Peek(Latest("new").version); });
  sim->RunFor(7s);
  EXPECT_EQ(HeldReplicas(), 0U);
  Restart(first());
  EXPECT_CODE(Read("new", 1, 20s), kOk);
}

// The nodes have waited for their servers for longer than they would wait among strangers.
TEST_P(EmptyLedger, KeptMemoryOutlastsServersThatStartLateOnOne) {
  Begin();
  Put("k");
  for (Program& node : sim->nodes()) sim->StopToRestart(node);
  sim->RunFor(1s);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->ReplaceLedger({});
  sim->ledger().address = "another";
  for (Program& node : sim->nodes()) sim->Start(node), sim->Resume(node);
  sim->RunFor(12s);
  RestartMetas();
  EXPECT_CODE(Read("k", 1, 30s), kOk);
}

// The survivor is no orphan while its old server answers, and the empty nodes outnumber it. With even seeds
// one of the new servers does not hear it.
TEST_P(EmptyLedger, EmptyNodesDoNotOutvoteASurvivor) {
  Begin({.metas = 3});
  Put("k", /*replicas=*/4);
  const uint64_t pool = sim->Map().pool_id();
  Program& old_server = sim->metas()[0];
  Cut(old_server.id(), sim->ledger().place().id);
  for (Program& meta : sim->metas() | std::views::drop(1)) Cut(old_server, meta), sim->Kill(meta);
  for (Program& node : sim->nodes() | std::views::drop(1)) Cut(old_server, node), sim->Kill(node);
  if (GetParam() % 2 == 0) Cut(first(), sim->metas()[2]);
  sim->RunFor(5s);
  sim->ReplaceLedger({});
  for (Program& meta : sim->metas()) sim->Start(meta);
  for (Program& node : sim->nodes()) sim->Start(node);
  sim->RunFor(40s);
  Restart(old_server);
  Heal();
  AcceptTheRiskFor("k");
  EXPECT_CODE(Read("k", 1, 30s), kOk);
  EXPECT_EQ(sim->Map().pool_id(), pool);
}

TEST_P(EmptyLedger, AnEmptyNodeThatComesAMomentBeforeTheOthersBeginsNoPool) {
  Begin();
  Put("k", /*replicas=*/4);
  for (Program& node : sim->nodes()) CutFromMetas(node);
  sim->ReplaceLedger({});
  RestartMetas();
  sim->RunFor(20s);
  sim->AddNode();
  sim->RunFor(GetParam() * 300ms);
  Heal();
  EXPECT_CODE(Read("k", 1, 30s), kOk);
}

// The pool that an operator once made looks later than any that a server has founded.
TEST_P(EmptyLedger, APoolThatIsFoundedAgainOnAStaleNodesWordEmptiesNoOtherNode) {
  Begin();
  FoundAnotherPoolWithoutTheHolder();
  const std::vector<Program*> holders = Holders("new");
  for (Program& node : sim->nodes() | std::views::drop(1)) sim->Pause(node);
  const LedgerService::Contents later = sim->ledger().contents();
  sim->ReplaceLedger({});
  RestartMetas();
  sim->RunFor(20s);
  ASSERT_GT(sim->Map().generation(), 0U);
  for (Program* holder : holders) sim->Resume(*holder);
  sim->RunFor(20s);
  EXPECT_EQ(Holders("new"), holders);
  sim->RestoreLedger({});
}

// A known issue. The new pool has made changes of which no log will tell the holder, and calls "k" a miss.
TEST_P(EmptyLedger, AHolderThatComesAfterANewPoolHasServedKeepsItsObjectsButStillStaysOut) {
  Begin();
  FoundAnotherPoolWithoutTheHolder();
  EXPECT_TRUE(first().Holds(version));
  EXPECT_EQ(sim->metas()[0].meta->Describe().nodes_kept_out(), 1U);
  Restart(first());
}

// The server that has restarted knows no settings, and is the first to reach the ledger.
TEST_P(EmptyLedger, SettingsThatARunningServerKnowsOutliveAWipe) {
  GetParam() % 2 == 0 ? Begin() : BeginSelfFounded();
  Program &running = sim->metas()[0], &restarted = sim->metas()[1];
  SetQuota("tenant", 1 << 20);
  sim->RunFor(1s);
  for (int wipes = 0; wipes < 2; ++wipes) {
    Cut(running.id(), sim->ledger().place().id);
    if (GetParam() > 2) sim->Pause(running);  // The other then founds the pool again by itself.
    sim->ReplaceLedger({});
    sim->set_shedding(false);
    Restart(restarted);
    sim->RunFor(GetParam() > 2 ? 10s : 1s);
    sim->Resume(running);
    Heal();
    sim->RunFor(20s);
    EXPECT_EQ(Quota("tenant"), 1U << 20);
    EXPECT_TRUE(wire::Sheds(sim->Map()));
  }
}

// The server that was paused is the first to reach the ledger, and then alone for longer than changes wait.
TEST_P(EmptyLedger, AQuotaThatWasLiftedDoesNotReturnAfterAWipe) {
  Begin();
  Program &stale = sim->metas()[0], &informed = sim->metas()[1];
  for (const char* name : {kNamespace, "lifted later", "kept"}) SetQuota(name, 2 * kSize);
  sim->RunFor(1s);
  sim->Pause(stale);
  SetQuota(kNamespace, std::nullopt);
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(Put(key).yes);
  sim->Pause(informed);
  sim->ReplaceLedger({});
  sim->Resume(stale);
  sim->RunFor(GetParam() * 8s);
  SetQuota("lifted later", std::nullopt);
  SetQuota("set later", kSize);
  sim->Resume(informed);
  Until([&] { return sim->Map().restored_from() == 0; });
  sim->RunFor(3s);
  EXPECT_EQ(Quota(kNamespace) + Quota("lifted later"), 0U);
  EXPECT_EQ(Quota("kept"), 2 * kSize);
  EXPECT_EQ(Quota("set later"), kSize);
  for (const char* key : {"a", "b", "c"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
}

TEST_P(EmptyLedger, NorDoesItIfNoNodeHasHeardAndOnlyAPausedServerKnows) {
  Begin();
  Program &stale = sim->metas()[0], &informed = sim->metas()[1];
  SetQuota(kNamespace, 2 * kSize);
  sim->RunFor(1s);
  sim->Pause(stale);
  sim->RunFor(5s);
  for (const Program& node : sim->nodes()) Cut(node, informed);
  SetQuota(kNamespace, std::nullopt);
  sim->Pause(informed);
  sim->network().ResetConnections(informed.id(), 100);
  Heal();
  sim->ReplaceLedger({});
  sim->Resume(stale);
  sim->RunFor(GetParam() * 8s);
  ASSERT_GT(sim->Map().restored_from(), 0U);
  sim->Resume(informed);
  Until([&] { return sim->Map().restored_from() == 0; });
  sim->RunFor(3s);
  EXPECT_EQ(Quota(kNamespace), 0U);
}

// With even seeds the lifting changes nothing at the time.
TEST_P(EmptyLedger, NorDoesOneThatIsLiftedBeforeAnyServerHasRestoredTheSettings) {
  Begin();
  for (const char* name : {"lifted", "kept"}) SetQuota(name, 2 * kSize);
  sim->RunFor(1s);
  sim->Pause(sim->metas()[0]);
  sim->ReplaceLedger({});
  Restart(sim->metas()[1]);
  sim->RunFor(30s);
  if (GetParam() % 2 == 1) SetQuota("lifted", kSize);
  SetQuota("lifted", std::nullopt);
  sim->Resume(sim->metas()[0]);
  Until([&] { return Quota("kept") != 0; });
  EXPECT_EQ(Quota("lifted"), 0U);
}

}  // namespace
}  // namespace rangewell::sim
