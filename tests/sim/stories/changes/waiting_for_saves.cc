// A put that has outrun the drives waits for them, and does not fail for that.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class WaitingForSaves : public Story {
 protected:
  void SetUp() override {
    Begin({.nodes = 1, .replicas = 1, .node_memory = 2 << 20, .drives = 1});
    medium().one_write_fails_in = 0;
    while (stats().demotions == 0 && !HasFailure()) {
      EXPECT_CODE(sim->Await(BeginPut(5s)), kOk);
      sim->RunFor(100ms);
    }
    medium().stalled = true;
  }

  // Those of odd seeds travel whole, in a batch.
  static size_t size() { return GetParam() % 2 == 1 ? kMaxSmallObjectBytes : kSize; }
  Call& BeginPut(Duration timeout) { return sim->Put(1, std::to_string(puts_++), size(), timeout); }
  Medium& medium() { return sim->nodes()[0].media[0]; }
  node::StoreStats stats() { return sim->nodes()[0].node->store().stats(); }

  size_t puts_ = 0;
};

TEST_P(WaitingForSaves, APutOutwaitsADrivesPauseAndIsSentOnlyOnce) {
  const Call* put = nullptr;
  do {
    put = &BeginPut(5s);
    sim->RunUntil([&] { return put->ended(); }, 100ms);
    ASSERT_EQ(stats().evictions, 0U);
  } while (put->ended());
  sim->RunFor(800ms);  // A writer bears less silence than that.
  medium().stalled = false;
  EXPECT_CODE(sim->Await(*put), kOk);
  EXPECT_EQ(stats().evictions, 0U);
  EXPECT_EQ(Client(1).client->counters().bytes_sent, puts_ * size());
}

TEST_P(WaitingForSaves, NoPutTimesOutBesideOneThatHangs) {
  while (stats().evictions < 20 && !HasFailure()) EXPECT_CODE(sim->Await(BeginPut(300ms)), kOk);
  medium().stalled = false;
}

INSTANTIATE_TEST_SUITE_P(, WaitingForSaves, testing::Range(1, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace rangewell::sim
