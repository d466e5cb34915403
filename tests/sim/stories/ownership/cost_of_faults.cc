// What a fault costs in control traffic may grow with the nodes, and with the shards, but not with both.
#include <ranges>

#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr Duration kWatchedFor = 30s;  // The node is absent by then, and its replicas are made good.
constexpr size_t kObjects = 600;

// Between nodes and meta servers, beyond what the same time costs at rest.
struct Cost {
  int64_t sends = 0;
  int64_t bytes = 0;
};

class CostOfFaults : public Story {
 protected:
  using Fault = std::function<void(Program& node)>;

  // The first two nodes hold every object. Those are another tenant's, which the checks need not follow.
  void BeginAtRest(int nodes, int metas, uint32_t shards) {
    sim.emplace(GetParam(), PoolShape{.nodes = nodes,
                                      .metas = metas,
                                      .clients = 1,
                                      .shedding = false,
                                      .shards = shards,
                                      .node_memory = 1 << 20,
                                      .max_events = UINT64_MAX});
    for (Program& node : sim->nodes() | std::views::drop(2)) sim->Kill(node);
    sim->AwaitServing();
    Program& tenant = sim->StartTenant("other", nullptr);
    for (size_t i = 0; i < kObjects; ++i, sim->RunFor(1ms))
      tenant.client->PutAsync(std::to_string(i), {}, {}, [](const Result<bool>&) {});
    Until([&] { return sim->nodes()[0].node->stats().replicas == kObjects; });
    for (Program& node : sim->nodes()) sim->Start(node);
    sim->AwaitServing();
    sim->RunFor(15s);
    ASSERT_EQ(Views().views().size(), 1);
    at_rest_ = {};
    at_rest_ = CostOf([](Program&) {});
  }

  Cost CostOf(const Fault& fault) {
    std::set<int> metas, nodes;
    for (const Program& meta : sim->metas()) metas.insert(meta.id());
    for (const Program& node : sim->nodes()) nodes.insert(node.id());
    Cost cost{-at_rest_.sends, -at_rest_.bytes};
    sim->network().on_send = [&](Place from, Place to, size_t bytes) {
      const bool control =
          metas.contains(from.id) ? nodes.contains(to.id) : nodes.contains(from.id) && metas.contains(to.id);
      if (!control || bytes == 0) return;
      ++cost.sends;
      cost.bytes += static_cast<int64_t>(bytes);
    };
    fault(sim->nodes()[1]);
    sim->RunFor(kWatchedFor);
    sim->network().on_send = nullptr;
    return cost;
  }

  // A node that holds something is paused, comes back, and dies. Gives what each of those costs.
  std::array<Cost, 3> CostsIn(int nodes, int metas, uint32_t shards) {
    BeginAtRest(nodes, metas, shards);
    const Cost silence = CostOf([&](Program& node) { sim->Pause(node); });
    EXPECT_EQ(AbsentRuns(), 1);
    const Cost comeback = CostOf([&](Program& node) { sim->Resume(node); });
    EXPECT_EQ(AbsentRuns(), 0);
    const Cost death = CostOf([&](Program& node) { sim->Kill(node); });
    EXPECT_EQ(AbsentRuns(), 1);
    EXPECT_EQ(sim->violations().first(), "");
    sim.reset();
    for (const Cost& cost : {silence, comeback, death}) {
      if (std::getenv("RANGEWELL_NARRATE_COSTS") != nullptr)
        fmt::print("{} nodes, {} shards: {} sends, {} bytes. At rest {} and {}\n", nodes, shards, cost.sends,
                   cost.bytes, at_rest_.sends, at_rest_.bytes);
    }
    return {silence, comeback, death};
  }

  // Whatever grows with only one of the two cancels out.
  void ExpectNoGrowthWithBoth(int few_nodes, int many_nodes) {
    constexpr uint32_t kFew = 8, kMany = 256;
    const auto small = CostsIn(few_nodes, 4, kFew), sharded = CostsIn(few_nodes, 4, kMany);
    const auto wide = CostsIn(many_nodes, 4, kFew), both = CostsIn(many_nodes, 4, kMany);
    const double pairs = (many_nodes - few_nodes) * static_cast<double>(kMany - kFew);
    for (size_t fault = 0; fault < small.size(); ++fault) {
      const auto for_each_pair = [&](int64_t Cost::*what) {
        return static_cast<double>(both[fault].*what - wide[fault].*what - sharded[fault].*what +
                                   small[fault].*what) /
               pairs;
      };
      EXPECT_LT(for_each_pair(&Cost::sends), 0.05) << "fault " << fault;
      EXPECT_LT(for_each_pair(&Cost::bytes), 2.0) << "fault " << fault;  // A mark alone has about 20.
    }
  }

 private:
  Cost at_rest_;
};

INSTANTIATE_TEST_SUITE_P(, CostOfFaults, testing::Values(1), testing::PrintToStringParamName());

TEST_P(CostOfFaults, ANodesDoesNotGrowWithNodesTimesShards) { ExpectNoGrowthWithBoth(40, 160); }

// It takes long, so run it with --gtest_also_run_disabled_tests after a change to membership.
TEST_P(CostOfFaults, DISABLED_NorInAPoolOf6000) { ExpectNoGrowthWithBoth(40, 6000); }

}  // namespace
}  // namespace rangewell::sim
