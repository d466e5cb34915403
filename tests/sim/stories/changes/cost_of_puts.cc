// The messages that a put takes.
#include <fmt/format.h>

#include "node/store/spare_offers.h"
#include "stories/messages.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class CostOfPuts : public Story {};

INSTANTIATE_TEST_SUITE_P(, CostOfPuts, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(CostOfPuts, EachHolderGetsThreeOrders) {
  Begin();
  Put("warm");
  const uint64_t orders = Messages("order");
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", GetParam() % 2 == 0 ? 3000 : kSize, 30s)).yes);
  sim->RunFor(100ms);
  EXPECT_EQ(Messages("order"), orders + 6);
  const auto has_spare = [&](Program* node) {
    return node->node->store().spares().IsSpare(Latest("k").version);
  };
  EXPECT_EQ(std::ranges::count_if(Holders("k"), has_spare), 1);
}

TEST_P(CostOfPuts, ANodeAnswersTheOrdersOfManyTogether) {
  Begin({.nodes = 2, .metas = 1, .node_memory = 256 << 20});
  Put("warm");
  const uint64_t responses = Messages("response");
  constexpr uint64_t kPuts = 200;
  for (uint64_t i = 0; i < kPuts; ++i) sim->Put(0, fmt::format("k{}", i), 100);
  sim->AwaitCalls();
  for (const Call& put : sim->calls()) EXPECT_TRUE(put.yes) << put.ToString();
  EXPECT_LT(Messages("response") - responses, 3 * kPuts);  // The writer's are two for each put.
}

}  // namespace
}  // namespace rangewell::sim
