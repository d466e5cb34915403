#include "meta/log/ledger_keys.h"
#include "stories/story.h"

namespace rangewell::sim {

using enum LedgerService::Mishap;

TEST_P(Story, ATombstoneWhoseAnswerWasLost) {
  Begin();
  PutOnAbsentNode("k");
  NextLogWrite("k", kAnswerLost);
  EXPECT_TRUE(Put("k").yes);
  EXPECT_EQ(sim->truth().TenuresOf("k").size(), 2u);
  EXPECT_EQ(Head("k").tombstones_size(), 1);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, APutWaitsForAnOwnerThatIsAliveAndItsLedgerSlow) {
  Begin();
  PutOnAbsentNode("k");
  NextLogWrite("k", kDropped);
  const Call& put = sim->Put(0, "k", kSize, 30s);
  UntilDecided("k");
  sim->RunFor(1ms);
  Remove("k");  // Had it given up on the owner, it could no longer tell whether it was stored.
  EXPECT_TRUE(sim->Await(put).yes);
}

// Otherwise a change that was on its way during a wipe could replace a map that its server never saw.
TEST_P(Story, NoGuardOfTheMapComesBackAfterAWipe) {
  Begin();
  sim->on_call().Attend(/*patient=*/false);
  Put("k");
  std::set<std::optional<std::string>> stamps;
  for (int wipes = 0; wipes < 4; ++wipes) {
    sim->ReplaceLedger({});
    ASSERT_TRUE(sim->RunUntil([&] { return sim->Map().members_size() > 0; }, 30s));
    EXPECT_TRUE(stamps.insert(sim->ledger().contents().cells.at(meta::keys::kMapStamp)).second);
    sim->RunFor(20s);
  }
}

TEST_P(Story, AnEntryArrivesAgainAfterALaterOne) {
  Begin();
  MakeAbsentAndUnknown(sim->nodes()[3]);
  NextLogWrite("k", kLate, 5s);
  EXPECT_TRUE(Put("k").yes);
  EXPECT_TRUE(Remove("k").yes);
  sim->RunFor(10s);
  EXPECT_EQ(Head("k").tombstones_size(), 2);
}

TEST_P(Story, ATombstoneArrivesAfterItsOwnerWasReplaced) {
  Begin();
  PutOnAbsentNode("k");
  NextLogWrite("k", kLate, 25s);
  sim->Remove(0, "k", 50ms);
  Until([&] { return Total(&meta::Stats::tombstones) > 0; });
  sim->RunFor(500us);
  sim->Kill(Owner("k"));
  Remove("k");

  EXPECT_TRUE(Put("k").yes);
  const uint64_t epoch = Head("k").history().rbegin()->epoch();
  sim->RunFor(25s);
  EXPECT_EQ(Head("k").history().rbegin()->epoch(), epoch);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, WithoutTheLedgerChangesAndMissesFailFastAndThenResume) {
  Begin();
  Put("k");
  Read("k");
  Cut(sim->ledger().place().id);
  sim->RunFor(15s);

  for (const Call* call : {&Put("other"), &Remove("k"), &Read("absent", 0, 30s)}) {
    EXPECT_CODE(*call, kUnavailable);
    EXPECT_LT(call->end - call->start, 1s);
  }
  for (const int client : {0, 1}) EXPECT_CODE(Read("k", client), kOk);

  Heal();
  sim->AwaitServing();
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(Put("other").yes);
}

TEST_P(Story, APutAfterAWipeWaitsForOldLeases) {
  Begin();
  Put("k", /*replicas=*/1);
  Read("k", 1);
  CutFromMetas(*Holders("k")[0]);
  for (const Program& meta : sim->metas()) Cut(Client(1), meta);
  sim->ReplaceLedger({});
  Recover();
  sim->on_call().Attend(/*patient=*/false);

  EXPECT_TRUE(Put("k").yes);
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Story, ALedgerRestoredUnannouncedBringsNothingBack) {
  Begin();
  sim->on_call().Attend(/*patient=*/false);
  Put("k", /*replicas=*/1);
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->Pause(*Holders("k")[0]);
  EXPECT_TRUE(Remove("k").yes);

  sim->ReplaceLedger(backup);
  for (Program& node : sim->nodes()) sim->Resume(node);
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Story, AServerOfTheOldPoolWakesWithAWriteToMake) {
  Begin();
  PutOnAbsentNode("k");
  Program& old_owner = Owner("k");
  NextLogWrite("k", kDropped);
  sim->Remove(0, "k", 10ms);
  Until([&] { return Total(&meta::Stats::tombstones) > 0; });
  sim->RunFor(500us);
  Cut(old_owner.id(), sim->ledger().place().id);
  sim->RunFor(1100ms);  // It sends the tombstone again, into the cut.
  sim->RestoreLedger(sim->ledger().contents());
  sim->RunFor(15s);
  EXPECT_TRUE(Put("k").yes);

  Heal();
  sim->RunFor(5s);
  EXPECT_EQ(Head("k").generation(), sim->Map().generation().id());
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, AGroupIsNotSentAgainToALedgerThatIsKnownToBeSlow) {
  Begin({.metas = 1, .shards = 1});
  MakeAbsentAndUnknown(sim->nodes()[3]);
  sim->RunFor(60s);  // Nothing is left to sweep.
  // The first copy of the group takes `pace`.
  const auto copies_sent = [&](Duration pace) {
    int copies = 0;
    std::optional<std::string> count;  // It tells the first group from later ones.
    sim->ledger().fate = [&](const ledger::Transaction& transaction) {
      if (!transaction.urgent && !count) count = transaction.guards.front().value;
      return LedgerService::Fate{
          .delay =
              !transaction.urgent && count == transaction.guards.front().value && copies++ == 0 ? pace : 0s};
    };
    EXPECT_CODE(Remove("k"), kOk);
    sim->ledger().fate = nullptr;
    return copies;
  };
  for (int i = 0; i < 5; ++i) copies_sent(900ms);
  EXPECT_EQ(copies_sent(2s), 1);

  for (int i = 0; i < 10; ++i) copies_sent(0s);
  EXPECT_GT(copies_sent(2s), 1);
}

TEST_P(Story, AShardIsHandedOnWhileAnEarlierPoolsLogsAreBeingRead) {
  Begin({.metas = 1, .spare_metas = 3, .shards = 64});
  for (int i = 0; i < 20; ++i) sim->Await(sim->Put(0, "k" + std::to_string(i), 1));
  sim->RestoreLedger(sim->ledger().contents());
  Until([&] { return sim->Map().generation().number() > 0 && sim->Map().members_size() > 0; });
  for (Program& meta : sim->metas()) sim->Start(meta);
  Slow(sim->ledger().place().id, sim->metas()[0].id(), 200ms);
  sim->RunFor(10s);
}

TEST_P(Story, APutJustAfterALongOutageWaitsForTheTombstoneThatItCaught) {
  Begin({.metas = 1});
  PutOnAbsentNode("caught");
  const Call& caught = sim->Put(1, "caught", kSize, 1s);
  UntilDecided("caught");
  Cut(0);  // The ledger.
  sim->Await(caught);
  sim->RunFor(11s + GetParam() * 250ms);
  Heal();
  Until([&] { return sim->metas()[0].meta->membership().confirmed(); });
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(Story, APoolThatAnOperatorFoundsInAWipedLedgerWaitsForOldLeases) {
  Begin();
  Put("k", /*replicas=*/1);
  Read("k", 1);
  CutFromMetas(*Holders("k")[0]);
  for (Program& meta : sim->metas()) Cut(Client(1), meta);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->ReplaceLedger({});
  sim->Found(/*replace=*/false, [&](bool) { sim->Start(sim->metas()[0]); });
  for (Program& node : sim->nodes()) {
    if (!node.node->store().List().empty()) continue;
    sim->Kill(node);
    sim->Start(node);  // So that it joins any pool at once.
  }

  EXPECT_TRUE(Put("k").yes);
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Story, ARestoreIsNoticedByItsMapIfTheRevisionHasCaughtUp) {
  Begin({.spare_metas = 1});
  sim->on_call().Attend(/*patient=*/false);
  LedgerService::Contents backup = sim->ledger().contents();
  sim->Start(sim->metas().back());
  sim->RunFor(3s);
  backup.revision = sim->ledger().contents().revision;  // As when renewals land whose answers are cut off.
  sim->ReplaceLedger(std::move(backup));
  sim->RunFor(1s);
  sim->AwaitServing();
  EXPECT_EQ(sim->on_call().recoveries(), 1U);
  EXPECT_TRUE(Put("k").yes);
}

}  // namespace rangewell::sim
