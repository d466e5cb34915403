// A node that shrinks loses no object for which the pool has room.
#include "node/store/disk.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Resizing : public Story {
 protected:
  static constexpr uint64_t kMemory = 8 * kMiB;

  void Fill(const std::string& name, int count, uint32_t replicas) {
    for (int i = 0; i < count; ++i) keys_.push_back(Put(name + std::to_string(i), replicas).key);
  }

  Result<ResizeReport> Resize(
      uint64_t memory, const io::Callback& meanwhile = [] {}) {
    std::optional<Result<ResizeReport>> report;
    sim->Resize(0, node(), memory, 50s, [&](Result<ResizeReport> ended) { report = std::move(ended); });
    meanwhile();
    Until([&] { return report.has_value(); });
    return report.value_or(Status(Code::kTimeout, ""));
  }

  Program& node() { return sim->nodes()[0]; }
  int64_t WithHolders(size_t count) {
    return std::ranges::count_if(keys_, [&](const std::string& key) { return Holders(key).size() == count; });
  }

 private:
  std::vector<std::string> keys_;
};

INSTANTIATE_TEST_SUITE_P(, Resizing, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Resizing, MovesWhatDoesNotFitAndThenGrowsAgain) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Fill("two ", 15, 2);
  Fill("one ", 20, 1);
  sim->AddNode(kMemory);
  sim->AwaitServing();
  const auto report = Resize(kMiB, [&] {
    sim->RunFor(5ms);
    if (GetParam() % 2 == 0) sim->Kill(sim->metas()[0]);
  });
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_EQ(node().node->store().capacity(), kMiB);
  EXPECT_GE(report->moved.replicas, 10);
  sim->RunFor(20s);
  EXPECT_EQ(WithHolders(0), 0);
  EXPECT_GE(WithHolders(2) + WithHolders(3), 15);
  EXPECT_EQ(sim->truth().evictions(), 0);

  EXPECT_EQ(Resize(9 * kMemory).status().code(), Code::kInvalid);
  EXPECT_EQ(Resize(3 * kMemory)->memory, 3 * kMemory);
  sim->RunFor(5s);
  EXPECT_TRUE(sim->Await(sim->Put(0, "large", 2 * kMemory, 30s, /*replicas=*/1)).yes);
}

TEST_P(Resizing, ANewHolderThatDrainsAtOnceIsReplaced) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Fill("", 1, 2);
  Program& added = sim->AddNode(kMemory);
  sim->AwaitServing();
  Slow(sim->nodes()[1].id(), node().id(), 100ms);  // So the drain begins during the roll call.
  EXPECT_TRUE(Resize(kSize / 2, [&] {
                Until([&] { return node().node->IsVacating(Latest("0").version); });
                sim->Drain(0, added, 1s, [](const Status&) {});
              }).ok());
  sim->AddNode(kMemory);
  sim->RunFor(20s);
  EXPECT_EQ(WithHolders(2), 1);
}

TEST_P(Resizing, OneWhoseCallerHasGoneStillEndsTheMovesThatItHadBegun) {
  Begin({.nodes = 2, .node_memory = kMemory});
  Fill("", 30, 2);
  sim->AddNode(kMemory);
  sim->AwaitServing();
  Slow(sim->nodes()[1].id(), node().id(), 100ms);  // Each roll call takes that long.
  sim->Resize(0, node(), kMiB, 50s, [](const auto&) {});
  Until([&] { return node().node->stats().replicas < 28; });
  Restart(Client(0));
  const uint64_t replicas = node().node->stats().replicas;
  sim->RunFor(10s);
  EXPECT_EQ(WithHolders(0) + WithHolders(1), 0);
  KNOWN_ISSUE(node().node->stats().replicas == replicas);
}

TEST_P(Resizing, MovesWithinItsOwnDomain) {
  Begin({.nodes = 2, .domains = 1, .replicas = 1, .node_memory = kMemory});
  Fill("", 30, 1);
  const auto report = Resize(kMiB);
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_GT(report->moved.replicas, 0);
  EXPECT_EQ(WithHolders(1), 30);
}

TEST_P(Resizing, InAFullPoolGivesUpSecondCopiesBeforeLastOnes) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  Fill("one ", 15, 1);
  sim->AddNode(21 * kSize + kSize / 2);
  sim->AwaitServing();
  Fill("two ", 20, 2);
  const auto report = Resize(kMemory / 2);
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_GE(report->shed.replicas, 10);
  EXPECT_EQ(WithHolders(0), 0);
}

TEST_P(Resizing, WithNowhereToGoEvictsTheOldestButNoPinnedObject) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  Fill("", 35, 1);
  for (const char* key : {"0", "1"}) EXPECT_CODE(sim->Await(sim->Pin(0, key, 1h)), kOk);
  EXPECT_EQ(Resize(2 * kSize).status().code(), Code::kBusy);
  EXPECT_EQ(WithHolders(0), 0);
  const auto report = Resize(kMemory / 2);
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_EQ(report->evicted.replicas, 15);
  EXPECT_EQ(WithHolders(0), 15);
  for (const char* key : {"0", "1", "34"}) EXPECT_CODE(Read(key), kOk);
  EXPECT_EQ(Read("2").status.miss_reason(), MissReason::kEvicted);
}

TEST_P(Resizing, WhileAViewHoldsItUpMovesWhatIsPutMeanwhile) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  EXPECT_TRUE(sim->Await(sim->Put(0, "viewed", 1000)).yes);
  auto view = node().node->store().Peek(Latest("viewed").version);
  sim->AddNode(kMemory / 8);  // So small that many puts go to the other.
  sim->AwaitServing();
  const auto report = Resize(kSize / 2, [&] {
    sim->RunFor(10s);
    for (int i = 0; i < 40; ++i) {
      EXPECT_TRUE(sim->Await(sim->Put(0, std::to_string(i), 1000)).yes);
      sim->RunFor(200ms);
    }
    view = nullptr;
  });
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_GT(report->moved.replicas, 1);
  EXPECT_EQ(report->evicted.replicas, 0);
}

TEST_P(Resizing, WaitsForAPausedNodeThatHasRoom) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  Fill("", 30, 1);
  Program& other = sim->AddNode(kMemory);
  sim->AwaitServing();
  sim->RunFor(2s);
  sim->Pause(other);
  const auto report = Resize(kMiB, [&] {
    sim->RunFor(10s);
    for (int i = 0; i < 10; ++i) sim->Await(sim->Put(0, "late " + std::to_string(i), kSize, 1s));
    sim->Resume(other);
  });
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_EQ(report->evicted.replicas, 0);
  EXPECT_EQ(WithHolders(1), 30);
}

TEST_P(Resizing, ANodeThatItsOwnersHaveGivenUpOnDropsNothing) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  Fill("", 30, 1);
  Program& other = sim->AddNode(kMemory);
  sim->AwaitServing();
  sim->RunFor(2s);
  CutFromMetas(node());
  Cut(node(), other);
  const auto report = Resize(kMiB, [&] {
    sim->RunFor(30s);
    Heal();
  });
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_EQ(report->evicted.replicas, 0);
  EXPECT_EQ(WithHolders(1), 30);
}

TEST_P(Resizing, ButNotForOneThatHasBeenAwayForAMinute) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  Fill("", 30, 1);
  Program& other = sim->AddNode(kMemory);
  sim->AwaitServing();
  sim->RunFor(2s);
  sim->Pause(other);
  sim->RunFor(50s);
  const auto report = Resize(kMiB);
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_GT(report->evicted.replicas, 0);
}

TEST_P(Resizing, UsesTheRoomOfANodeThatHasJustGrown) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  Fill("", 30, 1);
  Program& other = sim->AddNode(2 * kMiB);
  sim->AwaitServing();
  bool resized = false;
  sim->Resize(0, other, kSize / 2, 50s, [&](const auto& report) { resized = report.ok(); });
  Until([&] { return resized; });
  sim->RunFor(10s);
  sim->Resize(0, other, kMemory, 50s, [&](const auto& report) { resized = !report.ok(); });
  Until([&] { return !resized; });
  const auto report = Resize(kMiB);
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_EQ(WithHolders(1), 30);
}

// No order's answer and no heartbeat has told the owners of that room.
TEST_P(Resizing, AndRoomThatHasJustBeenFreed) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory});
  Fill("", 30, 1);
  Program& other = sim->AddNode(kMemory);
  sim->AwaitServing();
  const Version version = NewVersion("space/filler", {});
  auto filler = other.node->store().Begin("space/filler", version, kMemory);
  ASSERT_TRUE(filler && other.node->store().Grow(version, *filler, kMemory));
  sim->RunFor(10s);
  other.node->store().Withdraw(version, std::exchange(filler, nullptr));
  const auto report = Resize(kMiB);
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_EQ(WithHolders(1), 30);
}

TEST_P(Resizing, SideBySideInAFullPoolEnds) {
  Begin({.nodes = 4, .node_memory = kMemory});
  Fill("", 75, 0);
  sim->RunFor(10s);
  uint64_t moved = 0;
  int ended = 0;
  for (Program& each : sim->nodes()) {
    sim->Resize(0, each, kMemory * 3 / 4, 30s, [&](const Result<ResizeReport>& report) {
      ++ended;
      ASSERT_TRUE(report.ok()) << report.status().ToString();
      moved += report->moved.replicas;
    });
  }
  Until([&] { return ended == 4; });
  EXPECT_LE(moved, 30U);
  EXPECT_EQ(WithHolders(0), 0);
}

TEST_P(Resizing, ItShedsNothingForADriveThatIsNotSound) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory, .drives = 1});
  Program& other = sim->AddNode(2 * kMiB);
  sim->AwaitServing();
  for (Program& each : sim->nodes()) each.media[0].one_write_fails_in = 0;
  Fill("", 30, 2);
  other.media[0].one_write_fails_in = 1;
  Until([&] { return other.node->store().disk()->tier().logs()[0]->resting(); });
  const auto report = Resize(2 * kMiB);
  other.media[0].one_write_fails_in = 0;
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_LE(report->shed.bytes, other.memory);
  EXPECT_GE(report->left_on_disk.replicas, 10);
}

TEST_P(Resizing, UsesTheFreeRoomOfItsDrive) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory / 2, .drives = 1});
  Fill("", 15, 1);
  const auto report = Resize(kMemory / 4);
  ASSERT_TRUE(report.ok()) << report.status().ToString();
  EXPECT_GE(report->left_on_disk.replicas, 5);
  EXPECT_EQ(WithHolders(0), 0);
}

}  // namespace
}  // namespace rangewell::sim
