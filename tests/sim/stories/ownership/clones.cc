// A node on a clone of a running machine has the original's seat, and here it takes its address too.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Clones : public Story {
 protected:
  // Leaves "k" on the original, which is cut off from the meta server.
  void BeginAndLoseTheOriginal() {
    Begin({.nodes = 3, .metas = 1, .shards = 1});
    for (Program* node : {&original(), &clone()}) {
      sim->Stop(*node);
      Until([&] { return !node->running(); });
      node->cloned = true;
      node->advertise = original().address;
    }
    sim->Start(original());
    sim->RunFor(15s);
    ASSERT_TRUE(Put("k").yes);
    version = Latest("k").version;
    CutFromMetas(original());
  }

  bool ServesWhatIsRemovedBesideItsClone() {
    sim->network().rerouted[original().address] = clone().address;
    sim->Start(clone());
    EXPECT_CODE(Remove("k"), kOk);
    return original().Holds(version) && original().node->store().leases().CoverAll(original().process->Now());
  }

  Program& original() { return sim->nodes()[1]; }
  Program& clone() { return sim->nodes()[2]; }

  Version version;
};

INSTANTIATE_TEST_SUITE_P(, Clones, testing::Range(1, 5), testing::PrintToStringParamName());

// With the later seeds its stream has timed out before the clone comes.
TEST_P(Clones, OneThatTakesTheAddressWaitsForTheOriginalsLease) {
  BeginAndLoseTheOriginal();
  if (GetParam() > 2) sim->RunFor(4s);
  EXPECT_FALSE(ServesWhatIsRemovedBesideItsClone());
  sim->network().rerouted.clear();
  for (Program* node : {&original(), &clone()})
    sim->Kill(*node), node->cloned = false, node->advertise.clear();
}

TEST_P(Clones, AHungNodeThatIsRestartedDoesNotWait) {
  Begin({.metas = 1, .shards = 1});
  sim->RunFor(12s);
  sim->Pause(original());
  sim->RunFor(4s);
  Restart(original());
  sim->RunFor(2s);
  const wire::Description description = sim->metas()[0].meta->Describe();
  EXPECT_EQ(std::ranges::count_if(description.nodes(), [](const auto& node) { return node.up(); }), 4);
}

// A known issue. The server gets just what it would from a crash and a restart.
TEST_P(Clones, ButItStillDoesNotIfTheOriginalsStreamWasReset) {
  BeginAndLoseTheOriginal();
  Heal();
  sim->Pause(original());
  sim->network().ResetConnections(original().id(), 100);
  EXPECT_TRUE(ServesWhatIsRemovedBesideItsClone());
  sim.reset();
}

}  // namespace
}  // namespace rangewell::sim
