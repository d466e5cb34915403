// A ledger that is not the pool's, or that gives back a damaged value, costs no object.
#include <ranges>

#include "base/ids.h"
#include "check/ledger_layout.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class LedgerStory : public Story {
 protected:
  // With a place of its own, and so another address.
  LedgerService& OtherLedger() {
    return other_.emplace(sim->scheduler(), sim->network(), Place{900, sim->ledger().place().host + 1});
  }

  void RestartWith(Program& meta, LedgerService* wrong_ledger) {
    sim->Kill(meta);
    meta.wrong_ledger = wrong_ledger;
    sim->Start(meta);
  }

  // New clients ask whichever server answers first. Every answer goes through the checks.
  void ReadByNewClients(const std::string& key, Duration span) {
    for (const Instant end = sim->now() + span; sim->now() < end && !sim->violations().any();
         sim->RunFor(500ms)) {
      sim->Kill(Client(1));
      sim->Start(Client(1));
      Read(key, 1);
    }
  }

  std::string RecordKey(const std::string& key) {
    for (const auto& [cell, value] : sim->ledger().contents().cells) {
      if (KeyOfRecord(cell) == key) return cell;
    }
    return "";
  }

  void Damage(const std::string& cell, size_t offset, char bits) {
    LedgerService::Contents contents = sim->ledger().contents();
    contents.cells.at(cell).at(offset) ^= bits;
    sim->ledger().Replace(std::move(contents));
  }

  void DamageKeyOfRecord(const std::string& key) {
    LedgerService::Contents contents = sim->ledger().contents();
    auto record = contents.cells.extract(RecordKey(key));
    record.key().back() ^= 1;
    contents.cells.insert(std::move(record));
    sim->ledger().Replace(std::move(contents));
  }

  // To where nobody looks for it, which is as good as destroying it.
  void MoveRecord(const std::string& key) {
    LedgerService::Contents contents = sim->ledger().contents();
    auto record = contents.cells.extract(RecordKey(key));
    record.key().front() ^= 1;
    contents.cells.insert(std::move(record));
    sim->ledger().Replace(std::move(contents));
  }

  void RestartMetasAfter(Duration outage) {
    for (Program& meta : sim->metas()) sim->Kill(meta);
    sim->RunFor(outage);
    RestartMetas();
  }

  void Forget(LedgerService::Contents earlier) {
    sim->ledger().new_log = false;
    sim->ReplaceLedger(std::move(earlier));
  }

  // As when the loss is so short that other writes have made up for it before anyone looks.
  void ForgetUnseen(LedgerService::Contents earlier) {
    earlier.revision = sim->ledger().contents().revision;
    Forget(std::move(earlier));
  }

  void RestartMetas() {
    for (Program& meta : sim->metas()) RestartWith(meta, nullptr);
  }

  void TearDown() override {
    for (Program& meta : sim->metas()) {
      if (meta.wrong_ledger != nullptr) RestartWith(meta, nullptr);
    }
    Story::TearDown();
  }

 private:
  std::optional<LedgerService> other_;
};

INSTANTIATE_TEST_SUITE_P(, LedgerStory, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(LedgerStory, AServerWithAnEmptyLedgerOfItsOwnIsKeptOut) {
  Begin();
  Put("k");
  RestartWith(sim->metas()[1], &OtherLedger());
  ReadByNewClients("k", 20s);
  sim->Kill(sim->nodes()[0]);
  sim->Start(sim->nodes()[0]);  // It belongs to no pool now, and must not take to the wrong one.
  ReadByNewClients("k", 5s);
  EXPECT_CODE(Read("k"), kOk);
  EXPECT_TRUE(Put("new", /*replicas=*/4).yes);
}

// The server in between still has the member in its map, and so passes the call on to that address.
TEST_P(LedgerStory, AForwardedCallIsNotAnsweredByAServerOfAnotherPool) {
  Begin();
  Program &between = Standby("k"), &owner = Owner("k");
  wire::Message lookup;
  lookup.set_for_pool(sim->Map().pool_id());
  lookup.set_forward_to(owner.meta->membership().id());
  lookup.mutable_lookup()->add_keys()->set_key("sim/k");
  std::optional<wire::Caller> caller;
  const auto answer = [&] {
    std::optional<wire::Message::BodyCase> body;
    Client(0).process->After(0s, [&] {
      if (!caller) caller.emplace(*Client(0).loops[0], nullptr, between.address);
      caller->Call(lookup, 5s, [&](wire::Message* said) { body = said->body_case(); });
    });
    Until([&] { return body.has_value(); });
    return body;
  };
  EXPECT_EQ(answer(), wire::Message::kPlacements);

  for (Program& node : sim->nodes()) Cut(node, owner);  // They would disown it, and it would answer nobody.
  RestartWith(owner, &OtherLedger());
  Until([&] { return owner.meta->membership().map().pool_id() != 0; });
  EXPECT_EQ(answer(), wire::Message::BODY_NOT_SET);
  EXPECT_NE(wire::FindMember(between.meta->membership().map(), lookup.forward_to()), nullptr);
}

TEST_P(LedgerStory, TheOnlyServerIsStartedWithTheWrongLedger) {
  Begin({.metas = 1});
  Put("k");
  RestartWith(sim->metas()[0], &OtherLedger());
  ReadByNewClients("k", 30s);
  RestartWith(sim->metas()[0], nullptr);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(LedgerStory, AServerIsStartedWithAnOldCopyOfTheLedger) {
  Begin();
  LedgerService& copy = OtherLedger();
  copy.Replace(sim->ledger().contents());
  sim->RunFor(5s);
  Put("k");
  RestartWith(sim->metas()[1], &copy);
  ReadByNewClients("k", 25s);
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(LedgerStory, AStrayServerThatNoNodeDialsMisleadsNoClient) {
  Begin();
  LedgerService& copy = OtherLedger();
  copy.Replace(sim->ledger().contents());
  if (GetParam() % 2 == 0) sim->RestoreLedger({});  // The copy is then of an earlier pool.
  sim->RunFor(20s);
  ASSERT_TRUE(Put("k").yes && Put("untouched").yes);
  Program& stray = sim->metas()[1];
  for (const Program& node : sim->nodes()) Cut(node, stray);
  for (int i = 0; i < 5; ++i, sim->RunFor(3s)) RestartWith(stray, &copy);  // Its map's version gets ahead.
  sim->RunFor(15s);
  for (int i = 0; i < 20; ++i) {
    sim->Kill(Client(1));
    sim->Start(Client(1));
    EXPECT_CODE(Read("k", 1), kOk);
  }

  sim->Kill(sim->metas()[0]);
  for (int i = 0; i < 5; ++i) EXPECT_NE(Read("untouched", 1).status.code(), Code::kMiss);
  sim->Start(sim->metas()[0]);
  EXPECT_CODE(Read("untouched", 1, 10s), kOk);
}

TEST_P(LedgerStory, ANewNodeIsNotTakenByAStrayServerThatAnswersFirst) {
  Begin({.metas = 3});
  LedgerService& earlier_pool = OtherLedger();
  earlier_pool.Replace(sim->ledger().contents());
  sim->RestoreLedger({});
  sim->RunFor(20s);
  ASSERT_TRUE(Put("k").yes);
  Program& stray = sim->metas()[2];
  for (const Program& node : sim->nodes()) Cut(node, stray);
  RestartWith(stray, &earlier_pool);
  sim->RunFor(5s);
  Program& node = sim->AddNode();
  for (int i = 0; i < 2; ++i) Slow(sim->metas()[i].id(), node.id(), GetParam() * 20ms);
  sim->RunFor(3s);
  ReadByNewClients("k", 10s);
  EXPECT_TRUE(Put("new", /*replicas=*/5).yes);
}

// The other nodes are connected all along, but are a moment late in hearing which pool the ledger holds.
TEST_P(LedgerStory, ANodeThatHasJustStartedDoesNotProveAWrongLedgerThatIsSlowToAnswer) {
  Begin({.metas = 1});
  Program &meta = sim->metas()[0], &fresh = sim->nodes()[0];
  sim->Leave(meta);
  Until([&] { return !meta.running(); });
  LedgerService& earlier_pool = OtherLedger();
  earlier_pool.Replace(sim->ledger().contents());
  sim->RestoreLedger({});
  sim->Start(meta);
  ASSERT_TRUE(Put("k").yes);

  earlier_pool.Close();
  RestartWith(meta, &earlier_pool);
  sim->Kill(fresh);
  sim->Start(fresh);
  sim->RunFor(15s);
  for (Program& node : sim->nodes() | std::views::drop(1)) sim->Pause(node);
  earlier_pool.Reopen();
  sim->RunFor(2s);
  for (Program& node : sim->nodes()) sim->Resume(node);
  ReadByNewClients("k", 10s);
  RestartWith(meta, nullptr);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  sim->RunFor(3s);
  EXPECT_TRUE(Put("new", /*replicas=*/4).yes);
}

// As when two hosts each have a SQLite file at one path, or a volume is missing on one of them.
TEST_P(LedgerStory, AnEmptyLedgerAtTheSameAddressIsNoWipeWhileThePoolLives) {
  Begin();
  Put("k");
  LedgerService& other = OtherLedger();
  other.address = sim->ledger().address;
  RestartWith(sim->metas()[1], &other);
  ReadByNewClients("k", 20s);
  sim->Kill(sim->metas()[0]);
  ReadByNewClients("k", 20s);
  sim->Start(sim->metas()[0]);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// On even seeds most of the nodes have just started, and would join any pool.
TEST_P(LedgerStory, AVolumeThatIsMountedLateCostsNoObject) {
  Begin();
  Put("k", /*replicas=*/1);
  const Program* holder = Holders("k")[0];
  LedgerService& mount_point = OtherLedger();
  mount_point.address = sim->ledger().address;
  for (Program& meta : sim->metas()) RestartWith(meta, &mount_point);
  for (Program& node : sim->nodes()) {
    if (&node != holder && GetParam() % 2 == 0) sim->Kill(node);
    sim->Start(node);
  }
  ReadByNewClients("k", 60s);
  EXPECT_FALSE(sim->Await(sim->Put(0, "k", kSize, 5s)).ok());
  RestartMetas();
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 0, 10s), kOk);
  EXPECT_TRUE(Put("new", /*replicas=*/4).yes);
}

// As when a server names one etcd member, which is started as a cluster of its own and later replaced.
TEST_P(LedgerStory, AServerThatWasShownAnEmptyLedgerForAWhileRejoinsItsPool) {
  Begin();
  Put("k");
  const uint64_t pool = sim->Map().pool_id();
  LedgerService& other = OtherLedger();
  const bool all = GetParam() % 2 == 0;
  sim->ledger().impostor = [&](Place from) {
    return all || from.id == sim->metas()[1].id() ? &other : nullptr;
  };
  sim->RunFor(all ? 5s : 20s);
  sim->ledger().impostor = nullptr;
  sim->RunFor(20s);

  EXPECT_EQ(sim->Map().pool_id(), pool);
  EXPECT_EQ(sim->Map().members_size(), 2);
  EXPECT_CODE(Read("k", 1), kOk);
}

// As when that member is behind a load balancer.
TEST_P(LedgerStory, AnEmptyLedgerThatAnswersSomeCallsCostsNothing) {
  Begin();
  Put("k");
  const uint64_t pool = sim->Map().pool_id();
  LedgerService& other = OtherLedger();
  sim->ledger().impostor = [&](Place) { return sim->dice().Percent(4 * GetParam()) ? &other : nullptr; };
  sim->RunFor(30s);
  sim->ledger().impostor = nullptr;
  sim->RunFor(20s);

  EXPECT_EQ(sim->Map().pool_id(), pool);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(LedgerStory, APoolThatTheNodesHaveLeftDoesNotComeBack) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  const LedgerService::Contents last = sim->ledger().contents();
  const uint64_t pool = sim->Map().pool_id();
  sim->RestoreLedger({});
  EXPECT_TRUE(Put("other").yes);
  sim->ReplaceLedger(last);
  sim->Resume(sleeper);
  sim->RunFor(20s);

  EXPECT_NE(sim->Map().pool_id(), pool);
  EXPECT_CODE(Read("k", 1, 10s), kMiss);
}

// The backup is later than anything that the sleeper has heard of, and no server remembers either pool.
TEST_P(LedgerStory, ABackupOfAnEarlierPoolBringsNothingBackFromANodeThatSleptThroughTheLaterOne) {
  Begin({.metas = 1 + GetParam() / 5});
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  const uint64_t pool = sim->Map().pool_id();
  if (GetParam() % 2 == 0) {  // Then nobody in the later pool has ever heard of the earlier one.
    for (Program& meta : sim->metas()) sim->Kill(meta);
    for (Program& node : sim->nodes()) {
      if (&node != &sleeper) sim->Kill(node);
    }
  }
  sim->RestoreLedger({});
  RestartMetas();
  for (Program& node : sim->nodes()) sim->Start(node);
  ASSERT_TRUE(Put("other").yes);
  ASSERT_TRUE(Remove("k").ok());

  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->ReplaceLedger(backup);
  sim->RunFor(GetParam() % 3 * 10s);
  RestartMetas();
  sim->RunFor(GetParam() % 4 < 2 ? 0s : 8s);
  sim->Resume(sleeper);
  for (int i = 0; i < 60; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
  // Those nodes might be a stranger's, so the pool waits for its operator.
  if (GetParam() % 2 == 0) {
    EXPECT_EQ(sim->Map().pool_id(), pool);
    sim->RestoreLedger(sim->ledger().contents());
    sim->RunFor(1s);
  }
  EXPECT_NE(sim->Map().pool_id(), pool);
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(LedgerStory, ALedgerThatForgetsAWholePoolAsEveryServerFailsCostsNoObject) {
  Begin();
  Put("old");
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  sim->RunFor(20s);
  ASSERT_TRUE(Put("new").yes);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  Forget(earlier);
  RestartMetas();
  sim->RunFor(30s);
  for (const char* key : {"old", "new"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
}

// On even seeds the pool's own nodes are away as well. On the others it knows nothing of the sleeper's pool.
TEST_P(LedgerStory, ANodeOfAnEarlierPoolThatWakesAsTheServersRestartEndsNoPool) {
  Begin();
  const bool away = GetParam() % 2 == 0;
  Program& sleeper = sim->nodes()[0];
  const auto each_other_node = [&](auto act) {
    std::ranges::for_each(sim->nodes() | std::views::drop(1), act);
  };
  sim->Pause(sleeper);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  if (!away) each_other_node([&](Program& node) { sim->Kill(node); });
  sim->RestoreLedger({});
  RestartMetas();
  each_other_node([&](Program& node) { sim->Start(node); });
  ASSERT_TRUE(Put("k").yes);
  const uint64_t pool = sim->Map().pool_id();

  if (away) each_other_node([&](Program& node) { sim->Pause(node); });
  RestartMetasAfter(15s);
  sim->Resume(sleeper);
  sim->RunFor(15s);
  each_other_node([&](Program& node) { sim->Resume(node); });
  sim->RunFor(5s);
  EXPECT_EQ(sim->Map().pool_id(), pool);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// A known issue. When it is fixed this fails, and should then expect a new pool.
TEST_P(LedgerStory, ABackupOfAnEarlierPoolIsStillServedIfEveryNodeOfTheLaterOneIsGone) {
  Begin({.metas = 1});
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  const Version version = Latest("k").version;
  sim->Pause(sleeper);
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  const uint64_t pool = sim->Map().pool_id();
  sim->RestoreLedger({});
  RestartMetas();
  ASSERT_TRUE(Put("other").yes);
  ASSERT_TRUE(Remove("k").ok());
  sim->Kill(sim->metas()[0]);
  for (Program& node : sim->nodes()) {
    if (&node != &sleeper) sim->Kill(node);
  }
  sim->ReplaceLedger(backup);
  RestartMetas();
  sim->Resume(sleeper);
  sim->RunFor(20s);
  EXPECT_EQ(sim->Map().pool_id(), pool);
  EXPECT_EQ(sim->metas()[0].meta->Describe().objects(), 1);
  EXPECT_TRUE(sleeper.Holds(version));
  sim->RestoreLedger(backup);  // As it should have been, before the checks read the key.
}

TEST_P(LedgerStory, AClientAndANodeThatSleepThroughTwoWipesJoinTheThirdPool) {
  Begin();
  Put("k", /*replicas=*/1);
  Read("k", 1);
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  for (int wipes = 0; wipes < 2; ++wipes) {
    sim->RestoreLedger({});
    RestartMetas();  // So that nobody remembers the pool before.
    EXPECT_TRUE(Put("k").yes);
  }
  sim->Resume(sleeper);
  EXPECT_CODE(Read("k", 1, 5s), kOk);
  Until([&] { return sleeper.node->store().List().empty(); });
}

TEST_P(LedgerStory, AFlippedBitInTheMapCostsNothing) {
  Begin();
  Put("k");
  const uint64_t pool = sim->Map().pool_id();
  for (Program& meta : sim->metas()) sim->Kill(meta);
  Damage(meta::keys::kMap, GetParam(), 2);  // The pool's id.
  RestartMetas();
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  EXPECT_EQ(sim->Map().pool_id(), pool);
}

TEST_P(LedgerStory, AMapThatIsBeyondRepairIsWrittenAgainFromMemory) {
  Begin();
  Put("k");
  const uint64_t pool = sim->Map().pool_id();
  Damage(meta::keys::kMap, GetParam(), 0x5a);
  sim->RunFor(1s);
  RestartMetas();
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  EXPECT_EQ(sim->Map().pool_id(), pool);
}

TEST_P(LedgerStory, AFlippedBitInARecordCostsNothing) {
  Begin();
  Put("k");
  Damage(RecordKey("k"), 7 * GetParam(), 1 << (GetParam() - 1));
  RestartMetas();
  sim->RunFor(15s);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(LedgerStory, ADamagedRecordIsNotRebuiltFromANodeThatSleptThroughARemove) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  Remove("k");
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Kill(holder);
  sim->Start(holder);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  Damage(RecordKey("k"), 7 * GetParam(), 3);
  sim->Resume(sleeper);
  RestartMetas();
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(LedgerStory, ARecordThatARemoveMissedSinceItsKeyWasDamagedIsNotRebuilt) {
  Begin({.metas = 1});
  Put("k", /*replicas=*/1 + GetParam() % 2);
  DamageKeyOfRecord("k");
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  Remove("k");
  RestartMetas();
  sim->Resume(sleeper);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
}

TEST_P(LedgerStory, ARemovedRecordIsNotRebuiltFromARepairThatItsOwnerNeverHeardOf) {
  Begin({.metas = 1, .network = {.link_bytes_per_second = 1'000'000}});
  Put("k");
  const Version version = Latest("k").version;
  DamageKeyOfRecord("k");
  sim->Drain(1, *Holders("k")[0], 100ms, [](const Status&) {});
  const auto copying = [](Program& node) { return node.node->stats().unpublished > 0; };
  Until([&] { return std::ranges::any_of(sim->nodes(), copying); });
  Program& target = *std::ranges::find_if(sim->nodes(), copying);
  CutFromMetas(target);
  sim->RunFor(500ms);  // The copy takes 200 ms.
  ASSERT_TRUE(target.Holds(version));
  EXPECT_TRUE(Remove("k").yes);
  RestartMetas();
  sim->RunFor(4s);  // Until the node has hung up, or the order to drop the copy would still arrive.
  Heal();
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1).ok());
}

// No node is in step after that, so only the shard's sum can bear them out.
TEST_P(LedgerStory, ARecordThatIsMovedOrMisnamedCostsNothingAfterALongOutage) {
  Begin({.shards = 1});
  for (const char* key : {"k", "other"}) Put(key);
  GetParam() % 2 == 0 ? MoveRecord("k") : DamageKeyOfRecord("k");
  RestartMetasAfter(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  EXPECT_FALSE(Put("k").yes);
  RestartMetasAfter(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(LedgerStory, ManyRecordsThatAreMovedCostNothingAtATakeover) {
  Begin({.shards = 1});
  for (const char* key : {"a", "b", "c"}) Put(key);
  for (const char* key : {"a", "b", "c"}) MoveRecord(key);
  RestartMetasAfter(0s);
  for (const char* key : {"a", "b", "c"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
}

TEST_P(LedgerStory, AMovedRecordIsNoReasonToBelieveANodeThatSleptThroughARemove) {
  Begin({.shards = 1});
  Put("removed", /*replicas=*/1);
  Put("k", /*replicas=*/4);
  Program& sleeper = *Holders("removed")[0];
  if (GetParam() % 2 == 0) MoveRecord("removed");  // The remove then leaves it behind.
  sim->Pause(sleeper);
  Remove("removed");
  MoveRecord("k");
  RestartMetasAfter(0s);
  sim->Resume(sleeper);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("removed", 1, 100ms).ok());
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// A known issue. When it is fixed this fails, and should then expect the objects.
TEST_P(LedgerStory, TwoRecordsOfAShardThatAreMovedStillCostTheirObjectsAfterALongOutage) {
  Begin({.shards = 1});
  for (const char* key : {"a", "b"}) Put(key);
  for (const char* key : {"a", "b"}) MoveRecord(key);
  sim->truth().LedgerReplaced();  // So that the checks expect the loss too.
  RestartMetasAfter(20s);
  for (const char* key : {"a", "b"}) EXPECT_CODE(Read(key, 1, 20s), kMiss);
}

TEST_P(LedgerStory, AFlippedBitInACountOfWritesEndsNoPool) {
  Begin();
  Put("k");
  const wire::PoolMap map = sim->Map();
  for (const wire::Member& member : map.members())
    Damage(meta::keys::WriteCount(member.id()), GetParam() % 2 * 2, 1 << (GetParam() - 1) / 2);
  sim->RunFor(1s);
  EXPECT_TRUE(Put("new").ok());
  EXPECT_EQ(sim->Map().pool_id(), map.pool_id());
}

// As when an etcd member votes with an old disk.
TEST_P(LedgerStory, ALedgerThatForgetsItsLatestWritesCostsNoObjectAndBringsNoneBack) {
  Begin();
  for (const char* key : {"old", "removed", "replaced"}) Put(key, /*replicas=*/4);
  const LedgerService::Contents earlier = sim->ledger().contents();
  Program& sleeper = sim->nodes()[GetParam() % 4];
  sim->Pause(sleeper);
  Remove("removed");
  Remove("replaced");
  Put("replaced");
  Put("new");

  sim->ledger().Close();
  sim->RunFor(GetParam() * 500ms);
  sim->ledger().new_log = false;
  sim->ReplaceLedger(earlier);
  sim->ledger().Reopen();
  sim->Resume(sleeper);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("removed", 1, 100ms).ok());
  for (const char* key : {"old", "replaced", "new"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
  EXPECT_CODE(Read("removed", 1, 10s), kMiss);
}

TEST_P(LedgerStory, AnOwnerThatSleptThroughARemoveBringsNothingBackAfterTheLedgerForgetsIt) {
  Begin();
  Put("k", /*replicas=*/1);
  const LedgerService::Contents earlier = sim->ledger().contents();
  Program& owner = Owner("k");
  Program& heir = Standby("k");
  Program& holder = *Holders("k")[0];
  sim->RunFor(2s);
  sim->Pause(owner);
  sim->Pause(holder);
  EXPECT_TRUE(Remove("k").ok());
  sim->Kill(heir);
  sim->ledger().new_log = false;
  sim->ReplaceLedger(earlier);
  sim->Resume(owner);
  sim->Resume(holder);
  for (int i = 0; i < 60; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
}

TEST_P(LedgerStory, ALossOfWritesThatTheRevisionDoesNotShowCostsNoObjectAndBringsNoneBack) {
  Begin();
  Put("removed", /*replicas=*/1);
  Program& sleeper = *Holders("removed")[0];
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->Pause(sleeper);
  Remove("removed");
  Put("new");
  ForgetUnseen(earlier);
  if (GetParam() % 2 == 0) sim->Put(0, "new", 100);  // In the others, the owner writes nothing more.
  sim->RunFor(20s);
  RestartMetas();
  sim->Resume(sleeper);
  sim->RunFor(15s);
  EXPECT_CODE(Read("new", 1, 10s), kOk);
  EXPECT_CODE(Read("removed", 1, 10s), kMiss);
}

TEST_P(LedgerStory, AReplacedOwnerThatWakesAsTheLedgerForgetsTakesNothingFromItsSuccessor) {
  Begin();
  Put("k");
  Program& sleeper = Owner("k");
  Program& successor = Standby("k");
  sim->Pause(sleeper);
  Until([&] { return sim->OwnerOf("k") == &successor; });
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(GetParam() * 1s);
  sim->Pause(successor);  // So that the sleeper is the first to join the new pool.
  const uint64_t pool = sim->Map().pool_id();
  LedgerService::Contents forgetful = earlier;
  forgetful.revision = 1;
  Forget(std::move(forgetful));
  sim->Resume(sleeper);
  Until([&] { return sim->Map().pool_id() != pool && sim->Map().members_size() == 1; });
  sim->Resume(successor);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(LedgerStory, ALedgerThatForgetsAgainWhileTheNewPoolWaitsCostsNoObject) {
  Begin();
  Put("k");
  LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  sim->RunFor(1s);
  if (GetParam() % 2 == 0) earlier = sim->ledger().contents();  // In the others, it forgets the new pool.
  sim->RunFor(1s + GetParam() * 500ms);
  Forget(earlier);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(LedgerStory, ALedgerThatForgetsThatTheNewPoolHasSettledCostsNoObject) {
  Begin();
  Put("k");
  LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  sim->RunFor(GetParam() * 1s);
  earlier = sim->ledger().contents();
  sim->RunFor(20s);
  Forget(earlier);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(LedgerStory, ALedgerThatForgetsAgainJustBeforeTheNewPoolSettlesCostsNoObject) {
  Begin({.shedding = GetParam() % 2 == 0});
  Put("k");
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  sim->RunFor(9s + GetParam() * 500ms);
  Forget(earlier);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(LedgerStory, ALedgerThatForgetsAgainAsTheNodesJoinTheNewPoolCostsNoObject) {
  Begin();
  Put("k");
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  Until([&] { return !sim->Map().settled(); });
  Until([&] { return sim->Map().settled(); });
  for (Program& node : sim->nodes()) sim->Pause(node);
  sim->RunFor((1 << GetParam()) * 4ms);
  Forget(earlier);
  sim->RunFor(500ms);
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(LedgerStory, AnHeirKeepsItsShardsUntilTheNodesHaveJoinedTheNewPool) {
  Begin();
  Program& newcomer = sim->metas()[1];
  sim->Kill(newcomer);
  constexpr int kKeys = 16;
  for (int i = 0; i < kKeys; ++i) Put(std::to_string(i));
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  sim->RunFor(5s);
  sim->Start(newcomer);  // Half of the shards are due to be its own.
  Until([&] { return sim->Map().settled(); });
  ASSERT_EQ(sim->Map().members_size(), 2);
  for (Program& node : sim->nodes()) sim->Pause(node);
  const Instant latest = sim->now() + GetParam() * 100ms;
  const auto handed_over = [](const wire::PoolMap::Shard& shard) { return shard.epoch() > 1; };
  Until([&] { return sim->now() >= latest || std::ranges::any_of(sim->Map().shards(), handed_over); });
  Forget(earlier);
  sim->RunFor(500ms);
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->RunFor(20s);
  for (int i = 0; i < kKeys; ++i) EXPECT_CODE(Read(std::to_string(i), 1, 10s), kOk);
}

TEST_P(LedgerStory, AnHeirThatSleptThroughARemoveBringsNothingBackAfterASecondLoss) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& heir = Owner("k");
  Program& successor = Standby("k");
  Program& holder = *Holders("k")[0];
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  sim->RunFor(4s + GetParam() * 1s);
  sim->Pause(heir);
  sim->Pause(holder);
  EXPECT_TRUE(Remove("k").ok());
  sim->Kill(successor);
  Forget(earlier);
  sim->Resume(heir);
  sim->Resume(holder);
  for (int i = 0; i < 60; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
}

TEST_P(LedgerStory, ALossOfWritesThatOnlyADeadOwnerCouldNoticeCostsNoObject) {
  Begin({.metas = 1 + GetParam() % 2});
  Put("old");
  const LedgerService::Contents earlier = sim->ledger().contents();
  Put("k");
  Program& owner = Owner("k");
  sim->Kill(owner);
  ForgetUnseen(earlier);
  if (sim->metas().size() == 1) sim->Start(owner);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_NE(Read("k", 1, 100ms).status.code(), Code::kMiss);
  for (const char* key : {"old", "k"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
}

TEST_P(LedgerStory, ALossOfWritesThatOnlyADeadOwnerCouldNoticeUndoesNoRemove) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  Program& owner = Owner("k");
  sim->Pause(sleeper);
  std::optional<LedgerService::Contents> earlier;
  sim->ledger().fate = [&](const ledger::Transaction& transaction) {
    if (std::ranges::any_of(transaction.writes, [](auto& cell) { return KeyOfRecord(cell.key) == "k"; }))
      earlier = sim->ledger().contents();
    return LedgerService::Fate{};
  };
  ASSERT_TRUE(Remove("k").yes);
  sim->ledger().fate = nullptr;
  sim->Kill(owner);
  ForgetUnseen(earlier.value());
  sim->Resume(sleeper);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
  EXPECT_CODE(Read("k", 1, 10s), kMiss);
}

TEST_P(LedgerStory, ALedgerThatForgetsAsEveryServerFailsCostsNoObjectAndBringsNoneBack) {
  Begin();
  for (const char* key : {"old", "removed", "replaced"}) Put(key, /*replicas=*/4);
  const LedgerService::Contents earlier = sim->ledger().contents();
  Program& sleeper = sim->nodes()[GetParam() % 4];
  sim->Pause(sleeper);
  Remove("removed");
  Remove("replaced");
  Put("replaced");
  Put("new");
  for (Program& meta : sim->metas()) sim->Kill(meta);
  Forget(earlier);
  sim->RunFor(GetParam() * 500ms);
  RestartMetas();
  sim->Resume(sleeper);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("removed", 1, 100ms).ok());
  for (const char* key : {"old", "replaced", "new"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
  EXPECT_CODE(Read("removed", 1, 10s), kMiss);
  EXPECT_EQ(Holders("old").size(), 4);
}

TEST_P(LedgerStory, ANodeKeepsNothingForAnEarlierPoolThatOnceInherited) {
  Begin({.metas = 1});
  const LedgerService::Contents first = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(first);
  sim->RunFor(20s);
  ASSERT_TRUE(Put("k", /*replicas=*/1).yes);
  Program& sleeper = *Holders("k")[0];
  const LedgerService::Contents second = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(second);
  sim->RunFor(20s);
  sim->Pause(sleeper);
  ASSERT_TRUE(Remove("k").yes);
  sim->Kill(sim->metas()[0]);
  Forget(second);
  RestartMetas();
  sim->Resume(sleeper);
  for (int i = 0; i < 60; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
}

TEST_P(LedgerStory, AHolderThatIsSilentAsTheNewPoolSettlesKeepsItsObjects) {
  Begin({.metas = 1});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  sim->RunFor(3s);
  sim->Pause(holder);
  sim->RunFor(12s);
  sim->Resume(holder);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// On even seeds the owner also fails, well over a lease into it.
TEST_P(LedgerStory, AnInventoryThatTakesOverAMinuteCostsNoObject) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1, .shards = 1});
  Put("k");
  Program& node = sim->nodes()[0];
  // Writes that have only begun are not listed, but they take their places in the messages, ahead of "k".
  constexpr uint64_t kFillers = 48 * 1024;
  for (uint64_t i = 1; i <= kFillers; ++i) ASSERT_TRUE(node.node->store().Begin("other/k", {0, i}, 0));
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  Until([&] { return !sim->Map().settled(); });
  Until([&] { return sim->Map().settled(); });
  Slow(node.id(), sim->metas()[0].id(), 1800ms);
  sim->RunFor(GetParam() % 2 == 0 ? 20s : 100s);
  Heal();
  if (GetParam() % 2 == 0) RestartMetasAfter(0s);
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  for (uint64_t i = 1; i <= kFillers; ++i) node.node->store().Drop("other/k", {0, i});
}

// A new pool, in which one node's inventory is long and gets no further, since its stream keeps breaking.
class StuckInventory : public LedgerStory {
 protected:
  static constexpr uint64_t kFillers =
      48 * 1024;  // They take their places in the messages, ahead of objects.

  void SetUp() override {
    Begin({.metas = 1, .shards = 1});
    Put("k");
    for (int i = 0; only_there_.size() < 3; ++i) {
      Put(std::to_string(i), /*replicas=*/1);
      if (Holders(std::to_string(i))[0] == &node()) only_there_.push_back(std::to_string(i));
    }
    for (uint64_t i = 1; i <= kFillers; ++i) ASSERT_TRUE(node().node->store().Begin("other/k", {0, i}, 0));
    const LedgerService::Contents earlier = sim->ledger().contents();
    sim->RunFor(3s);
    Forget(earlier);
    Until([&] { return !sim->Map().settled(); });
    Until([&] { return sim->Map().settled(); });
    Slow(node().id(), sim->metas()[0].id(), 1s);
  }

  void TearDown() override {
    for (uint64_t i = 1; i <= kFillers; ++i) node().node->store().Drop("other/k", {0, i});
    LedgerStory::TearDown();
  }

  void KeepBreakingFor(Duration span) {
    const Duration period = GetParam() % 2 == 0 ? 4s : 1500ms;
    for (int64_t left = span / period; left > 0; --left) {
      sim->RunFor(period);
      sim->network().ResetConnections(node().id(), 100);
    }
  }

  Program& node() { return sim->nodes()[0]; }

  std::vector<std::string> only_there_;
};

INSTANTIATE_TEST_SUITE_P(, StuckInventory, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(StuckInventory, DoesNotKeepTheShardClosed) {
  KeepBreakingFor(180s);
  EXPECT_CODE(Read("absent", 1), kMiss);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(sim->Await(sim->Put(0, "new", 100, 3s)).yes);
}

// On half the seeds the owner fails straight after the changes, and its successor must not believe the node.
TEST_P(StuckInventory, CountsIfItArrivesLateButUndoesNoChange) {
  const std::string kept = only_there_[0], removed = only_there_[1], replaced = only_there_[2];
  const Call& remove = sim->Remove(0, removed, 60s);
  while (!remove.ended() && !sim->violations().any()) KeepBreakingFor(4s);
  EXPECT_TRUE(remove.ok());
  EXPECT_TRUE(Remove(replaced).ok() && Put(replaced).yes);
  EXPECT_NE(Read(kept, 1, 100ms).status.code(), Code::kMiss);
  const bool fails = GetParam() > 4;
  if (fails) RestartMetasAfter(0s);
  Heal();
  sim->RunFor(15s);
  EXPECT_CODE(Read(removed, 1), kMiss);
  EXPECT_CODE(Read(replaced, 1), kOk);
  EXPECT_CODE(Read("k", 1), kOk);
  if (!fails) EXPECT_CODE(Read(kept, 1), kOk);
}

TEST_P(LedgerStory, ALongInventoryThatMustBeginAgainCostsNoObject) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1, .shards = 1});
  Put("k");
  Program& node = sim->nodes()[0];
  constexpr uint64_t kFillers = 96 * 1024;
  for (uint64_t i = 1; i <= kFillers; ++i) ASSERT_TRUE(node.node->store().Begin("other/k", {0, i}, 0));
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  Until([&] { return !sim->Map().settled(); });
  Until([&] { return sim->Map().settled(); });
  Slow(node.id(), sim->metas()[0].id(), 1800ms);
  sim->RunFor(75s);
  sim->network().ResetConnections(node.id(), 100);
  sim->RunFor(75s);
  Heal();
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  for (uint64_t i = 1; i <= kFillers; ++i) node.node->store().Drop("other/k", {0, i});
}

// On even seeds the owner fails before it has written them all.
TEST_P(LedgerStory, ANewPoolTakesChangesWhileItWritesTheRecordsThatItHasRebuilt) {
  Begin({.metas = 1, .shards = 256});
  std::vector<std::string> keys;
  for (int i = 0; keys.size() < 200; ++i) {
    if (ShardOf(StableHash(fmt::format("sim/{}", i)), 256) == 0) keys.push_back(std::to_string(i));
  }
  const LedgerService::Contents earlier = sim->ledger().contents();
  for (const std::string& key : keys) Put(key);
  sim->RunFor(3s);
  Forget(earlier);
  Until([&] { return !sim->Map().settled(); });
  sim->ledger().fate = [](const ledger::Transaction& transaction) {
    return LedgerService::Fate{.delay = transaction.urgent ? 0s : 300ms};
  };
  const auto unwritten = [&] {
    return std::ranges::count(keys, "", [&](auto& key) { return RecordKey(key); });
  };
  const std::string removed = keys[0], replaced = keys[1];
  EXPECT_FALSE(Put(keys[2]).yes);
  EXPECT_TRUE(Remove(removed).yes && Remove(replaced).yes && Put(replaced).yes);
  EXPECT_GT(unwritten(), 50);

  if (GetParam() % 2 == 0) RestartMetasAfter(0s);
  sim->ledger().fate = nullptr;
  sim->RunFor(5s);
  EXPECT_EQ(unwritten(), 1);
  RestartMetasAfter(20s);
  for (const std::string& key : keys)
    EXPECT_EQ(Read(key, 1, 5s).status.code(), key == removed ? Code::kMiss : Code::kOk);
}

// A known issue. When it is fixed this fails, and should then expect the object.
TEST_P(LedgerStory, AnOwnerThatFailsAfterLoadingForOverALeaseStillCostsANewPoolsObjects) {
  Begin({.metas = 1, .shards = 1});
  Put("k");
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  sim->ledger().ignores = [](const ledger::Scan& scan) {
    return scan.begin.starts_with(meta::keys::kRecords);
  };
  sim->RunFor(30s);
  sim->ledger().ignores = nullptr;
  RestartMetasAfter(0s);
  EXPECT_CODE(Read("k", 1, 20s), kMiss);
}

// A known issue. When it is fixed this fails, and should then expect the object.
TEST_P(LedgerStory, ARecordThatIsMovedStillCostsItsObjectIfItsHolderIsSilentAtTheTakeover) {
  Begin({.shards = 1});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  MoveRecord("k");
  sim->truth().LedgerReplaced();  // So that the checks expect the loss too.
  sim->Pause(holder);
  RestartMetasAfter(0s);
  sim->RunFor(20s);
  sim->Resume(holder);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1, 20s), kMiss);
}

TEST_P(LedgerStory, AnOwnerThatFailsAsItRebuildsAShardCostsNoObject) {
  Begin();
  Put("k");
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Forget(earlier);
  Until([&] { return !sim->Map().settled(); });
  Until([&] { return sim->Map().settled(); });
  sim->RunFor(GetParam() * GetParam() * 2ms);
  sim->Kill(Owner("k"));
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

// The node has confirmed its replica, but its owner has not heard that, and does not wait for it.
TEST_P(LedgerStory, AReplicaOfAnAbortedPutIsNotTakenForAnObjectAfterTheLedgerForgets) {
  Begin();
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Until([&] { return !sim->truth().TenuresOf("k").empty() && !Holders("k").empty(); });
  Program& holder = *Holders("k")[0];
  const Version aborted = Latest("k").version;
  CutFromMetas(holder);
  ASSERT_TRUE(sim->Await(put).yes);
  ASSERT_TRUE(Remove("k").yes);
  sim->RunFor(1s);  // Until the node has hung up, or the order to drop it would still arrive.
  ASSERT_TRUE(holder.Holds(aborted));
  Forget(earlier);
  Heal();
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
}

TEST_P(LedgerStory, ALedgerThatForgetsAsAShardChangesHandsCostsNoObject) {
  Begin();
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(3s);
  Put("k");
  Program& newcomer = Owner("k");
  sim->Leave(newcomer);
  Until([&] { return !newcomer.running(); });
  sim->RunFor(1s);
  sim->Start(newcomer);
  Until([&] { return sim->OwnerOf("k") == &newcomer; });
  Forget(earlier);  // One server has given the shard up, and the other has yet to read its records.
  sim->RunFor(30s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// A known issue. When it is fixed this fails, and should then expect the object.
TEST_P(LedgerStory, ALossOfWritesThatNoLiveProcessKnowsOfStillCostsItsObjects) {
  Begin();
  const LedgerService::Contents earlier = sim->ledger().contents();
  Put("k");
  sim->Kill(Owner("k"));
  for (Program& node : sim->nodes()) sim->Pause(node);
  ForgetUnseen(earlier);
  sim->RunFor(5s);
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kMiss);
}

// A known issue. When it is fixed this fails, and should then expect the object.
TEST_P(LedgerStory, ALedgerThatForgetsAfterALongOutageStillCostsItsObjects) {
  Begin();
  const LedgerService::Contents earlier = sim->ledger().contents();
  sim->RunFor(2s);
  Put("k");
  sim->ledger().Close();
  sim->RunFor(15s);
  sim->ledger().new_log = false;
  sim->ReplaceLedger(earlier);
  sim->ledger().Reopen();
  sim->RunFor(30s);
  EXPECT_CODE(Read("k", 1, 10s), kMiss);
}

}  // namespace
}  // namespace rangewell::sim
