// A meta server that is stopped cleanly, or that joins, moves shards without stalling their puts.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

// A handover takes about ten calls to the ledger. Waiting for a renewal or a timeout would take longer than
// this.
constexpr Duration kPause = 120ms;

// Puts a new key every 2 ms for `span`, and returns the longest wait.
Duration LongestPutDuring(Simulation& sim, Duration span, const std::function<void()>& event) {
  std::vector<const Call*> puts;
  for (Duration passed = 0s; passed < span; passed += 2ms, sim.RunFor(2ms)) {
    if (passed == 100ms) event();
    puts.push_back(&sim.Put(puts.size() % 2, "k" + std::to_string(sim.calls().size()), 100));
  }
  Duration longest = 0s;
  for (const Call* put : puts) {
    EXPECT_TRUE(sim.Await(*put).yes) << put->ToString();
    longest = std::max<Duration>(longest, put->end - put->start);
  }
  return longest;
}

}  // namespace

TEST_P(Story, ARestartedMetaServerStallsNoPut) {
  Begin({.metas = 3, .shards = 8});
  Program& meta = Owner("k");
  EXPECT_LT(LongestPutDuring(*sim, 400ms, [&] { sim->Leave(meta); }), kPause);
  EXPECT_FALSE(meta.running());
  EXPECT_LT(LongestPutDuring(*sim, 800ms, [&] { sim->Start(meta); }), kPause);
  EXPECT_EQ(&Owner("k"), &meta);
}

// A recovered pool counts on absent nodes that nobody can name, until an operator forgets them.
TEST_P(Story, NorDoesItWaitForNodesToFindItLongAfterAWipe) {
  Begin({.metas = 3, .shards = 8});
  Put("old");
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(60s);
  int tried = 0;
  for (Program& meta : sim->metas()) {
    sim->Leave(meta);
    Until([&] { return !meta.running(); });
    sim->Start(meta);
    std::string key;
    Until([&] { return sim->OwnerOf(key = std::to_string(++tried)) == &meta; });
    const Call& put = Put(key);
    EXPECT_LT(put.end - put.start, 1s) << put.ToString();
    sim->RunFor(1s);
  }
}

// A known issue.
TEST_P(Story, ButItStillWaitsToLearnWhetherOthersHearAnAbsentNodeWhoseKeysNobodyKnows) {
  Begin({.shards = 8});
  MakeAbsentAndUnknown(sim->nodes()[0]);
  sim->RunFor(30s);
  Program& meta = Owner("k");
  sim->Leave(meta);
  Until([&] { return !meta.running(); });
  sim->Start(meta);
  Until([&] { return sim->OwnerOf("k") == &meta; });
  const Call& put = Put("k");
  KNOWN_ISSUE(put.end - put.start <= 1s);
  EXPECT_LT(put.end - put.start, 4s);
}

TEST_P(Story, AServerThatJoinsJustAfterAnotherHasDiedFailsNoLookup) {
  Begin({.spare_metas = 1, .shards = 16});
  for (int key = 0; key < 32; ++key) Put(std::to_string(key));
  sim->Kill(sim->metas()[0], /*lose_power=*/GetParam() % 2 == 0);
  sim->Start(sim->metas()[2]);
  sim->RunFor(500ms);
  ASSERT_EQ(sim->Map().members_size(), 3);
  for (int key = 0; key < 32; ++key) EXPECT_CODE(Read(std::to_string(key), 1, 250ms), kOk);
}

TEST_P(Story, AServerThatJoinsJustAfterTheOnlyOtherHasLeftDoesNotHalt) {
  Begin();
  Put("k");
  for (Program& meta : sim->metas()) {
    sim->RunFor(3s);
    sim->Leave(meta);
    Until([&] { return !meta.running(); });
  }
  Program& successor = sim->metas()[0];
  sim->Start(successor);
  EXPECT_FALSE(sim->RunUntil([&] { return successor.meta && successor.meta->membership().halted(); }, 5s));
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, PutsThatHaveWaitedForATakeoverAreServedBeforeTheShardMovesBack) {
  Begin({.shards = 1});
  Program& owner = Owner("k");
  sim->RunFor(5s);
  Restart(owner);
  std::vector<const Call*> puts;
  for (int i = 0; i < 8; ++i) puts.push_back(&sim->Put(0, std::to_string(i), 100, 20s));
  Until([&] { return &Owner("k") != &owner; });
  Until([&] { return &Owner("k") == &owner; });
  for (const Call* put : puts) EXPECT_CODE(*put, kOk);
}

// Nodes find it before it has read the ledger, so it must hear each of them again.
TEST_P(Story, NoShardIsHandedToAServerThatCouldNotYetOpenIt) {
  Begin({.shards = 8});
  Program& meta = Owner("k");
  sim->Leave(meta);
  Until([&] { return !meta.running(); });
  sim->RunFor(1s);
  Slow(sim->ledger().place().id, meta.id(), kForever);
  sim->Start(meta);
  sim->RunFor(500ms);
  Heal();
  Until([&] { return sim->OwnerOf("k") == &meta; });
  EXPECT_TRUE(meta.meta->grants().MayAct());
}

}  // namespace rangewell::sim
