// What other nodes do meanwhile costs a node that is away nothing.
#include "stories/ledger/overflow.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using CrowdsOfRuns = Story;

INSTANTIATE_TEST_SUITE_P(, CrowdsOfRuns, testing::Values(1), testing::PrintToStringParamName());

// No server knows its keys, so it has no receipts, and only its place on the roster keeps its object.
TEST_P(CrowdsOfRuns, OverAThousandAbsentRunsShutNoSleeperOut) {
  Begin({.nodes = 2, .metas = 1, .replicas = 1, .shards = 1});
  Put("k");
  Program& sleeper = *Holders("k").at(0);
  MakeAbsentAndUnknown(sleeper);
  Program& crashing = sim->AddNode(1 << 20);
  for (int run = 0; run < 1100; ++run) {
    crashing.advertise = fmt::format("10.9.{}.{}:7410", run / 250, 1 + run % 250);
    Restart(crashing);
    sim->RunFor(600ms);
  }
  crashing.advertise.clear();
  Restart(crashing);
  sim->RunFor(20s);
  EXPECT_GT(AbsentRuns(), 1024);
  sim->Resume(sleeper);
  sim->RunFor(3s);
  EXPECT_CODE(Read("k"), kOk);
}

// Each dead run leaves receipts, and they are more than the head can list.
TEST_P(CrowdsOfRuns, DeadRunsReceiptsTakeNoRoomFromASleepers) {
  Begin(
      {.nodes = 2, .metas = 1, .replicas = 1, .shards = 1, .node_memory = 1 << 20, .max_events = UINT64_MAX});
  Program& sleeper = PutOnAbsentNode("k");
  for (int run = 0; run < 1050; ++run) {
    ASSERT_TRUE(sim->Await(sim->Put(0, "run " + std::to_string(run), 1, 30s)).yes);
    Restart(NodeOtherThan(sleeper));
    sim->RunFor(4s);
  }
  EXPECT_EQ(Head("k").receipt_cells_size(), 1024);
  ChangeManyOtherKeys(*sim);
  sim->Resume(sleeper);
  sim->RunFor(3s);
  EXPECT_CODE(Read("k"), kOk);
}

}  // namespace
}  // namespace rangewell::sim
