// Known issues. Each story records today's wrong behaviour, and fails once that is mended. journal/doubt.md
// has the rules that would mend them.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class OpenDoubt : public Story {
 protected:
  Version version;
};

INSTANTIATE_TEST_SUITE_P(, OpenDoubt, testing::Range(1, 3), testing::PrintToStringParamName());

TEST_P(OpenDoubt, OneLostWriteStillCostsAnAbsentNodeTheWholeShard) {
  Begin({.metas = 1, .shards = 1});
  Put("removed", /*replicas=*/4);
  Program& sleeper = PutOnAbsentNode("k");
  version = Latest("k").version;
  const LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  sim->ReplaceLedger(before);
  RestartMetas();
  ExcuseDrop(sleeper, "k");
  sim->RunFor(10s);
  sim->Resume(sleeper);
  sim->RunFor(10s);
  EXPECT_FALSE(sleeper.Holds(version));
}

}  // namespace
}  // namespace rangewell::sim
