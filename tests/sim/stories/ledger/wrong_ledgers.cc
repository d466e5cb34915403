// A ledger that is not the pool's, or that has been wiped, costs no object.
#include <ranges>

#include "stories/ledger/lost_ledger.h"

namespace rangewell::sim {
namespace {

class LedgerStory : public LostLedger {
 protected:
  // With a place of its own, and so another address.
  LedgerService& OtherLedger() {
    return other_.emplace(sim->scheduler(), sim->network(), Place{900, sim->ledger().place().host + 1});
  }

  // The ledger is wiped, and an operator founds the pool again and gives its objects up.
  void BeginAgain() {
    sim->ledger().Close();
    sim->ReplaceLedger({});
    sim->Found(/*replace=*/false,
               [&](bool) { sim->RestoreLedger(sim->ledger().contents()), sim->ledger().Reopen(); });
    Until([&] { return !sim->ledger().closed(); });
    Attend();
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

  owner.wrong_pool_id = 7;
  RestartWith(owner, &OtherLedger());
  owner.wrong_pool_id = 0;
  Until([&] { return owner.meta->membership().halted(); });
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

// On odd seeds it has long been ignored, and the right servers then stop. On even ones it starts in the
// outage.
TEST_P(LedgerStory, AServerWithAnEmptyLedgerDoesNotTakeThePoolOverInAnOutage) {
  Begin({.metas = 3, .shards = 1});
  const bool early = GetParam() % 2 == 1;
  Program& stray = sim->metas()[2];
  if (early) RestartWith(stray, &OtherLedger());
  sim->RunFor(10s);
  Put("removed", /*replicas=*/4);
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  MakeAbsent(sleeper);
  EXPECT_TRUE(Remove("removed").yes);
  sim->ledger().Close();
  if (!early) RestartWith(stray, &OtherLedger());
  for (int i = 0; early && i < 2; ++i) sim->Kill(sim->metas()[i]);
  sim->RunFor(15s);
  sim->ledger().Reopen();
  for (int i = 0; early && i < 2; ++i) sim->Start(sim->metas()[i]);
  sim->RunFor(20s);
  sim->Resume(sleeper);
  sim->RunFor(5s);
  EXPECT_EQ(sim->Map().generation().number(), 0U);
  EXPECT_EQ(sim->Map().halted(), "");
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
  if (GetParam() % 2 == 0) sim->RestoreLedger(copy.contents());  // The copy is then of an earlier pool.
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
  sim->RestoreLedger(earlier_pool.contents());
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
  sim->RestoreLedger(earlier_pool.contents());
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
  sim->on_call().Attend(/*patient=*/false);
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
  const uint64_t generation = sim->Map().generation().id();
  Attend();
  sim->RestoreLedger(last);
  sim->RunFor(2s);
  EXPECT_TRUE(Put("other").yes);
  sim->ReplaceLedger(last);
  sim->Resume(sleeper);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1, 100ms).ok());
  EXPECT_EQ(Holders("other").size(), 2);

  sim->RunFor(20s);
  EXPECT_NE(sim->Map().generation().id(), generation);
  EXPECT_CODE(Read("k", 1, 10s), kMiss);
}

TEST_P(LedgerStory, AWipeCostsNoObjectAndBringsNoneBack) {
  Begin({.shards = 1});
  for (const char* key : {"k", "removed"}) Put(key, /*replicas=*/4);
  Read("removed", 1);
  Program& sleeper = sim->nodes()[1];
  sim->Pause(sleeper);
  ASSERT_TRUE(Remove("removed").yes && Put("new").yes);
  const uint64_t pool = sim->Map().pool_id();
  sim->ReplaceLedger({});
  Attend();
  if (GetParam() % 2 == 0) RestartMetas(GetParam() > 4 ? 20s : 0s);
  sim->Resume(sleeper);
  for (int i = 0; i < 80; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("removed", 1, 100ms).ok());
  EXPECT_EQ(sim->Map().pool_id(), pool);
  for (const char* key : {"k", "new"}) EXPECT_CODE(Read(key, 1), kOk);
  EXPECT_CODE(Read("removed", 1), kMiss);
}

// The backup is later than anything that the sleeper has heard of, and no server remembers either pool.
TEST_P(LedgerStory, ABackupOfAnEarlierPoolBringsNothingBackFromANodeThatSleptThroughTheLaterOne) {
  Begin({.metas = 1 + GetParam() / 5});
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  const uint64_t generation = sim->Map().generation().id();
  if (GetParam() % 2 == 0) {  // Then nobody in the later pool has ever heard of the earlier one.
    for (Program& meta : sim->metas()) sim->Kill(meta);
    for (Program& node : sim->nodes()) {
      if (&node != &sleeper) sim->Kill(node);
    }
  }
  BeginAgain();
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
  if (GetParam() % 2 == 0) {
    sim->RestoreLedger(backup);  // To the servers, the later pool's nodes may be strangers.
  } else {
    EXPECT_CODE(Read("other", 1), kOk);
  }
  sim->RunFor(2s);
  EXPECT_NE(sim->Map().generation().id(), generation);
  EXPECT_TRUE(Put("k").yes);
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
  BeginAgain();
  RestartMetas();
  each_other_node([&](Program& node) { sim->Start(node); });
  ASSERT_TRUE(Put("k").yes);
  const uint64_t generation = sim->Map().generation().id();

  if (away) each_other_node([&](Program& node) { sim->Pause(node); });
  RestartMetas(15s);
  sim->Resume(sleeper);
  sim->RunFor(15s);
  each_other_node([&](Program& node) { sim->Resume(node); });
  sim->RunFor(5s);
  EXPECT_EQ(sim->Map().generation().id(), generation);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// This cannot be won: the ledger has forgotten a remove, and every node that knew of it is gone.
TEST_P(LedgerStory, ABackupOfAnEarlierPoolIsStillServedIfEveryNodeOfTheLaterOneIsGone) {
  Begin({.metas = 1});
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  const Version version = Latest("k").version;
  sim->Pause(sleeper);
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  const uint64_t generation = sim->Map().generation().id();
  BeginAgain();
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
  EXPECT_EQ(sim->Map().generation().id(), generation);
  EXPECT_EQ(sim->metas()[0].meta->Describe().objects(), 1);
  EXPECT_TRUE(sleeper.Holds(version));
  sim->RestoreLedger(backup);  // As it should have been, before the checks read the key.
}

TEST_P(LedgerStory, AClientAndANodeThatSleepThroughTwoReplacementsJoinTheThirdPool) {
  Begin();
  Put("k", /*replicas=*/1);
  Read("k", 1);
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  for (int wipes = 0; wipes < 2; ++wipes) {
    const uint64_t earlier = sim->Map().generation().id();
    sim->truth().PoolReplaced(sim->Map().generation().number());
    sim->Found(/*replace=*/true);
    Until([&] { return sim->Map().generation().id() != earlier; });
    RestartMetas();  // So that nobody remembers the pool before.
    EXPECT_TRUE(Put("k").yes);
  }
  sim->Resume(sleeper);
  EXPECT_CODE(Read("k", 1, 5s), kOk);
  Until([&] { return sleeper.node->store().List().empty(); });
}

TEST_P(LedgerStory, ANodeThatSleepsThroughTwoWipesAndNoChangeKeepsItsObjects) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  sim->Pause(sleeper);
  for (int wipes = 0; wipes < 2; ++wipes) {
    sim->ReplaceLedger({});
    RestartMetas();
    Recover();
    EXPECT_CODE(Read("absent", 0, 40s), kMiss);
  }
  sim->Resume(sleeper);
  RecoverAndKeep();
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
}

// The other nodes have restarted, so nobody who answers remembers the pool.
TEST_P(LedgerStory, AnEmptyNodeThatSleptThroughAWipeAndTheRestartOfAllOthersJoinsThem) {
  Begin();
  Program& sleeper = sim->nodes()[0];
  sim->Pause(sleeper);
  sim->ReplaceLedger({});
  RestartMetas();
  for (Program& node : sim->nodes() | std::views::drop(1)) Restart(node);
  Recover();
  ASSERT_TRUE(Put("k").yes);
  if (GetParam() % 2 == 0) RestartMetas(15s);
  sim->Resume(sleeper);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(Put("new", /*replicas=*/4).yes);
}

}  // namespace
}  // namespace rangewell::sim
