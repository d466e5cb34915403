// A ledger that loses its latest writes costs no object, and brings none back.
#include "meta/log/ledger_keys.h"
#include "stories/ledger/lost_ledger.h"

namespace rangewell::sim {
namespace {

class ForgetfulLedger : public LostLedger {
 protected:
  // What the ledger holds now. A quiet pool logs nothing, so the servers then restart and begin new epochs.
  LedgerService::Contents OutdatedBackup() {
    LedgerService::Contents backup = sim->ledger().contents();
    RestartMetas();
    sim->AwaitServing();
    sim->RunFor(3s);
    return backup;
  }

  void Forget(LedgerService::Contents earlier) {
    sim->ReplaceLedger(std::move(earlier));
    Attend();
  }

  // As when the loss is so short that other writes have made up for it before anyone looks.
  void ForgetUnseen(LedgerService::Contents earlier) {
    earlier.revision = sim->ledger().contents().revision;
    Forget(std::move(earlier));
  }
};

INSTANTIATE_TEST_SUITE_P(, ForgetfulLedger, testing::Range(1, 9), testing::PrintToStringParamName());

// As when an etcd member votes with an old disk.
TEST_P(ForgetfulLedger, ALedgerThatForgetsItsLatestWritesCostsNoObjectAndBringsNoneBack) {
  Begin();
  for (const char* key : {"old", "removed", "replaced"}) Put(key, /*replicas=*/4);
  const LedgerService::Contents earlier = sim->ledger().contents();
  Program& sleeper = sim->nodes()[GetParam() % 4];
  sim->Pause(sleeper);
  Remove("removed");
  Remove("replaced");
  Put("replaced");
  Put("new");

  sim->ledger().Close();
  sim->RunFor(GetParam() * 500ms);
  Forget(earlier);
  sim->ledger().Reopen();
  sim->Resume(sleeper);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("removed", 1, 100ms).ok());
  for (const char* key : {"old", "replaced", "new"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
  EXPECT_CODE(Read("removed", 1, 10s), kMiss);
}

TEST_P(ForgetfulLedger, AnOwnerThatSleptThroughARemoveBringsNothingBackAfterTheLedgerForgetsIt) {
  Begin();
  Put("k", /*replicas=*/1);
  const LedgerService::Contents earlier = sim->ledger().contents();
  Program& owner = Owner("k");
  Program& heir = Standby("k");
  Program& holder = *Holders("k")[0];
  sim->RunFor(2s);
  sim->Pause(owner);
  sim->Pause(holder);
  EXPECT_TRUE(Remove("k").ok());
  sim->Kill(heir);
  Forget(earlier);
  sim->Resume(owner);
  sim->Resume(holder);
  for (int i = 0; i < 60; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
}

TEST_P(ForgetfulLedger, ALossOfWritesThatTheRevisionDoesNotShowCostsNoObjectAndBringsNoneBack) {
  Begin();
  Put("removed", /*replicas=*/1);
  Program& sleeper = *Holders("removed")[0];
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->Pause(sleeper);
  Remove("removed");
  Put("new");
  ForgetUnseen(earlier);
  if (GetParam() % 2 == 0) sim->Put(0, "new", 100);  // In the others, the owner writes nothing more.
  sim->RunFor(20s);
  RestartMetas();
  sim->Resume(sleeper);
  sim->RunFor(15s);
  EXPECT_CODE(Read("new", 1, 10s), kOk);
  EXPECT_CODE(Read("removed", 1, 10s), kMiss);
}

TEST_P(ForgetfulLedger, AReplacedOwnerThatWakesAsTheLedgerForgetsTakesNothingFromItsSuccessor) {
  Begin();
  Put("k");
  Program& sleeper = Owner("k");
  Program& successor = Standby("k");
  sim->Pause(sleeper);
  Until([&] { return sim->OwnerOf("k") == &successor; });
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(GetParam() * 1s);
  sim->Pause(successor);  // So that the sleeper is the first to join again.
  LedgerService::Contents forgetful = earlier;
  forgetful.revision = 1;
  Forget(std::move(forgetful));
  sim->Resume(sleeper);
  sim->RunFor(5s);
  sim->Resume(successor);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, ALedgerThatForgetsAgainWhileItIsRecoveredCostsNoObject) {
  Begin();
  Put("k");
  LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  sim->RunFor(1s);
  if (GetParam() % 2 == 0) earlier = sim->ledger().contents();  // In the others, it forgets the recovery.
  sim->RunFor(1s + GetParam() * 500ms);
  Forget(earlier);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, ALedgerThatForgetsTheEndOfARecoveryCostsNoObject) {
  Begin();
  Put("k");
  LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  sim->RunFor(GetParam() * 1s);
  earlier = sim->ledger().contents();
  sim->RunFor(20s);
  Forget(earlier);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, ALedgerThatForgetsAgainJustBeforeChangesResumeCostsNoObject) {
  Begin({.shedding = GetParam() % 2 == 0});
  Put("k");
  const LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  sim->RunFor(9s + GetParam() * 500ms);
  Forget(earlier);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, ALedgerThatForgetsAgainAsTheNodesGetTheirMarksCostsNoObject) {
  Begin();
  Put("k");
  const LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  UntilRecovered();
  for (Program& node : sim->nodes()) sim->Pause(node);
  sim->RunFor((1 << GetParam()) * 4ms);
  Forget(earlier);
  sim->RunFor(500ms);
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, ALedgerThatForgetsAgainAsARecoveredShardIsHandedOverCostsNoObject) {
  Begin();
  constexpr int kKeys = 16;
  for (int i = 0; i < kKeys; ++i) Put(std::to_string(i));
  const LedgerService::Contents earlier = OutdatedBackup();
  Program& newcomer = Owner("0");
  sim->Kill(newcomer);
  Forget(earlier);
  UntilRecovered();
  sim->RunFor(3s);
  sim->Start(newcomer);  // Half of the shards are due to be its own.
  Until([&] { return sim->OwnerOf("0") == &newcomer; });
  for (Program& node : sim->nodes()) sim->Pause(node);
  sim->RunFor(GetParam() * 100ms);
  Forget(earlier);
  sim->RunFor(500ms);
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->RunFor(20s);
  for (int i = 0; i < kKeys; ++i) EXPECT_CODE(Read(std::to_string(i), 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, AnHeirThatSleptThroughARemoveBringsNothingBackAfterASecondLoss) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& heir = Owner("k");
  Program& successor = Standby("k");
  Program& holder = *Holders("k")[0];
  const LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  sim->RunFor(4s + GetParam() * 1s);
  sim->Pause(heir);
  sim->Pause(holder);
  EXPECT_TRUE(Remove("k").ok());
  sim->Kill(successor);
  Forget(earlier);
  sim->Resume(heir);
  sim->Resume(holder);
  for (int i = 0; i < 60; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
}

TEST_P(ForgetfulLedger, ALossOfWritesThatOnlyADeadOwnerCouldNoticeCostsNoObject) {
  Begin({.metas = 1 + GetParam() % 2});
  Put("old");
  const LedgerService::Contents earlier = sim->ledger().contents();
  Put("k");
  Program& owner = Owner("k");
  sim->Kill(owner);
  ForgetUnseen(earlier);
  if (sim->metas().size() == 1) sim->Start(owner);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_NE(Read("k", 1, 100ms).status.code(), Code::kMiss);
  for (const char* key : {"old", "k"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, ALossOfWritesThatOnlyADeadOwnerCouldNoticeUndoesNoRemove) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  Program& owner = Owner("k");
  sim->Pause(sleeper);
  std::optional<LedgerService::Contents> earlier;
  sim->ledger().fate = [&](const ledger::Transaction& transaction) {
    if (std::ranges::count(transaction.writes, HeadCell("k"), &ledger::Cell::key) > 0)
      earlier = sim->ledger().contents();
    return LedgerService::Fate{};
  };
  ASSERT_TRUE(Remove("k").yes);
  sim->ledger().fate = nullptr;
  sim->Kill(owner);
  ForgetUnseen(earlier.value());
  sim->Resume(sleeper);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
  EXPECT_CODE(Read("k", 1, 10s), kMiss);
}

TEST_P(ForgetfulLedger, ALedgerThatForgetsAsEveryServerFailsCostsNoObjectAndBringsNoneBack) {
  Begin();
  for (const char* key : {"old", "removed", "replaced"}) Put(key, /*replicas=*/4);
  const LedgerService::Contents earlier = sim->ledger().contents();
  Program& sleeper = sim->nodes()[GetParam() % 4];
  sim->Pause(sleeper);
  Remove("removed");
  Remove("replaced");
  Put("replaced");
  Put("new");
  for (Program& meta : sim->metas()) sim->Kill(meta);
  Forget(earlier);
  sim->RunFor(GetParam() * 500ms);
  RestartMetas();
  sim->Resume(sleeper);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("removed", 1, 100ms).ok());
  for (const char* key : {"old", "replaced", "new"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
  EXPECT_CODE(Read("removed", 1, 10s), kMiss);
  EXPECT_EQ(Holders("old").size(), 4);
}

TEST_P(ForgetfulLedger, ALogThatWasRecoveredBeforeBringsNothingBackWhenItIsRestoredAgain) {
  Begin({.metas = 1});
  const LedgerService::Contents first = OutdatedBackup();
  Forget(first);
  sim->RunFor(20s);
  ASSERT_TRUE(Put("k", /*replicas=*/1).yes);
  Program& sleeper = *Holders("k")[0];
  const LedgerService::Contents second = OutdatedBackup();
  Forget(second);
  sim->RunFor(20s);
  sim->Pause(sleeper);
  ASSERT_TRUE(Remove("k").yes);
  sim->Kill(sim->metas()[0]);
  Forget(second);
  RestartMetas();
  sim->Resume(sleeper);
  for (int i = 0; i < 60; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
}

TEST_P(ForgetfulLedger, AHolderThatIsSilentAfterARecoveryKeepsItsObjects) {
  Begin({.metas = 1});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  const LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  sim->RunFor(3s);
  sim->Pause(holder);
  sim->RunFor(12s);
  sim->Resume(holder);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// On even seeds the owner also fails, well over a lease into it.
TEST_P(ForgetfulLedger, AnInventoryThatTakesOverAMinuteCostsNoObject) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1, .shards = 1});
  Put("k");
  Program& node = sim->nodes()[0];
  // Writes that have only begun are not listed, but they take their places in the messages, ahead of "k".
  constexpr uint64_t kFillers = 48 * 1024;
  for (uint64_t i = 1; i <= kFillers; ++i) ASSERT_TRUE(node.node->store().Begin("other/k", {0, i}, 0));
  const LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  UntilRecovered();
  Slow(node.id(), sim->metas()[0].id(), 1800ms);
  sim->RunFor(GetParam() % 2 == 0 ? 20s : 100s);
  Heal();
  if (GetParam() % 2 == 0) RestartMetas();
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  for (uint64_t i = 1; i <= kFillers; ++i) node.node->store().Drop("other/k", {0, i});
}

// The changes leave tombstones for nodes that nobody can name.
TEST_P(ForgetfulLedger, NodesThatWereCutOffThroughAWipeKeepWhatNoChangeHasEnded) {
  Begin({.nodes = 5, .metas = 1, .shards = 1});
  for (const char* key : {"kept", "removed"}) Put(key, /*replicas=*/5);
  for (int i = 0; i < 3; ++i) CutFromMetas(sim->nodes()[i]);
  for (int i = 3; i < 5; ++i) Restart(sim->nodes()[i]);
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(30s);
  EXPECT_TRUE(Put("new").yes);
  EXPECT_TRUE(Remove("removed").ok());
  Heal();
  RecoverAndKeep();  // The two that restarted could have been the only witnesses of a remove.
  sim->RunFor(25s);
  EXPECT_CODE(Read("kept", 1), kOk);
  EXPECT_CODE(Read("new", 1), kOk);
  EXPECT_CODE(Read("removed", 1), kMiss);
}

TEST_P(ForgetfulLedger, TheyKeepItForAnOperatorIfNoServerThatSawTheWipeIsLeft) {
  Begin({.nodes = 5, .shards = 1});
  for (const char* key : {"kept", "removed"}) Put(key, /*replicas=*/5);
  for (int i = 0; i < 3; ++i) CutFromMetas(sim->nodes()[i]);
  for (int i = 3; i < 5; ++i) Restart(sim->nodes()[i]);
  sim->ReplaceLedger({});
  Recover();
  RestartMetas();
  sim->RunFor(30s);
  EXPECT_TRUE(Put("new").yes);
  EXPECT_TRUE(Remove("removed").ok());
  Heal();
  sim->RunFor(25s);
  EXPECT_CODE(Read("kept", 1), kMiss);
  RecoverAndKeep();
  sim->RunFor(5s);
  EXPECT_CODE(Read("kept", 1), kOk);
  EXPECT_CODE(Read("new", 1), kOk);
  EXPECT_CODE(Read("removed", 1), kMiss);
}

// It has missed the retirement of views that only its own mark still has.
TEST_P(ForgetfulLedger, ASleepersOldMarkHoldsUpNoChangeAfterAWipe) {
  Begin({.nodes = 5, .metas = 3, .shards = 1});
  Put("k");
  Program& sleeper = sim->nodes()[GetParam() % 5];
  sim->Pause(sleeper);
  sim->Kill(Owner("k"));
  sim->RunFor(25s);
  sim->ledger().Close();
  sim->RunFor(5s);
  sim->Resume(sleeper);
  sim->RunFor(3s);
  Forget({});
  sim->ledger().Reopen();
  sim->RunFor(5s);
  EXPECT_TRUE(sim->Await(sim->Put(0, "new", kSize, 30s)).yes);
}

// A recovery, after which one node's inventory is long and gets no further, since its stream keeps
// breaking.
class StuckInventory : public ForgetfulLedger {
 protected:
  static constexpr uint64_t kFillers =
      48 * 1024;  // They take their places in the messages, ahead of objects.

  void SetUp() override {
    Begin({.metas = 1, .shards = 1});
    Put("k");
    for (int i = 0; only_there_.size() < 3; ++i) {
      Put(std::to_string(i), /*replicas=*/1);
      if (Holders(std::to_string(i))[0] == &node()) only_there_.push_back(std::to_string(i));
    }
    for (uint64_t i = 1; i <= kFillers; ++i) ASSERT_TRUE(node().node->store().Begin("other/k", {0, i}, 0));
    const LedgerService::Contents earlier = OutdatedBackup();
    Forget(earlier);
    UntilRecovered();
    Slow(node().id(), sim->metas()[0].id(), 1s);
  }

  void TearDown() override {
    for (uint64_t i = 1; i <= kFillers; ++i) node().node->store().Drop("other/k", {0, i});
    ForgetfulLedger::TearDown();
  }

  void KeepBreakingFor(Duration span) {
    const Duration period = GetParam() % 2 == 0 ? 4s : 1500ms;
    for (int64_t left = span / period; left > 0; --left) {
      sim->RunFor(period);
      sim->network().ResetConnections(node().id(), 100);
    }
  }

  Program& node() { return sim->nodes()[0]; }

  std::vector<std::string> only_there_;
};

INSTANTIATE_TEST_SUITE_P(, StuckInventory, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(StuckInventory, DoesNotKeepTheShardClosed) {
  KeepBreakingFor(24s);
  EXPECT_TRUE(sim->Await(sim->Put(0, "early", 100, 1s)).yes);
  KeepBreakingFor(156s);
  EXPECT_CODE(Read("absent", 1), kMiss);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(sim->Await(sim->Put(0, "new", 100, 3s)).yes);
}

// On half the seeds the owner fails straight after the changes.
TEST_P(StuckInventory, CountsIfItArrivesLateButUndoesNoChange) {
  const std::string kept = only_there_[0], removed = only_there_[1], replaced = only_there_[2];
  const Call& remove = sim->Remove(0, removed, 60s);
  KeepBreakingFor(20s);
  EXPECT_NE(Read(kept, 1, 100ms).status.code(), Code::kMiss);
  CutFromMetas(node());
  EXPECT_CODE(sim->Await(remove), kOk);
  EXPECT_TRUE(Remove(replaced).ok() && Put(replaced).yes);
  if (GetParam() > 4) RestartMetas();
  Heal();
  sim->RunFor(15s);
  EXPECT_CODE(Read(removed, 1), kMiss);
  EXPECT_CODE(Read(replaced, 1), kOk);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_CODE(Read(kept, 1), kOk);
}

TEST_P(ForgetfulLedger, ALongInventoryThatMustBeginAgainCostsNoObject) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1, .shards = 1});
  Put("k");
  Program& node = sim->nodes()[0];
  constexpr uint64_t kFillers = 96 * 1024;
  for (uint64_t i = 1; i <= kFillers; ++i) ASSERT_TRUE(node.node->store().Begin("other/k", {0, i}, 0));
  const LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  UntilRecovered();
  Slow(node.id(), sim->metas()[0].id(), 1800ms);
  sim->RunFor(75s);
  sim->network().ResetConnections(node.id(), 100);
  sim->RunFor(75s);
  Heal();
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  for (uint64_t i = 1; i <= kFillers; ++i) node.node->store().Drop("other/k", {0, i});
}

TEST_P(ForgetfulLedger, AnOwnerThatFailsAfterLoadingForOverALeaseCostsNoObject) {
  Begin({.metas = 1, .shards = 1});
  Put("k");
  const LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  sim->ledger().ignores = [](const ledger::Scan& scan) { return scan.begin.starts_with(meta::keys::kLogs); };
  sim->RunFor(30s);
  sim->ledger().ignores = nullptr;
  RestartMetas();
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

TEST_P(ForgetfulLedger, AnOwnerThatFailsAsItBeginsALogCostsNoObject) {
  Begin();
  Put("k");
  const LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  UntilRecovered();
  sim->RunFor(GetParam() * GetParam() * 2ms);
  sim->Kill(Owner("k"));
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

// The node has committed its replica, but its owner has not heard that, and does not wait for it.
TEST_P(ForgetfulLedger, AReplicaThatWasCommittedUnheardUndoesNoRemoveAfterTheLedgerForgets) {
  Begin();
  const LedgerService::Contents earlier = OutdatedBackup();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Until([&] { return !sim->truth().TenuresOf("k").empty() && !Holders("k").empty(); });
  Program& holder = *Holders("k")[0];
  const Version unheard = Latest("k").version;
  CutFromMetas(holder);
  ASSERT_TRUE(sim->Await(put).yes);
  ASSERT_TRUE(Remove("k").yes);
  sim->RunFor(1s);  // Until the node has hung up, or the order to drop it would still arrive.
  ASSERT_TRUE(holder.Holds(unheard));
  Forget(earlier);
  Heal();
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
}

TEST_P(ForgetfulLedger, ALedgerThatForgetsAsAShardChangesHandsCostsNoObject) {
  Begin();
  const LedgerService::Contents earlier = OutdatedBackup();
  Put("k");
  Program& newcomer = Owner("k");
  sim->Leave(newcomer);
  Until([&] { return !newcomer.running(); });
  sim->RunFor(1s);
  sim->Start(newcomer);
  Until([&] { return sim->OwnerOf("k") == &newcomer; });
  Forget(earlier);  // One server has given the shard up, and the other has yet to read its log.
  sim->RunFor(30s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, ALossOfWritesThatNoLiveProcessKnowsOfCostsNoObject) {
  Begin();
  const LedgerService::Contents earlier = OutdatedBackup();
  Put("k");
  sim->Kill(Owner("k"));
  for (Program& node : sim->nodes()) sim->Pause(node);
  ForgetUnseen(earlier);
  sim->RunFor(5s);
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, ALedgerThatForgetsAfterALongOutageCostsNoObject) {
  Begin();
  const LedgerService::Contents earlier = OutdatedBackup();
  sim->RunFor(2s);
  Put("k");
  sim->ledger().Close();
  sim->RunFor(15s);
  Forget(earlier);
  sim->ledger().Reopen();
  sim->RunFor(30s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(ForgetfulLedger, ALedgerThatForgetsAWholeRecoveryAsEveryServerFailsCostsNoObject) {
  Begin();
  Put("old");
  const LedgerService::Contents earlier = OutdatedBackup();
  Forget(earlier);
  sim->RunFor(20s);
  ASSERT_TRUE(Put("new").yes);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  Forget(earlier);
  RestartMetas();
  sim->RunFor(30s);
  for (const char* key : {"old", "new"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
}

}  // namespace
}  // namespace rangewell::sim
