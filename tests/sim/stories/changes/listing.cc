// A listing says that a key is absent only when a stat would.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Listing : public Story {};

INSTANTIATE_TEST_SUITE_P(, Listing, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(Listing, WaitsForANodeThatANewOwnerHasYetToHear) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Pause(holder);
  RestartMetas();
  const Call& list = sim->List(1);
  sim->RunFor(8s);
  EXPECT_FALSE(list.ended());
  sim->Resume(holder);
  EXPECT_CODE(sim->Await(list), kOk);
  EXPECT_EQ(list.listed.size(), 1);
}

TEST_P(Listing, WaitsForARemoveThatMayComeToNothing) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Pause(holder);
  sim->RunFor(3500ms);
  EXPECT_CODE(sim->Await(sim->Remove(0, "k", 50ms)), kTimeout);
  const Call& list = sim->List(1);
  sim->RunFor(500ms);
  EXPECT_FALSE(list.ended());
  RestartMetas();
  sim->Resume(holder);
  EXPECT_CODE(sim->Await(list), kOk);
  EXPECT_EQ(list.listed.size(), 1);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

}  // namespace
}  // namespace rangewell::sim
