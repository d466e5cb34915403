// A run that has joined under a shard's owner holds nothing of that shard until it reports.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using Newcomers = Story;

INSTANTIATE_TEST_SUITE_P(, Newcomers, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Newcomers, OneThatDiesBeforeItsFirstReportHoldsUpNoCall) {
  Begin({.shards = 2});
  sim->RunFor(15s);
  for (int i = 0; i < 4; ++i) {
    Program& brief = sim->AddNode();
    for (Program& meta : sim->metas()) Slow(meta.id(), brief.id(), (400 + 100 * GetParam()) * 1ms);
    Until([&, before = Views().roster().size()] { return Views().roster().size() > before; });
    sim->Kill(brief);
    sim->RunFor(1s);
    const std::string key = std::to_string(i);
    EXPECT_CODE(sim->Await(sim->Stat(0, key, 1s)), kMiss);
    EXPECT_TRUE(sim->Await(sim->Put(0, key, 1000, 2s)).yes);
    EXPECT_TRUE(sim->Await(sim->Remove(0, key, 2s)).yes);
    sim->RunFor(20s);
  }
}

}  // namespace
}  // namespace rangewell::sim
