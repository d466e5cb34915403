// Meta servers that find an empty ledger halt. That costs no node its objects, and no namespace its quota.
#include <ranges>

#include "meta/ownership/settings.h"
#include "stories/ledger/lost_ledger.h"

namespace rangewell::sim {
namespace {

class EmptyLedger : public LostLedger {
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
  LedgerService::Contents WipeBesideAnEmptyNode() {
    sim->Kill(first());
    sim->Kill(sim->metas()[0]);
    LedgerService::Contents unmounted = sim->ledger().contents();
    sim->ReplaceLedger({});
    sim->Start(sim->metas()[0]);
    sim->AddNode();
    sim->RunFor(20s);
    return unmounted;
  }

  void ExpectNoChangeToTakeEffect() {
    EXPECT_CODE(GetParam() % 2 == 0 ? Remove("k") : Put("k"), kUnavailable);
    EXPECT_TRUE(sim->ledger().contents().cells.empty());
  }

  // Only the first node remembers the pool, and it sleeps until the others serve.
  void RecoverWithoutTheHolder() {
    Put("k", /*replicas=*/4);
    version = Latest("k").version;
    sim->Pause(first());
    sim->ReplaceLedger({});
    RestartMetas();
    for (Program& node : sim->nodes() | std::views::drop(1)) Restart(node);
    Recover();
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

TEST_P(EmptyLedger, NoServerFoundsAPoolAndOneCommandDoes) {
  Begin();
  RebootWith({});
  sim->RunFor(90s);
  ExpectNoChangeToTakeEffect();
  Recover();
  EXPECT_TRUE(Put("k", /*replicas=*/4).yes);
}

TEST_P(EmptyLedger, ReadsGoOnThroughTheHaltAndTheRecovery) {
  Begin();
  Put("k");
  sim->RunFor(2s);
  sim->ReplaceLedger({});
  for (int i = 0; i < 400; ++i, sim->RunFor(250ms)) {
    if (i == 300) Attend();
    if (i % 20 == 0) Restart(Client(1));  // So that it has to look the key up.
    EXPECT_CODE(Read("k", 1), kOk);
    if (i != 100) continue;
    const Call& put = Put("new");
    EXPECT_CODE(put, kUnavailable);
    EXPECT_NE(put.status.message().find("rangewell recover"), std::string::npos) << put.ToString();
  }
  EXPECT_EQ(sim->on_call().recoveries(), 1U);
  EXPECT_EQ(sim->on_call().orders(), 0U);
  EXPECT_TRUE(Put("new").yes);
}

TEST_P(EmptyLedger, ALedgerThatIsMountedLateAfterARebootCostsNoDisk) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = RebootWith({});
  sim->RunFor(GetParam() > 2 ? 90s : 20s);
  EXPECT_FALSE(Read("k").ok());
  ExpectNoChangeToTakeEffect();
  RebootWith(unmounted);
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

// With the later seeds the disk's node runs meanwhile, without its drive.
TEST_P(EmptyLedger, NorIsAChangeMadeWhileTheDiskIsAwayToo) {
  BeginWithADisk();
  first().refitted = true;
  const LedgerService::Contents unmounted = WipeBesideAnEmptyNode();
  const std::vector<Medium> left_out = std::exchange(first().media, {});
  if (GetParam() > 2) sim->Start(first()), sim->RunFor(20s);
  ExpectNoChangeToTakeEffect();
  EXPECT_FALSE(sim->Forget("absent").ok());
  sim->Kill(first());
  first().media = left_out;
  RebootWith(unmounted);
  EXPECT_CODE(Read("k", 1, 30s), kOk);
}

// With the later seeds the node then restarts.
TEST_P(EmptyLedger, ThePoolGoesOnByItselfWhenItsOwnLedgerReturns) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = RebootWith({});
  sim->RunFor(60s);
  sim->ReplaceLedger(unmounted);
  if (GetParam() % 2 == 0) RestartMetas();
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  if (GetParam() <= 2) return;
  sim->RunFor(60s);
  GetParam() % 2 == 0 ? sim->Stop(first()) : sim->Kill(first());
  sim->RunFor(30s);
  sim->Start(first());
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

// With the later seeds the disk has been kept by then, and so knows of the recovery itself.
TEST_P(EmptyLedger, GoingBackToTheOldLedgerAfterARecoveryUndoesNoChange) {
  BeginWithADisk();
  const LedgerService::Contents unmounted = WipeBesideAnEmptyNode();
  Recover();
  if (GetParam() > 2) sim->Start(first()), sim->RunFor(5s), RecoverAndKeep();
  ASSERT_TRUE(GetParam() % 2 == 0 ? Remove("k").ok() : sim->Await(sim->Put(0, "k", kSize, 30s)).ok());
  sim->RunFor(7s);
  sim->Kill(sim->metas()[0]);
  sim->ReplaceLedger(unmounted);
  sim->Start(first());
  sim->Start(sim->metas()[0]);
  Until([&] { return Halted(); });
  Attend();
  for (int i = 0; i < 40; ++i, sim->RunFor(1s)) Read("k", 1);  // The checks see each answer.
}

TEST_P(EmptyLedger, AnOrderToDropACopyOfADiskSparesItsOriginal) {
  BeginWithADisk();
  Program& second = sim->AddNode();
  sim->AddNode();
  sim->RunFor(5s);
  sim->Kill(first()), sim->Kill(second);
  second.media = first().media;
  sim->ReplaceLedger({});
  Recover();
  sim->Start(first()), sim->Start(second);
  Until([&] { return StaysOutWith(first(), version) && StaysOutWith(second, version); });
  sim->RunFor(3s);
  ASSERT_TRUE(sim->Recover(meta::RecoveryOptions::kDrop, {second.address}).ok());
  sim->RunFor(5s);
  EXPECT_FALSE(StaysOutWith(second, version));
  EXPECT_TRUE(StaysOutWith(first(), version));
  RecoverAndKeep();
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(EmptyLedger, ADiskThatStaysOutKeepsItsObjectsWhileItsNodeServesOthers) {
  BeginWithADisk();
  sim->AddNode();
  sim->RunFor(5s);
  sim->Kill(first());
  sim->ReplaceLedger({});
  Recover();
  sim->Start(first());
  Until([&] { return StaysOutWith(first(), version); });
  for (int i = 0; i < 40; ++i) EXPECT_TRUE(Put("later" + std::to_string(i), /*replicas=*/2).yes);
  sim->RunFor(7s);
  if (GetParam() % 2 == 0) Restart(first());
  if (GetParam() > 2) {
    EXPECT_TRUE(sim->Forget("absent").ok());
  }
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 20s), kMiss);
  RecoverAndKeep();
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

TEST_P(EmptyLedger, ADiskThatIsDroppedIsUsedAgain) {
  BeginWithADisk();
  RebootWith({});
  RecoverAndDrop();
  ASSERT_TRUE(sim->Await(sim->Put(0, "new", kSize, 30s)).yes);
  Fill("later", [&] { return !first().node->store().Peek(Latest("new").version); });
  sim->RunFor(7s);
  Restart(first());
  EXPECT_CODE(Read("new", 1, 20s), kOk);
  EXPECT_CODE(Read("k", 1, 20s), kMiss);
}

TEST_P(EmptyLedger, ANodeThatIsGivenAnotherPoolsIdLeavesItsDiskAsItIs) {
  BeginWithADisk();
  sim->Kill(first());
  first().wrong_pool_id = 7;
  sim->Start(first());
  sim->RunFor(90s);
  EXPECT_EQ(first().node->store().disk_counters()->held_drives, 1U);
  EXPECT_EQ(first().node->store().disk_counters()->silent_drives, 0U);
  EXPECT_FALSE(Read("k", 1).ok());
  GetParam() % 2 == 0 ? sim->Stop(first()) : sim->Kill(first());
  sim->RunFor(15s);
  first().wrong_pool_id = 0;
  sim->Start(first());
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

TEST_P(EmptyLedger, KeptMemoryOutlastsServersThatStartLateOnOne) {
  Begin();
  Put("k");
  for (Program& node : sim->nodes()) sim->StopToRestart(node);
  sim->RunFor(1s);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->ReplaceLedger({});
  for (Program& node : sim->nodes()) sim->Start(node), sim->Resume(node);
  sim->RunFor(12s);
  RestartMetas();
  RecoverAndKeep();
  EXPECT_CODE(Read("k", 1, 30s), kOk);
}

// With even seeds one of the new servers does not hear the survivor.
TEST_P(EmptyLedger, EmptyNodesDoNotOutvoteASurvivor) {
  Begin({.metas = 3});
  Put("k", /*replicas=*/4);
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
  ExpectAnOrderIsNeeded();
  RecoverAndKeep();
  EXPECT_CODE(Read("k", 1, 30s), kOk);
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
  sim->RunFor(5s);
  RecoverAndKeep();
  EXPECT_CODE(Read("k", 1, 30s), kOk);
}

TEST_P(EmptyLedger, ARecoveryOnAStaleNodesWordEmptiesNoOtherNode) {
  Begin();
  RecoverWithoutTheHolder();
  const std::vector<Program*> holders = Holders("new");
  for (Program& node : sim->nodes() | std::views::drop(1)) sim->Pause(node);
  sim->ReplaceLedger({});
  RestartMetas();
  RecoverAndKeep();
  sim->RunFor(20s);
  for (Program* holder : holders) sim->Resume(*holder);
  sim->RunFor(20s);
  EXPECT_EQ(Holders("new"), holders);
}

TEST_P(EmptyLedger, AHolderThatComesAfterTheOthersHaveServedIsKeptWithThem) {
  Begin();
  RecoverWithoutTheHolder();
  EXPECT_FALSE(Halted());
  EXPECT_TRUE(StaysOutWith(first(), version));
  ExpectAnOrderIsNeeded();
  RecoverAndKeep();
  sim->RunFor(5s);
  for (const char* key : {"k", "new"}) EXPECT_CODE(Read(key, 1), kOk);
}

// The server that has restarted knows no settings.
TEST_P(EmptyLedger, SettingsThatARunningServerKnowsOutliveAWipe) {
  Begin();
  Program &running = sim->metas()[0], &restarted = sim->metas()[1];
  SetQuota("tenant", 1 << 20);
  sim->RunFor(1s);
  for (int wipes = 0; wipes < 2; ++wipes) {
    Cut(running.id(), sim->ledger().place().id);
    if (GetParam() > 2) sim->Pause(running);
    sim->ReplaceLedger({});
    sim->set_shedding(false);
    Restart(restarted);
    sim->RunFor(GetParam() > 2 ? 10s : 1s);
    sim->Resume(running);
    Heal();
    Recover();
    sim->RunFor(20s);
    EXPECT_EQ(Quota("tenant"), 1U << 20);
    EXPECT_TRUE(wire::Sheds(sim->Map()));
  }
}

// On odd seeds the nodes are gone too, and on even ones the servers.
TEST_P(EmptyLedger, QuotasHoldFromTheFirstPutAfterAWipe) {
  Begin();
  SetQuota(kNamespace, 2 * kSize);
  sim->RunFor(2s);
  sim->Kill(sim->metas()[1]);
  sim->ReplaceLedger({});
  sim->RunFor(6s);
  if (GetParam() % 2 == 0) RestartMetas();
  for (Program& node : sim->nodes() | std::views::take(GetParam() % 2 == 1 ? 4 : 1)) Restart(node);
  sim->RunFor(2s);
  Recover();
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(Put(key).yes);
  sim->RunFor(2s);
  EXPECT_EQ(Holders("a").size() + Holders("b").size() + Holders("c").size(), 2U);
  SetQuota(kNamespace, std::nullopt);
}

// The server that was paused is the only one left, with even seeds.
TEST_P(EmptyLedger, AQuotaThatWasLiftedDoesNotReturnAfterAWipe) {
  Begin();
  Program &stale = sim->metas()[0], &informed = sim->metas()[1];
  for (const char* name : {kNamespace, "kept"}) SetQuota(name, 2 * kSize);
  sim->RunFor(1s);
  sim->Pause(stale);
  SetQuota(kNamespace, std::nullopt);
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(Put(key).yes);
  sim->RunFor(2s);
  if (GetParam() % 2 == 0) sim->Kill(informed);
  sim->ReplaceLedger({});
  sim->Resume(stale);
  sim->RunFor(GetParam() * 8s);
  Recover();
  sim->RunFor(20s);
  EXPECT_EQ(Quota(kNamespace), 0U);
  EXPECT_EQ(Quota("kept"), 2 * kSize);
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
  const Result<meta::RecoveryPlan> refused = sim->Recover();
  EXPECT_NE(refused.status().message().find(informed.address), std::string::npos)
      << refused.status().ToString();
  sim->Resume(informed);
  sim->RunFor(2s);
  Recover();
  EXPECT_EQ(Quota(kNamespace), 0U);
}

// The command is killed after so many milliseconds, which spread over all its steps.
TEST_P(EmptyLedger, ARecoveryThatIsKilledCanBeRunAgain) {
  Begin();
  for (Duration after = GetParam() * 100us; after < 2s; after *= 3) {
    const std::string key = std::to_string(after.count());
    ASSERT_TRUE(Put(key).yes);
    sim->ReplaceLedger({});
    sim->RunFor(1s);
    sim->on_call().Recover(meta::RecoveryOptions::kAsk, {}, /*operators_word=*/true, [](const auto&) {});
    sim->RunFor(after);
    sim->Kill(sim->operators().back());
    sim->RunFor(GetParam() % 2 == 0 ? 1s : 20s);
    if (Halted()) Recover();
    EXPECT_CODE(Read(key, 1, 20s), kOk);
  }
}

TEST_P(EmptyLedger, RecoverChangesNothingInASoundPoolWhateverItIsTold) {
  Begin();
  Put("k");
  sim->RunFor(6s);
  const uint64_t version_of_map = sim->Map().version();
  const auto order = GetParam() % 2 == 0 ? meta::RecoveryOptions::kDrop : meta::RecoveryOptions::kKeep;
  const Result<meta::RecoveryPlan> plan = sim->Recover(order);
  EXPECT_TRUE(plan.ok() && plan->step == meta::RecoveryPlan::kNothingToDo);
  sim->RunFor(5s);
  EXPECT_EQ(sim->Map().version(), version_of_map);
  EXPECT_CODE(Read("k", 1), kOk);
}

}  // namespace
}  // namespace rangewell::sim
