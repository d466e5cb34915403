// A node that restarts with its memory loses nothing, costs no repair, and brings nothing back that was
// removed.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using meta::Stats;

class Restarts : public Story {
 protected:
  // Puts "k" on one node, which is the holder from then on.
  void BeginWithOneReplica() {
    Begin({.shards = 1, .drift_ppm = 40'000, .tokens = GetParam() % 2 == 0});
    Put("k", /*replicas=*/1);
    holder = Holders("k").at(0);
    version = Latest("k").version;
    sim->RunFor(12s);  // The first views are retired.
  }

  void Stop(Program& node, const std::function<void(node::KeptMemory&)>& tamper = nullptr) {
    sim->StopToRestart(node, tamper);
    Until([&] { return node.paused(); });
  }

  static bool HasLease(Program& node) {
    return node.running() && !node.paused() && node.node->store().leases().CoverAll(node.process->Now());
  }

  void ExpectNeverServed() {
    EXPECT_FALSE(sim->RunUntil([&] { return holder->Holds(version) && HasLease(*holder); }, 25s));
    EXPECT_TRUE(HasLease(*holder));
  }

  uint64_t Repairs() {
    uint64_t repairs = 0;
    for (const Program& node : sim->nodes()) repairs += node.node->traffic().repairs;
    return repairs;
  }

  Program* holder = nullptr;
  Version version;
};

INSTANTIATE_TEST_SUITE_P(, Restarts, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(Restarts, EveryServerInTurnLosesNothing) {
  Begin({.tokens = GetParam() % 2 == 0});
  for (int i = 0; i < 20; ++i) Put("key " + std::to_string(i), /*replicas=*/1 + i % 2);
  for (Program& node : sim->nodes()) {
    Stop(node);
    sim->RunFor(100ms);
    sim->Resume(node);
    EXPECT_TRUE(sim->RunUntil([&] { return HasLease(node); }, 200ms));
  }
  RestartMetas();
  sim->RunFor(20s);
  for (int i = 0; i < 20; ++i) EXPECT_CODE(Read("key " + std::to_string(i)), kOk);
  EXPECT_EQ(Repairs(), 0);
}

TEST_P(Restarts, AllAtOnceLoseNothing) {
  BeginWithOneReplica();
  for (Program& node : sim->nodes()) sim->StopToRestart(node);
  sim->RunFor(1s);
  RestartMetas(30s);
  if (GetParam() > 4) sim->ReplaceLedger({});
  for (Program& node : sim->nodes()) sim->Start(node), sim->Resume(node);
  if (GetParam() > 4) sim->RunFor(3s), Recover();
  sim->RunFor(20s);
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(Restarts, AReadWaitsForAQuickOne) {
  BeginWithOneReplica();
  if (GetParam() % 4 < 2) Read("k", 1);  // So that the reader has its placement.
  Stop(*holder);
  const Call& read = sim->Read(1, {{"k", {{0, 100}}}}, 10s);
  const Call& stat = sim->Stat(1, "k", 10s);
  sim->RunFor(GetParam() * 550ms);
  sim->Resume(*holder);
  EXPECT_CODE(sim->Await(read), kOk);
  EXPECT_CODE(sim->Await(stat), kOk);
}

TEST_P(Restarts, AlsoIfTheStandbyAnswersForASlowOwner) {
  BeginWithOneReplica();
  if (GetParam() % 4 < 2) Read("k", 1);
  Slow(Owner("k").id(), Client(1).id(), 200ms);
  Stop(*holder);
  const Call& read = sim->Read(1, {{"k", {{0, 100}}}}, 10s);
  sim->RunFor(3s);
  sim->Resume(*holder);
  EXPECT_CODE(sim->Await(read), kOk);
}

TEST_P(Restarts, AndThenForTheTakeoverThatGivesItALease) {
  BeginWithOneReplica();
  if (GetParam() % 4 < 2) Read("k", 1);
  Stop(*holder);
  sim->RunFor(4500ms);
  GetParam() > 4 ? sim->Kill(Owner("k")) : sim->Pause(Owner("k"));
  sim->Resume(*holder);
  sim->RunFor(100ms);
  EXPECT_CODE(sim->Await(sim->Read(1, {{"k", {{0, 100}}}}, 10s)), kOk);
}

TEST_P(Restarts, RepairsWaitForAMinute) {
  Begin();
  Put("k");
  Stop(*Holders("k").at(0));
  sim->RunFor(55s);
  EXPECT_EQ(Repairs(), 0);
  sim->RunFor(10s);
  EXPECT_EQ(Repairs(), 1);
}

TEST_P(Restarts, ANodeThatComesBackEmptyIsRepairedAtOnce) {
  Begin();
  Put("k");
  Program& node = *Holders("k").at(0);
  Stop(node);
  Restart(node);
  sim->RunFor(2s);
  EXPECT_EQ(Repairs(), 1);
}

TEST_P(Restarts, SoIsOneWhoseHostRebootsMeanwhile) {
  Begin();
  Put("k");
  Program& node = *Holders("k").at(0);
  Stop(node);
  sim->Kill(node, /*lose_power=*/true);
  sim->Start(node);
  sim->RunFor(10s);
  EXPECT_EQ(Repairs(), 1);
}

TEST_P(Restarts, NoNewServerTakesItsObjectsForMissesWithinALease) {
  BeginWithOneReplica();
  Stop(*holder);
  const Instant stopped = sim->now();
  Program& owner = Owner("k");
  Restart(Standby("k"));
  sim->RunFor(GetParam() * 500ms);
  GetParam() % 4 < 2 ? sim->Leave(owner) : sim->Kill(owner);
  while (sim->now() < stopped + 9s)
    EXPECT_NE(Read("k", 1, 200ms).status.code(), Code::kMiss), sim->RunFor(100ms);
}

TEST_P(Restarts, ARemoveDoesNotWaitOutItsLease) {
  BeginWithOneReplica();
  Stop(*holder);
  EXPECT_TRUE(sim->Await(sim->Remove(0, "k", 5s)).yes);
  EXPECT_EQ(Total(&Stats::tombstones), 1);
  if (GetParam() % 4 < 2) RestartMetas();
  sim->Resume(*holder);
  ExpectNeverServed();
}

TEST_P(Restarts, ItsWordOnLeasesEndsWhenItIsBack) {
  BeginWithOneReplica();
  Stop(*holder);
  sim->Resume(*holder);
  Until([&] { return HasLease(*holder); });
  CutFromMetas(*holder);
  EXPECT_TRUE(Remove("k").yes);
  EXPECT_FALSE(HasLease(*holder));
}

TEST_P(Restarts, AReplacedVersionStaysGoneThroughASecondRestart) {
  BeginWithOneReplica();
  Stop(*holder);
  sim->RunFor(13s);
  EXPECT_TRUE(Put("k").yes);
  sim->Resume(*holder);
  sim->RunFor(GetParam() * 150us);  // It has got more or less far with its owner.
  sim->StopToRestart(*holder);
  sim->RunFor(1s);
  sim->Start(*holder), sim->Resume(*holder);
  ExpectNeverServed();
}

TEST_P(Restarts, AWipedLedgerUndoesNoRemove) {
  BeginWithOneReplica();
  Stop(*holder);
  EXPECT_TRUE(Remove("k").yes);
  sim->ReplaceLedger({});
  if (GetParam() > 4) Recover();
  sim->RunFor(GetParam() * 2s);
  sim->Resume(*holder);
  sim->RunFor(2s);
  RecoverAndDrop();
  ExpectNeverServed();
}

TEST_P(Restarts, APoolThatReplacesItsOwnGetsItEmpty) {
  BeginWithOneReplica();
  Stop(*holder);
  sim->RestoreLedger(sim->ledger().contents());
  sim->RunFor(20s);
  sim->Resume(*holder);
  ExpectNeverServed();
}

// The custodian lets no deposit outlive another run, unless that is of another user.
TEST_P(Restarts, MemoryThatHasOutlivedAnotherRunBringsNothingBack) {
  BeginWithOneReplica();
  node::KeptMemory copy;
  Stop(*holder, [&](node::KeptMemory& memory) {
    for (const io::Descriptor& descriptor : memory) copy.push_back(descriptor.Duplicate());
  });
  Restart(*holder);
  sim->RunFor(GetParam() * 2s);
  EXPECT_CODE(Remove("k"), kOk);
  EXPECT_EQ(Total(&Stats::tombstones), 1);
  sim->Kill(*holder);
  if (GetParam() % 4 < 2) RestartMetas();
  sim->StartWith(*holder, std::move(copy));
  EXPECT_TRUE(holder->Holds(version));
  sim->on_replica = [](Program&, const node::ReplicaEvent&) {};  // The checks know of no such replica.
  sim->Resume(*holder);
  ExpectNeverServed();
  EXPECT_EQ(sim->violations().first(), "");
  sim.reset();
  Begin();
}

TEST_P(Restarts, APutThatItHadPreparedIsCompleted) {
  Begin();
  Put("earlier", /*replicas=*/4);
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Program& late = UntilHalfCommitted("k");
  Stop(late);
  sim->RunFor(GetParam() * 100ms);
  sim->Resume(late);
  EXPECT_CODE(sim->Await(put), kOk);
  EXPECT_EQ(Holders("k").size(), 2);
}

TEST_P(Restarts, ItTakesPutsAgainAtOnce) {
  Begin({.nodes = 2});
  Put("earlier");
  Stop(sim->nodes()[0]);
  sim->Resume(sim->nodes()[0]);
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kSize, 2s)).yes);
}

}  // namespace
}  // namespace rangewell::sim
