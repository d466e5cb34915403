// What an owner may conclude from a node's return, before its inventory has ended or the log has caught up.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Returning : public Story {
 protected:
  // Leaves "k" on one node's disk, with a label, and gives that node.
  Program& BeginWithOneCopyOnDisk() {
    Begin({.nodes = 3, .shards = 1, .node_memory = 2 << 20, .drives = 1});
    for (Program& node : sim->nodes()) node.media[0].one_write_fails_in = 0;
    sim->RunFor(12s);
    Put("k", /*replicas=*/1);
    Program& holder = *Holders("k").at(0);
    for (int i = 0; i < 1000 && holder.node->store().Peek(Latest("k").version); ++i) {
      Put("other " + std::to_string(i), /*replicas=*/1);
      sim->RunFor(100ms);
    }
    sim->RunFor(7s);
    return holder;
  }
};

INSTANTIATE_TEST_SUITE_P(, Returning, testing::Range(1, 13), testing::PrintToStringParamName());

// Another server has heard it throughout, so what it holds has never been a miss.
TEST_P(Returning, AMemberThatTheOwnerHasNeverListedIsAwaitedWhenItStartsFromItsDisk) {
  Program& holder = BeginWithOneCopyOnDisk();
  Program& owner = sim->metas()[0];
  Program& other = sim->metas()[1];
  Cut(holder, owner);
  AddNodeHeardOnlyBy(owner);
  sim->Kill(owner);
  sim->Kill(other);
  sim->Start(owner);
  Until([&] {
    return sim->Map().members_size() == 1 && sim->Map().shards(0).owner() == owner.meta->membership().id();
  });
  Cut(other.id(), owner.id());  // So that it never has a mirror to take over with.
  sim->Start(other);
  sim->RunFor(14s);
  ASSERT_EQ(&Owner("k"), &owner);

  sim->Kill(holder);
  Heal();
  Slow(holder.id(), owner.id(), 300ms);
  sim->Start(holder);
  for (int i = 0; i < 40; ++i) {
    const Call& stat = sim->Await(sim->Stat(1, "k", 100ms));
    EXPECT_NE(stat.status.code(), Code::kMiss) << stat.ToString();
  }
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// The wait for its earlier run then ends while the new one is still listing.
TEST_P(Returning, SoIsOneThatStartsJustBeforeItsEarlierRunLapses) {
  Program& holder = BeginWithOneCopyOnDisk();
  Program& owner = sim->metas()[0];
  Program& other = sim->metas()[1];
  Cut(holder, owner);
  AddNodeHeardOnlyBy(owner);
  sim->Kill(owner);
  sim->Kill(other);
  sim->Start(owner);
  Until([&] {
    return sim->Map().members_size() == 1 && sim->Map().shards(0).owner() == owner.meta->membership().id();
  });
  Cut(other.id(), owner.id());  // So that it never has a mirror to take over with.
  sim->Start(other);
  sim->RunFor(14s);
  ASSERT_EQ(&Owner("k"), &owner);

  sim->Kill(holder);
  Heal();
  Slow(holder.id(), owner.id(), 900ms);
  sim->RunFor(7500ms);
  sim->Start(holder);
  for (int i = 0; i < 60; ++i) {
    const Call& stat = sim->Await(sim->Stat(1, "k", 100ms));
    EXPECT_NE(stat.status.code(), Code::kMiss) << stat.ToString();
  }
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(Returning, AnUnknownRunIsNotAwaitedAgainWithEachStreamOfItsSuccessor) {
  Program& holder = BeginWithOneCopyOnDisk();
  sim->Kill(holder, /*lose_power=*/true);
  RestartMetas();
  sim->RunFor(20s);
  sim->Start(holder);
  sim->RunFor(20s);
  for (Program& meta : sim->metas()) Slow(meta.id(), holder.id(), 500ms);
  for (int round = 0; round < 3; ++round) {
    sim->network().ResetConnections(holder.id(), 100);
    for (int i = 0; i < 40; ++i, sim->RunFor(100ms))
      EXPECT_CODE(sim->Await(sim->Stat(1, "never put", 100ms)), kMiss);
  }
}

// If the tombstone never landed, the version before could come back after this one had been read.
TEST_P(Returning, APreparedReplicaIsNotCommittedAheadOfItsTombstone) {
  Begin({.shards = 1});
  PutOnAbsentNode("k");
  NextLogWrite("k", LedgerService::Mishap::kLate, 900ms);
  const Call& put = sim->Put(0, "k", kSize, 30s);
  UntilDecided("k");
  Program& holder = *NodesWith("k", node::Stage::kPrepared).at(0);
  sim->network().ResetConnections(holder.id(), 100);

  Until(
      [&] { return Head("k").tombstones_size() > 0 || NodesWith("k", node::Stage::kPublished).size() > 1; });
  EXPECT_GT(Head("k").tombstones_size(), 0);
  EXPECT_TRUE(sim->Await(put).yes);
}

}  // namespace
}  // namespace rangewell::sim
