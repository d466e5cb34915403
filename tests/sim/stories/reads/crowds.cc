#include <ranges>

#include "stories/story.h"

namespace rangewell::sim {
namespace {

// Every host has a node and a reader, and one read takes a tenth of a second of a link.
constexpr int kHosts = 12;
constexpr PoolShape kSlowLinks{
    .nodes = kHosts, .clients = kHosts, .network = {.link_bytes_per_second = 1'000'000}};

std::vector<const Call*> StartCrowd(Simulation& sim) {
  std::vector<const Call*> reads;
  for (int client = 0; client < kHosts; ++client)
    reads.push_back(&sim.Read(client, {{"k", {{10, 10'000, 20'000, 10}}}}, 5s));
  return reads;
}

void ExpectAllSucceed(Simulation& sim, const std::vector<const Call*>& reads) {
  for (const Call* read : reads) EXPECT_CODE(sim.Await(*read), kOk);
}

// The relay nearest the holders that has a part to give.
Program* FirstRelay(Simulation& sim, const Version& version) {
  for (Program& node : sim.nodes()) {
    const auto relay = node.RelayOf(version);
    if (relay && relay->options().depth == 1 && relay->Arrived(0)) return &node;
  }
  return nullptr;
}

// One that was opened for heat gives way to the readers, so it may get its first part only after them.
Program* AwaitFirstRelay(Simulation& sim, const Version& version) {
  const auto has_opened = [&](const Program& node) { return node.RelayOf(version) != nullptr; };
  if (FirstRelay(sim, version) == nullptr && std::ranges::any_of(sim.nodes(), has_opened))
    sim.RunUntil([&] { return FirstRelay(sim, version) != nullptr; }, 500ms);
  return FirstRelay(sim, version);
}

}  // namespace

TEST_P(Story, ACrowdIsServedByRelaysWhichThenCool) {
  Begin(kSlowLinks);
  Put("k");
  ExpectAllSucceed(*sim, StartCrowd(*sim));
  const Program* relay = AwaitFirstRelay(*sim, Latest("k").version);
  ASSERT_NE(relay, nullptr);
  EXPECT_GT(relay->node->traffic().reads, 0u);
  Until([&] {
    return std::ranges::none_of(sim->nodes(),
                                [&](Program& n) { return n.RelayOf(Latest("k").version) != nullptr; });
  });
  EXPECT_EQ(Holders("k").size(), 2u);
}

// The object takes a fifth of one link, which a handful of sources carry at their ease. The reads count as
// short, since no link is taken for slower than 10 MB/s, so demand makes none.
TEST_P(Story, HeatAloneMakesAFewRelaysAndNotOneOnEveryHost) {
  constexpr int kManyHosts = 60;
  Begin({.nodes = kManyHosts, .clients = kManyHosts, .network = kSlowLinks.network});
  Put("k");
  for (int read = 0; read < 3 * kManyHosts; ++read) {
    sim->Read(read % kManyHosts, {{"k", {{0, 10'000}}}});
    sim->RunFor(50ms);
  }
  const auto relays = std::ranges::count_if(
      sim->nodes(), [&](Program& n) { return n.RelayOf(Latest("k").version) != nullptr; });
  EXPECT_GT(relays, 0);
  EXPECT_LT(relays, kManyHosts / 4);
}

TEST_P(Story, AFrequentReaderOfAHotObjectGetsARelayOnlyOnItsOwnHost) {
  constexpr int kNodes = 2 * kHosts;
  Begin({.nodes = kNodes, .clients = kNodes + 1, .network = kSlowLinks.network});
  Put("k");
  ExpectAllSucceed(*sim, StartCrowd(*sim));
  const auto relays = [&] { return Owner("k").meta->stats().relays; };
  const auto read_often = [&](int client) {
    for (int read = 0; read < 10; ++read) {
      EXPECT_CODE(sim->Await(sim->Read(client, {{"k", {{10, 100}}}})), kOk);
      sim->RunFor(300ms);
    }
  };
  sim->RunFor(4s);  // For the crowd's heat to fade.
  const uint64_t before = relays();
  read_often(kNodes);  // Its host has no node.
  EXPECT_EQ(relays(), before);

  const Version version = Latest("k").version;
  const auto idle = std::ranges::find_if(
      sim->nodes(), [&](Program& n) { return !n.Holds(version) && !n.RelayOf(version); });
  read_often(idle->place.host);
  EXPECT_NE(idle->RelayOf(version), nullptr);
}

// One read is 4 ms of a link, and every host makes one in turn, too far apart for a crowd.
TEST_P(Story, WhatThePoolIsReadingIsKeptBesideAFirstTimeReader) {
  Begin({.nodes = kHosts, .clients = kHosts, .network = {.link_bytes_per_second = 10'000'000}});
  ASSERT_TRUE(sim->Await(sim->Put(0, "k", 200'000)).yes);
  const Version version = Latest("k").version;
  const auto read = [&](int host, uint64_t prefix) {
    EXPECT_CODE(sim->Await(sim->Read(host, {{"k", {{0, prefix, 2'500, 80}}}})), kOk);
    sim->RunFor(200ms);
  };
  for (int host = 0; host < kHosts; ++host) read(host, 500);
  auto last_first = std::views::reverse(sim->nodes());
  Program& node = *std::ranges::find_if(last_first, [&](Program& n) { return !n.Holds(version); });
  ASSERT_NE(node.RelayOf(version), nullptr);
  EXPECT_LT(node.node->stats().relay_bytes, 50'000u);

  // A longer prefix is read elsewhere, while the relay fetches the rest and lets its first copy go.
  const auto served = [&](uint64_t prefix) {
    const auto& traffic = node.node->traffic();
    const uint64_t reads = traffic.relay_reads;
    const uint64_t refusals = traffic.refusals[wire::LOADED];
    read(node.place.host, prefix);
    return traffic.relay_reads > reads && traffic.refusals[wire::LOADED] == refusals;
  };
  EXPECT_TRUE(served(500));
  EXPECT_TRUE(served(123));
  EXPECT_FALSE(served(900));
  EXPECT_TRUE(served(2'000));
  EXPECT_LT(node.node->stats().relay_bytes, 210'000u);

  EXPECT_TRUE(Remove("k").yes);
  EXPECT_EQ(node.node->stats().relay_bytes, 0u);
}

// Each read is large enough to be split, and the second on each host finds the relay there still filling.
TEST_P(Story, LatecomersToACrowdAreServedByTheRelaysOnTheirOwnHosts) {
  constexpr uint64_t kLarge = 4'200'000;
  Begin({.nodes = kHosts, .clients = kHosts, .network = {.link_bytes_per_second = 10 * kLarge}});
  ASSERT_TRUE(sim->Await(sim->Put(0, "k", kLarge)).yes);
  std::vector<const Call*> reads;
  for (int round = 0; round < 2; ++round) {
    for (int host = 0; host < kHosts; ++host) reads.push_back(&sim->Read(host, {{"k", {{0, kLarge}}}}, 5s));
    sim->RunFor(20ms);
  }
  ExpectAllSucceed(*sim, reads);
  // Two reads on each holder's own host, a relay fed by each, and what got in before they were crowded.
  uint64_t from_holders = 0;
  for (const Program* holder : Holders("k")) from_holders += holder->node->traffic().bytes_read;
  EXPECT_LE(from_holders, 8 * kLarge);
}

// Twelve requests go to the dead node, and only the first few of them on to the other.
TEST_P(Story, ReadsThatTheirOwnHostTurnsAwayTakeTurnsOnTheLink) {
  Begin({.nodes = 4, .clients = 4, .network = kSlowLinks.network});
  Put("k");
  const auto read = [&](int host) { return &sim->Read(host, {{"k", {{0, kSize}}}}, 10s); };
  Program& own = *Holders("k").front();
  Program& other = *Holders("k").back();
  ExpectAllSucceed(*sim, {read(own.place.host)});
  sim->Kill(own);
  const uint64_t before = Client(own.place.host).client->counters().requests;
  std::vector<const Call*> reads;
  for (int i = 0; i < 12; ++i) reads.push_back(read(own.place.host));
  sim->RunFor(20ms);
  EXPECT_GT(other.node->traffic().reads, 0u);
  EXPECT_LE(Client(own.place.host).client->counters().requests - before, 12u + 4);
  ExpectAllSucceed(*sim, reads);
}

// The first of them find the node dead, and the rest begin while it is being avoided.
TEST_P(Story, ReadsWithNoSourceOffTheirHostLeaveTheLinkToOthers) {
  Begin({.nodes = 4, .clients = 4});
  Put("here", 1);
  Program& own = *Holders("here").front();
  const int host = own.place.host;
  std::string far = "far";
  for (Put(far, 1); Holders(far).front() == &own; Put(far, 1)) far += "r";
  const auto read = [&](const std::string& key, Duration timeout = 2s) {
    return &sim->Read(host, {{key, {{0, kSize}}}}, timeout);
  };
  ExpectAllSucceed(*sim, {read("here")});
  sim->Kill(own);
  std::vector<const Call*> hopeless;
  for (int round = 0; round < 2; ++round) {
    for (int i = 0; i < 30; ++i) hopeless.push_back(read("here"));
    sim->RunFor(10ms);
  }
  ExpectAllSucceed(*sim, {read(far, 1s)});
  for (const Call* call : hopeless) EXPECT_CODE(sim->Await(*call), kUnavailable);
}

TEST_P(Story, AReaderIsRefusedOnlyOnceByARelayThatHasGone) {
  Begin(kSlowLinks);
  Put("k");
  ExpectAllSucceed(*sim, StartCrowd(*sim));
  Program* relay = AwaitFirstRelay(*sim, Latest("k").version);
  ASSERT_NE(relay, nullptr);
  sim->RunFor(1s);
  relay->node->store().relays().Lose(*relay->RelayOf(Latest("k").version));
  const uint64_t before = relay->node->traffic().refusals[wire::MISS];
  for (int read = 0; read < 3; ++read)
    EXPECT_CODE(sim->Await(sim->Read(relay->place.host, {{"k", {{10, 100}}}})), kOk);
  EXPECT_LE(relay->node->traffic().refusals[wire::MISS] - before, 1u);
}

TEST_P(Story, ARelayDiesOrStallsWhileItFeedsOthers) {
  Begin(kSlowLinks);
  Put("k");
  const auto reads = StartCrowd(*sim);
  Program* relay = nullptr;
  Until([&] { return (relay = FirstRelay(*sim, Latest("k").version)) != nullptr; });
  ASSERT_NE(relay, nullptr);
  GetParam() % 2 == 0 ? sim->Kill(*relay) : sim->Pause(*relay);
  ExpectAllSucceed(*sim, reads);
}

TEST_P(Story, ARelayHoldsADamagedByte) {
  Begin(kSlowLinks);
  Put("k");
  const auto reads = StartCrowd(*sim);
  Program* relay = nullptr;
  Until([&] { return (relay = FirstRelay(*sim, Latest("k").version)) != nullptr; });
  ASSERT_NE(relay, nullptr);
  EXPECT_TRUE(sim->DamageReplica(*relay, Latest("k").version, 500));
  ExpectAllSucceed(*sim, reads);
  ExpectAllSucceed(*sim, StartCrowd(*sim));
  EXPECT_EQ(Holders("k").size(), 2u);
}

// An owner notes one copy for each node, so it would forget a relay that outlived the order.
TEST_P(Story, ARepairTakesThePlaceOfARelay) {
  Begin(kSlowLinks);
  Put("k");
  const Version version = Latest("k").version;
  ExpectAllSucceed(*sim, StartCrowd(*sim));
  sim->Kill(*Holders("k").front());
  Until([&] { return Holders("k").size() == 2; });
  for (Program* holder : Holders("k")) EXPECT_EQ(holder->RelayOf(version), nullptr);
}

// The answers that the node owes would take its link over half a minute.
TEST_P(Story, ANodeWhoseLinkIsFullIsStillHeardByItsOwners) {
  Begin({.nodes = 1,
         .clients = kHosts,
         .replicas = 1,
         .network = {.link_bytes_per_second = 1'000'000, .socket_buffer = 256 << 10}});
  for (int i = 0; i < kHosts; ++i) Put(std::to_string(i));
  sim->network().SetSickness(0, {.slowdown = 20});
  for (int i = 1; i < kHosts; ++i) sim->Read(i, {{std::to_string(i), {{0, kSize}}}}, 20s);
  sim->RunFor(15s);
  EXPECT_CODE(sim->Await(sim->Stat(1, "0")), kOk);
  sim->network().SetSickness(0, {});
}

TEST_P(Story, RemoveDuringACrowd) {
  Begin(kSlowLinks);
  Put("k");
  StartCrowd(*sim);
  sim->RunFor(sim->dice().Between(0ms, 300ms));
  EXPECT_TRUE(Remove("k").yes);
  for (const Call* read : StartCrowd(*sim)) EXPECT_CODE(sim->Await(*read), kMiss);
}

TEST_P(Story, RemoveWaitsForARelayThatOnlyReadersCanReach) {
  Begin(kSlowLinks);
  Put("k");
  ExpectAllSucceed(*sim, StartCrowd(*sim));
  Program* relay = AwaitFirstRelay(*sim, Latest("k").version);
  ASSERT_NE(relay, nullptr);
  CutFromMetas(*relay);
  EXPECT_TRUE(Remove("k").yes);
  for (const Call* read : StartCrowd(*sim)) EXPECT_CODE(sim->Await(*read), kMiss);
}

}  // namespace rangewell::sim
