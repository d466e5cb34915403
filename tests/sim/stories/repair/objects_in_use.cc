// When an object begins and ceases to count as being read.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr int kObjectsPerNode = 20;
constexpr uint64_t kSmallNode = uint64_t{kObjectsPerNode} * 200 * 1024;

class ObjectsInUse : public Story {
 protected:
  // Each of the first clients reads from the node on its own host.
  void BeginRead(const std::string& key, int client) { sim->Read(client, {{key, {{0, 1000}}}}); }

  // With two replicas, it turns a small node over in about half a second.
  void Flood(Duration duration, uint32_t replicas) {
    for (const Instant end = sim->now() + duration; sim->now() < end; sim->RunFor(25ms))
      sim->Put(1, "flood " + std::to_string(puts_++), kSize, 100ms, replicas);
  }

  int puts_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, ObjectsInUse, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(ObjectsInUse, NewObjectsOutliveThoseWhoseReadsStoppedJustOverASecondAgo) {
  const size_t size = GetParam() % 2 == 1 ? kSize / 8 : kSize;
  const int count = static_cast<int>(kSmallNode / size);
  Begin({.nodes = 1, .replicas = 1, .node_memory = kSmallNode});
  for (int i = 0; i < count; ++i) sim->Await(sim->Put(0, std::to_string(i), size));
  for (int round = 0; round < 30; ++round) {
    sim->RunFor(100ms);
    for (int i = 0; i < count; ++i) BeginRead(std::to_string(i), 0);
  }
  sim->RunFor(1100ms);
  // Those of odd seeds are too small to make the node report by their size.
  for (int i = 0; i < 8; ++i, sim->RunFor(20ms)) sim->Await(sim->Put(0, "new " + std::to_string(i), size));
  for (int i = 0; i < 8; ++i) EXPECT_EQ(Holders("new " + std::to_string(i)).size(), 1U) << i;
}

TEST_P(ObjectsInUse, OneWhoseReadersMoveAndSlowDownKeepsItsReplicasThroughAFlood) {
  Begin({.nodes = 2, .node_memory = kSmallNode});
  sim->nodes()[1].memory = 512 << 20;  // The flood does not make it report sooner.
  Restart(sim->nodes()[1]);
  sim->RunFor(5s);
  Put("k");
  for (int round = 0; round < 10; ++round) {
    for (int i = 0; i < 18; ++i, sim->RunFor(100ms)) BeginRead("k", 0);
    for (int i = 0; i < 3; ++i) Flood(i == 0 ? 375ms : 475ms, /*replicas=*/2), BeginRead("k", 1);
    ASSERT_EQ(Holders("k").size(), 2U) << round;
  }
}

TEST_P(ObjectsInUse, SoDoesOneThatIsReadOnlyAtANodeWhichIsCutOffFromItsOwner) {
  Begin({.nodes = 2, .shards = 1, .node_memory = kSmallNode});
  Put("k");
  for (int i = 0; i < 60; ++i) {
    BeginRead("k", 0);
    if (i == 30) Cut(sim->nodes()[0], Owner("k"));
    i > 10 ? Flood(100ms, /*replicas=*/1) : sim->RunFor(100ms);
  }
  EXPECT_EQ(Holders("k").size(), 2U);
}

TEST_P(ObjectsInUse, ADrainsCopyCountsAsBeingReadIfItsObjectDid) {
  Begin({.nodes = 3});
  const auto is_being_read = [&](const Program& node, const std::string& key) {
    bool being_read = false;
    node.node->store().Visit(Latest(key).version, [&](const node::Replica& replica) {
      being_read = replica.BeingRead(node.loops.front()->Now());
    });
    return being_read;
  };
  for (const bool read : {false, true}) {
    const std::string key = read ? "hot" : "cold";
    Put(key);
    const std::vector<Program*> holders = Holders(key);
    Program& target = *std::ranges::find_if(
        sim->nodes(), [&](Program& node) { return std::ranges::count(holders, &node) == 0; });
    for (int i = 0; !target.Holds(Latest(key).version); ++i) {
      ASSERT_LT(i, 100);
      if (read) BeginRead(key, 0);
      if (i == 10) sim->Drain(1, *holders[0], 30s, [](const Status&) {});
      sim->RunUntil([&] { return target.Holds(Latest(key).version); }, 250ms);
    }
    EXPECT_EQ(is_being_read(target, key), read);
    sim->CancelDrains();
    sim->RunFor(5s);
  }
}

}  // namespace
}  // namespace rangewell::sim
