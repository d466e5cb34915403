// A view whose voters have all died, while the pool's other nodes live.
#include "stories/story.h"

namespace rangewell::sim {

// A known issue. The nodes that restart leave the view, so the next has only the dead node as its voter, and
// still names the dead server. None of the living can close that one.
TEST_P(Story, ChangesStillWaitForADeadServerIfTheNodesRestartedJustAsItAndOneOfThemDied) {
  Begin({.nodes = 7, .metas = 3, .shards = 1});
  ASSERT_TRUE(Put("k").yes);
  Program &dead = *Holders("k")[0], &server = Standby("k");
  sim->Kill(dead, /*lose_power=*/true);
  sim->Kill(server, /*lose_power=*/true);
  for (Program& node : sim->nodes()) sim->StopToRestart(node);
  sim->RunFor(500ms);
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->RunFor(1min);
  EXPECT_CODE(Read("k"), kOk);
  KNOWN_ISSUE(Remove("k").ok());
}

}  // namespace rangewell::sim
