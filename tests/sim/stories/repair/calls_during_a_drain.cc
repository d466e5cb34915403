// The orders that wait in a draining node's queue hold no call about its objects up.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class CallsDuringADrain : public Story {};

INSTANTIATE_TEST_SUITE_P(, CallsDuringADrain, testing::Range(1, 3), testing::PrintToStringParamName());

TEST_P(CallsDuringADrain, PinsAreAnsweredWhileHundredsOfReplicasWaitToBeVacated) {
  constexpr int kObjects = 400;
  Begin({.nodes = 2, .metas = 1});
  for (int i = 0; i < kObjects; ++i) ASSERT_TRUE(sim->Await(sim->Put(0, std::to_string(i), 100)).yes);
  Program& leaver = sim->nodes()[0];
  sim->AddNode(8 * kMiB);
  sim->AwaitServing();
  Slow(sim->nodes()[1].id(), leaver.id(), 50ms);  // Each roll call takes that long.
  sim->Drain(0, leaver, 1s, [](const Status&) {});
  Until([&] { return leaver.node->stats().replicas < kObjects - 100; });
  int held = 0;
  while (std::ranges::count(Holders(std::to_string(held)), &leaver) == 0) ++held;
  const Instant began = sim->now();
  EXPECT_CODE(sim->Await(sim->Pin(1, std::to_string(held), 1s)), kOk);
  EXPECT_LT(sim->now() - began, 100ms);
  EXPECT_GT(leaver.node->stats().replicas, 200U);
}

}  // namespace
}  // namespace rangewell::sim
