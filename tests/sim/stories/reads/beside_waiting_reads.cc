// Reads beside others that wait for a fault to end.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, ACachedReadIsNotBusyBesideManyThatWaitForADeadOwner) {
  Begin();
  Put("k");
  EXPECT_CODE(Read("k", 1), kOk);
  sim->Kill(Owner("missing"), /*lose_power=*/true);
  for (const Duration wait : {1100ms, 300ms}) {
    for (int i = 0; i < 60; ++i) sim->Read(1, {{"missing", {{0, 100'000}}}});
    sim->RunFor(wait);
  }
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, NorIsAReadThatAnotherServerLooksUp) {
  Begin();
  Program& owner = Owner("missing");
  std::vector<std::string> keys;
  for (int i = 0; keys.size() < 30; ++i) {
    if (&Owner(std::to_string(i)) != &owner) Put(keys.emplace_back(std::to_string(i)));
  }
  sim->Pause(owner);
  for (const std::string& key : keys) {
    for (int i = 0; i < 25; ++i, sim->RunFor(2ms)) sim->Read(1, {{"missing", {{0, 1000}}}}, 100ms);
    EXPECT_CODE(sim->Await(sim->Read(1, {{key, {{0, 1000}}}}, 100ms)), kOk);
  }
  sim->Resume(owner);
}

}  // namespace rangewell::sim
