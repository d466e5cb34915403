#include "stories/story.h"

namespace rangewell::sim {
namespace {

uint64_t BytesHeld(Simulation& sim) {
  uint64_t bytes = 0;
  for (const Program& node : sim.nodes())
    bytes += node.running() && !node.paused() ? node.node->stats().object_bytes : 0;
  return bytes;
}

Status SetQuota(Simulation& sim, int client, std::optional<uint64_t> bytes, Duration timeout = 30s) {
  std::optional<Status> outcome;
  Program& caller = sim.clients()[client];
  caller.process->After(0s, [&] {
    caller.client->SetQuotaAsync(kNamespace, bytes, timeout,
                                 [&](Status status) { outcome = std::move(status); });
  });
  while (!outcome) sim.RunFor(1ms);
  return *outcome;
}

// The namespace's objects take exactly its quota, so one replica that is counted twice costs it another.
class AtItsQuota : public Story {
 protected:
  static constexpr int kObjects = 24;
  static constexpr uint64_t kQuota = 2 * kSize * kObjects;

  void SetUp() override {
    Begin({.nodes = 5});
    ASSERT_TRUE(SetQuota(*sim, 0, kQuota).ok());
    Fill("");
    first = Holders("0").at(0), second = Holders("0").at(1);
  }

  void Fill(const std::string& prefix) {
    for (int i = 0; i < kObjects; ++i, sim->RunFor(100ms)) EXPECT_CODE(Put(prefix + std::to_string(i)), kOk);
    sim->RunFor(3s);
  }

  void PauseFor(Program& node, Duration span) {
    sim->Pause(node);
    sim->RunFor(span);
    sim->Resume(node);
  }

  // The server that adds up what the nodes hold, or the other.
  Program& Meta(bool enforcer) {
    const wire::PoolMap map = sim->Map();
    const uint64_t owner =
        map.shards(static_cast<int>(ShardOf(StableHash(kNamespace), map.shards_size()))).owner();
    const auto member = std::ranges::find(map.members(), owner, &wire::Member::id);
    return sim->metas()[(member->address() == sim->metas()[0].address) == enforcer ? 0 : 1];
  }

  void ExpectNothingEvicted() {
    sim->RunFor(15s);
    for (const Program& node : sim->nodes()) EXPECT_EQ(node.node->stats().evictions, 0U);
    for (int i = 0; i < kObjects; ++i) EXPECT_GE(Holders(std::to_string(i)).size(), 2U) << i;
  }

  Program *first = nullptr, *second = nullptr;  // The holders of the oldest object.
};

INSTANTIATE_TEST_SUITE_P(, AtItsQuota, testing::Range(1, 9), testing::PrintToStringParamName());

}  // namespace

TEST_P(Story, AQuotaKeepsTheNewestObjectsThroughFaults) {
  Begin({.nodes = 6});
  constexpr uint64_t kQuota = 8 * kSize;
  ASSERT_TRUE(SetQuota(*sim, 0, kQuota).ok());
  int next = 0;
  const auto flood = [&] {
    for (int i = 0; i < 12; ++i, sim->RunFor(100ms)) EXPECT_CODE(Put(std::to_string(next++)), kOk);
    sim->RunFor(3s);
    EXPECT_EQ(BytesHeld(*sim), kQuota);
    for (int i = 1; i <= 4; ++i) EXPECT_CODE(Read(std::to_string(next - i)), kOk);
  };
  flood();
  for (Program& meta : sim->metas()) {
    sim->Kill(meta);
    flood();
    sim->Start(meta);
    sim->RunFor(5s);
  }
  sim->Pause(*Holders(std::to_string(next - 4))[0]);
  flood();
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->ReplaceLedger({});
  sim->RunFor(30s);
  flood();
}

TEST_P(Story, AQuotaThatWasHeldUpDoesNotUndoALaterOne) {
  Begin();
  for (int i = 0; i < 5; ++i) Put(std::to_string(i));
  ASSERT_TRUE(SetQuota(*sim, 1, 100 * kSize).ok());
  // Its question gets through, and the answer is held until the way there has been cut.
  for (const Program& meta : sim->metas()) Slow(meta.id(), Client(1).id(), kForever);
  Client(0).process->After(20ms, [&] {
    Heal();
    for (const Program& meta : sim->metas()) Slow(Client(1).id(), meta.id(), kForever);
  });
  EXPECT_EQ(SetQuota(*sim, 1, 2 * kSize, 350ms).code(), Code::kTimeout);
  ASSERT_TRUE(SetQuota(*sim, 0, std::nullopt).ok());
  Heal();
  sim->RunFor(5s);
  EXPECT_EQ(BytesHeld(*sim), 10 * kSize);
}

TEST_P(Story, ADrainCostsANamespaceAtItsQuotaNothing) {
  Begin();
  ASSERT_TRUE(SetQuota(*sim, 0, 20 * kSize).ok());
  for (int i = 0; i < 10; ++i) Put(std::to_string(i));
  bool drained = false;
  sim->Drain(1, *Holders("0")[0], 30s, [&](const Status& status) { drained = status.ok(); });
  Until([&] { return drained; });
  sim->RunFor(3s);
  EXPECT_EQ(BytesHeld(*sim), 20 * kSize);
}

// On even seeds its leases are still running.
TEST_P(AtItsQuota, ANodeThatReturnsAfterItsReplicasWereRebuiltCostsNothing) {
  PauseFor(*first, GetParam() % 2 == 0 ? 8s : 16s);
  ExpectNothingEvicted();
  EXPECT_GT(Total(&meta::Stats::repairs), 0U);
}

TEST_P(AtItsQuota, NorDoesOneThatRestartsLateWithItsMemory) {
  sim->StopToRestart(*first);
  sim->RunFor(70s);
  sim->Resume(*first);
  ExpectNothingEvicted();
}

TEST_P(AtItsQuota, NorDoesOneThatOnlyOneServerHasLost) {
  Cut(*first, sim->metas()[GetParam() % 2]);
  sim->RunFor(20s);
  Heal();
  ExpectNothingEvicted();
}

TEST_P(AtItsQuota, NorDoesADrainThatIsCancelled) {
  for (const Program& node : sim->nodes()) {
    if (&node != first) Cut(*first, node);  // So it cannot ask whether it may drop what has been copied.
  }
  sim->Drain(1, *first, 5s, [](const Status&) {});
  sim->RunFor(3s);
  EXPECT_GT(BytesHeld(*sim), kQuota);
  sim->CancelDrain(0, *first, 5s);
  sim->RunFor(5s);
  Heal();
  ExpectNothingEvicted();
}

TEST_P(AtItsQuota, NorDoesASurplusCopyThatTakesAnothersPlace) {
  PauseFor(*first, 16s);
  sim->RunFor(5s);
  for (Program& meta : sim->metas()) {
    Cut(*second, meta);
    sim->RunFor(3500ms);
    Heal();
    sim->RunFor(5s);
    Restart(meta);
    sim->RunFor(15s);
  }
  PauseFor(*second, 16s);
  sim->RunFor(5s);
  sim->Drain(1, *first, 10s, [](const Status&) {});
  ExpectNothingEvicted();
}

TEST_P(AtItsQuota, NorDoesADrainThatTheEnforcerHearsOfLast) {
  PauseFor(*first, 16s);
  sim->RunFor(5s);
  sim->Drain(1, *second, 10s, [](const Status&) {});
  Slow(second->id(), Meta(/*enforcer=*/true).id(), GetParam() % 2 == 0 ? 50ms : 700ms);
  ExpectNothingEvicted();
  EXPECT_EQ(second->node->stats().object_bytes, 0U);
}

TEST_P(AtItsQuota, NorDoesADrainThatEndsBeforeItsNodeHearsThatItWasReplaced) {
  PauseFor(*first, 16s);
  sim->RunFor(5s);
  sim->Drain(1, *second, 300ms, [](const Status&) {});
  Until([&] { return second->node->stats().draining; });
  Slow(Meta(/*enforcer=*/false).id(), second->id(), 1800ms);
  sim->RunFor(300ms);
  sim->CancelDrain(0, *second, 5s);
  sim->RunFor(2s);
  Heal();
  ExpectNothingEvicted();
  EXPECT_FALSE(second->node->stats().draining);
}

TEST_P(AtItsQuota, NorDoesAMemberThatReportsLaterThanItsSuccessor) {
  PauseFor(*first, 16s);
  sim->RunFor(5s);
  Slow(second->id(), Meta(/*enforcer=*/true).id(), 700ms);
  sim->network().firewalled = {second->address};
  sim->RunFor(20s);
  sim->network().firewalled = {};
  ExpectNothingEvicted();
}

TEST_P(AtItsQuota, NorDoesAPutThatIsReportedBeforeTheRemoveThatMadeRoom) {
  Slow(first->id(), Meta(/*enforcer=*/true).id(), GetParam() % 2 == 0 ? 50ms : 700ms);
  for (int i = kObjects - 1; i > 0; --i) {
    EXPECT_CODE(Remove(std::to_string(i)), kOk);
    EXPECT_CODE(Put(std::to_string(i)), kOk);
  }
  ExpectNothingEvicted();
}

TEST_P(AtItsQuota, ItIsStillEnforcedIfEveryNodeIsSlowToAnswer) {
  for (const Program& node : sim->nodes()) Slow(node.id(), Meta(/*enforcer=*/true).id(), 200ms);
  Fill("new");
  sim->RunFor(3s);
  EXPECT_LE(BytesHeld(*sim), kQuota);
}

TEST_P(AtItsQuota, ItIsBackWithinASecondOfItsLastPut) {
  for (int i = 0; i < kObjects; ++i) EXPECT_CODE(Put("new" + std::to_string(i)), kOk);
  if (GetParam() % 2 == 0) sim->Pause(*first);
  sim->RunFor(1s);
  EXPECT_LE(BytesHeld(*sim), kQuota);
}

TEST_P(AtItsQuota, SurplusCopiesGoWithTheirObjects) {
  PauseFor(*first, 16s);
  sim->RunFor(5s);
  sim->StopToRestart(*second);
  sim->RunFor(1s);
  sim->Resume(*second);
  sim->RunFor(5s);
  Fill("new");
  EXPECT_EQ(BytesHeld(*sim), kQuota);
  for (int i = 0; i < kObjects; ++i) EXPECT_CODE(Read("new" + std::to_string(i)), kOk);
}

}  // namespace rangewell::sim
