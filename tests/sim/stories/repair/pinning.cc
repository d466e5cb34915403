// A pinned object stays in memory through floods and faults, and pins keep no put out.
#include "node/store/pinning.h"

#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Pinning : public Story {
 protected:
  static constexpr uint64_t kMemory = 20 * kSize;

  const Call& Pin(const std::string& key, Duration span = 1h) { return sim->Await(sim->Pin(0, key, span)); }

  // Turns every node's memory over twice.
  void Flood() {
    for (size_t i = 0; i < 40 * sim->nodes().size(); ++i)
      EXPECT_CODE(sim->Await(sim->Put(0, "flood " + std::to_string(++flooded_), kSize, 20s, 1)), kOk);
  }

  size_t InMemory(const std::string& key) {
    return std::ranges::count_if(Holders(key), [&](Program* node) {
      return node->node->store().Locate(Latest(key).version).in_memory;
    });
  }

  Duration PinnedFor(Program& node, const std::string& key) {
    return node.node->store().Locate(Latest(key).version).pinned_for;
  }

  // Begins a story in which the only node has "k" pinned, and on its drive too.
  void PinFromADisk() {
    Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory, .drives = 1});
    sim->nodes()[0].media[0].one_write_fails_in = 0;
    Put("k");
    for (int i = 0; InMemory("k") > 0; ++i) Put(std::to_string(i));
    EXPECT_CODE(Pin("k"), kOk);
    sim->RunFor(20s);  // So that a crash loses nothing that the drive was given.
  }

  void Drain(Program& node) {
    std::optional<Status> drained;
    sim->Drain(0, node, 60s, [&](Status status) { drained = std::move(status); });
    Until([&] { return drained.has_value(); });
    EXPECT_TRUE(drained && drained->ok());
  }

 private:
  int flooded_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, Pinning, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Pinning, LastsForItsTimeOrUntilItIsEnded) {
  Begin({.nodes = 3, .node_memory = kMemory});
  for (const char* key : {"long", "short", "ended"}) Put(key), Pin(key, *key == 's' ? 100s : 1h);
  EXPECT_CODE(Pin("long", 1s), kOk);
  EXPECT_CODE(Pin("absent"), kMiss);
  Flood();
  for (const char* key : {"long", "short", "ended"}) EXPECT_EQ(InMemory(key), 2);
  EXPECT_CODE(Pin("ended", 0s), kOk);
  sim->RunFor(100s);
  Flood();
  EXPECT_EQ(InMemory("long"), 2);
  EXPECT_EQ(InMemory("short") + InMemory("ended"), 0);
  EXPECT_TRUE(Remove("long").yes);
}

TEST_P(Pinning, OutlastsTakeoversRestartsRepairsAndDrains) {
  Begin({.nodes = 5, .node_memory = kMemory});
  Put("k");
  EXPECT_CODE(Pin("k"), kOk);
  RestartMetas();
  sim->AwaitServing();
  const std::vector<Program*> first = Holders("k");
  for (Program* holder : first) {
    sim->StopToRestart(*holder);
    sim->RunFor(1s);
    sim->Resume(*holder);
    sim->AwaitServing();
  }
  sim->Kill(*first[0]);
  Until([&] { return Holders("k").size() == 2; });
  sim->RunFor(15s);
  for (const Program* holder : Holders("k")) EXPECT_GT(holder->node->stats().pinned_bytes, 0);
  Drain(*first[1]);
  Flood();
  EXPECT_EQ(InMemory("k"), 2);
}

TEST_P(Pinning, ItAndItsEndWaitForAHolderThatRestarts) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Put("k");
  for (const Duration span : {1h, 0h}) {
    sim->StopToRestart(sim->nodes()[0]);
    sim->RunFor(500ms);
    const Call& pin = sim->Pin(0, "k", span);
    sim->RunFor(1s);
    sim->Resume(sim->nodes()[0]);
    EXPECT_CODE(sim->Await(pin), kOk);
    sim->AwaitServing();
    EXPECT_EQ(sim->nodes()[0].node->stats().pinned_bytes > 0, span > 0s);
  }
}

TEST_P(Pinning, ADrainHandsItToAHolderThatWasAway) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Put("k");
  Program &away = sim->nodes()[0], &leaver = sim->nodes()[1];
  sim->Pause(away);
  EXPECT_CODE(Pin("k"), kOk);
  sim->Resume(away);
  sim->AwaitServing();
  away.node->store().pinning().PinFor(Latest("k").version, 0s,
                                      0);               // The order may have waited in its socket.
  Slow(leaver.id(), sim->AddNode(kMemory).id(), 20ms);  // So the copy goes by the holder that has no pin.
  sim->AwaitServing();
  Drain(leaver);
  Flood();
  EXPECT_GE(InMemory("k"), 1);
}

// With the later seeds the owner that knew of the pin is gone by then.
TEST_P(Pinning, AHolderThatWasAwayGetsItWhenItReturns) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Put("k");
  Program &away = sim->nodes()[0], &other = sim->nodes()[1];
  MakeAbsent(away);
  EXPECT_CODE(Pin("k"), kOk);
  if (GetParam() > 2) sim->Pause(other), RestartMetas();
  sim->Resume(away);
  sim->RunFor(5s);
  if (GetParam() > 2) sim->Resume(other), sim->RunFor(5s);
  sim->Kill(other);
  sim->RunFor(15s);
  Flood();
  EXPECT_EQ(InMemory("k"), 1);
}

TEST_P(Pinning, AndLosesOneThatWasEndedMeanwhile) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Put("k");
  EXPECT_CODE(Pin("k"), kOk);
  MakeAbsent(sim->nodes()[0]);
  if (GetParam() > 2) RestartMetas(), sim->RunFor(20s);
  EXPECT_CODE(Pin("k", 0s), kOk);
  sim->Resume(sim->nodes()[0]);
  sim->RunFor(5s);
  for (const Program& node : sim->nodes()) EXPECT_EQ(node.node->stats().pinned_bytes, 0);
  EXPECT_CODE(Pin("k"), kOk);
  RestartMetas();
  sim->RunFor(20s);
  for (const Program& node : sim->nodes()) EXPECT_GT(node.node->stats().pinned_bytes, 0);
}

// Odd seeds have a single replica.
TEST_P(Pinning, ItOutlastsACrashOfEveryHolderInTurnIfTheirDisksHaveTheObject) {
  const int nodes = 2 - GetParam() % 2;
  Begin({.nodes = nodes, .replicas = static_cast<uint32_t>(nodes), .node_memory = kMemory, .drives = 1});
  for (Program& node : sim->nodes()) node.media[0].one_write_fails_in = 0;
  Put("k", nodes);
  for (int i = 0; InMemory("k") > 0; ++i) Put(std::to_string(i));
  EXPECT_CODE(Pin("k"), kOk);
  RestartMetas();
  sim->RunFor(20s);
  for (Program& node : sim->nodes()) Restart(node), sim->RunFor(30s);
  Flood();
  EXPECT_EQ(InMemory("k"), nodes);
}

TEST_P(Pinning, AndOneThatWasEndedAndThenMadeAgainIsNotAsLongAsBefore) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Put("k");
  EXPECT_CODE(Pin("k"), kOk);
  MakeAbsent(sim->nodes()[0]);
  EXPECT_CODE(Pin("k", 0s), kOk);
  EXPECT_CODE(Pin("k", 60s), kOk);
  sim->Resume(sim->nodes()[0]);
  sim->RunFor(5s);
  for (Program& node : sim->nodes()) {
    EXPECT_GT(PinnedFor(node, "k"), 50s);
    EXPECT_LT(PinnedFor(node, "k"), 60s);
  }
}

// With the later seeds the other holder has evicted the object by then.
TEST_P(Pinning, AnEndedOneStaysEndedThoughItsOwnerDiesWhileAHolderIsAway) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Put("k");
  EXPECT_CODE(Pin("k"), kOk);
  MakeAbsent(sim->nodes()[0]);
  EXPECT_CODE(Pin("k", 0s), kOk);
  if (GetParam() > 2) Flood();
  sim->Kill(Owner("k"));
  sim->RunFor(10s);
  sim->Resume(sim->nodes()[0]);
  sim->RunFor(20s);
  EXPECT_EQ(InMemory("k"), GetParam() > 2 ? 1 : 2);
  for (Program& node : sim->nodes()) EXPECT_EQ(PinnedFor(node, "k"), 0s);
}

TEST_P(Pinning, ItOutlastsACrashOfItsOwnerAndItsOnlyHolder) {
  PinFromADisk();
  sim->Kill(Owner("k"));
  Restart(sim->nodes()[0]);
  sim->RunFor(40s);
  EXPECT_GT(PinnedFor(sim->nodes()[0], "k"), 50min);
}

// A known issue. Nothing that had the pin is left.
TEST_P(Pinning, ButItIsStillLostIfEveryServerCrashesWithThatHolder) {
  PinFromADisk();
  sim->Kill(sim->nodes()[0]);
  RestartMetas();
  sim->Start(sim->nodes()[0]);
  sim->RunFor(40s);
  EXPECT_CODE(Read("k"), kOk);
  KNOWN_ISSUE(PinnedFor(sim->nodes()[0], "k") > 0s);
}

TEST_P(Pinning, AnEndWaitsForAHolderThatANewOwnerHasYetToHear) {
  Begin({.nodes = 3, .node_memory = kMemory});
  Put("k");
  EXPECT_CODE(Pin("k"), kOk);
  Program& late = *Holders("k")[0];
  sim->Pause(late);
  RestartMetas();
  const Call& end = sim->Pin(0, "k", 0s, 60s);
  sim->RunFor(6s);
  EXPECT_FALSE(end.ended());
  sim->Resume(late);
  EXPECT_CODE(sim->Await(end), kOk);
  for (Program& node : sim->nodes()) EXPECT_EQ(PinnedFor(node, "k"), 0s);
}

// Odd seeds pause the holder that refuses, and even ones the other.
TEST_P(Pinning, ASlowHolderChangesNoRefusal) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  for (const char* key : {"a", "b", "c", "d"}) Put(key), Pin(key);
  sim->AddNode(kMemory);
  sim->AwaitServing();
  Put("both", /*replicas=*/2);
  Program& slow = sim->nodes()[1 - GetParam() % 2];
  sim->Pause(slow);
  const Call& pin = sim->Pin(0, "both", 1h);
  sim->RunFor(600ms);
  sim->Resume(slow);
  EXPECT_CODE(sim->Await(pin), kBusy);
  sim->RunFor(1s);
  for (Program& node : sim->nodes()) EXPECT_EQ(PinnedFor(node, "both"), 0s);
}

TEST_P(Pinning, KeysThatWaitForADeadHolderHoldUpNoOthers) {
  Begin({.nodes = 2, .replicas = 1, .node_memory = 100 * kMemory});
  std::vector<std::string> keys;
  for (int i = 0; i < 200; ++i) Put(keys.emplace_back(std::to_string(i)));
  sim->Kill(sim->nodes()[0]);
  std::vector<Result<bool>> outcomes;
  Client(0).client->PinAsync(keys, 1h, 2s, [&](auto results) { outcomes = std::move(results); });
  Until([&] { return !outcomes.empty(); });
  EXPECT_GT(std::ranges::count_if(outcomes, [](const auto& outcome) { return !outcome.ok(); }), 32);
  for (size_t i = 0; i < outcomes.size(); ++i) EXPECT_EQ(outcomes[i].ok(), !Holders(keys[i]).empty()) << i;
}

// A known issue. Nothing tells an owner that has no mirror which of the two holders has missed a call.
TEST_P(Pinning, ButAnEndedOneStillReturnsIfItsShardChangesHandsWhileAHolderIsAway) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Put("k");
  EXPECT_CODE(Pin("k"), kOk);
  MakeAbsent(sim->nodes()[0]);
  EXPECT_CODE(Pin("k", 0s), kOk);
  RestartMetas();
  sim->Resume(sim->nodes()[0]);
  sim->RunFor(20s);
  for (const Program& node : sim->nodes()) KNOWN_ISSUE(node.node->stats().pinned_bytes == 0);
}

TEST_P(Pinning, ARefusalLeavesNoHolderPinned) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  int pinned = 0;
  while (Put(std::to_string(pinned)).ok() && Pin(std::to_string(pinned)).ok()) ++pinned;
  EXPECT_EQ(pinned, 4);  // A fifth would be just over a quarter, in whole blocks.
  Program& added = sim->AddNode(kMemory);
  sim->AwaitServing();
  Put("both", /*replicas=*/2);
  EXPECT_CODE(Pin("both"), kBusy);
  sim->RunFor(1s);
  EXPECT_EQ(added.node->stats().pinned_bytes, 0);
  Pin("0", 0s);
  EXPECT_CODE(Pin("both"), kOk);
}

TEST_P(Pinning, GivesWayOnlyToAPutThatCannotFitBesideIt) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory, .tokens = GetParam() % 2 == 0});
  for (const char* key : {"a", "b", "c", "d"}) Put(key), Pin(key);
  Program& other = sim->StartTenant(
      "other", sim->shape().tokens ? Pool::CredentialsOfTenant("other", access::Right::kWrite) : nullptr);
  const auto put = [&](size_t size) {
    const std::vector<std::byte> data(size);
    std::optional<bool> stored;
    other.client->PutAsync(std::to_string(size), {data}, {},
                           [&](const Result<bool>& result) { stored = result.ok(); });
    Until([&] { return stored.has_value(); });
    return stored.value_or(false);
  };
  EXPECT_TRUE(put(kMemory / 2));
  EXPECT_EQ(sim->nodes()[0].node->stats().broken_pins, 0);
  EXPECT_TRUE(put(kMemory - kSize));
  other.client->ClearAsync({}, [](const Result<uint64_t>&) {});
}

TEST_P(Pinning, AQuotaEvictsTheOthersAndBoundsThePins) {
  Begin({.nodes = 2, .node_memory = 10 * kMemory});
  sim->clients()[0].client->SetQuotaAsync(kNamespace, 13 * kSize, 10s, [](const Status&) {});
  sim->RunFor(3s);
  int pinned = 0;
  while (Put(std::to_string(pinned)).ok() && Pin(std::to_string(pinned)).ok()) ++pinned;
  EXPECT_EQ(pinned, 3);
  Flood();
  sim->RunFor(2s);
  for (int i = 0; i < pinned; ++i) EXPECT_EQ(InMemory(std::to_string(i)), 2);
  EXPECT_LE(sim->nodes()[0].node->stats().object_bytes + sim->nodes()[1].node->stats().object_bytes,
            13 * kSize);
}

TEST_P(Pinning, ItAndAPrefetchBringAnObjectBackFromADisk) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory, .drives = 1});
  for (const char* key : {"pinned", "fetched"}) Put(key);
  for (int i = 0; InMemory("pinned") + InMemory("fetched") > 0; ++i) Put(std::to_string(i));
  EXPECT_EQ(sim->Await(sim->Explain(0, "fetched")).explanation.holders.at(0).tier, Tier::kDisk);
  EXPECT_CODE(sim->Await(sim->Prefetch(0, "fetched")), kOk);
  EXPECT_CODE(Pin("pinned"), kOk);
  EXPECT_EQ(InMemory("pinned") + InMemory("fetched"), 2);
  EXPECT_EQ(sim->truth().evictions(), 0);
  Flood();
  EXPECT_EQ(InMemory("pinned"), 1);
  EXPECT_EQ(InMemory("fetched"), 0);
}

}  // namespace
}  // namespace rangewell::sim
