#include "stories/story.h"

namespace rangewell::sim {

using enum LedgerService::Mishap;

TEST_P(Story, ACommitWhoseAnswerWasLost) {
  Begin();
  NextRecordWrite(kAnswerLost);
  EXPECT_TRUE(Put("k").yes);
  EXPECT_EQ(sim->truth().TenuresOf("k").size(), 1u);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, APutWaitsForAnOwnerThatIsAliveAndItsLedgerSlow) {
  Begin();
  NextRecordWrite(kDropped);
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Until([&] { return !sim->truth().Current().empty(); });
  sim->RunFor(1ms);
  Remove("k");  // Had it given up on the owner, it could no longer tell whether it was stored.
  EXPECT_TRUE(sim->Await(put).yes);
}

TEST_P(Story, ACommitArrivesAgainAfterItsVersionWasRemoved) {
  Begin();
  NextRecordWrite(kLate, 5s);
  EXPECT_TRUE(Put("k").yes);
  EXPECT_TRUE(Remove("k").yes);
  sim->RunFor(10s);
  EXPECT_TRUE(sim->truth().Current().empty());
}

TEST_P(Story, ADeleteArrivesAfterItsOwnerWasReplaced) {
  Begin();
  Put("k");
  NextRecordWrite(kLate, 25s);
  sim->Remove(0, "k", 5ms);
  Until([&] { return Holders("k").empty(); });
  sim->RunFor(500us);
  sim->Kill(Owner("k"));
  Remove("k");

  EXPECT_TRUE(Put("k").yes);
  sim->RunFor(25s);
  EXPECT_EQ(sim->truth().Current().size(), 1u);
}

TEST_P(Story, WithoutTheLedgerCallsFailFastAndThenResume) {
  Begin();
  Put("k");
  Read("k");
  Cut(sim->ledger().place().id);
  sim->RunFor(15s);

  for (const Call* call : {&Put("other"), &Remove("k"), &Read("k", 0, 30s)}) {
    EXPECT_CODE(*call, kUnavailable);
    EXPECT_LT(call->end - call->start, 1s);
  }
  EXPECT_CODE(sim->Await(sim->Read(0, {{"k", {{0, 10}}}}, 1s, /*accept_expired=*/true)), kOk);

  Heal();
  sim->AwaitServing();
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(Put("other").yes);
}

TEST_P(Story, AWipedLedgerStartsANewPoolOnceOldLeasesAreOver) {
  Begin();
  Put("k", /*replicas=*/1);
  Read("k", 1);
  CutFromMetas(*Holders("k")[0]);
  for (const Program& meta : sim->metas()) Cut(Client(1), meta);
  sim->RestoreLedger({});
  sim->RunFor(1s);

  EXPECT_TRUE(Put("k").yes);
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Story, ALedgerRestoredUnannouncedBringsNothingBack) {
  Begin();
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
  Put("k");
  Program& old_owner = Owner("k");
  NextRecordWrite(kDropped);
  sim->Remove(0, "k", 10ms);
  Until([&] { return Holders("k").empty(); });
  sim->RunFor(500us);
  Cut(old_owner.id(), sim->ledger().place().id);
  sim->RunFor(1100ms);  // It sends the delete again, into the cut.
  sim->RestoreLedger(sim->ledger().contents());
  sim->RunFor(15s);
  EXPECT_TRUE(Put("k").yes);

  Heal();
  sim->RunFor(5s);
  EXPECT_EQ(sim->truth().Current().size(), 1u);
}

TEST_P(Story, AShardIsHandedOnWhileAnEarlierPoolsRecordsAreBeingRead) {
  Begin({.metas = 1, .spare_metas = 3, .shards = 64});
  for (int i = 0; i < 20; ++i) sim->Await(sim->Put(0, "k" + std::to_string(i), 1));
  sim->RestoreLedger(sim->ledger().contents());
  Until([&] { return !sim->Map().settled(); });
  Until([&] { return sim->Map().settled(); });
  for (Program& meta : sim->metas()) sim->Start(meta);
  Slow(sim->ledger().place().id, sim->metas()[0].id(), 200ms);
  sim->RunFor(10s);
}

TEST_P(Story, APutJustAfterALongOutageWaitsForTheRecordThatItCaught) {
  Begin({.metas = 1});
  const Call& caught = sim->Put(1, "caught", kSize, 1s);
  Until([&] { return !sim->truth().TenuresOf("caught").empty(); });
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
  Program& holder = *Holders("k")[0];
  CutFromMetas(holder);
  for (Program& meta : sim->metas()) Cut(Client(1), meta);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->ReplaceLedger({});
  sim->Found(meta::Ground::kEmpty, [&] { sim->Start(sim->metas()[0]); });
  for (Program& node : sim->nodes()) {
    if (!node.node->store().List().empty()) continue;
    sim->Kill(node);
    sim->Start(node);  // So that it joins any pool at once.
  }

  EXPECT_TRUE(Put("k").yes);
  EXPECT_FALSE(Read("k", 1).ok());

  // Without --replace, the holder joins only once it is restarted.
  Heal();
  sim->RunFor(15s);
  EXPECT_FALSE(holder.node->store().List().empty());
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  sim->Kill(holder);
}

TEST_P(Story, ARestoreIsNoticedByItsMapIfTheRevisionHasCaughtUp) {
  Begin({.spare_metas = 1});
  LedgerService::Contents backup = sim->ledger().contents();
  sim->Start(sim->metas().back());
  sim->RunFor(3s);
  backup.revision = sim->ledger().contents().revision;  // As when beats land whose answers are cut off.
  sim->ReplaceLedger(std::move(backup));
  sim->RunFor(1s);
  sim->AwaitServing();
  EXPECT_TRUE(Put("k").yes);
}

}  // namespace rangewell::sim
