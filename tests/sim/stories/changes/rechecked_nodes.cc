// A put that needs an unreachable node waits a moment for the owner's next check of its address.
#include "stories/story.h"

namespace rangewell::sim {

// A known issue. A check that began before the link was mended can take longer than that to fail.
TEST_P(Story, APutStillGivesUpJustAfterASlowNodesLinkIsMended) {
  Begin({.nodes = 2, .metas = 1});
  Program& node = sim->nodes()[1];
  bool gave_up = false;
  for (int round = 0; round < 60 && !gave_up; ++round) {
    Slow(node.id(), sim->metas()[0].id(), 3600ms);
    sim->RunFor(15s + round * 170ms);
    const bool unreachable = node.node->traffic().unreachable;
    Heal();
    gave_up = Put(std::to_string(round)).status.code() == Code::kUnavailable && unreachable;
    sim->RunFor(10s);
  }
  EXPECT_TRUE(gave_up);
}

}  // namespace rangewell::sim
