// The seeds' objects are so large that a segment's summary is one block, which no loss of power can tear.
#include "node/store/disk.h"
#include "storage/disk/disk_tier.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class TornSummaries : public Story {
 protected:
  void PutSmallObjects(int count) {
    for (; count > 0; --count)
      sim->Await(sim->Put(0, "small " + std::to_string(puts++), 8'000, 30s, /*replicas=*/1));
  }

  int puts = 0;
};

TEST_P(TornSummaries, CostNothingThatWasLabelled) {
  Begin({.nodes = 1, .replicas = 1, .shards = 1, .node_memory = 2 << 20, .drives = 1});
  Program& node = sim->nodes()[0];
  node.media[0].one_write_fails_in = 0;
  sim->RunFor(12s);  // The first views are retired.
  PutSmallObjects(300 + 7 * GetParam());
  sim->RunFor(7s);
  std::vector<Version> labelled;
  for (const node::Holding& holding : node.node->store().List()) {
    node.node->store().Visit(holding.version, [&](const node::Replica& replica) {
      if (node.node->store().disk()->tier().Open(replica)) labelled.push_back(holding.version);
    });
  }
  ASSERT_GT(labelled.size(), 50U);

  PutSmallObjects(130);  // They end the open segment.
  sim->Kill(node, /*lose_power=*/true);
  sim->Start(node);
  sim->RunFor(30s);
  EXPECT_EQ(std::ranges::count_if(labelled, [&](const Version& each) { return !node.Holds(each); }), 0);
}

INSTANTIATE_TEST_SUITE_P(, TornSummaries, testing::Range(1, 13), testing::PrintToStringParamName());

}  // namespace
}  // namespace rangewell::sim
