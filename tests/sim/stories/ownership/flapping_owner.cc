// A meta server's own trouble is no reason to refuse a put that has time to outlast it.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AnOwnerWhoseRenewalsStillLandDoesNotSayThatTheLedgerIsLost) {
  Begin({.metas = 1});
  sim->ledger().loses_read = [] { return true; };
  std::map<std::string, Instant> sent;                               // Each renewal, by its value.
  std::map<Instant, Instant> answered = {{sim->now(), sim->now()}};  // When the latest one so far was sent.
  sim->ledger().fate = [&](const ledger::Transaction& transaction) {
    if (transaction.urgent) sent[transaction.writes.at(0).value.value_or("")] = sim->now();
    return LedgerService::Fate();
  };
  const auto check = sim->ledger().on_commit;
  sim->ledger().on_commit = [&](Place from, const ledger::Transaction& transaction) {
    check(from, transaction);
    const auto renewal = sent.find(transaction.writes.at(0).value.value_or(""));
    if (renewal != sent.end() && sim->now() < renewal->second + 1s)  // Its timeout.
      answered.emplace(sim->now(), std::max(answered.rbegin()->second, renewal->second));
  };
  std::vector<const Call*> puts;
  const auto put_during_a_cut = [&] {
    Cut(Owner("k").id(), sim->ledger().place().id);
    sim->RunFor(1900ms);
    puts.push_back(&sim->Put(0, std::to_string(puts.size()), 100, 20s));
    sim->RunFor(100ms);
    Heal();
    sim->RunFor(1200ms);
  };
  for (int round = 0; round < 4; ++round) put_during_a_cut();
  sim->ledger().loses_read = nullptr;
  sim->AwaitCalls();

  // Those cuts may have left no renewal to land. This one follows a renewal, so its put has no excuse.
  Until([&] { return Owner("k").meta->membership().confirmed(); });
  EXPECT_CODE(Put("k"), kOk);
  sim->ledger().loses_read = [] { return true; };
  sim->RunFor(6s);
  Until([&, before = answered.size()] { return answered.size() > before; });
  sim->RunFor(20ms);
  put_during_a_cut();
  sim->ledger().loses_read = nullptr;
  EXPECT_CODE(sim->Await(*puts.back()), kOk);
  sim->ledger().fate = nullptr;
  sim->ledger().on_commit = check;
  for (const Call* put : puts) {
    const Instant last_renewal = std::prev(answered.upper_bound(put->end))->second;
    if (put->status.code() == Code::kUnavailable && put->end > last_renewal + 4s) continue;
    EXPECT_CODE(*put, kOk);
  }
}

TEST_P(Story, AnOwnerThatWasCutOffWaitsForItsNodesToComeBack) {
  Begin({.nodes = 2, .metas = 1});
  Program& owner = Owner("k");
  Cut(owner.id());
  sim->RunFor(8s);
  Heal();
  Cut(owner, sim->nodes()[0]);  // Its next try to connect is the last to come.
  Until([&] { return owner.meta->membership().confirmed(); });
  const Call& put = sim->Put(0, "k", 100, 20s);
  sim->RunFor(2s);
  Heal();
  EXPECT_CODE(sim->Await(put), kOk);
}

TEST_P(Story, AnOwnerWhoseLinkKeepsFailingGivesItsShardsUp) {
  Begin();
  Put("k");
  Program& flapping = Owner("k");
  for (int round = 0; round < 12; ++round) {
    Cut(flapping.id());
    sim->RunFor(1300ms);
    Heal();
    sim->RunFor(600ms);
    if (round >= 6) {
      ASSERT_NE(&Owner("k"), &flapping) << round;
    }
  }
  EXPECT_CODE(Read("k", 1), kOk);
  sim->RunFor(20s);
  EXPECT_EQ(&Owner("k"), &flapping);
}

TEST_P(Story, AnOwnerWhoseLinkFailsAgainHasNoShardsFromThenOn) {
  Begin();
  Put("k");
  Program& flapping = Owner("k");
  for (int round = 0; round < 12; ++round) {
    Cut(flapping.id());
    sim->RunFor(1500ms);
    Heal();
    sim->RunFor(400ms);
    if (round >= 3) {
      ASSERT_NE(&Owner("k"), &flapping) << round;
    }
  }
}

TEST_P(Story, AnOwnerThatWakesJustBeforeItIsReplacedServesAtOnce) {
  Begin();
  Put("k");
  sim->RunFor(5s);
  Program& owner = Owner("new");
  sim->Pause(owner);
  sim->RunFor(1800ms);
  sim->Resume(owner);
  EXPECT_CODE(sim->Await(sim->Put(0, "new", 100, 1700ms)), kOk);
}

TEST_P(Story, AServerThatHasGivenItsShardsUpStillStandsByForTheOnlyOther) {
  Begin();
  Put("k");
  Program& stalled = Owner("k");
  for (int round = 0; round < 2; ++round) {
    sim->Pause(stalled);
    sim->RunFor(1200ms);
    sim->Resume(stalled);
    sim->RunFor(500ms);
  }
  Until([&] { return &Owner("k") != &stalled; });
  sim->RunFor(1s);
  ASSERT_TRUE(stalled.meta->membership().cut_off());
  sim->Kill(Owner("k"));
  EXPECT_CODE(Read("k", 1, 500ms), kOk);
}

TEST_P(Story, ALedgerThatKeepsStallingMovesNoShard) {
  Begin();
  const uint64_t version = sim->Map().version();
  for (int round = 0; round < 12; ++round) {
    Cut(sim->ledger().place().id);
    sim->RunFor(1300ms);
    Heal();
    sim->RunFor(600ms);
  }
  sim->RunFor(20s);
  EXPECT_EQ(sim->Map().version(), version);
}

// Its renewals from the second outage land when that ends, and must not put the takeover off again.
TEST_P(Story, AnOwnerWhoseLinkBeginsToFlapHoldsNoPutUpForFiveSeconds) {
  Begin();
  sim->RunFor(5s);
  Program& flapping = Owner("k");
  for (int round = 0; round < 2; ++round) {
    Cut(flapping.id());
    sim->RunFor(1600ms);
    Heal();
    sim->RunFor(400ms);
  }
  Cut(flapping.id());
  EXPECT_CODE(sim->Await(sim->Put(0, "k", 100, 900ms)), kOk);
}

// The other server has yet to see enough of its silence, since its own polls are lost for a while.
TEST_P(Story, OneServersLostLedgerEndsNoCallWhileAnotherIsConfirmed) {
  Begin();
  Put("k");
  Program& owner = Owner("new");
  sim->ledger().loses_read = [this, until = sim->now() + 6s] { return sim->now() < until; };
  Cut(owner.id(), sim->ledger().place().id);
  Until([&] { return owner.meta->membership().ledger_lost(); });
  ASSERT_EQ(&Owner("new"), &owner);
  const Call& put = sim->Put(0, "new", 100, 20s);
  EXPECT_NE(sim->Await(sim->Stat(1, "new", 20s)).status.code(), Code::kUnavailable);
  EXPECT_CODE(sim->Await(put), kOk);
}

}  // namespace rangewell::sim
