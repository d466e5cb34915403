// A drain and its cancellation that are under way together both end.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, ADrainAndACancellationThatBothWaitedForThePoolDoNotOverruleEachOtherForGood) {
  Begin();
  Put("k");
  for (Program& meta : sim->metas()) sim->Kill(meta);
  std::vector<Status> ends;
  for (const bool cancel : {false, true}) {
    Client(0).client->DrainAsync(sim->nodes()[0].address, cancel, {20s},
                                 [&](Status status) { ends.push_back(std::move(status)); });
    sim->RunFor(250ms);
  }
  sim->RunFor(1s);
  for (Program& meta : sim->metas()) sim->Start(meta);
  Until([&] { return ends.size() == 2; });
  for (const Status& end : ends) EXPECT_NE(end.code(), Code::kTimeout) << end.ToString();
  sim->CancelDrain(0, sim->nodes()[0], 20s);
  Until([&] { return !sim->nodes()[0].node->stats().draining; });
}

}  // namespace rangewell::sim
