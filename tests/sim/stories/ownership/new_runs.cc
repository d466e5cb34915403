// A node that starts without its memory is a new run. The one before costs the pool its lease, and little
// else.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using meta::Stats;

class NewRuns : public Story {
 protected:
  // Gives the node that has "k" on its disk. No other has it.
  Program& BeginWithOneCopyOnADisk() {
    Begin({.nodes = 3, .shards = 1, .node_memory = 2 << 20, .drives = 1});
    for (Program& node : sim->nodes()) node.refitted = true, node.media[0].one_write_fails_in = 0;
    Put("k", /*replicas=*/1);
    Program& holder = *Holders("k").at(0);
    for (int i = 0; i < 1000 && holder.node->store().Peek(Latest("k").version); ++i) {
      Put("other " + std::to_string(i), /*replicas=*/1);
      sim->RunFor(100ms);
    }
    sim->RunFor(12s);
    return holder;
  }

  void ChangeAKey() {
    EXPECT_TRUE(Put("changing").yes);
    EXPECT_TRUE(Remove("changing").yes);
  }

  size_t LargestRoster() {
    size_t largest = 0;
    for (const Program& meta : sim->metas()) largest = std::max(largest, meta.meta->id_limit());
    return largest;
  }
};

INSTANTIATE_TEST_SUITE_P(, NewRuns, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(NewRuns, ACrashHoldsUpOnlyTheKeysThatItsNodeHeld) {
  Program& holder = BeginWithOneCopyOnADisk();
  sim->Kill(holder, /*lose_power=*/GetParam() > 2);
  sim->Start(holder);
  for (int i = 0; i < 40; ++i) {
    sim->RunFor(GetParam() * 200us);
    EXPECT_CODE(sim->Await(sim->Stat(0, "never put", 10ms)), kMiss);
  }
  sim->RunFor(4s);
  EXPECT_TRUE(sim->Await(sim->Put(0, "new", 1000, 1s, /*replicas=*/3)).yes);
  EXPECT_TRUE(sim->Await(sim->Remove(0, "new", 1s)).yes);
}

TEST_P(NewRuns, ItsDisksAreServedAtOnce) {
  Program& holder = BeginWithOneCopyOnADisk();
  sim->Kill(holder, /*lose_power=*/GetParam() > 2);
  sim->Start(holder);
  sim->RunFor(300ms);
  for (int i = 0; i < 30; ++i) {
    EXPECT_CODE(Read("k", i % 2), kOk);
    sim->RunFor(500ms);
  }
}

TEST_P(NewRuns, WhatItLostIsRepairedAtOnce) {
  Begin();
  Put("k");
  sim->RunFor(12s);
  Restart(*Holders("k").at(0));
  EXPECT_TRUE(sim->RunUntil([&] { return Holders("k").size() == 2; }, 500ms));
}

// Orders arrive after its farewell has left, and the server is slow to read that.
TEST_P(NewRuns, NothingWaitsForARunThatStoppedWhileOrdersWereOnTheirWay) {
  Begin({.metas = 1, .shards = 1});
  Program& meta = sim->metas()[0];
  for (Program& node : sim->nodes()) {
    sim->RunFor(12s);
    ASSERT_TRUE(Put("k", /*replicas=*/4).yes);
    Slow(meta.id(), node.id(), 20ms);
    Call& remove = sim->Remove(0, "k", 2s);
    sim->RunFor(10ms);
    sim->Pause(meta);
    sim->Stop(node);
    sim->RunFor(100ms);
    sim->Resume(meta);
    EXPECT_CODE(sim->Await(remove), kOk);
    Until([&] { return !node.running(); });
    Heal();
    sim->Start(node);
  }
}

TEST_P(NewRuns, NothingWaitsForARunThatLeftOnlyItsDisks) {
  Program& holder = BeginWithOneCopyOnADisk();
  std::string in_memory;
  do {
    Put(in_memory += "m", /*replicas=*/1);
  } while (Holders(in_memory).at(0) != &holder);
  sim->Stop(holder);
  Until([&] { return !holder.running(); });
  sim->RunFor(GetParam() * 100ms);
  sim->Start(holder);
  sim->RunFor(300ms);
  EXPECT_CODE(Read("k"), kOk);
  EXPECT_CODE(Read(in_memory), kMiss);
  EXPECT_TRUE(sim->Await(sim->Remove(0, "k", 1s)).yes);
  EXPECT_EQ(AbsentRuns("k"), 0);
}

TEST_P(NewRuns, AnUnknownRunCostsTombstonesForTenMinutes) {
  Begin({.shards = 1});
  RestartMetas();
  Restart(sim->nodes()[1]);
  sim->RunFor(9min);
  EXPECT_TRUE(Put("one").yes);
  EXPECT_GT(Total(&Stats::tombstones), 0);

  sim->RunFor(90s);
  const uint64_t before = Total(&Stats::tombstones);
  EXPECT_TRUE(Put("another").yes);
  EXPECT_EQ(Total(&Stats::tombstones), before);
  EXPECT_EQ(AbsentRuns("k"), 0);
}

TEST_P(NewRuns, ADriveOutlastsTheRunThatHadIt) {
  Program& holder = BeginWithOneCopyOnADisk();
  sim->Kill(holder, /*lose_power=*/GetParam() > 2);
  const std::vector<Medium> left_out = std::exchange(holder.media, {});
  sim->Start(holder);
  for (int minute = 0; minute < 13; ++minute) ChangeAKey(), sim->RunFor(1min);
  EXPECT_EQ(AbsentRuns("k"), 0);
  EXPECT_EQ(Owner("k").meta->Describe().drives_left_out_size(), 1);

  sim->Kill(holder);
  holder.media = left_out;
  sim->Start(holder);
  sim->RunFor(2s);
  EXPECT_CODE(Read("k"), kOk);
}

// The earlier run is still absent, and has named the same drive. With even seeds the later one is drained.
TEST_P(NewRuns, ADriveIsNotAwaitedOnceForEachRunThatHadIt) {
  Program& holder = BeginWithOneCopyOnADisk();
  Restart(holder);
  sim->RunFor(20s);
  if (GetParam() % 2 == 0) {
    bool drained = false;
    sim->Drain(0, holder, 1min, [&](const Status& status) { drained = status.ok(); });
    Until([&] { return drained; });
    sim->Stop(holder);
  } else {
    sim->Kill(holder);
    sim->RunFor(20s);
    sim->Start(holder);
  }
  sim->RunFor(11min);
  EXPECT_EQ(Owner("k").meta->Describe().drives_left_out_size(), 0);
}

// Its runs are more than a log keeps of absent nodes.
TEST_P(NewRuns, ACrashLoopFillsNoRosterAndNoLog) {
  Begin({.shards = 2});
  Program& away = PutOnAbsentNode("k");
  Program& crashing = NodeOtherThan(away);
  size_t largest_ledger = 0;
  for (int run = 0; run < 1600; ++run) {
    Restart(crashing);
    sim->RunFor(GetParam() * 400ms);
    size_t bytes = 0;
    for (const auto& [key, value] : sim->ledger().contents().cells) bytes += value.size();
    largest_ledger = std::max(largest_ledger, bytes);
  }
  EXPECT_LT(LargestRoster(), 800);
  EXPECT_LT(largest_ledger, 4 * kMiB);
  std::optional<int> listed;
  Owner("k").meta->DescribeTo({}, [&](const wire::Description& whole) { listed = whole.nodes_size(); });
  ASSERT_TRUE(sim->RunUntil([&] { return listed.has_value(); }, 1s));
  EXPECT_LE(listed, 4);
  sim->Resume(away);
  sim->RunFor(3s);
  EXPECT_CODE(Read("k"), kOk);
}

// Each put and each tick passes over the nodes, and must not pay for runs that are long gone.
TEST_P(NewRuns, NoPassVisitsARunThatHasDeparted) {
  Begin({.shards = 2});
  Program& node = sim->nodes()[1];
  for (int i = 0; i < 40; ++i) {
    sim->Stop(node);
    Until([&] { return !node.running(); });
    sim->Start(node);
    sim->RunFor(300ms);
  }
  sim->RunFor(3min);
  for (const Program& meta : sim->metas()) EXPECT_EQ(meta.meta->nodes().size(), 4);
}

// The standby must not take a node for the one that had its number, or it would lose track of its copies.
TEST_P(NewRuns, DepartedNodesLeaveTheirNumbersToOthers) {
  Begin({.shards = 2});
  Program& node = sim->nodes()[1];
  for (int round = 0; round < 4; ++round) {
    for (int i = 0; i < 10; ++i) {
      sim->Stop(node);
      Until([&] { return !node.running(); });
      sim->Start(node);
      sim->RunFor(1s);
    }
    sim->RunFor(2min);
  }
  EXPECT_LE(LargestRoster(), 4 + 10);

  std::string key;
  do {
    Put(key += "k", /*replicas=*/1);
  } while (Holders(key).at(0) != &node);
  const uint64_t cold = Standby(key).meta->stats().cold_takeovers;
  Program& standby = Standby(key);
  CutFromMetas(node);
  sim->Kill(Owner(key));
  sim->RunFor(4s);
  EXPECT_EQ(standby.meta->stats().cold_takeovers, cold);
  EXPECT_CODE(sim->Await(sim->Stat(1, "never put", 1s)), kMiss);
  EXPECT_CODE(Read(key, 1), kOk);
  EXPECT_CODE(Remove(key), kOk);
  EXPECT_FALSE(node.node->store().leases().CoverAll(node.process->Now()));
}

}  // namespace
}  // namespace rangewell::sim
