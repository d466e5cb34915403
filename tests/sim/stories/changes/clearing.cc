// Once a clear has returned, nothing that was put before it can be read, and nothing put after it is harmed.
#include "stories/story.h"
#include "wire/fields.h"

namespace rangewell::sim {
namespace {

class Clearing : public Story {
 protected:
  void PutKeys(int count) {
    for (int i = 0; i < count; ++i) sim->Put(0, "key " + std::to_string(i), 100, 30s);
    sim->AwaitCalls();
  }

  const Call& Clear() {
    const Call& clear = sim->Await(sim->Clear(0, 60s));
    EXPECT_CODE(clear, kOk);
    return clear;
  }

  size_t CountKeys() {
    const Call& list = sim->Await(sim->List(1));
    EXPECT_CODE(list, kOk);
    return list.listed.size();
  }

  uint64_t Replicas() {
    uint64_t replicas = 0;
    for (const Program& node : sim->nodes()) replicas += node.node->stats().replicas;
    return replicas;
  }

  void ExpectEmptyBeforeItServes(Program& node) {
    sim->Resume(node);
    sim->on_call().Attend(/*patient=*/false);
    Until([&] { return node.node->store().leases().CoverAll(node.process->Now()); });
    EXPECT_EQ(node.node->stats().replicas, 0);
  }
};

INSTANTIATE_TEST_SUITE_P(, Clearing, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(Clearing, WaitsUntilANodeHasDroppedWhatItsInventoryShowed) {
  Begin({.shards = 1});
  Put("k", /*replicas=*/1);
  Read("k", 1);
  Program& holder = *Holders("k")[0];
  const Version version = Latest("k").version;
  RestartMetas();
  for (const Program& meta : sim->metas()) Slow(meta.id(), holder.id(), 600ms);
  Clear();
  EXPECT_FALSE(holder.Holds(version));
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Clearing, TakesOnlyItsOwnNamespace) {
  Begin({.shards = 2, .tokens = true});
  const std::string name = GetParam() % 2 == 0 ? "sim2" : "si";
  Program& other = sim->StartTenant(name, Pool::CredentialsOfTenant(name, access::Right::kWrite));
  for (int i = 0; i < 300; ++i) other.client->PutAsync(std::to_string(i), {}, {}, [](const Result<bool>&) {});
  PutKeys(400);
  Until([&] { return Replicas() == 1400; });
  EXPECT_EQ(CountKeys(), 400);
  EXPECT_EQ(Clear().cleared, 400);
  EXPECT_EQ(Replicas(), 600);
  RestartMetas();
  EXPECT_EQ(CountKeys(), 0);
  EXPECT_EQ(Replicas(), 600);
  other.client->ClearAsync({}, [](const Result<uint64_t>&) {});
}

TEST_P(Clearing, WaitsForAHolderThatOnlyReadersCanReach) {
  Begin({.drift_ppm = 40'000});
  Put("k", /*replicas=*/1);
  EXPECT_CODE(Read("k", 1), kOk);
  CutFromMetas(*Holders("k")[0]), CutFromMetas(Client(1));
  if (GetParam() % 3 == 1) sim->Kill(Owner("k"));
  if (GetParam() % 3 == 2) RestartMetas();
  Clear();
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Clearing, AnAbsentNodeBringsNothingBackAndCostsOneTombstone) {
  Begin({.shards = 1});
  PutKeys(100);
  Program& absent = sim->nodes()[0];
  if (GetParam() > 4) sim->StopToRestart(absent), sim->RunFor(100ms);
  GetParam() % 2 == 0 ? MakeAbsent(absent) : MakeAbsentAndUnknown(absent);
  Clear();
  EXPECT_EQ(Head("k").tombstones_size(), 1);
  EXPECT_EQ(Head("k").next_batch(), Head("k").first_batch());
  if (GetParam() % 4 < 2) RestartMetas();
  ExpectEmptyBeforeItServes(absent);
}

TEST_P(Clearing, OutlastsAWipeThoughTheNodeFellSilentDuringIt) {
  Begin({.shards = 1});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Pause(holder);
  if (GetParam() % 2 == 0) RestartMetas();
  Clear();
  sim->ReplaceLedger({});
  RestartMetas();
  Recover();
  ExpectEmptyBeforeItServes(holder);
}

// The owner knows none of its keys, so no retirement logs a tombstone once it is absent.
TEST_P(Clearing, ANodeThatBecameAbsentDuringItBringsNothingBackMuchLater) {
  Begin({.shards = 1});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Pause(holder);
  RestartMetas();
  Clear();
  ASSERT_EQ(AbsentRuns("k"), 1);
  for (const auto& [hash, run] : Views().roster()) EXPECT_GE(Views().floor(), run.absent_since);
  if (GetParam() > 4) sim->RunFor(30s);
  if (GetParam() % 2 == 0) sim->ReplaceLedger({}), RestartMetas(), Recover();
  sim->RunFor(30s);
  ExpectEmptyBeforeItServes(holder);
}

TEST_P(Clearing, AnInventoryThatComesAfterThePassBringsNothingBack) {
  Begin({.shards = 1});
  PutKeys(10);  // The pass ends at one of these, and so beyond some of the others.
  for (int i = 0; i < 10; ++i) Put("single " + std::to_string(i), /*replicas=*/1);
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Pause(holder);
  RestartMetas();
  const Call& clear = sim->Clear(1);
  sim->RunFor(8s);
  EXPECT_FALSE(clear.ended());
  sim->Resume(holder);
  EXPECT_CODE(sim->Await(clear), kOk);
  EXPECT_EQ(Replicas(), 0);
}

TEST_P(Clearing, GoesOnAfterItsOwnerDies) {
  Begin({.shards = 1});
  PutKeys(200);
  const Call& clear = sim->Clear(0);
  Until([&] { return Replicas() < 400 - 30 * static_cast<uint64_t>(GetParam()); });
  sim->Kill(Owner("k"));
  EXPECT_CODE(sim->Await(clear), kOk);
  EXPECT_EQ(Replicas(), 0);
  EXPECT_EQ(CountKeys(), 0);
}

TEST_P(Clearing, WaitsForAPutThatIsHalfCommitted) {
  Begin({.shards = 1});
  sim->Put(1, "k", kSize);
  Program& slow = UntilHalfCommitted("k");
  sim->Pause(slow);
  const Call& clear = sim->Clear(0);
  sim->RunFor(GetParam() * 100ms);
  sim->Resume(slow);
  EXPECT_CODE(sim->Await(clear), kOk);
  EXPECT_EQ(Replicas(), 0);
}

TEST_P(Clearing, OneThatIsHeldUpSparesWhatIsPutAfterItsTimeout) {
  Begin({.shards = 1});
  Read("k", 1);
  // So either its first call is held up, or its second, which has the stamp.
  const auto slow = sim->network().Add({Client(1).id(), Owner("k").id(), 600ms, /*steady=*/true});
  EXPECT_CODE(sim->Await(sim->Clear(1, GetParam() % 2 == 0 ? 100ms : 700ms)), kTimeout);
  EXPECT_TRUE(Put("k").yes);
  sim->RunFor(2s);
  RestartMetas();
  EXPECT_CODE(Read("k", 0, 10s), kOk);
  EXPECT_EQ(CountKeys(), 1);
  sim->network().Remove(slow);
}

TEST_P(Clearing, AClientThatCannotReachAnOwnerGoesThroughAnother) {
  Begin();
  PutKeys(20);
  Cut(Client(0), Owner("key 0")), Cut(Client(1), Owner("key 0"));
  EXPECT_EQ(CountKeys(), 20);
  EXPECT_EQ(Clear().cleared, 20);
}

TEST_P(Clearing, AListingWaitsForTheInventories) {
  Begin();
  PutKeys(20);
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  GetParam() % 2 == 0 ? RestartMetas() : sim->Kill(Owner("k"));
  sim->Pause(holder);
  const Call& list = sim->List(1);
  sim->RunFor(7s);
  sim->Resume(holder);
  EXPECT_EQ(sim->Await(list).listed.size(), 21);
}

}  // namespace
}  // namespace rangewell::sim
