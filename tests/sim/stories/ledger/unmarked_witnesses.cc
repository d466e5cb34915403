// A witness that never learned of its view is known by the view's sum of runs, whoever else has joined since.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class UnmarkedWitnesses : public Story {
 protected:
  void WipeWhileAway(int witnesses, int newcomers) {
    Begin({.nodes = witnesses + 4, .metas = 1, .shards = 1});
    Put("k");
    for (int i = 0; i < witnesses; ++i) CutFromMetas(sim->nodes()[i]);
    sim->AddNode();
    sim->RunFor(1500ms);
    sim->Kill(sim->metas()[0], /*lose_power=*/true);
    for (int i = 0; i < newcomers; ++i) sim->AddNode();
    sim->ReplaceLedger({});
    RestartMetas(12s);
    sim->RunFor(25s);
    Heal();
    sim->RunFor(20s);
  }
};

INSTANTIATE_TEST_SUITE_P(, UnmarkedWitnesses, testing::Range(1, 4), testing::PrintToStringParamName());

TEST_P(UnmarkedWitnesses, NoHoldOutlastsTheReturnOfWitnessesThatMissedTheirView) {
  WipeWhileAway(GetParam(), GetParam());
  EXPECT_CODE(Read("k", 1), kOk);
}

// A known issue.
TEST_P(UnmarkedWitnesses, ButOneStillDoesIfManyMissedItAndManyHaveJoined) {
  WipeWhileAway(9, 9);
  EXPECT_CODE(Read("k", 1), kMiss);
  AcceptTheRiskFor("k");
}

}  // namespace
}  // namespace rangewell::sim
