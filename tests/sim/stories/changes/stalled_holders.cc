// A put leaves a node that falls silent at any step of its commit.
#include "stories/story.h"

namespace rangewell::sim {

class StalledHolder : public Story {
 protected:
  // Before it has prepared, committed or confirmed, by the seed.
  Program& PauseAHolderOf(const std::string& key) {
    const int step = GetParam() % 3;
    Program& holder = step == 0 ? UntilHalfPrepared(key) : UntilHalfCommitted(key);
    if (step == 2) Until([&] { return NodesWith(key, node::Stage::kPrepared).empty(); });
    sim->Pause(holder);
    return holder;
  }
};

INSTANTIATE_TEST_SUITE_P(, StalledHolder, testing::Range(1, 13), testing::PrintToStringParamName());

TEST_P(StalledHolder, CostsAPutHalfASecond) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  PauseAHolderOf("k");
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_LT(put.end - put.start, 700ms);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(StalledHolder, IsAwaitedIfNoOtherNodeCanStandIn) {
  Begin({.nodes = 2});
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Program& holder = PauseAHolderOf("k");
  sim->RunFor(1500ms);
  sim->Resume(holder);
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
}

TEST_P(StalledHolder, MayComeBackAtAnyMomentOfItsReplacement) {
  Begin();
  for (Duration pause = 380ms; pause < 600ms; pause += 7ms) {
    const std::string key = std::to_string(pause / 1ms);
    const Call& put = sim->Put(0, key, kSize, 30s);
    Program& holder = PauseAHolderOf(key);
    sim->RunFor(pause);
    sim->Resume(holder);
    EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
    EXPECT_TRUE(Remove(key).yes);
  }
}

TEST_P(StalledHolder, UndoesNoRemoveByCommittingLate) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Program& holder = PauseAHolderOf("k");
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  const Call& remove = sim->Remove(0, "k", 30s);
  sim->RunFor(GetParam() % 2 == 0 ? 500ms : 15s);
  sim->Resume(holder);
  EXPECT_TRUE(sim->Await(remove).yes) << remove.ToString();
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kMiss);
}

// A known issue.
TEST_P(Story, APutStillWaitsSecondsIfTheStandInIsPausedToo) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  sim->Pause(UntilHalfCommitted("k"));
  Until([&] { return !NodesWith("k", node::Stage::kSealed).empty(); });
  sim->Pause(*NodesWith("k", node::Stage::kSealed).at(0));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_GT(put.end - put.start, 2s);
}

}  // namespace rangewell::sim
