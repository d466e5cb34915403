// Spare replicas, and what a full pool keeps.
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr uint64_t kObjectsPerNode = 20;
constexpr uint64_t kSmallNode = kObjectsPerNode * 200 * 1024;

bool IsSpare(Program* node, const Tenure& tenure) {
  return node->node->store().spares().IsSpare(tenure.version);
}

struct Pair {
  Program* keeper;
  Program* spare;
};

// Of an object that has two replicas.
Pair AwaitSpare(Simulation& sim, const Tenure& tenure) {
  std::vector<Program*> holders;
  EXPECT_TRUE(sim.RunUntil([&] {
    holders = sim.truth().HoldersOf(tenure);
    return holders.size() == 2 && IsSpare(holders[0], tenure) != IsSpare(holders[1], tenure);
  }));
  return IsSpare(holders.at(0), tenure) ? Pair{holders.at(1), holders[0]} : Pair{holders[0], holders.at(1)};
}

// The times count from now.
bool WasASpareBetween(Simulation& sim, Program& node, const Tenure& tenure, Duration from, Duration until) {
  sim.RunFor(from);
  return sim.RunUntil([&] { return IsSpare(&node, tenure); }, until - from);
}

uint64_t SpareBytes(Simulation& sim) {
  uint64_t bytes = 0;
  for (const Program& node : sim.nodes()) bytes += node.node->stats().spare_bytes;
  return bytes;
}

void RestartMetasInTurn(Simulation& sim) {
  for (Program& meta : sim.metas()) {
    sim.Leave(meta);
    ASSERT_TRUE(sim.RunUntil([&] { return !meta.running(); }));
    sim.RunFor(2s);
    sim.Start(meta);
    sim.RunFor(3s);
  }
}

// Has the node look for all its memory, as a put that waits for keepers would. Nothing is written.
void Squeeze(Program& node) {
  node::Store& store = node.node->store();
  const Version version{1, 1};
  const node::ObjectRef object = store.Begin("squeeze/k", version, store.capacity());
  ASSERT_TRUE(object);
  node::Store::Awaited awaited{.may_await_keepers = true};
  store.Grow(version, *object, object->size(), node::Arrival::kPut, &awaited);
  EXPECT_TRUE(awaited.keepers);
  store.Withdraw(version, object);
}

// As an owner whose news is out of date would.
void MakeSpare(Program& node, const Tenure& tenure, const Program& keeper) {
  ASSERT_TRUE(node.node->store().spares().MakeSpare(tenure.version, keeper.address));
}

// So that no repair makes the spare a spare again.
const PoolShape kTwoNodes = {.nodes = 2};

}  // namespace

TEST_P(Story, AFullPoolShedsSparesBeforeAnyLastCopy) {
  Begin({.node_memory = kSmallNode});
  Put("exact", /*replicas=*/2);
  constexpr int kObjects = 4 * kObjectsPerNode * 7 / 10;  // With two replicas each, half would be enough.
  for (int i = 0; i < kObjects; ++i) Put(std::to_string(i));
  EXPECT_EQ(sim->truth().evictions(), 0);
  EXPECT_EQ(Holders("0").size(), 1);
  EXPECT_EQ(Holders(std::to_string(kObjects - 1)).size(), 2);
  EXPECT_EQ(Holders("exact").size(), 2);
}

TEST_P(Story, OneSilentServerDoesNotMakeAPoolEvictWhileItHasSpares) {
  Begin({.nodes = 6, .metas = 3, .shards = 16, .node_memory = 3 * kSmallNode});
  for (Program& node : sim->nodes()) {  // So that their heartbeats are out of step.
    sim->Kill(node), sim->Start(node);
    sim->RunFor(160ms);
  }
  int objects = 0;
  while (objects < 10 * static_cast<int>(kObjectsPerNode)) Put(std::to_string(objects++));
  sim->RunFor(1s);
  sim->Pause(GetParam() % 2 == 0 ? sim->nodes()[5] : sim->metas()[0]);
  sim->RunFor(1500ms);
  const uint64_t sheds = sim->truth().sheds();
  for (int i = 0; i < 30; ++i) {
    sim->Put(0, std::to_string(objects++), kSize);
    sim->RunFor(80ms);
  }
  EXPECT_GT(sim->truth().sheds(), sheds);
  EXPECT_EQ(sim->truth().evictions(), 0);
}

TEST_P(Story, APoolWithSheddingOffMakesNoSpares) {
  Begin({.shedding = false, .node_memory = kSmallNode});
  for (uint64_t i = 0; i < 3 * kObjectsPerNode; ++i) Put(std::to_string(i));
  EXPECT_GT(sim->truth().evictions(), 0);
  EXPECT_EQ(sim->truth().sheds(), 0);
}

TEST_P(Story, TurningSheddingOffTakesEverySpareBack) {
  Begin({.metas = 3, .shards = 16});
  for (int i = 0; i < 20; ++i) Put(std::to_string(i));
  ASSERT_GT(SpareBytes(*sim), 0);
  sim->Pause(sim->nodes()[1]);  // This leaves some objects with a copy too many.
  sim->RunFor(15s);
  sim->Resume(sim->nodes()[1]);
  sim->set_shedding(false);
  RestartMetasInTurn(*sim);
  ASSERT_FALSE(wire::Sheds(sim->Map()));
  EXPECT_EQ(SpareBytes(*sim), 0);

  std::optional<Status> drained;
  sim->Drain(0, sim->nodes()[0], 30s, [&](const Status& status) { drained = status; });
  Until([&] { return drained.has_value(); });
  EXPECT_TRUE(drained && drained->ok());
}

TEST_P(Story, TurningSheddingOnAgainMakesSparesOfOlderObjectsToo) {
  Begin({.metas = 3, .shards = 16});
  for (int i = 0; i < 20; ++i) Put(std::to_string(i));
  sim->set_shedding(false);
  RestartMetasInTurn(*sim);
  sim->set_shedding(true);
  RestartMetasInTurn(*sim);
  EXPECT_EQ(SpareBytes(*sim), 20 * kSize);
}

TEST_P(Story, ASpareStopsBeingOneWhenItsKeeperDies) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  sim->Kill(*keeper);
  sim->RunFor(50ms);
  EXPECT_FALSE(IsSpare(spare, Latest("k")));
}

TEST_P(Story, ASpareIsShedOnlyWhenItsKeeperHasAnswered) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  Squeeze(*spare);
  EXPECT_TRUE(spare->Holds(Latest("k").version));
  sim->RunFor(200ms);
  EXPECT_EQ(Holders("k"), std::vector{keeper});
  EXPECT_EQ(spare->node->stats().sheds, 1);
}

TEST_P(Story, NoSpareIsShedWhoseKeeperHasJustLostPower) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  sim->Kill(*keeper, /*lose_power=*/true);
  Squeeze(*spare);
  sim->RunFor(2s);
  EXPECT_TRUE(spare->Holds(Latest("k").version));
}

// With a million objects, the orders to keep the spares take seconds to go out.
TEST_P(Story, NoSpareIsShedWhoseKeeperHasRestarted) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  CutFromMetas(*spare), CutFromMetas(*keeper);
  sim->Kill(*keeper), sim->Start(*keeper);
  sim->RunFor(100ms);
  Squeeze(*spare);
  sim->RunFor(1s);
  EXPECT_TRUE(spare->Holds(Latest("k").version));
}

TEST_P(Story, NoSpareIsShedWhoseKeeperDrains) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  CutFromMetas(*spare);
  keeper->node->store().SetDraining(true);
  Squeeze(*spare);
  sim->RunFor(300ms);
  EXPECT_TRUE(spare->Holds(Latest("k").version));
  keeper->node->store().SetDraining(false);
  sim->RunFor(700ms);  // A no is not final.
  Squeeze(*spare);
  sim->RunFor(200ms);
  EXPECT_EQ(Holders("k"), std::vector{keeper});
}

TEST_P(Story, TwoSparesThatRelyOnEachOtherBothStay) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  MakeSpare(*keeper, Latest("k"), *spare);
  Squeeze(*spare), Squeeze(*keeper);
  sim->RunFor(2s);
  EXPECT_EQ(Holders("k").size(), 2);
  keeper->node->store().spares().Keep(Latest("k").version);
}

// While the yes is on its way the two swap roles, the keeper sheds, and the asker is made a spare again.
TEST_P(Story, AYesCountsOnlyIfTheAskerHasBeenASpareEverSince) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  Squeeze(*spare);
  node::Store& asker = spare->node->store();
  const std::vector<node::Spare> asked = asker.spares().TakeOffers(keeper->address);
  ASSERT_TRUE(keeper->node->store().spares().WillKeep(asked.at(0)));
  asker.spares().Keep(Latest("k").version);
  MakeSpare(*keeper, Latest("k"), *spare);
  Squeeze(*keeper);
  Until([&] { return Holders("k").size() == 1; });
  MakeSpare(*spare, Latest("k"), *keeper);
  Squeeze(*spare);
  asker.spares().Shed(keeper->address, {asked[0].version}, kNever);
  sim->RunFor(1s);
  EXPECT_TRUE(spare->Holds(Latest("k").version));
  asker.spares().Keep(Latest("k").version);
}

TEST_P(Story, AYesThatComesLateShedsNothing) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  sim->Pause(*keeper);
  Squeeze(*spare);
  sim->RunFor(700ms);
  sim->Resume(*keeper);
  sim->RunFor(2s);
  EXPECT_TRUE(spare->Holds(Latest("k").version));
}

TEST_P(Story, ASpareThatIsReadWhileItsKeeperIsAskedStays) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  Squeeze(*spare);
  spare->node->store().Use(Latest("k").version);
  sim->RunFor(1s);
  EXPECT_TRUE(spare->Holds(Latest("k").version));
}

TEST_P(Story, AKeeperDoesNotVouchForItsNextVictim) {
  Begin({.nodes = 2, .node_memory = kSmallNode});
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  node::Store& store = keeper->node->store();
  const Version version{1, 1};
  const node::ObjectRef ballast = store.Begin("default/ballast", version, store.room_maker().room().free);
  ASSERT_TRUE(store.Grow(version, *ballast, ballast->size()));
  Squeeze(*spare);
  sim->RunFor(300ms);
  EXPECT_EQ(Holders("k").size(), 2);
  store.Withdraw(version, ballast);
}

// The meta servers hear both nodes, so the spares stay spares.
TEST_P(Story, PutsDoNotKeepWaitingForAKeeperThatIsOutOfReach) {
  Begin({.nodes = 2, .node_memory = kSmallNode});
  uint64_t objects = 0;
  const auto time_of_puts = [&] {
    const Instant began = sim->now();
    for (uint64_t i = 0; i < kObjectsPerNode - 2; ++i) EXPECT_CODE(Put(std::to_string(objects++)), kOk);
    return sim->now() - began;
  };
  const Duration usual = time_of_puts();
  Cut(sim->nodes()[0], sim->nodes()[1]);
  EXPECT_LT(time_of_puts(), usual + 300ms);
  EXPECT_EQ(sim->truth().sheds(), 0);
  Heal();
  sim->RunFor(3s);
  time_of_puts();
  EXPECT_GT(sim->truth().sheds(), 0);
}

TEST_P(Story, PutsIntoAFullPoolCostNoObjectItsLastCopyAfterAPowerCut) {
  Begin({.node_memory = 3 * kSmallNode});
  uint64_t objects = 0;
  while (objects < 6 * kObjectsPerNode) Put(std::to_string(objects++));
  sim->Kill(sim->nodes()[3], /*lose_power=*/true);
  std::vector<std::string> survivors;
  for (uint64_t i = 0; i < objects; ++i) {
    if (!Holders(std::to_string(i)).empty()) survivors.push_back(std::to_string(i));
  }
  const uint64_t sheds = sim->truth().sheds();
  for (int i = 0; i < 12; ++i) Put(std::to_string(objects++));
  EXPECT_GT(sim->truth().sheds(), sheds);
  for (const std::string& key : survivors) EXPECT_FALSE(Holders(key).empty()) << key;
}

TEST_P(Story, ASpareStopsBeingOneWhenItsKeeperDrains) {
  Begin();
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  for (Program& node : sim->nodes()) {
    if (&node != keeper && &node != spare) Cut(node, *keeper), Cut(node, *spare);
  }
  sim->Drain(1, *keeper, 30s, [](const Status&) {});
  sim->RunFor(1s);
  EXPECT_FALSE(IsSpare(spare, Latest("k")));
}

TEST_P(Story, ASpareThatCannotHearItsOwnerStopsBeingOne) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  CutFromMetas(*spare);
  sim->RunFor(4s);
  EXPECT_FALSE(IsSpare(spare, Latest("k")));
}

TEST_P(Story, ANewOwnerFindsNoSparesFromTheOldOne) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  // The old owner keeps its stream to the spare, but can neither keep its shards nor tell of the death.
  Program& old = Owner("k");
  Cut(old.id(), sim->ledger().place().id);
  Until([&] { return &Owner("k") != &old; });
  sim->Kill(*keeper);
  sim->RunFor(2s);
  EXPECT_FALSE(IsSpare(spare, Latest("k")));
}

TEST_P(Story, ASpareStopsBeingOneUnderANewOwnerThatCannotHearItsKeeper) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  Program& old = Owner("k");
  Cut(*keeper, Standby("k"));
  Cut(old.id(), sim->ledger().place().id);
  Until([&] { return &Owner("k") != &old; });
  sim->RunFor(2s);
  EXPECT_FALSE(IsSpare(spare, Latest("k")));
}

TEST_P(Story, ASpareStopsBeingOneAfterAHandoverToAnHeirThatCannotReachIt) {
  Begin({.nodes = 2, .shards = 1});
  Program& heir = Owner("k");
  sim->Leave(heir);
  Until([&] { return sim->OwnerOf("k") != &heir; });
  sim->RunFor(1s);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  Cut(*spare, heir);
  sim->Start(heir);
  Until([&] { return sim->OwnerOf("k") == &heir; });
  sim->Kill(*keeper);
  EXPECT_FALSE(WasASpareBetween(*sim, *spare, Latest("k"), 3s, 20s));
}

// With two nodes the heir is left with none, and gives the shard back.
TEST_P(Story, ASpareStopsBeingOneAfterAHandoverToAnHeirThatReachesAllButIt) {
  Begin({.nodes = 4, .shards = 1});
  Program& heir = Owner("k");
  sim->Leave(heir);
  Until([&] { return sim->OwnerOf("k") != &heir; });
  sim->RunFor(1s);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  Cut(*spare, heir);
  AddNodeHeardOnlyBy(heir);
  sim->Start(heir);
  Until([&] { return sim->OwnerOf("k") == &heir; });
  sim->Kill(*keeper);
  EXPECT_FALSE(WasASpareBetween(*sim, *spare, Latest("k"), 3s, 20s));
  EXPECT_EQ(sim->OwnerOf("k"), &heir);
}

TEST_P(Story, NoSpareIsShedWhenItsNodeWakesFromAPauseInWhichItsKeeperDied) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  sim->Pause(*spare);
  sim->Kill(*keeper);
  sim->RunFor(9s);
  sim->Resume(*spare);
  Squeeze(*spare);
  EXPECT_FALSE(WasASpareBetween(*sim, *spare, Latest("k"), 100ms, 5s));
  EXPECT_TRUE(spare->Holds(Latest("k").version));
}

TEST_P(Story, NoSpareIsShedThoughTheNewsOfItsKeepersDeathIsLost) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  sim->Kill(*keeper, /*lose_power=*/true);
  sim->RunFor(1900ms);  // Just before the owner can have noticed.
  CutFromMetas(*spare);
  Squeeze(*spare);
  sim->RunFor(5s);
  EXPECT_TRUE(spare->Holds(Latest("k").version));
}

// The node that has kept less is the owner's first choice as the keeper, and here that is the dead one.
TEST_P(Story, AKeeperThatReturnsIsNotMadeTheSpareOfANodeThatHasJustLostPower) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  CutFromMetas(*keeper);
  sim->RunFor(4s);
  Heal();
  sim->Kill(*spare, /*lose_power=*/true);
  EXPECT_FALSE(sim->RunUntil([&, keeper = keeper] { return IsSpare(keeper, Latest("k")); }, 8s));
}

TEST_P(Story, NoSpareIsMadeOnTheWordOfANodeThatHasJustLostPower) {
  Begin(kTwoNodes);
  Put("k");
  const auto [keeper, spare] = AwaitSpare(*sim, Latest("k"));
  CutFromMetas(*spare);
  sim->RunFor(4s);
  Heal();
  sim->Kill(*keeper, /*lose_power=*/true);
  EXPECT_FALSE(sim->RunUntil([&, spare = spare] { return IsSpare(spare, Latest("k")); }, 8s));
}

// The source has kept nothing so far, so it is the owner's choice of keeper.
TEST_P(Story, NorIfItLosesPowerJustAsARepairFromItEnds) {
  Begin(kTwoNodes);
  Put("k");
  const Pair pair = AwaitSpare(*sim, Latest("k"));
  Program &target = *pair.keeper, &source = *pair.spare;
  const Version version = Latest("k").version;
  sim->on_damage(target, version);
  target.node->store().ReportDamage(version);
  Until([&] { return target.Holds(version); });
  sim->Kill(source, /*lose_power=*/true);
  EXPECT_FALSE(WasASpareBetween(*sim, target, Latest("k"), 0s, 8s));
}

TEST_P(Story, ReadsAtOneReplicaKeepTheOther) {
  Begin({.clients = 4, .node_memory = kSmallNode});
  Put("k");
  const int reader = Holders("k")[0]->place.host;  // It reads only from the node on its own host.
  for (uint64_t i = 0; i < 10 * kObjectsPerNode; ++i) {
    if (i % 2 == 0) EXPECT_CODE(Read("k", reader), kOk);
    Put(std::to_string(i));
  }
  EXPECT_EQ(Holders("k").size(), 2);
}

TEST_P(Story, ReadsAtRelaysKeepTheOnlyReplicaThoughThePoolTurnsOverBetweenReports) {
  Begin({.nodes = 3,
         .clients = 3,
         .node_memory = kSmallNode,
         .network = {.link_bytes_per_second = 20'000'000}});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  const int reader = (holder.place.host + 1) % 3;
  Program& relay = sim->nodes()[reader];
  const auto read = [&] { return &sim->Read(reader, {{"k", {{0, 40'000}}}}); };
  while (!relay.RelayOf(Latest("k").version) && sim->now() < 20s) sim->Await(*read());
  ASSERT_TRUE(relay.RelayOf(Latest("k").version));
  // Long enough for the holder to forget the reads that it served itself.
  for (const Instant end = sim->now() + 20s; sim->now() < end; sim->RunFor(100ms)) read();
  for (uint64_t i = 0; i < 5 * kObjectsPerNode; ++i) Put(std::to_string(i));
  EXPECT_TRUE(holder.Holds(Latest("k").version));
}

// Its lead is a share of a node's memory. With only twenty objects in each of several nodes, placement's dice
// could use that up, so this story has one node and the next has more objects.
TEST_P(Story, AParentOutlivesItsChildren) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kSmallNode});
  const std::vector<std::string> chain = {"a", "b", "c", "d", "e", "f", "g", "h"};
  for (const std::string& key : chain) Put(key);
  ASSERT_TRUE(Client(0).client->Touch(chain).ok());
  for (int i = 0; !Holders("h").empty(); ++i) Put(std::to_string(i));
  for (const char* parent : {"a", "b", "c", "d"}) EXPECT_FALSE(Holders(parent).empty()) << parent;
}

TEST_P(Story, AParentOutlivesItsChildrenAmongManyObjects) {
  Begin({.node_memory = kSmallNode});
  const std::vector<std::string> chain = {"a", "b", "c", "d", "e", "f", "g", "h"};
  const auto put = [&](const std::string& key) { sim->Await(sim->Put(0, key, kSize / 5)); };
  for (const std::string& key : chain) put(key);
  ASSERT_TRUE(Client(0).client->Touch(chain).ok());
  for (int i = 0; !Holders("h").empty(); ++i) put(std::to_string(i));
  EXPECT_FALSE(Holders("a").empty());
}

}  // namespace rangewell::sim
