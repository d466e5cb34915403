// All namespaces share a shard's log.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class SharedLog : public Story {
 protected:
  // The only holder of "k" is absent, and the log has room for one batch.
  void BeginWithASleeper() {
    Begin({.metas = 1, .shards = 1});
    sim->ledger().space.quota = 1000;
    Put("k", /*replicas=*/1);
    sleeper = Holders("k")[0];
    MakeAbsentAndUnknown(*sleeper);
  }

  // Another namespace makes 200 calls, and then the holder returns.
  bool OutlastsCallsOf(const std::function<void(client::Engine&, int, std::function<void(bool)>)>& call) {
    Program& other = sim->StartTenant("other", nullptr);
    int succeeded = 0;
    for (int i = 0; i < 200; ++i, sim->RunFor(500ms)) {
      bool ended = false;
      other.process->After(
          0s, [&] { call(*other.client, i, [&](bool ok) { ended = true, succeeded += ok ? 1 : 0; }); });
      Until([&] { return ended; });
    }
    EXPECT_EQ(succeeded, 200);
    sim->Resume(*sleeper);
    sim->RunFor(10s);
    sim->ledger().space = {};
    return sleeper->Holds(Latest("k").version);
  }

  Program* sleeper = nullptr;
};

INSTANTIATE_TEST_SUITE_P(, SharedLog, testing::Range(1, 3), testing::PrintToStringParamName());

TEST_P(SharedLog, ATenantsLoopOfClearsCostsNoOtherAnObject) {
  BeginWithASleeper();
  EXPECT_TRUE(OutlastsCallsOf([](client::Engine& engine, int, const auto& done) {
    engine.ClearAsync({30s}, [done](const auto& result) { done(result.ok()); });
  }));
}

// A known issue.
TEST_P(SharedLog, ButItsRemovesStillDoOnceTheLogOverflows) {
  BeginWithASleeper();
  EXPECT_FALSE(OutlastsCallsOf([](client::Engine& engine, int i, const auto& done) {
    engine.RemoveAsync(std::to_string(i), 30s, [done](const auto& result) { done(result.ok()); });
  }));
  sim.reset();  // The checks object.
}

// They are more than a shard works on at once.
TEST_P(SharedLog, AClearGetsItsTurnAmongManyNamespacesThatKeepClearing) {
  Begin({.metas = 1, .shards = 1});
  Put("k");
  std::function<void(Program&)> keep_clearing = [&](Program& tenant) {
    tenant.process->After(
        0s, [&] { tenant.client->ClearAsync({30s}, [&](const auto&) { keep_clearing(tenant); }); });
  };
  std::vector<Program*> tenants(100);
  for (int i = 0; Program * &tenant : tenants)
    keep_clearing(*(tenant = &sim->StartTenant("other" + std::to_string(i++), nullptr)));
  sim->RunFor(200ms);
  EXPECT_CODE(sim->Await(sim->Clear(0, 5s)), kOk);
  for (Program* tenant : tenants) sim->Kill(*tenant);
}

}  // namespace
}  // namespace rangewell::sim
