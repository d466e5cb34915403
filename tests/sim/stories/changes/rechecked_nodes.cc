// A put that needs an unreachable node waits a moment for the owner's next check of its address.
#include "stories/story.h"

namespace rangewell::sim {

// A check that began before the link was mended can take longer than that to fail.
TEST_P(Story, APutSucceedsJustAfterASlowNodesLinkIsMended) {
  Begin({.nodes = 2, .metas = 1});
  Program& node = sim->nodes()[1];
  int tried = 0;
  for (int round = 0; round < 60; ++round) {
    Slow(node.id(), sim->metas()[0].id(), 3600ms);
    sim->RunFor(15s + round * 170ms);
    const bool unreachable = node.node->traffic().unreachable;
    Heal();
    const Call& put = Put(std::to_string(round));
    EXPECT_TRUE(put.yes || !unreachable) << put.ToString();  // In other rounds the node may be down.
    tried += unreachable ? 1 : 0;
    sim->RunFor(10s);
  }
  EXPECT_GT(tried, 0);
}

}  // namespace rangewell::sim
