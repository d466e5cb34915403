// A copy of a ledger is the pool's only once an operator has recovered the pool in it.
#include "stories/ledger/lost_ledger.h"

namespace rangewell::sim {
namespace {

// The checks watch the simulation's own ledger, so that plays whichever file the pool is to end up in.
class MovedLedger : public LostLedger {
 protected:
  void StopMetas() {
    for (Program& meta : sim->metas()) {
      if (!meta.running()) continue;
      GetParam() % 2 == 0 ? sim->Kill(meta) : sim->Leave(meta);
      Until([&] { return !meta.running(); });
    }
  }

  LedgerService& Copy() {
    other_.emplace(sim->scheduler(), sim->network(), Place{900, sim->ledger().place().host + 1});
    other_->Replace(sim->ledger().contents());
    return *other_;
  }

  // Gives the file that is left behind.
  LedgerService& Move() {
    StopMetas();
    LedgerService& old = Copy();
    std::swap(old.id, sim->ledger().id);
    std::swap(old.address, sim->ledger().address);
    sim->ledger().tampered = true;
    ++moves_;
    Attend();
    return old;
  }

  void StartOn(int meta, LedgerService* other) {
    sim->metas()[meta].wrong_ledger = other;
    sim->Start(sim->metas()[meta]);
  }

  void BeginWithAServerOnEachFile() {
    Begin();
    LedgerService& old = Move();
    StartOn(0, nullptr);
    UntilRecovered();
    ASSERT_TRUE(Put("k").yes);
    ASSERT_TRUE(sim->Forget("absent").ok());
    StartOn(1, &old);
    sim->RunFor(15s);
  }

  bool OldFileServesWithin(Duration span) {
    return sim->RunUntil(
        [&] {
          return sim->metas()[1].meta->HasInventory(*QualifiedKey(kNamespace, "k"),
                                                    sim->nodes()[0].node->traffic().incarnation);
        },
        span);
  }

  // The other nodes are away meanwhile.
  bool ANewNodeRevivesTheOldFile(bool recovery_reaches_it) {
    Begin({.metas = 1});
    LedgerService& old = Move();
    sim->on_call().old_ledger = recovery_reaches_it ? &old : nullptr;
    StartOn(0, nullptr);
    UntilRecovered();
    EXPECT_TRUE(Put("k").yes);
    StopMetas();
    for (Program& node : sim->nodes()) sim->Pause(node);
    StartOn(0, &old);
    Program& fresh = sim->AddNode();
    sim->RunFor(15s);
    const meta::Membership& membership = sim->metas()[0].meta->membership();
    const bool revived = membership.confirmed() && !membership.unproven();
    sim->Kill(fresh);
    return revived;
  }

  // Every answer goes through the checks.
  void CallByNewClients(Duration span) {
    for (const Instant end = sim->now() + span; sim->now() < end && !sim->violations().any();) {
      sim->Kill(Client(1));
      sim->Start(Client(1));
      EXPECT_NE(Read("k", 1, 50ms).status.code(), Code::kMiss);
      sim->RunFor(20ms);
    }
  }

  void TearDown() override {
    for (int i = 0; i < std::ssize(sim->metas()); ++i) {
      if (sim->metas()[i].wrong_ledger == nullptr) continue;
      if (sim->metas()[i].running()) sim->Kill(sim->metas()[i]);
      StartOn(i, nullptr);
    }
    Story::TearDown();
    EXPECT_LE(sim->on_call().recoveries(), moves_);  // Any other halt was a false one.
  }

  uint64_t moves_ = 0;

 private:
  std::optional<LedgerService> other_;
};

INSTANTIATE_TEST_SUITE_P(, MovedLedger, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(MovedLedger, ServersThatStartTogetherOnBothFilesDoNotSplitThePool) {
  Begin();
  Put("old");
  StopMetas();
  LedgerService& copy = Copy();
  StartOn(1, &copy);
  sim->RunFor(GetParam() / 2 * 300ms);
  StartOn(0, nullptr);
  sim->RunFor(8s);
  for (int i = 0; i < 10; ++i) {
    sim->Kill(Client(0));
    sim->Start(Client(0));
    EXPECT_TRUE(Put(i == 0 ? "k" : std::to_string(i)).yes);
    CallByNewClients(200ms);
  }

  StopMetas();  // The copy has had renewals of its own, and is still out of date.
  StartOn(1, sim->metas()[1].wrong_ledger);
  CallByNewClients(20s);
  StartOn(0, nullptr);
  for (const char* key : {"old", "k"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
}

TEST_P(MovedLedger, AServerThatGoesBackToTheOldFileCostsNothing) {
  Begin({.metas = 1});
  LedgerService& old = Move();
  StartOn(0, nullptr);
  UntilRecovered();
  ASSERT_TRUE(Put("k").yes);
  sim->RunFor(2s);
  StopMetas();
  if (GetParam() > 4) old.Replace({});
  StartOn(0, &old);
  CallByNewClients(20s);
  sim->Kill(sim->metas()[0]);
  StartOn(0, nullptr);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(MovedLedger, ANodeThatHasJustStartedDoesNotReviveTheOldFile) {
  Begin({.metas = 1});
  LedgerService& old = Move();
  StartOn(0, nullptr);
  UntilRecovered();
  ASSERT_TRUE(Put("k").yes);
  sim->RunFor(2s);
  StopMetas();
  Program& fresh = sim->nodes()[0];
  sim->Kill(fresh);
  for (Program& node : sim->nodes()) {
    if (node.running()) sim->Pause(node);  // So that it comes first.
  }
  StartOn(0, &old);
  sim->Start(fresh);
  CallByNewClients(2s);
  for (Program& node : sim->nodes()) {
    if (&node != &fresh) sim->Resume(node);
  }
  CallByNewClients(5s);
  sim->Kill(sim->metas()[0]);
  StartOn(0, nullptr);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  sim->RunFor(3s);
  EXPECT_TRUE(Put("new", /*replicas=*/4).yes);
}

// On half the seeds the server has long been waiting when the node comes.
TEST_P(MovedLedger, ANewNodeDoesNotReviveTheOldFileWhileTheOthersAreAwayForLessThanALease) {
  Begin({.metas = 1});
  LedgerService& old = Move();
  StartOn(0, nullptr);
  UntilRecovered();
  ASSERT_TRUE(Put("k").yes);
  sim->RunFor(2s);
  StopMetas();
  for (Program& node : sim->nodes()) sim->Pause(node);
  StartOn(0, &old);
  if (GetParam() > 4) sim->RunFor(20s);
  sim->AddNode();
  CallByNewClients(9s);
  for (Program& node : sim->nodes()) sim->Resume(node);
  CallByNewClients(5s);
  sim->Kill(sim->metas()[0]);
  StartOn(0, nullptr);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  sim->RunFor(3s);
  EXPECT_TRUE(Put("new", /*replicas=*/5).yes);
}

// The old runs are members that are silent at a cold takeover.
TEST_P(MovedLedger, APoolWhoseNodesHaveAllRestartedWaitsOnlyALease) {
  Begin();
  const bool lose_power = GetParam() % 2 == 0;
  for (Program& meta : sim->metas()) sim->Kill(meta);
  for (Program& node : sim->nodes()) sim->Kill(node, lose_power);
  for (Program& meta : sim->metas()) sim->Start(meta);
  for (Program& node : sim->nodes()) sim->Start(node);
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kSize, 7s + kLeaseWait)).yes);
}

TEST_P(MovedLedger, APoolThatHasCrashedIsServingOnlyOnceItCanSayMiss) {
  Begin();
  RestartMetas();
  for (Program& node : sim->nodes()) Restart(node);
  sim->AwaitServing();
  EXPECT_CODE(Read("never put"), kMiss);
}

TEST_P(MovedLedger, ARecoveryRetiresTheOldFileSoThatNoNewNodeRevivesIt) {
  EXPECT_FALSE(ANewNodeRevivesTheOldFile(/*recovery_reaches_it=*/true));
  EXPECT_NE(sim->metas()[0].meta->membership().WhyHalted().find("has moved the pool"), std::string::npos);
}

// A known issue. The old file is as it was, and its server hears no node that knows of the move.
TEST_P(MovedLedger, ANewNodeStillRevivesTheOldFileIfTheRecoveryCouldNotReachIt) {
  KNOWN_ISSUE(!ANewNodeRevivesTheOldFile(/*recovery_reaches_it=*/false));
}

TEST_P(MovedLedger, APauseSendsNoNodeToAServerOnTheOldFile) {
  BeginWithAServerOnEachFile();
  for (const Duration pause : {Duration(1s + GetParam() * 400ms), Duration(GetParam() * 3s)}) {
    sim->Pause(sim->metas()[0]);
    EXPECT_FALSE(OldFileServesWithin(pause));
    sim->Resume(sim->metas()[0]);
    const Call& put = sim->Put(0, std::to_string(pause.count()), kSize, 6s);
    EXPECT_FALSE(OldFileServesWithin(10s));
    EXPECT_TRUE(sim->Await(put).yes);
  }
}

TEST_P(MovedLedger, NorDoesAStallOfTheNewFile) {
  BeginWithAServerOnEachFile();
  Cut(sim->metas()[0].id(), sim->ledger().place().id);
  EXPECT_FALSE(OldFileServesWithin(GetParam() * 3s));
  Heal();
  EXPECT_FALSE(OldFileServesWithin(10s));
  EXPECT_TRUE(Put("new").yes);
}

// Odd seeds leave no host to say that the server is gone.
TEST_P(MovedLedger, NorDoesTheLossOfTheOtherServer) {
  BeginWithAServerOnEachFile();
  const bool lose_power = GetParam() % 2 == 1;
  sim->Kill(sim->metas()[0], lose_power);
  EXPECT_FALSE(OldFileServesWithin(35s));
  StartOn(0, nullptr);
  sim->RunFor(5s);  // Until then the only server that answers is halted, and calls fail at once.
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

// The versions of the two files' maps say nothing about each other.
TEST_P(MovedLedger, AClientFollowsAMoveThoughTheOldFilesMapHasGotFurther) {
  Begin();
  Put("k");
  StopMetas();
  LedgerService& old = Move();
  for (int i = 0; i < 5; ++i) {
    StartOn(1, &old);
    sim->RunFor(5s);
    Read("k", 1);
    sim->Kill(sim->metas()[1]);
  }
  for (Program& node : sim->nodes()) sim->Kill(node);  // Or they would refuse the copy.
  StartOn(0, nullptr);
  for (Program& node : sim->nodes()) sim->Start(node);
  UntilRecovered();
  sim->RunFor(15s);
  EXPECT_TRUE(sim->Await(sim->Put(1, "new", kSize, 5s)).yes);
}

TEST_P(MovedLedger, AnEmptyLedgerWhereAllTheMembersOnceWereIsNoWipe) {
  Begin();
  Put("k");
  LedgerService& empty = Copy();
  empty.Replace({});
  empty.address = sim->ledger().address;
  for (const std::string& members : {empty.address + ",new", std::string("new")}) {
    sim->ledger().address = members;
    for (Program& meta : sim->metas()) {
      sim->Kill(meta);
      sim->Start(meta);
      sim->RunFor(6s);
    }
  }
  StopMetas();
  StartOn(0, &empty);
  CallByNewClients(20s);
  StartOn(1, nullptr);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(MovedLedger, ANodeThatSleptThroughTheMoveDoesNotReviveTheOldFile) {
  Begin();
  Program& sleeper = sim->nodes()[0];
  sim->Pause(sleeper);
  LedgerService& old = Move();
  StartOn(0, nullptr);
  UntilRecovered();
  ASSERT_TRUE(Put("k").yes);
  StartOn(1, &old);
  sim->RunFor(3s);
  sim->Resume(sleeper);
  CallByNewClients(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  sim->Kill(sleeper);
  sim->Start(sleeper);
  sim->RunFor(3s);
  EXPECT_TRUE(Put("new", /*replicas=*/4).yes);
}

TEST_P(MovedLedger, ANodeFollowsThoughItSleptThroughTwoMoves) {
  Begin({.metas = 1});
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  for (const char* address : {"second", "third"}) {
    StopMetas();
    ++sim->ledger().id;
    sim->ledger().tampered = true;
    ++moves_;
    Attend();
    StartOn(0, nullptr);
    UntilRecovered();
    EXPECT_TRUE(Put(address).yes);
  }
  sim->Resume(sleeper);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(MovedLedger, AnotherNameForTheSameLedgerIsNoMove) {
  Begin();
  Put("k");
  sim->Kill(sim->metas()[1]);
  sim->ledger().address = "alias";
  StartOn(1, nullptr);
  sim->RunFor(8s);
  EXPECT_EQ(sim->Map().members_size(), 2);
  sim->Kill(sim->metas()[0]);
  sim->RunFor(3s);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(Put("new").yes);
}

// The copy is put in the ledger's own place, as only a path that leads elsewhere on another host could be.
TEST_P(MovedLedger, AServerOnAnOutOfDateCopySaysNoMiss) {
  Begin({.metas = 1});
  StopMetas();
  LedgerService& copy = Copy();
  if (GetParam() > 4) copy.address = sim->ledger().address;
  StartOn(0, nullptr);
  Put("k");
  sim->RunFor(5s);
  StopMetas();
  sim->RunFor(GetParam() * 30ms);
  StartOn(0, &copy);
  CallByNewClients(5s);
}

}  // namespace
}  // namespace rangewell::sim
