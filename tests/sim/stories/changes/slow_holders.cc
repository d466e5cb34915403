// A put keeps to holders whose answers are only late.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, APutDoesNotStartAgainBecauseEveryNodesLinkToTheOwnerIsSlow) {
  constexpr Duration kDelay = 850ms;
  Begin({.nodes = 8});
  std::vector<Network::ObstacleId> delays;
  for (const Program& node : sim->nodes()) {
    delays.push_back(
        sim->network().Add({.from = node.id(), .to = Owner("k").id(), .delay = kDelay, .steady = true}));
  }
  sim->RunFor(2s);
  for (int round = 0; round < 4; ++round) {
    const Call& put = sim->Await(sim->Put(0, "k", kSize, 12s));
    EXPECT_TRUE(put.yes) << put.ToString();
    EXPECT_LT(put.end - put.start, 4 * kDelay);  // It prepares, commits and confirms.
    Remove("k");
  }
  for (const auto delay : delays) sim->network().Remove(delay);
}

}  // namespace rangewell::sim
