// A put waits for the standby to have it, but not for a backlog of changes that nobody waits for.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class BusyFeeds : public Story {
 protected:
  static constexpr size_t kObjects = 30'000;
  static constexpr Duration kRoundTrip = 80ms;

  // Two nodes have every object. Those are another tenant's, which the checks need not follow. It takes the
  // standby 15 round trips to hear of a change to each.
  void BeginWithADistantStandby() {
    Begin({.nodes = 2, .clients = 1, .shedding = false, .shards = 1, .max_events = UINT64_MAX});
    Program& tenant = sim->StartTenant("other", nullptr);
    for (size_t i = 1; i <= kObjects; ++i) {
      tenant.client->PutAsync(std::to_string(i), {}, {}, [](const Result<bool>&) {});
      if (i % 100 == 0) Until([&] { return sim->nodes()[0].node->stats().replicas == i; });
    }
    Slow(Owner("k").id(), Standby("k").id(), kRoundTrip);
    sim->RunFor(5s);
    ASSERT_NE(Head("k").standby(), 0);
  }

  // Notes whether the log ever ceases to name the standby.
  Duration SlowestPutIn(Duration watched) {
    Duration slowest{};
    for (const Instant until = sim->now() + watched; sim->now() < until; sim->RunFor(100ms)) {
      const Instant began = sim->now();
      EXPECT_TRUE(sim->Await(sim->Put(0, std::to_string(++puts_), 100, 30s, /*replicas=*/1)).yes);
      slowest = std::max<Duration>(slowest, sim->now() - began);
      standby_dropped |= Head("k").standby() == 0;
    }
    return slowest;
  }

  bool standby_dropped = false;

 private:
  int puts_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, BusyFeeds, testing::Values(1), testing::PrintToStringParamName());

TEST_P(BusyFeeds, ANodesDeathCostsAPutAFewRoundTripsAndItsReturnOnlyThePatience) {
  BeginWithADistantStandby();
  Program& node = sim->nodes()[1];
  sim->Pause(node);
  sim->RunFor(5s);
  EXPECT_LT(SlowestPutIn(20s), 7 * kRoundTrip);
  EXPECT_FALSE(standby_dropped);

  sim->Resume(node);
  EXPECT_LT(SlowestPutIn(10s), 500ms + 3 * kRoundTrip);
  EXPECT_NE(Head("k").standby(), 0);
  EXPECT_EQ(sim->violations().first(), "");
  sim.reset();
}

}  // namespace
}  // namespace rangewell::sim
