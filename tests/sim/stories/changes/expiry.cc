// An object is a miss once its ttl has passed, wherever its copies have got to, and not before.
#include "node/store/expirer.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Expiry : public Story {
 protected:
  void PutFor(Duration ttl, uint32_t replicas = 0) {
    Call& put = sim->Put(0, "k", kSize, 30s, replicas);
    put.ttl = ttl;
    EXPECT_TRUE(sim->Await(put).yes);
    expires = sim->now() + ttl;
  }

  void ExpectExpiryOnTime() {
    sim->RunFor(expires - 1s - sim->now());
    EXPECT_CODE(Read("k", 1), kOk);
    sim->RunFor(expires + 500ms - sim->now());
    EXPECT_TRUE(Holders("k").empty());
    EXPECT_CODE(Read("k", 1), kMiss);
  }

  Instant expires{};
};

INSTANTIATE_TEST_SUITE_P(, Expiry, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(Expiry, TheKeyCanBePutAgainAtOnceAndThenStays) {
  Begin({.drift_ppm = 40'000});
  PutFor(3s);
  const Version first = Latest("k").version;
  sim->RunFor(3002ms);
  EXPECT_TRUE(Put("k").yes);
  for (const Program& node : sim->nodes()) EXPECT_FALSE(node.Holds(first));
  sim->RunFor(10s);
  EXPECT_CODE(Read("k"), kOk);
  EXPECT_EQ(sim->truth().repairs(), 0);
}

TEST_P(Expiry, ARepairAfterATakeoverKeepsIt) {
  Begin();
  PutFor(40s);
  GetParam() % 2 == 0 ? RestartMetas() : sim->Kill(Owner("k"));
  sim->Kill(*Holders("k")[0]);
  Until([&] { return Holders("k").size() == 2; });
  ExpectExpiryOnTime();
}

TEST_P(Expiry, KeptMemoryKeepsIt) {
  Begin();
  PutFor(8s, /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->StopToRestart(holder);
  sim->RunFor(3s);
  sim->Resume(holder);
  ExpectExpiryOnTime();
}

TEST_P(Expiry, AHolderThatWakesServesNothingBeforeItsSweep) {
  Begin();
  PutFor(1s, /*replicas=*/1);
  Read("k", 1);
  Program& holder = *Holders("k")[0];
  CutFromMetas(holder), CutFromMetas(Client(1));
  sim->Pause(holder);
  sim->RunFor(4s);
  const Call& read = sim->Read(1, {{"k", {{0, 100}}}});
  sim->RunFor(5ms);
  sim->Resume(holder);
  EXPECT_FALSE(sim->Await(read).ok());
}

TEST_P(Expiry, ManyAtOnceAreFreedAndAreReportedAtTheOwnersPace) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1});
  for (int i = 0; i < 800; ++i) sim->Put(0, std::to_string(i), 1, 30s).ttl = 5s;
  sim->AwaitCalls();
  PutFor(5s);
  Put("stays");
  Read("k", 1), Read("stays", 1);
  Program& node = sim->nodes()[0];
  Slow(node.id(), Owner("k").id(), 800ms);
  sim->RunFor(expires + 2s - sim->now());
  EXPECT_EQ(node.node->stats().replicas, 1);
  EXPECT_CODE(Read("k", 1), kMiss);
  EXPECT_CODE(Read("stays", 1), kOk);
  node::Store& store = node.node->store();
  EXPECT_NE(store.expirer().SweepExpired(200), kNever)
      << "the news of over 200 should still have been waiting";
  Heal();
  sim->RunFor(3s);
  EXPECT_EQ(store.expirer().SweepExpired(0), kNever);
}

TEST_P(Expiry, ASilentHolderDelaysNoMiss) {
  Begin();
  PutFor(4s, /*replicas=*/1);
  sim->RunFor(500ms);
  sim->Pause(*Holders("k")[0]);
  if (GetParam() % 2 == 0) sim->Kill(Owner("k"));
  sim->RunFor(5s);
  EXPECT_CODE(sim->Await(sim->Stat(1, "k")), kMiss);
  EXPECT_CODE(sim->Await(sim->List(1, 1s)), kOk);
}

TEST_P(Expiry, ASlowLinkFromTheOwnerMakesNoReadLate) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1});
  PutFor(60s);
  EXPECT_CODE(Read("k", 1), kOk);
  CutFromMetas(Client(1));
  std::vector<Network::ObstacleId> delays;
  for (int i = 0; i < 5; ++i, sim->RunFor(2s))  // A sudden one would pass for silence.
    delays.push_back(sim->network().Add({Owner("k").id(), sim->nodes()[0].id(), 500ms, /*steady=*/true}));
  sim->RunFor(expires - 100ms - sim->now());
  EXPECT_CODE(Read("k", 1), kOk);
  sim->RunFor(expires + 2s - sim->now());
  EXPECT_FALSE(Read("k", 1).ok());
  for (const auto delay : delays) sim->network().Remove(delay);
}

TEST_P(Expiry, ItNeedsNoLedger) {
  Begin();
  PutFor(30s);
  sim->ledger().Close();
  sim->RunFor(29s);
  EXPECT_CODE(Read("k", 1), kOk);
  sim->RunFor(1500ms);
  EXPECT_FALSE(Read("k", 1).ok());
  sim->ledger().Reopen();
}

TEST_P(Expiry, RelaysNeedNoMetaServer) {
  constexpr int kHosts = 8;
  Begin({.nodes = kHosts, .clients = kHosts, .network = {.link_bytes_per_second = 1'000'000}});
  PutFor(4s);
  for (int client = 0; client < kHosts; ++client) sim->Read(client, {{"k", {{0, 100'000}}}}, 3s);
  sim->AwaitCalls();
  const auto has_relay = [&](const Program& node) { return node.RelayOf(Latest("k").version) != nullptr; };
  EXPECT_TRUE(std::ranges::any_of(sim->nodes(), has_relay));
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->RunFor(expires + 500ms - sim->now());
  EXPECT_TRUE(std::ranges::none_of(sim->nodes(), has_relay));
}

TEST_P(Expiry, OnlyTheOwnersDateMatters) {
  Begin();
  for (auto* group : {&sim->nodes(), &sim->metas(), &sim->clients()}) {
    for (Program& program : *group) program.process->set_date_error(sim->dice().Between(0h, 2000h) - 1000h);
  }
  sim->RunFor(2s);
  PutFor(10s);
  ExpectExpiryOnTime();
}

}  // namespace
}  // namespace rangewell::sim
