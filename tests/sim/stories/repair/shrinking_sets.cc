// A replica set shrinks only for an eviction, even if a node has lost more replicas than it can name.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class ManyLosses : public Story {
 protected:
  static constexpr size_t kMany = node::Store::kFailuresRemembered + 100;

  // Two nodes have every object. The first has `versions` only on its disk.
  void BeginWithTwoHolders() {
    Begin({.nodes = 1, .metas = 1, .shedding = false, .shards = 2, .node_memory = 4 << 20, .drives = 1});
    first().media[0].one_write_fails_in = 0;
    sim->AddNode();
    sim->RunFor(3s);
    tenant = &sim->StartTenant("many", nullptr);
    sim->RunFor(1s);
    for (size_t i = 0; i < 3 * kMany && OnlyOnDisk().size() < kMany; i += 50) PutFifty(i);
    versions = OnlyOnDisk();
    ASSERT_GE(versions.size(), kMany);
    sim->RunFor(7s);  // For the label.
  }

  void TearDown() override {
    bool cleared = false;
    tenant->client->ClearAsync({}, [&](const auto&) { cleared = true; });
    Until([&] { return cleared; });
    sim->Kill(*tenant);
    Story::TearDown();
  }

  size_t CountOn(const Program& node) const {
    return std::ranges::count_if(versions, [&](const Version& version) { return node.Holds(version); });
  }

  Program& first() { return sim->nodes()[0]; }
  Program& second() { return sim->nodes()[1]; }

  Program* tenant = nullptr;  // The checks would take minutes to follow so many objects.
  std::vector<Version> versions;

 private:
  void PutFifty(size_t from) {
    for (size_t i = from; i < from + 50; ++i) {
      bool ended = false;
      tenant->client->PutAsync(std::to_string(i), {std::as_bytes(std::span(data_))}, {},
                               [&](const auto&) { ended = true; });
      Until([&] { return ended; });
      sim->RunFor(5ms);
    }
  }

  std::vector<Version> OnlyOnDisk() {
    std::vector<Version> found;
    for (const node::Holding& holding : first().node->store().List()) {
      if (!first().node->store().Peek(holding.version)) found.push_back(holding.version);
    }
    return found;
  }

  const std::string data_ = std::string(4096, 'x');
};

INSTANTIATE_TEST_SUITE_P(, ManyLosses, testing::Range(1, 3), testing::PrintToStringParamName());

// With the second seed, the node also restarts with its memory.
TEST_P(ManyLosses, AreAllMadeGoodByTheNextOwner) {
  BeginWithTwoHolders();
  sim->Kill(sim->metas()[0]);
  for (const Version& version : versions) first().node->store().ReportDamage(version);
  if (GetParam() == 2) sim->StopToRestart(first());
  sim->RunFor(1s);
  sim->Resume(first());
  const Program& third = sim->AddNode();
  sim->Start(sim->metas()[0]);
  sim->RunFor(40s);
  EXPECT_EQ(CountOn(first()) + CountOn(third), versions.size());
}

TEST_P(ManyLosses, AreAllMadeGoodIfTheyComeJustBeforeAnInventory) {
  BeginWithTwoHolders();
  RestartMetas(1s);
  const Program& third = sim->AddNode();
  Until([&] { return first().node->traffic().unattached_shards == 0; });
  for (const Version& version : versions) first().node->store().ReportDamage(version);
  sim->RunFor(40s);
  EXPECT_EQ(CountOn(first()) + CountOn(third), versions.size());
}

// The owner meanwhile knows of no replica, and so forgets the object.
TEST_P(ManyLosses, NorIsOneForgottenUntilADiskBringsTheOtherReplicaBack) {
  BeginWithTwoHolders();
  Program& third = sim->AddNode();
  sim->RunFor(2s);
  const std::vector<Medium> before = first().media;
  sim->Drain(0, first(), 60s, [](const Status&) {});
  Until([&] { return first().node->stats().replicas == 0; });
  sim->RunFor(100ms);
  sim->Kill(first());
  first().media = before;
  third.node->store().ReportDamage(versions[0]);
  sim->network().ResetConnections(second().id(), 100);  // So that only an inventory tells of it.
  second().node->store().ReportDamage(versions[0]);
  sim->RunFor(3s);
  sim->Start(first());
  sim->RunFor(20s);
  EXPECT_TRUE(first().Holds(versions[0]));
  EXPECT_TRUE(second().Holds(versions[0]) || third.Holds(versions[0]));
}

// The disk still names the drained node. With the second seed, that drain has been cancelled.
TEST_P(ManyLosses, OfADrainAreNoEvictionsToADiskWithOldSets) {
  BeginWithTwoHolders();
  Program& third = sim->AddNode();
  sim->Drain(0, second(), 60s, [](const Status&) {});
  Until([&] { return second().node->stats().replicas == 0; });
  if (GetParam() == 2) sim->CancelDrains();
  sim->RunFor(7s);
  sim->Kill(sim->metas()[0]);
  sim->StopToRestart(first());
  Restart(third);
  sim->RunFor(1s);
  sim->Resume(first());
  sim->Start(sim->metas()[0]);
  sim->RunFor(40s);
  EXPECT_EQ(CountOn(second()) + CountOn(third), versions.size());
}

}  // namespace
}  // namespace rangewell::sim
