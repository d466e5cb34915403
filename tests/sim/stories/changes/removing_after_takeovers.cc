// A new owner removes an object without waiting for its predecessors' leases, once every node that may hold
// it has reported. These stories hide a copy from it in each way that we know of.
#include "meta/log/ledger_keys.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Takeover : public Story {
 protected:
  // Client 1 gets a placement, and from then on can reach only the nodes.
  void PlacementToClient1() {
    EXPECT_CODE(Read("k", 1), kOk);
    for (const Program& meta : sim->metas()) Cut(Client(1), meta);
  }

  // Returns when the ledger names another owner.
  void KillOwner() {
    ReplaceOwner([&](Program& owner) { sim->Kill(owner); });
  }
  void StopOwner() {
    ReplaceOwner([&](Program& owner) { sim->Leave(owner); });
  }

  // Client 0 was not given a spare's address, so it has to learn it from a map.
  void Join(Program& spare) {
    sim->Start(spare);
    sim->RunFor(500ms);
    sim->Await(sim->Stat(0, "k"));
    sim->RunFor(100ms);
  }

  void ExpectPromptRemove() {
    const Call& remove = Remove("k");
    EXPECT_TRUE(remove.yes);
    EXPECT_LT(remove.end - remove.start, 1s);
    EXPECT_FALSE(Read("k", 1).ok());
  }

  // An owner that has taken over cold, and never hears the only holder, finds nothing after a lease.
  void ExpectSafeRemove(bool may_be_lost = false) {
    const Call& remove = Remove("k");
    EXPECT_CODE(remove, kOk);
    EXPECT_TRUE(remove.yes || (may_be_lost && remove.end - remove.start >= kLease)) << remove.ToString();
    // A few bytes, so that it cannot fail just because a link is slow.
    EXPECT_FALSE(sim->Await(sim->Read(1, {{"k", {{0, 10}}}})).ok());
  }

 private:
  void ReplaceOwner(const std::function<void(Program&)>& end) {
    Program& owner = Owner("k");
    end(owner);
    Until([&] { return sim->OwnerOf("k") != &owner; });
  }
};

INSTANTIATE_TEST_SUITE_P(, Takeover, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(Takeover, RemoveIsPromptWithEveryNodeUp) {
  Begin();
  Put("k");
  PlacementToClient1();
  GetParam() % 2 == 0 ? KillOwner() : StopOwner();
  ExpectPromptRemove();
}

TEST_P(Takeover, AServerThatWakesUpDescribesNothingThatWasRemovedMeanwhile) {
  Begin();
  Put("k");
  EXPECT_CODE(sim->Await(sim->Stat(1, "k")), kOk);
  Program& sleeper = GetParam() % 2 == 0 ? Owner("k") : Standby("k");
  sim->Pause(sleeper);
  Until([&] { return sim->Map().members_size() == 1; });
  EXPECT_TRUE(Remove("k").yes);
  sim->Resume(sleeper);
  for (int i = 0; i < 500; ++i, sim->RunFor(2ms)) EXPECT_CODE(sim->Await(sim->Stat(1, "k")), kMiss);
}

TEST_P(Takeover, ANodeThatDiedLongAgoDelaysNoRemove) {
  Begin({.metas = 3});
  Put("k");
  sim->Kill(Standby("k"));  // Then only the nodes can close the view.
  sim->Kill(*Holders("k")[0]);
  sim->RunFor(30s);
  EXPECT_EQ(Views().views().size(), 1);
  PlacementToClient1();
  KillOwner();
  ExpectPromptRemove();
}

// The others hand it shards each time, and no owner of those lasts long enough to wait for a silent node.
TEST_P(Takeover, AServerThatKeepsCrashingDoesNotKeepADeadNodeInItsViews) {
  Begin({.metas = 3});
  std::vector<std::string> keys(12);
  for (size_t i = 0; i < keys.size(); ++i) Put(keys[i] = std::to_string(i));
  Program& crashing = Owner(keys[0]);
  sim->Kill(*Holders(keys[0])[0]);
  const auto crash = [&] { sim->Kill(crashing), sim->Start(crashing); };
  for (int i = 0; i < 6; ++i, sim->RunFor(7s)) crash();
  for (const std::string& key : keys) EXPECT_EQ(Holders(key).size(), 2) << key;
  crash();
  const Call& remove = sim->Remove(0, keys[0], 30s);
  sim->RunFor(7s);
  EXPECT_CODE(remove, kOk);
}

TEST_P(Takeover, RemoveWaitsForAHolderThatTheNewOwnerHasNeverHeardOf) {
  Begin({.metas = 1, .spare_metas = 1, .drift_ppm = 40'000});
  Put("k");
  PlacementToClient1();
  Cut(*Holders("k")[0], sim->metas()[1]);
  Join(sim->metas()[1]);
  sim->Kill(sim->metas()[0]);
  ExpectSafeRemove();
}

// Under the same owner, after a warm takeover and after a cold one.
TEST_P(Takeover, ARemoveSaysFalseOfASilentHoldersObjectOnlyIfItsOwnerNeverKnewIt) {
  for (const Duration silence : {0s, 8s, 30s}) {
    Begin({.shards = 1});
    for (const char* key : {"k", "twin"}) Put(key, /*replicas=*/1);
    sim->RunFor(1s);
    for (const char* key : {"k", "twin"}) sim->Pause(*Holders(key)[0]);
    const bool cold = GetParam() % 3 == 2;
    if (GetParam() % 3 == 1) KillOwner();
    if (cold) RestartMetas();
    sim->RunFor(silence);
    const Call& remove = Remove("k");
    EXPECT_CODE(remove, kOk);
    EXPECT_EQ(remove.yes, !cold);
    EXPECT_FALSE(Remove("k").yes);
    if (cold || silence > kLease) {
      EXPECT_CODE(sim->Await(sim->Stat(1, "twin", 100ms)), kMiss);
      const Call& list = sim->Await(sim->List(1, 100ms));
      EXPECT_TRUE(list.ok() && list.listed.empty()) << list.ToString();
    }
    TearDown();
    sim.reset();
  }
}

TEST_P(Takeover, RemoveWaitsForAHolderThatOnlyTheOwnerBeforeLastKnew) {
  Begin({.metas = 1, .spare_metas = 2});
  Put("k", /*replicas=*/1);
  PlacementToClient1();
  for (int heir : {1, 2}) {
    Cut(*Holders("k")[0], sim->metas()[heir]);
    Join(sim->metas()[heir]);
    sim->Leave(sim->metas()[heir - 1]);
    Until([&] { return sim->Map().members_size() == 1; });
  }
  ExpectSafeRemove(/*may_be_lost=*/true);
}

TEST_P(Takeover, RemoveWaitsForAHolderThatOnlyAServerThatHasLeftKnew) {
  Begin({.metas = 3});
  Put("k", /*replicas=*/1);
  Program &first = Owner("k"), &holder = *Holders("k")[0];
  for (Program& meta : sim->metas()) {
    if (&meta != &first) Cut(holder, meta);
  }
  sim->RunFor(40s);
  PlacementToClient1();
  StopOwner();
  sim->RunFor(1s);
  StopOwner();
  ExpectSafeRemove(/*may_be_lost=*/true);
}

TEST_P(Takeover, RemoveWaitsForAHolderThatReportsLateAndThenFallsSilent) {
  Begin({.network = {.latency = 3ms}});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  Program& heir = Standby("k");
  PlacementToClient1();
  // The inventory is on its way when the remove begins, and the drop never arrives.
  Slow(holder.id(), heir.id(), 1500ms);
  KillOwner();
  const Call& remove = sim->Remove(0, "k", 30s);
  sim->RunFor(1s);
  Slow(heir.id(), holder.id(), kForever);
  EXPECT_TRUE(sim->Await(remove).ok());
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Takeover, RemoveWaitsForARepairOntoANodeThatAnOldPlacementNames) {
  Begin({.nodes = 2, .network = {.link_bytes_per_second = 1'000'000}});
  Put("k");
  Program& restarted = *Holders("k")[0];
  sim->Kill(Owner("k"));
  PlacementToClient1();
  sim->Kill(restarted);
  sim->Start(restarted);
  Until([&] { return restarted.node && restarted.node->stats().unpublished > 0; });
  CutFromMetas(restarted);
  Until([&] { return restarted.Holds(Latest("k").version); });
  ExpectSafeRemove();
}

TEST_P(Takeover, ANodeGetsNoCopyUntilALoggedViewNamesIt) {
  Begin({.nodes = 3});
  Program& late = sim->nodes()[2];
  sim->Kill(late);
  Put("k");
  sim->RunFor(30s);  // It leaves every view.
  sim->ledger().fate = [](const ledger::Transaction& transaction) {
    const bool logs = !transaction.urgent ||
                      std::ranges::count(transaction.writes, meta::keys::kViewHead, &ledger::Cell::key) > 0;
    return LedgerService::Fate{logs ? LedgerService::Mishap::kDropped : LedgerService::Mishap::kNone};
  };
  Cut(late, Standby("k"));
  sim->Start(late);
  sim->Kill(sim->nodes()[0]);
  sim->RunFor(9500ms);  // A repair is due by then, and the late node is the only one that could take it.
  EXPECT_TRUE(late.node->store().List().empty());
  PlacementToClient1();
  KillOwner();
  sim->ledger().fate = nullptr;
  sim->Start(sim->nodes()[0]);
  ExpectSafeRemove();
}

TEST_P(Takeover, ANodeStaysAMemberWhileItsLeaseRuns) {
  Begin({.drift_ppm = 40'000});
  Put("k", /*replicas=*/1);
  CutFromMetas(*Holders("k")[0]);
  sim->RunFor(sim->dice().Between(3500ms, 5s));  // It is left out of the next view after 3 s.
  PlacementToClient1();
  KillOwner();
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(Remove("k").ok());
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Takeover, ANodeStaysAMemberThroughTwoHandoversWhileItsLeaseRuns) {
  Begin({.metas = 3, .shards = 1});
  Put("k", /*replicas=*/1);
  CutFromMetas(*Holders("k")[0]);
  sim->RunFor(1s);
  PlacementToClient1();
  StopOwner();
  sim->RunFor(500ms);
  StopOwner();
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(Remove("k").ok());
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Takeover, RemoveWaitsForARelayThatTheOldOwnerOrdered) {
  constexpr int kHosts = 12;
  Begin({.nodes = kHosts, .clients = kHosts, .network = {.link_bytes_per_second = 1'000'000}});
  Put("k");
  const auto crowd_hits = [&] {
    std::vector<const Call*> reads;
    for (int client = 1; client < kHosts; ++client)
      reads.push_back(&sim->Read(client, {{"k", {{10, 10'000, 20'000, 10}}}}, 5s));
    return std::ranges::count_if(reads, [&](const Call* read) { return sim->Await(*read).ok(); });
  };
  EXPECT_EQ(crowd_hits(), kHosts - 1);
  for (int client = 1; client < kHosts; ++client) CutFromMetas(Client(client));
  const Program& heir = Standby("k");
  std::vector<const Program*> relays;
  for (Program& node : sim->nodes()) {
    if (node.RelayOf(Latest("k").version)) relays.push_back(&node);
  }
  ASSERT_FALSE(relays.empty());
  StopOwner();
  sim->RunFor(100ms);
  // They have reported, so only the rule for known copies makes the remove wait.
  for (const Program* relay : relays) Cut(*relay, heir);
  EXPECT_TRUE(Remove("k").yes);
  EXPECT_EQ(crowd_hits(), 0);
}

TEST_P(Takeover, ARepairThatTheOldOwnerOrderedDoesNotOutliveARemove) {
  Begin({.nodes = 2, .shards = 1, .network = {.latency = 1ms}});
  Program& second = Owner("k");
  StopOwner();
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", 1000)).yes);  // So small that one answer carries all of it.
  EXPECT_CODE(sim->Await(sim->Read(1, {{"k", {{0, 10}}}})), kOk);
  CutFromMetas(Client(1));
  Program& restarted = *Holders("k")[0];
  Program& source = *Holders("k")[1];
  sim->Kill(restarted);
  sim->Start(restarted);
  Until([&] { return restarted.node && restarted.node->stats().unpublished > 0; });
  Slow(source.id(), restarted.id(), 950ms);  // The bytes arrive after the remove.
  sim->Start(second);
  Until([&] { return sim->OwnerOf("k") == &second; });
  EXPECT_TRUE(Remove("k").yes);
  sim->RunFor(1s);
  EXPECT_FALSE(sim->Await(sim->Read(1, {{"k", {{0, 10}}}})).ok());
}

// The same, with bytes that come before the repair would give up its silent connection.
TEST_P(Takeover, ARepairThatIsOrderedJustBeforeAHandoverDoesNotOutliveARemove) {
  Begin({.nodes = 2, .shards = 1, .network = {.latency = 1ms}});
  Program& second = Owner("k");
  StopOwner();
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", 1000)).yes);
  sim->RunFor(7s);  // From then on the owner repairs at once what a restarted node has lost.
  EXPECT_CODE(sim->Await(sim->Read(1, {{"k", {{0, 10}}}})), kOk);
  CutFromMetas(Client(1));
  Program& restarted = *Holders("k")[0];
  Program& source = *Holders("k")[1];
  sim->Start(second);
  sim->RunFor(150ms);
  sim->Kill(restarted);
  sim->Start(restarted);
  Until([&] { return restarted.node && restarted.node->stats().unpublished > 0; });
  Slow(source.id(), restarted.id(), 450ms);
  Until([&] { return sim->OwnerOf("k") == &second; });
  EXPECT_TRUE(Remove("k").yes);
  sim->RunFor(1s);
  EXPECT_FALSE(sim->Await(sim->Read(1, {{"k", {{0, 10}}}})).ok());
}

TEST_P(Takeover, ANodeThatForgetsTheNewOwnerByRestartingTakesNoCopyFromTheDeposedOne) {
  Begin({.nodes = 2});
  Put("k");
  Program& restarted = *Holders("k")[0];
  Program& deposed = Owner("k");
  Program& heir = Standby("k");
  PlacementToClient1();
  Cut(deposed.id(), sim->ledger().place().id);
  Until([&] { return sim->OwnerOf("k") != &deposed; });
  sim->RunFor(300ms);
  Cut(restarted, heir);
  sim->Kill(restarted);
  sim->Start(restarted);
  sim->RunFor(2s);
  EXPECT_TRUE(Holders("k").size() == 1 && Holders("k")[0] != &restarted);
  ExpectSafeRemove();
}

TEST_P(Takeover, AViewThatPinsARemovedVersionDoesNotLetAnOldPlacementReachIt) {
  Begin({.nodes = 1, .replicas = 1});  // Client 0 is on the node's host.
  const auto open_view = [&] {
    std::optional<Result<View>> view;
    Client(0).client->OpenViewAsync("k", {{0, 100'000}}, {.timeout = 1s},
                                    [&](Result<View> opened) { view = std::move(opened); });
    Until([&] { return view.has_value(); });
    return std::move(view).value();
  };
  Put("k");
  const Result<View> held = open_view();
  EXPECT_TRUE(held.ok());
  CutFromMetas(Client(0));
  KillOwner();
  const Call& remove = sim->Await(sim->Remove(1, "k"));
  EXPECT_TRUE(remove.yes);
  EXPECT_LT(remove.end - remove.start, 1s);
  EXPECT_FALSE(open_view().ok());
  EXPECT_FALSE(Read("k", 0).ok());
}

}  // namespace
}  // namespace rangewell::sim
