// Calls whose cached placement names a node that has since gone silent.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AReadThatQueuesBehindOthersAtAPausedNodeLooksUpAgain) {
  Begin({.clients = 2, .shared_memory = false});
  Put("moved", /*replicas=*/1);
  Program& paused = *Holders("moved")[0];
  EXPECT_CODE(Read("moved", 1), kOk);
  while (Holders("moved")[0] == &paused) Remove("moved"), Put("moved", /*replicas=*/1);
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
  for (const Duration timeout : {5s, 1s}) {
    std::optional<Result<View>> view;
    Client(0).client->OpenViewAsync("k", {{0, 100'000}}, {.timeout = timeout},
                                    [&](Result<View> opened) { view = std::move(opened); });
    Until([&] { return view.has_value(); });
    EXPECT_EQ(view->status().code(), Code::kUnavailable);
    sim->RunFor(1s);
  }
  sim->Resume(sim->nodes()[0]);
}

}  // namespace rangewell::sim
