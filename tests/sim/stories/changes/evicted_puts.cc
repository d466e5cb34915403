// Puts whose replicas are all evicted before their writers have had an answer.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class EvictedPut : public Story {
 protected:
  static constexpr size_t kOverHalf = 2'500'000;  // Of a node.

  const Call& PutUntilDecided() {
    Begin({.nodes = 2, .node_memory = 4 << 20});
    const Call& put = sim->Put(0, "k", kOverHalf, 30s);
    UntilDecided("k");
    return put;
  }

  // Its key has another owner than "k".
  const Call& PutRival() {
    std::string key;
    do key = "rival" + std::to_string(++rivals_);
    while (&Owner(key) == &Owner("k"));
    return sim->Put(1, key, kOverHalf, 30s);
  }

  void Evict() {
    Until([&] { return NodesWith("k", node::Stage::kPublished).size() == 2; });
    EXPECT_TRUE(sim->Await(PutRival()).yes);
    EXPECT_TRUE(Holders("k").empty());
  }

  // The holders' answers are held up until Heal.
  const Call& EvictDuringCommit() {
    const Call& put = PutUntilDecided();
    for (const Program& node : sim->nodes()) Slow(node.id(), Owner("k").id(), kForever);
    sim->RunFor(100ms);
    Evict();
    EXPECT_FALSE(put.ended());
    return put;
  }

  // Its writer is paused, and has yet to hear that it must make the replicas good.
  const Call& EvictAndPauseTheWriter() {
    const Call& put = EvictDuringCommit();
    sim->Pause(Client(0));
    Heal();
    sim->RunFor(1s);
    return put;
  }

  // The standby takes over, and the old owner comes back as the next standby, or to take the shard again.
  void ChangeOwner(bool by_crash) {
    Program& owner = Owner("k");
    by_crash ? sim->Kill(owner) : sim->Leave(owner);
    Until([&] { return !owner.running() && sim->Map().members_size() == 1; });
    sim->RunFor(1s);
    sim->Start(owner);
    sim->RunFor(4s);
  }

  int rivals_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, EvictedPut, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(EvictedPut, IsMadeGoodAfterASlowCommit) {
  const Call& put = EvictDuringCommit();
  Heal();
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(sim->truth().TenuresOf("k").size(), 1u);
  EXPECT_EQ(Holders("k").size(), 2u);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(EvictedPut, IsMadeGoodThoughItsShardChangesHands) {
  const Call& put = EvictAndPauseTheWriter();
  ChangeOwner(/*by_crash=*/GetParam() % 2 == 0);
  sim->Resume(Client(0));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(sim->truth().TenuresOf("k").size(), 1U);
  EXPECT_EQ(Holders("k").size(), 2U);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(EvictedPut, IsMadeGoodThoughItsOwnerLeavesAsItAnswers) {
  const Call& put = EvictDuringCommit();
  sim->Pause(Client(0));
  Heal();
  ChangeOwner(/*by_crash=*/false);
  sim->Resume(Client(0));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
}

TEST_P(EvictedPut, IsMadeGoodThoughItIsEvictedAgainAndItsShardChangesHands) {
  const Call& put = EvictDuringCommit();
  Heal();
  Until([&] { return !Holders("k").empty(); });
  sim->Pause(Client(0));
  sim->RunFor(100ms);
  if (GetParam() % 2 == 0) Evict();
  ChangeOwner(/*by_crash=*/false);
  if (GetParam() % 2 == 1) Evict();
  sim->RunFor(1s);
  sim->Resume(Client(0));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
}

TEST_P(EvictedPut, DoesNotUndoARemoveOrAClearUnderEitherOwner) {
  const Call& put = EvictAndPauseTheWriter();
  const bool under_the_first = GetParam() > 4;
  if (!under_the_first) ChangeOwner(/*by_crash=*/true);
  EXPECT_CODE(sim->Await(GetParam() % 2 == 0 ? sim->Remove(1, "k") : sim->Clear(1)), kOk);
  if (under_the_first) ChangeOwner(/*by_crash=*/true);
  sim->Resume(Client(0));
  EXPECT_CODE(sim->Await(put), kUnavailable);
  EXPECT_CODE(Read("k", 1), kMiss);
}

// A known issue. To an owner without a mirror it looks as if it had been read and removed.
TEST_P(EvictedPut, StillGivesUpIfItsOwnerAndItsStandbyBothFail) {
  const Call& put = EvictDuringCommit();
  RestartMetas();
  Heal();
  KNOWN_ISSUE(sim->Await(put).ok());
  EXPECT_TRUE(put.ok() || put.status.code() == Code::kUnavailable) << put.ToString();
}

TEST_P(EvictedPut, WaitsForRoomThatAnotherPutHolds) {
  const Call& put = EvictDuringCommit();
  PutRival();
  Until([&] { return NodesWith("rival" + std::to_string(rivals_), node::Stage::kSealed).size() == 2; });
  sim->Pause(Client(1));
  Heal();
  sim->RunFor(5s);
  sim->Resume(Client(1));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
}

TEST_P(EvictedPut, DoesNotUndoARemoveOrAClear) {
  const Call& put = EvictDuringCommit();
  sim->Pause(Client(0));
  Heal();
  EXPECT_CODE(sim->Await(GetParam() % 2 == 0 ? sim->Remove(1, "k") : sim->Clear(1)), kOk);
  sim->Resume(Client(0));
  EXPECT_CODE(sim->Await(put), kUnavailable);
  EXPECT_CODE(Read("k", 1), kMiss);
}

TEST_P(EvictedPut, SucceedsIfOnlyItsAnswerWasLost) {
  const Call& put = PutUntilDecided();
  Cut(Client(0).id());
  sim->network().ResetConnections(Client(0).id(), 100);
  Evict();
  sim->RunFor(1s);
  Heal();
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_CODE(Read("k", 1), kMiss);
}

}  // namespace
}  // namespace rangewell::sim
