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

// Most of the namespace is on drives, where it does not count.
class QuotaWithDisks : public Story {
 protected:
  static constexpr uint64_t kMemory = 4 << 20;

  void Begin(PoolShape shape) {
    Story::Begin(shape);
    sim->on_replica = [this, check = sim->on_replica](Program& node, const node::ReplicaEvent& event) {
      evictions += event.kind == node::ReplicaEvent::kEvicted ? 1 : 0;
      check(node, event);
    };
  }

  void Fill(int objects) {
    for (Program& node : sim->nodes()) {
      for (Medium& medium : node.media) medium.one_write_fails_in = 0;
    }
    for (int i = 0; i < objects; ++i, sim->RunFor(100ms)) EXPECT_CODE(Put(std::to_string(i)), kOk);
    sim->RunFor(3s);
  }

  void LowerQuota(uint64_t bytes) {
    ASSERT_TRUE(SetQuota(*sim, 0, bytes).ok());
    sim->RunFor(3s);
    EXPECT_LE(BytesCounted(), bytes);
    evictions = 0;
  }

  uint64_t BytesCounted() {
    uint64_t bytes = 0;
    for (const Program& node : sim->nodes()) {
      if (!node.running()) continue;
      for (const NamespaceStatus& status : node.node->store().ListNamespaces()) bytes += status.memory_bytes;
    }
    return bytes;
  }

  Program& AddNode(size_t drives) {
    Program& added = sim->AddNode();
    sim->Kill(added);
    added.refitted = true;
    added.media.assign(drives, {});
    for (Medium& medium : added.media) medium.one_write_fails_in = 0;
    sim->Start(added);
    sim->AwaitServing();
    return added;
  }

  void Drain(Program& node) {
    bool drained = false;
    sim->Drain(1, node, 30s, [&](const Status& status) { drained = status.ok(); });
    Until([&] { return drained; });
  }

  void RestartWithMemory(Program& node) {
    sim->StopToRestart(node);
    sim->RunFor(2s);
    sim->Resume(node);
    sim->RunFor(5s);
  }

  void ExpectNoMoreEvictions(uint64_t quota) {
    sim->RunFor(5s);
    EXPECT_EQ(evictions, 0U);
    EXPECT_LE(BytesCounted(), quota);
  }

  uint64_t evictions = 0;  // Since the quota was last lowered.
};

INSTANTIATE_TEST_SUITE_P(, QuotaWithDisks, testing::Range(1, 9), testing::PrintToStringParamName());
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
  sim->RunFor(2s);
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(30s);
  flood();
}

TEST_P(Story, NodesThatMissedAQuotaDoNotOutvoteOneThatHeardOfIt) {
  Begin();
  Program &stale = sim->metas()[0], &informed = sim->metas()[1], &witness = sim->nodes()[0];
  ASSERT_TRUE(SetQuota(*sim, 0, 2 * kSize).ok());
  sim->RunFor(2s);
  Cut(stale.id());
  sim->RunFor(5s);
  for (const Program& node : sim->nodes()) {
    if (&node != &witness) Cut(node.id());
  }
  ASSERT_TRUE(SetQuota(*sim, 0, 20 * kSize).ok());
  sim->RunFor(2500ms);
  sim->Kill(informed, /*lose_power=*/true);
  sim->network().ResetConnections(informed.id(), 100);
  sim->ReplaceLedger({});
  Heal();
  RecoverAndKeep();
  sim->Pause(witness);
  sim->RunFor(30s);
  for (int i = 0; i < 5; ++i) EXPECT_CODE(Put(std::to_string(i)), kOk);
  sim->RunFor(3s);
  EXPECT_EQ(BytesHeld(*sim), 10 * kSize);

  sim->Resume(witness);
  Until([&] { return meta::QuotaOf(sim->Map(), kNamespace) == 20 * kSize; });
}

// The nodes restart with their memory. On even seeds the dead server is started again, and knows nothing.
TEST_P(Story, AnOutdatedQuotaDoesNotReturnThoughOnlyTheNodesKnowBetter) {
  Begin();
  Program &stale = sim->metas()[0], &informed = sim->metas()[1];
  ASSERT_TRUE(SetQuota(*sim, 0, 2 * kSize).ok());
  sim->RunFor(2s);
  Cut(stale.id());
  sim->RunFor(5s);
  const std::optional<uint64_t> quota = GetParam() <= 4 ? std::optional(20 * kSize) : std::nullopt;
  ASSERT_TRUE(SetQuota(*sim, 0, quota).ok());
  for (int i = 0; i < 5; ++i) EXPECT_CODE(Put(std::to_string(i)), kOk);
  for (Program& node : sim->nodes()) sim->StopToRestart(node);
  sim->Kill(informed);
  sim->ReplaceLedger({});
  Heal();
  if (GetParam() % 2 == 0) sim->Start(informed);
  sim->RunFor(GetParam() == 4 ? 30s : 2s);
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->RunFor(5s);
  Recover();
  sim->RunFor(40s);
  EXPECT_EQ(meta::QuotaOf(sim->Map(), kNamespace), quota.value_or(0));
  EXPECT_EQ(BytesHeld(*sim), 10 * kSize);
}

// An assumption: to the pool, this looks as if the quota had never been lifted.
TEST_P(Story, ButOneStillReturnsIfAllThatKnewBetterAreGone) {
  Begin();
  ASSERT_TRUE(SetQuota(*sim, 0, 20 * kSize).ok());
  sim->RunFor(2s);
  Cut(sim->metas()[0].id());
  sim->RunFor(5s);
  ASSERT_TRUE(SetQuota(*sim, 0, std::nullopt).ok());
  sim->ReplaceLedger({});
  Restart(sim->metas()[1]);
  for (Program& node : sim->nodes()) Restart(node);
  Heal();
  sim->RunFor(5s);
  Recover();
  sim->RunFor(40s);
  EXPECT_EQ(meta::QuotaOf(sim->Map(), kNamespace), 20 * kSize);
}

TEST_P(Story, ARestoreUndoesNoQuota) {
  Begin();
  ASSERT_TRUE(SetQuota(*sim, 0, 20 * kSize).ok());
  const LedgerService::Contents backup = sim->ledger().contents();
  ASSERT_TRUE(SetQuota(*sim, 0, 2 * kSize).ok());
  sim->RunFor(2s);
  for (const LedgerService::Contents& contents : {backup, {}}) {
    sim->ReplaceLedger(contents);
    Recover();
    sim->RunFor(30s);
    EXPECT_EQ(meta::QuotaOf(sim->Map(), kNamespace), 2 * kSize);
  }
}

// No log has had an entry since, and no server remembers anything.
TEST_P(Story, NorDoesASnapshotOfTheLedgerAndEveryServer) {
  Begin();
  ASSERT_TRUE(SetQuota(*sim, 0, 2 * kSize).ok());
  sim->RunFor(3s);
  const LedgerService::Contents snapshot = sim->ledger().contents();
  ASSERT_TRUE(SetQuota(*sim, 0, std::nullopt).ok());
  for (int i = 0; i < 5; ++i) EXPECT_CODE(Put(std::to_string(i)), kOk);
  sim->RunFor(2s);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->ReplaceLedger(snapshot);
  RestartMetas();
  Recover();
  sim->RunFor(30s);
  EXPECT_EQ(meta::QuotaOf(sim->Map(), kNamespace), 0U);
  EXPECT_EQ(BytesHeld(*sim), 10 * kSize);
}

TEST_P(Story, EveryServerKnowsAQuotaByTheTimeThatItIsAcknowledged) {
  Begin({.metas = 3});
  for (uint64_t quota = 12 * kSize; quota > 0; quota -= kSize) {
    ASSERT_TRUE(SetQuota(*sim, 0, quota, 200ms).ok());
    for (const Program& meta : sim->metas())
      EXPECT_EQ(meta::QuotaOf(meta.meta->membership().map(), kNamespace), quota);
  }
  sim->Pause(sim->metas()[GetParam() % 3]);
  EXPECT_TRUE(SetQuota(*sim, 0, kSize / 2, 5s).ok());
  EXPECT_TRUE(SetQuota(*sim, 0, std::nullopt).ok());
}

TEST_P(Story, NoPutIsRefusedForAQuotaThatHasJustBeenLifted) {
  Begin();
  for (int i = 0; i < 12; ++i) {
    ASSERT_TRUE(SetQuota(*sim, 0, kSize).ok());
    sim->RunFor(1s);
    ASSERT_TRUE(SetQuota(*sim, 0, std::nullopt).ok());
    ASSERT_TRUE(Put(std::to_string(i)).ok());
  }
}

TEST_P(Story, NothingIsEvictedForAnObjectThatCanNeverFitItsQuota) {
  Begin();
  for (int i = 0; i < 3; ++i) EXPECT_CODE(Put(std::to_string(i)), kOk);
  sim->Await(sim->Put(0, "large", 4 * kSize));
  ASSERT_TRUE(SetQuota(*sim, 0, 6 * kSize).ok());
  sim->RunFor(3s);
  EXPECT_EQ(BytesHeld(*sim), 6 * kSize);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(Holders(std::to_string(i)).size(), 2U);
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

// Only its owner is slow to reach the first member that is replaced, so that one goes on counting.
TEST_P(AtItsQuota, NorDoesASecondChangeOfHoldersWhileTheFirstIsOnItsWay) {
  PauseFor(*first, 16s);
  sim->RunFor(5s);
  Program& owner = Meta(/*enforcer=*/false);
  Slow(owner.id(), second->id(), 1500ms);
  sim->network().firewalled = {second->address};
  // The other member is told at once, and then loses its replica.
  std::map<Version, ReplicaSet> sets;
  for (int step = 0; step < 1000; ++step, sim->RunFor(20ms)) {
    for (Program& node : sim->nodes()) {
      if (&node == first || &node == second) continue;
      for (const node::Holding& holding : node.node->store().List()) {
        const Version& version = holding.version;
        if (holding.stage != node::Stage::kPublished || !first->Holds(version) || !second->Holds(version))
          continue;
        ReplicaSet& known = sets.try_emplace(version, holding.replica_set).first->second;
        if (known.empty() || known == holding.replica_set) continue;
        known.clear();
        sim->on_damage(node, version);
        node.node->store().ReportDamage(version);
      }
    }
  }
  sim->network().firewalled = {};
  Heal();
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

// On odd seeds the new node has no drive, so what does not fit within the quota stays in its memory.
TEST_P(QuotaWithDisks, ADrainEvictsNothingAndNorDoesARestartAfterIt) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory, .drives = 1});
  Fill(50);
  LowerQuota(kMemory);
  const bool has_drive = GetParam() % 2 == 0;
  Program& added = AddNode(has_drive ? 1 : 0);
  Drain(sim->nodes()[0]);
  ExpectNoMoreEvictions(kMemory);
  EXPECT_EQ(added.node->stats().replicas, 50U);
  const bool within_quota = added.node->stats().used < kMemory + kSize;
  if (has_drive) {
    EXPECT_TRUE(within_quota);
  } else {
    KNOWN_ISSUE(within_quota);
  }
  RestartWithMemory(added);
  ExpectNoMoreEvictions(kMemory);
}

TEST_P(QuotaWithDisks, NorDoRepairs) {
  Begin({.nodes = 3, .shedding = false, .node_memory = kMemory, .drives = 1});
  Fill(60);
  LowerQuota(kMemory);
  sim->Kill(sim->nodes()[0]);
  sim->RunFor(20s);
  EXPECT_GT(Total(&meta::Stats::repairs), 10U);
  ExpectNoMoreEvictions(kMemory);
}

TEST_P(QuotaWithDisks, NorDoSurplusCopiesThatTakeThePlacesOfReplicasOnADisk) {
  Begin({.nodes = 3, .shedding = false, .node_memory = kMemory, .drives = 1});
  Fill(60);
  sim->Pause(sim->nodes()[0]);
  sim->RunFor(25s);
  sim->Resume(sim->nodes()[0]);
  sim->RunFor(10s);
  LowerQuota(kMemory / 2);
  Drain(sim->nodes()[1]);
  ExpectNoMoreEvictions(kMemory / 2);
}

// On odd seeds the copies go to a node that has not heard of one either.
TEST_P(QuotaWithDisks, NorDoRepairsThoughNoRunningServerHasHeardOfADisk) {
  Begin({.nodes = 2, .shedding = false, .node_memory = kMemory, .drives = 1});
  Fill(20);
  AddNode(0);
  LowerQuota(40 * kSize);
  Drain(sim->nodes()[1]);
  sim->Kill(sim->nodes()[1]);
  for (int i = 0; i < 2; ++i) EXPECT_CODE(Put("new" + std::to_string(i)), kOk);
  sim->RunFor(3s);
  Program& added = sim->AddNode();
  sim->Kill(added);
  added.refitted = true;
  added.media.clear();
  sim->Start(added);
  sim->RunFor(3s);
  sim->Kill(sim->nodes()[0]);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  if (GetParam() % 2 == 1) sim->Kill(added), sim->Start(added);
  for (Program& meta : sim->metas()) sim->Start(meta);
  sim->RunFor(60s);
  const std::vector<node::Holding> copies = added.node->store().List();
  EXPECT_FALSE(copies.empty());
  for (const node::Holding& copy : copies) EXPECT_NE(copy.charge, node::Charge::kFull);
  ExpectNoMoreEvictions(40 * kSize);
}

TEST_P(QuotaWithDisks, NorDoReadsThatBringObjectsBackToMemory) {
  Begin({.nodes = 2, .replicas = 1, .node_memory = kMemory, .drives = 1});
  Fill(80);
  LowerQuota(kMemory);
  for (int i = 0; i < 4 * 20; ++i, sim->RunFor(50ms)) EXPECT_CODE(Read(std::to_string(i / 4)), kOk);
  EXPECT_GT(sim->nodes()[0].node->stats().promotions + sim->nodes()[1].node->stats().promotions, 10U);
  ExpectNoMoreEvictions(kMemory);
}

TEST_P(QuotaWithDisks, APutAfterADrainEvictsNoMoreThanItAddsButALowerQuotaDoes) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory, .drives = 1});
  Fill(50);
  LowerQuota(kMemory);
  AddNode(0);
  Drain(sim->nodes()[0]);
  sim->RunFor(3s);
  for (int i = 0; i < 40; ++i) {
    EXPECT_CODE(Put("new" + std::to_string(i)), kOk);
    sim->RunFor(1s);
    ASSERT_LE(std::exchange(evictions, 0), 1U) << i;
    EXPECT_LE(BytesCounted(), kMemory);
  }
  LowerQuota(8 * kSize);
  EXPECT_EQ(BytesHeld(*sim), 8 * kSize);
  for (int i = 32; i < 40; ++i) EXPECT_CODE(Read("new" + std::to_string(i)), kOk);
}

// Only the first node has a drive.
TEST_P(QuotaWithDisks, CopiesThatFittedAQuotaAreEvictedForPutsLikeAnyOthers) {
  Begin({.nodes = 1, .replicas = 1, .drives = 1});
  LowerQuota(10 * kSize);
  for (int round = 0; round < 3; ++round) {
    AddNode(0);
    Drain(sim->nodes()[round]);
    sim->Stop(sim->nodes()[round]);
    sim->RunFor(12s);
    for (int i = 0; i < 12; ++i) EXPECT_CODE(Put(std::to_string(100 * round + i)), kOk);
    sim->RunFor(3s);
    EXPECT_EQ(BytesHeld(*sim), 10 * kSize);
  }
}

TEST_P(QuotaWithDisks, ShortLivedObjectsEvictNothingThatADrainHasBroughtFromADisk) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory, .drives = 1});
  Fill(50);
  LowerQuota(30 * kSize);
  AddNode(0);
  Drain(sim->nodes()[0]);
  for (int i = 0; i < 8; ++i, sim->RunFor(2s)) EXPECT_CODE(i % 2 == 0 ? Put("brief") : Remove("brief"), kOk);
  ExpectNoMoreEvictions(30 * kSize);
}

TEST_P(QuotaWithDisks, NorAnythingForWhatReadsHave) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory, .drives = 1});
  Fill(40);
  LowerQuota(8 * kSize);
  EXPECT_CODE(Remove("39"), kOk);
  for (int round = 0; round < 4; ++round) {
    for (int i = 0; i < 4; ++i, sim->RunFor(50ms)) EXPECT_CODE(Read(std::to_string(round)), kOk);
    EXPECT_CODE(Put("brief"), kOk);
    sim->RunFor(2s);
    EXPECT_CODE(Remove("brief"), kOk);
  }
  EXPECT_GT(sim->nodes()[0].node->stats().promotions, 0U);
  ExpectNoMoreEvictions(8 * kSize);
}

// On odd seeds some are waived, so the copies that replace them must yield too.
TEST_P(QuotaWithDisks, CopiesCountInFullOnceTheLastDiskHasLongBeenGone) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1, .shards = 1, .node_memory = kMemory, .drives = 1});
  const bool waived = GetParam() % 2 == 1;
  Fill(waived ? 30 : 10);
  LowerQuota(kMemory);
  Program& second = AddNode(0);
  Drain(sim->nodes()[0]);
  Program& third = AddNode(0);
  sim->Stop(sim->nodes()[0]);
  sim->RunFor(12min);
  Drain(second);
  ExpectNoMoreEvictions(kMemory);
  ASSERT_GT(third.node->stats().replicas, 0U);
  for (const node::Holding& copy : third.node->store().List())
    EXPECT_EQ(copy.charge == node::Charge::kFull, !waived);
}

TEST_P(Story, ANodeThatStaysOutKeepsItsObjectsWhileAQuotaBindsTheRest) {
  Begin({.nodes = 2, .metas = 1, .replicas = 1, .shards = 1});
  for (int i = 0; i < 4; ++i) Put(std::to_string(i), /*replicas=*/2);
  Program& sleeper = sim->nodes()[0];
  MakeAbsent(sleeper);
  sim->Kill(sim->nodes()[1]);
  sim->ReplaceLedger({});
  sim->Start(sim->nodes()[1]);
  sim->RunFor(1s);
  Recover();
  sim->Resume(sleeper);
  sim->RunFor(30s);
  ASSERT_TRUE(SetQuota(*sim, 0, 6 * kSize).ok());
  for (int i = 0; i < 12; ++i) EXPECT_CODE(Put("new" + std::to_string(i)), kOk);
  sim->RunFor(3s);
  ASSERT_TRUE(sleeper.StaysOut());
  EXPECT_EQ(BytesHeld(*sim), 10 * kSize);
  for (int i = 6; i < 12; ++i) EXPECT_CODE(Read("new" + std::to_string(i)), kOk);
  RecoverAndKeep();
  sim->RunFor(15s);
  EXPECT_EQ(BytesHeld(*sim), 6 * kSize);
}

// A known issue.
TEST_P(Story, ButItsNamespaceStillExceedsAQuotaByWhatIsHeld) {
  Begin({.nodes = 2, .metas = 1, .replicas = 1, .shards = 1});
  for (int i = 0; i < 12; ++i) Put(std::to_string(i), /*replicas=*/2);
  Program& sleeper = sim->nodes()[0];
  MakeAbsent(sleeper);
  sim->Kill(sim->nodes()[1]);
  sim->ReplaceLedger({});
  sim->Start(sim->nodes()[1]);
  sim->RunFor(1s);
  Recover();
  sim->Resume(sleeper);
  sim->RunFor(30s);
  ASSERT_TRUE(SetQuota(*sim, 0, 2 * kSize).ok());
  sim->RunFor(2min);
  ASSERT_TRUE(sleeper.StaysOut());
  KNOWN_ISSUE(BytesHeld(*sim) <= 2 * kSize);
  EXPECT_EQ(BytesHeld(*sim), 12 * kSize);
  RecoverAndKeep();
  Until([&] { return BytesHeld(*sim) == 2 * kSize; });
}

// On odd seeds the namespace had no quota before.
TEST_P(QuotaWithDisks, SoDoesOneThatIsLoweredWhileTheNodeIsAway) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory, .drives = 1});
  Fill(50);
  if (GetParam() % 2 == 0) LowerQuota(kMemory);
  Program& added = AddNode(0);
  Drain(sim->nodes()[0]);
  sim->RunFor(5s);
  GetParam() <= 4 ? sim->StopToRestart(added) : sim->Pause(added);
  sim->RunFor(4s);
  ASSERT_TRUE(SetQuota(*sim, 0, 8 * kSize).ok());
  RestartMetas();
  sim->Resume(added);
  sim->RunFor(15s);
  EXPECT_EQ(BytesHeld(*sim), 8 * kSize);
}

// No drive takes objects this small, so the eighth of memory that is outgoing is all that there is of them.
TEST_P(QuotaWithDisks, WhatIsAboutToLeaveMemoryCountsAndGoesFirst) {
  constexpr int kObjects = 800, kKept = 100;
  constexpr uint64_t kSmall = 3000;
  Begin({.nodes = 1, .replicas = 1, .node_memory = kMemory / 2, .drives = 1});
  for (int i = 0; i < kObjects; ++i) sim->Await(sim->Put(0, std::to_string(i), kSmall));
  LowerQuota(BytesCounted());
  if (GetParam() % 2 == 0) RestartWithMemory(sim->nodes()[0]);  // Nothing is outgoing after that.
  ExpectNoMoreEvictions(kMemory);
  LowerQuota(kKept * kSmall);
  EXPECT_EQ(BytesHeld(*sim), kKept * kSmall);
  EXPECT_EQ(Holders(std::to_string(kObjects - kKept)).size(), 1U);
}

// Each seed has other drives, fuller or emptier, and another quota.
TEST_P(QuotaWithDisks, OnceThePutsHaveEndedNothingIsEvictedWhateverHappens) {
  Begin({.nodes = 4, .shedding = GetParam() % 2 == 0, .node_memory = kMemory, .drives = 1});
  Dice& dice = sim->dice();
  Fill(static_cast<int>(dice.Between(60, 240)));
  const uint64_t quota = dice.Between(kMemory, 5 * kMemory);
  LowerQuota(quota);
  for (int step = 0; step < 8; ++step, sim->RunFor(12s)) {
    Program& node = sim->nodes()[dice.Below(4)];
    switch (dice.Below(4)) {
      case 0:
        sim->Drain(1, node, 10s, [](const Status&) {});
        sim->RunFor(11s);
        sim->CancelDrains();
        break;
      case 1:  // It comes back with one more drive, which is empty.
        sim->Kill(node);
        sim->RunFor(dice.Between(0s, 15s));
        node.refitted = true;
        node.media.emplace_back();
        sim->Start(node);
        break;
      case 2:
        RestartWithMemory(node);
        break;
      default:
        for (uint64_t first = dice.Below(40), i = 0; i < 80; ++i, sim->RunFor(50ms))
          Read(std::to_string(first + i / 4));
    }
  }
  ExpectNoMoreEvictions(quota);
}

}  // namespace rangewell::sim
