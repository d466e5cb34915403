// An owner asks a put's holders a second time however quick their commits were.
#include "stories/story.h"

namespace rangewell::sim {

// The first two replicas were complete together, and each was readable, but not at one time.
TEST_P(Story, APutReplacesAHolderThatDiesJustBeforeTheOtherCommits) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  UntilDecided("k");
  Program& late = *NodesWith("k", node::Stage::kPrepared).at(0);
  sim->Pause(late);
  sim->RunFor(10ms);
  sim->Kill(*Holders("k").at(0), /*lose_power=*/true);
  sim->RunFor(10ms);
  sim->Resume(late);
  EXPECT_TRUE(sim->Await(put).yes);
  EXPECT_EQ(Holders("k").size(), 2U);
}

}  // namespace rangewell::sim
