// Calls whose cached placement names a node that has since gone silent.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AReadThatQueuesBehindOthersAtAPausedNodeLooksUpAgain) {
  Begin({.clients = 2, .shared_memory = false});
  const uint32_t replicas = 1 + GetParam() % 2;
  Put("moved", replicas);
  Program& paused = *Holders("moved")[0];
  EXPECT_CODE(Read("moved", 1), kOk);
  while (std::ranges::count(Holders("moved"), &paused) > 0) Remove("moved"), Put("moved", replicas);
  do Remove("stuck"), Put("stuck", /*replicas=*/1);
  while (Holders("stuck")[0] != &paused);
  EXPECT_CODE(Read("stuck", 1), kOk);

  sim->Pause(paused);
  for (int i = 0; i < 40; ++i, sim->RunFor(20ms)) sim->Read(1, {{"stuck", {{0, 100}}}}, 8s);
  sim->RunFor(1s);
  EXPECT_CODE(Read("moved", 1), kOk);
  sim->Resume(paused);
}

TEST_P(Story, AViewGivesUpOnAPausedNode) {
  Begin({.nodes = 2});  // Client 0 is on the first one's host.
  Put("k");
  EXPECT_CODE(Read("k"), kOk);
  sim->Pause(sim->nodes()[0]);
  const bool known_down = GetParam() % 2 == 0;
  known_down ? sim->RunFor(5s) : CutFromMetas(Client(0));
  std::optional<Result<View>> view;
  Client(0).client->OpenViewAsync("k", {{0, 100'000}}, {.timeout = known_down ? 1s : 5s},
                                  [&](Result<View> opened) { view = std::move(opened); });
  Until([&] { return view.has_value(); });
  EXPECT_EQ(view->status().code(), Code::kUnavailable);
  sim->Resume(sim->nodes()[0]);
}

}  // namespace rangewell::sim
