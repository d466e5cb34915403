// A node on a clone of a running machine takes the original's address. It looks just like a restart.
#include "check/recovery.h"
#include "stories/ledger/overflow.h"
#include "stories/story.h"
#include "wire/absent_nodes.h"

namespace rangewell::sim {
namespace {

class Clones : public Story {
 protected:
  // Leaves "k" and "kept" on the original alone.
  void BeginWithTheOriginal(int metas = 1) {
    Begin({.nodes = 2, .metas = metas, .replicas = 1, .shards = 1});
    sim->Stop(other());
    Until([&] { return !other().running(); });
    sim->RunFor(1s);
    ASSERT_TRUE(Put("k").yes && Put("kept").yes);
    version = Latest("k").version;
    sim->Start(other());
    sim->RunFor(15s);
  }

  void StartTheClone() {
    clone = &sim->AddNode();
    sim->Kill(*clone);
    clone->advertise = original().address;
    sim->network().rerouted[original().address] = clone->address;
    sim->Start(*clone);
  }

  void StopTheClone() {
    sim->network().rerouted.clear();
    sim->Kill(*clone);
    clone->advertise.clear();
  }

  bool HasLease() { return original().node->store().leases().CoverAll(original().process->Now()); }

  void ExpectNothingServedOnceRemoved() {
    StartTheClone();
    EXPECT_CODE(Remove("k"), kOk);
    EXPECT_FALSE(original().Holds(version) && HasLease());
    StopTheClone();
  }

  void BringTheOriginalBack() {
    StopTheClone();
    Heal();
    sim->Resume(original());
    Until([&] { return HasLease(); });
  }

  // The only server that knew its keys goes with it, so it gets no receipts.
  void ReplaceTheOriginalForLong() {
    BeginWithTheOriginal();
    sim->Pause(original());
    RestartMetas();
    StartTheClone();
    sim->RunFor(11min);
    original().supplanted = true;
    if (GetParam() > 2) RestartMetas(), sim->RunFor(20s);
  }

  void ExpectTheOriginalToStayOut() {
    StopTheClone();
    sim->Resume(original());
    EXPECT_FALSE(sim->RunUntil([&] { return HasLease(); }, 30s));
    EXPECT_EQ(original().node->stats().replicas, 2);
    EXPECT_EQ(sim->metas()[0].meta->Describe().unproved_size(), 1);
  }

  Program& original() { return sim->nodes()[0]; }
  Program& other() { return sim->nodes()[1]; }

  Program* clone = nullptr;
  Version version;
};

INSTANTIATE_TEST_SUITE_P(, Clones, testing::Range(1, 5), testing::PrintToStringParamName());

// With the later seeds its stream has timed out before the clone comes.
TEST_P(Clones, OneThatTakesTheAddressWaitsForTheOriginalsLease) {
  BeginWithTheOriginal();
  CutFromMetas(original());
  if (GetParam() > 2) sim->RunFor(4s);
  ExpectNothingServedOnceRemoved();
}

// The server gets just what it would from a crash and a restart.
TEST_P(Clones, SoItDoesIfTheOriginalsStreamWasReset) {
  BeginWithTheOriginal();
  sim->Pause(original());
  sim->network().ResetConnections(original().id(), 100);
  ExpectNothingServedOnceRemoved();
}

TEST_P(Clones, OrIfTheServerIsNew) {
  BeginWithTheOriginal();
  sim->Pause(original());
  RestartMetas();
  ExpectNothingServedOnceRemoved();
}

TEST_P(Clones, AHungNodeThatIsRestartedDoesNotWait) {
  Begin({.metas = 1, .shards = 1});
  sim->RunFor(12s);
  sim->Pause(original());
  sim->RunFor(4s);
  Restart(original());
  sim->RunFor(2s);
  wire::Description description;
  sim->metas()[0].meta->DescribeTo({}, [&](wire::Description whole) { description = std::move(whole); });
  ASSERT_TRUE(sim->RunUntil([&] { return description.has_map(); }, 10ms));
  EXPECT_EQ(std::ranges::count_if(description.nodes(), [](const auto& node) { return node.up(); }), 4);
}

// To the pool this looks like a power cut after which one meta server stays dead.
TEST_P(Clones, OneDoesNotEndTheWaitForOriginalsThatAServerPollsBeyondAPartition) {
  BeginWithTheOriginal(/*metas=*/2);
  Program &beyond = Owner("k"), &heir = Standby("k");
  Cut(beyond.id(), sim->ledger().place().id);
  for (const Program* program : {&beyond, &original(), &other()}) Cut(*program, heir);
  StartTheClone();
  Cut(*clone, beyond);
  sim->RunFor(30s);
  ASSERT_TRUE(HasLease());
  EXPECT_FALSE(Remove("k").ok());
  BringTheOriginalBack();
  Until([&] { return Views().views().size() == 1; });
  EXPECT_CODE(Remove("k"), kOk);
}

TEST_P(Clones, AnOriginalThatIsBackWithinTenMinutesLosesOnlyWhatWasRemoved) {
  BeginWithTheOriginal();
  sim->Pause(original());
  StartTheClone();
  sim->RunFor(9min);
  EXPECT_CODE(Remove("k"), kOk);
  if (GetParam() > 2) RestartMetas();
  BringTheOriginalBack();
  EXPECT_FALSE(original().Holds(version));
  EXPECT_CODE(Read("kept"), kOk);
}

// The later seeds have cold takeovers before and after the changes, and the even ones overflow the log.
TEST_P(Clones, SoDoesOneThatIsLater) {
  BeginWithTheOriginal(/*metas=*/2);
  Program* holder = nullptr;
  std::string replaced;
  while (holder != &original()) Put(replaced += "r"), holder = Holders(replaced).at(0);
  const Version earlier = Latest(replaced).version;
  sim->Pause(original());
  StartTheClone();
  sim->RunFor(11min);
  ASSERT_EQ(AbsentRuns(), 0);
  if (GetParam() > 2) RestartMetas(), sim->RunFor(20s);
  EXPECT_CODE(Remove("k"), kOk);
  EXPECT_TRUE(Put(replaced).yes);
  if (GetParam() % 2 == 0) ChangeManyOtherKeys(*sim);
  if (GetParam() > 2) RestartMetas(), sim->RunFor(20s);
  BringTheOriginalBack();
  EXPECT_FALSE(original().Holds(version));
  EXPECT_FALSE(original().Holds(earlier));
  EXPECT_CODE(Read("kept", 0, 5s), kOk);
}

// The first remove begins before the original has any receipts.
TEST_P(Clones, EvenIfAKeyWasRemovedJustAsItWentAndRemovesStillSayTrue) {
  BeginWithTheOriginal();
  sim->Pause(original());
  const Call& early = sim->Remove(0, "k", 30s);
  StartTheClone();
  EXPECT_TRUE(sim->Await(early).yes);
  sim->RunFor(13min);
  ChangeManyOtherKeys(*sim);
  if (GetParam() % 2 == 0) EXPECT_TRUE(Remove("kept").yes);
  BringTheOriginalBack();
  EXPECT_EQ(original().node->stats().replicas, GetParam() % 2);
}

// A known issue.
TEST_P(Clones, ButOneWithoutReceiptsStillStaysOutWholeUntilItIsToldToDrop) {
  ReplaceTheOriginalForLong();
  const uint64_t before = Total(&meta::Stats::tombstones);
  EXPECT_TRUE(Put("k").yes);
  EXPECT_EQ(Total(&meta::Stats::tombstones), before);
  ExpectTheOriginalToStayOut();
  KNOWN_ISSUE(Read("kept").ok());
  RecoverAndDrop();
  Until([&] { return HasLease(); });
  EXPECT_EQ(original().node->stats().replicas, 0);
}

TEST_P(Clones, OrToKeep) {
  ReplaceTheOriginalForLong();
  ExpectTheOriginalToStayOut();
  RecoverAndKeep();
  Until([&] { return HasLease(); });
  EXPECT_CODE(Read("kept"), kOk);
}

TEST_P(Clones, ANodeThatAnOperatorForgotNeedsNoFurtherOrderThoughALaterRunHasLapsed) {
  BeginWithTheOriginal();
  sim->Pause(original());
  sim->RunFor(20s);
  ASSERT_TRUE(sim->Forget(GetParam() % 2 == 0 ? original().address : std::string(wire::kAbsentNodes)).ok());
  ASSERT_TRUE(Remove("k").ok());
  ASSERT_TRUE(Put("kept").yes);  // It logs no tombstone, and its version is lost with the other node.
  Restart(other());
  sim->RunFor(11min);
  ASSERT_TRUE(Views().Snapshot().any_lapsed());
  sim->Resume(original());
  Until([&] { return HasLease(); });
  EXPECT_EQ(original().node->stats().replicas, 0);
}

TEST_P(Clones, OneThatAnotherServerHearsIsNotForgotten) {
  BeginWithTheOriginal(/*metas=*/2);
  Program& owner = Owner("k");
  AddNodeHeardOnlyBy(owner);
  Cut(original(), owner);
  StartTheClone();
  sim->RunFor(11min);
  ASSERT_EQ(&Owner("k"), &owner);
  sim->Pause(original());
  sim->RunFor(1min);
  BringTheOriginalBack();
  sim->RunFor(5s);
  EXPECT_CODE(Read("kept"), kOk);
}

// A known issue. The server gets just what it would if the original had dialed again. That serves on until it
// next lists what it has.
TEST_P(Clones, ButTwoCopiesOfOneRunStillPassForOne) {
  BeginWithTheOriginal();
  node::KeptMemory copy;
  sim->StopToRestart(original(), [&](node::KeptMemory& memory) {
    for (const io::Descriptor& descriptor : memory) copy.push_back(descriptor.Duplicate());
  });
  Until([&] { return original().paused(); });
  sim->Resume(original());
  Until([&] { return HasLease(); });
  CutFromMetas(original());
  sim->on_replica = [](Program&, const node::ReplicaEvent&) {};  // The checks know of no such replica.
  StartTheClone();
  sim->Kill(*clone);
  sim->StartWith(*clone, std::move(copy));
  sim->Resume(*clone);
  sim->RunFor(1s);
  EXPECT_TRUE(Remove("k").yes);
  KNOWN_ISSUE(!(original().Holds(version) && HasLease()));
  BringTheOriginalBack();
  Until([&] { return !original().Holds(version); });
  CheckRecovery(*sim, {});
  KnownViolation("with every key removed");
}

}  // namespace
}  // namespace rangewell::sim
