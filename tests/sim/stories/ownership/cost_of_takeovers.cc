// What a meta server's death and return cost the nodes and the clients.
#include "meta/log/ledger_keys.h"
#include "stories/messages.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class CostOfTakeovers : public Story {
 protected:
  // It rises only by those, as long as each lookup at a meta server has one key.
  uint64_t LookupsAtNodes() {
    return Messages("lookup", wire::Direction::kReceived) - Total(&meta::Stats::lookups);
  }
};

INSTANTIATE_TEST_SUITE_P(, CostOfTakeovers, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(CostOfTakeovers, AnHeirAsksNoNodeAboutAKeyHoweverLongItTakes) {
  Begin({.nodes = 8, .shards = 1});
  for (int i = 0; i < 20; ++i) Put(std::to_string(i));
  Program& heir = Standby("0");
  sim->ledger().ignores = [](const ledger::Scan& scan) { return scan.begin.starts_with(meta::keys::kLogs); };
  sim->Kill(Owner("0"));
  sim->RunFor(2500ms);
  const uint64_t before = LookupsAtNodes();
  for (int i = 0; i < 20; ++i, sim->RunFor(200ms)) EXPECT_CODE(Read(std::to_string(i), 1), kOk);
  EXPECT_EQ(&Owner("0"), &heir);
  EXPECT_EQ(heir.meta->Describe().shards_served(), 0);
  EXPECT_EQ(LookupsAtNodes(), before);
  sim->ledger().ignores = nullptr;
}

TEST_P(CostOfTakeovers, InALargePoolNoNodeIsAskedUntilAKeysServersHaveStoppedRenewing) {
  Begin({.nodes = 130, .metas = 3, .shards = 1, .node_memory = 1 << 20});
  sim->RunFor(25s);  // Until the third has no index left from the start.
  Put("slow"), Put("dead");
  Read("absent", 1);
  Program &owner = Owner("slow"), &standby = Standby("slow");
  Slow(owner.id(), Client(1).id(), 600ms), Slow(standby.id(), Client(1).id(), 600ms);
  const uint64_t before = LookupsAtNodes();
  EXPECT_CODE(Read("slow", 1), kOk);
  EXPECT_EQ(LookupsAtNodes(), before);

  Heal();
  sim->Pause(owner), sim->Pause(standby);
  EXPECT_CODE(Read("dead", 1, 1800ms), kOk);
  EXPECT_NE(LookupsAtNodes(), before);
}

TEST_P(CostOfTakeovers, ALookupIsNotRepeatedOnceItsReaderHasGivenUp) {
  Begin({.metas = 3, .shards = 1});
  Read("absent", 1);
  for (const Program& meta : sim->metas()) Slow(meta.id(), Client(1).id(), 900ms);
  EXPECT_FALSE(Read("k", 1, 100ms).ok());
  const uint64_t before = Client(1).client->counters().lookups;
  sim->RunFor(700ms);
  EXPECT_EQ(Client(1).client->counters().lookups, before);
}

TEST_P(CostOfTakeovers, TheReceiptsOfNodesThatDieTogetherShareAnEntry) {
  Begin({.nodes = 20, .clients_per_host = 2, .shards = 1});
  for (int i = 0; i < 400; ++i) sim->Put(0, std::to_string(i), 100, 30s), sim->RunFor(1ms);
  sim->AwaitCalls();
  sim->RunFor(3s);
  const uint64_t before = Total(&meta::Stats::log_entries);
  for (int i = 10; i < 18; ++i) sim->Kill(sim->nodes()[i]);
  sim->RunFor(5s);
  EXPECT_EQ(Head("0").receipt_cells_size(), 8);
  EXPECT_LE(Total(&meta::Stats::log_entries) - before, 2);
}

TEST_P(CostOfTakeovers, AClientIsSentAFewMapsHoweverManyServersThereAre) {
  constexpr int kClients = 20;
  Begin({.metas = 12, .clients = kClients, .shards = 64});
  for (int client = 0; client < kClients; ++client) Read("absent", client);
  sim->RunFor(5s);
  Program& server = sim->metas()[0];
  for (const bool returns : {false, true}) {
    const uint64_t before = Messages("map");
    returns ? sim->Start(server) : sim->Kill(server);
    sim->RunFor(10s);
    EXPECT_GE(Messages("map") - before, kClients) << returns;
    EXPECT_LE(Messages("map") - before, 3 * kClients) << returns;
  }
}

// An heir is slow while it takes inventories, and each map would slow it further.
TEST_P(CostOfTakeovers, CommitsThatWaitForASlowOwnerShareTheirMaps) {
  constexpr int kPuts = 200;
  Begin({.shards = 1});
  Put("first");
  for (const Program& node : sim->nodes()) Slow(node.id(), Owner("first").id(), 700ms);
  const uint64_t before = Messages("map");
  std::vector<const Call*> puts;
  for (int i = 0; i < kPuts; ++i, sim->RunFor(1ms)) puts.push_back(&sim->Put(0, std::to_string(i), 100, 30s));
  sim->AwaitCalls();
  for (const Call* put : puts) {
    EXPECT_CODE(*put, kOk);
    EXPECT_GT(put->end - put->start, 1s);
  }
  EXPECT_LT(Messages("map") - before, kPuts / 10);
}

// The heir attaches it, and hears its report. It asks for the inventory, gets that, and syncs the node. The
// rest is the news of the members, and the witnesses.
TEST_P(CostOfTakeovers, ANodeAndAnHeirExchangeAFewMessagesHoweverManyShardsMove) {
  constexpr int kNodes = 120, kObjects = 200, kShards = 32;
  Begin({.nodes = kNodes, .shards = kShards, .node_memory = 1 << 20});
  for (int i = 0; i < kObjects; ++i) sim->Put(0, std::to_string(i), 100, 30s), sim->RunFor(1ms);
  sim->AwaitCalls();
  sim->RunFor(15s);
  Program& heir = Standby("0");
  // A heartbeat that answers a node's would have been sent anyway.
  const auto messages = [] {
    return Messages("meta_heartbeat") - Messages("node_heartbeat", wire::Direction::kReceived) +
           Messages("shard_reports") + Messages("inventory") + Messages("response");
  };
  const auto bytes = [] { return CountOf("shard_reports").bytes + CountOf("inventory").bytes; };
  sim->Kill(Owner("0"));
  sim->RunFor(1s);
  const uint64_t messages_before = messages(), bytes_before = bytes();
  sim->RunFor(4s);
  EXPECT_EQ(heir.meta->Describe().shards_served(), kShards);
  EXPECT_LT(messages() - messages_before, 7 * kNodes);
  EXPECT_LT(bytes() - bytes_before, 110 * kNodes * kShards / 2 + 120 * kObjects);
}

TEST_P(CostOfTakeovers, AnHeirLooksAtEachEntryAFewTimesHoweverManyNodesReport) {
  constexpr int kNodes = 120, kObjects = 400;
  Begin({.nodes = kNodes, .shards = 1, .node_memory = 1 << 20});
  for (int i = 0; i < kObjects; ++i) sim->Put(0, std::to_string(i), 100, 30s), sim->RunFor(1ms);
  sim->AwaitCalls();
  sim->RunFor(3s);
  Program& heir = Standby("0");
  sim->Kill(Owner("0"));
  // So that the inventories come one by one.
  for (int i = 0; i < kNodes; ++i) Slow(sim->nodes()[i].id(), heir.id(), i * 2ms);
  const uint64_t before = heir.meta->stats().reviews;
  sim->RunFor(5s);
  EXPECT_EQ(heir.meta->Describe().shards_served(), 1);
  EXPECT_LT(heir.meta->stats().reviews - before, 10 * kObjects);
}

}  // namespace
}  // namespace rangewell::sim
