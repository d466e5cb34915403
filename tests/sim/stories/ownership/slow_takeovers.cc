// A ledger that is slow to read keeps a new owner from its shards' logs for longer than a lease.
#include "meta/log/ledger_keys.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

// Gives for how long some load has been held up so far.
std::shared_ptr<const Duration> StallLoads(Simulation& sim, Duration span,
                                           const std::string& prefix = meta::keys::kLogs) {
  const auto held_up = std::make_shared<Duration>();
  sim.ledger().ignores = [&sim, prefix, held_up, first = kForever,
                          until = sim.now() + span](const ledger::Scan& scan) mutable {
    if (sim.now() >= until || !scan.begin.starts_with(prefix)) return false;
    first = std::min(first, sim.now());
    *held_up = sim.now() - first;
    return true;
  };
  return held_up;
}

}  // namespace

TEST_P(Story, ReadsGoOnWhileANewOwnerLoadsForLongerThanALease) {
  Begin();
  Put("k");
  const auto held_up = StallLoads(*sim, 30s);
  GetParam() % 2 == 0 ? sim->Kill(Owner("k")) : sim->Leave(Owner("k"));
  for (int i = 0; i < 40; ++i, sim->RunFor(1s)) EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_GT(*held_up, kLease);
}

TEST_P(Story, ALeaseFromAnOwnerThatIsStillLoadingHoldsBackARemove) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& heir = Standby("k");
  const auto held_up = StallLoads(*sim, 30s);
  sim->Kill(Owner("k"));
  sim->RunFor(29s);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_GT(*held_up, kLease);
  Cut(Client(1), heir);
  CutFromMetas(*Holders("k")[0]);
  EXPECT_TRUE(Remove("k").ok());
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Story, ATakeoverEndsThoughLargePagesNeverArriveInTime) {
  Begin();
  Put("k");
  sim->ledger().ignores = [](const ledger::Scan& scan) {
    return scan.begin.starts_with(meta::keys::kLogs) && scan.limit > 100;
  };
  sim->Kill(Owner("k"));
  EXPECT_TRUE(Remove("k").yes);
  sim->ledger().ignores = nullptr;
}

TEST_P(Story, NeitherAnHeirNorASweepReadsTheListsThatItDoesNotNeed) {
  Begin();
  Put("k");
  // These come before those that the logs refer to.
  const std::string last_unused = meta::keys::List(0, 300);
  for (uint64_t id = 1; id <= 300; ++id)
    sim->metas()[0].ledger->Apply({.writes = {{meta::keys::List(0, id), "unused"}}}, 1s,
                                  [](ledger::Commit) {});
  Until([&] { return sim->ledger().contents().cells.contains(last_unused); });
  sim->RunFor(1s);
  sim->ledger().ignores = [&](const ledger::Scan& scan) {
    if (scan.begin == meta::keys::kLogs) return scan.limit > 60;
    return !scan.keys_only && scan.begin >= meta::keys::kLists && scan.begin <= last_unused;
  };
  sim->Kill(Owner("k"));
  EXPECT_TRUE(sim->Await(sim->Remove(0, "k", 4s)).yes);
  EXPECT_FALSE(sim->on_call().IsNeeded());
  Until([&] { return !sim->ledger().contents().cells.contains(last_unused); });
  sim->ledger().ignores = nullptr;
}

// Only a node that has missed a change has to wait for them.
TEST_P(Story, AShardOpensBeforeItsTombstonesAreLoaded) {
  Begin({.shards = 1});
  for (const char* key : {"k", "removed"}) Put(key, /*replicas=*/4);
  Read("removed", 1);
  Program& sleeper = sim->nodes()[1];
  MakeAbsentAndUnknown(sleeper);
  EXPECT_TRUE(Remove("removed").yes);
  for (int i = 0; i < 40; ++i) Remove(std::to_string(i));  // These move its tombstone out of the log's head.
  StallLoads(*sim, 20s, meta::keys::kTombstones);
  RestartMetas();
  const Call& only_for_an_owner = sim->Put(0, "k", kSize, 8s);
  EXPECT_CODE(Read("k", 0, 8s), kOk);
  EXPECT_CODE(sim->Await(only_for_an_owner), kOk);
  EXPECT_TRUE(sim->Await(sim->Put(0, "new", kSize, 5s)).yes);
  sim->Resume(sleeper);
  for (int i = 0; i < 100; ++i, sim->RunFor(200ms)) EXPECT_FALSE(Read("removed", 1, 100ms).ok());
  EXPECT_CODE(Read("removed", 1), kMiss);
}

// Only the owner that is still loading has a mirror, so it must not pass the shard straight on.
TEST_P(Story, ReadsGoOnWhenAServerReturnsBeforeItsHeirHasLoadedItsShards) {
  Begin();
  Put("k");
  Program& returner = Owner("k");
  const auto held_up = StallLoads(*sim, 30s);
  sim->Leave(returner);
  sim->RunFor(15s);
  sim->Start(returner);
  for (int i = 0; i < 30; ++i, sim->RunFor(1s)) EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_GT(*held_up, kLease);
}

TEST_P(Story, AShardIsNotHandedToAnHeirThatHasNoMirrorOfIt) {
  Begin();
  Put("k");
  Program& heir = Owner("k");
  Program& other = Standby("k");
  sim->Leave(heir);
  sim->RunFor(15s);
  Cut(heir, other);
  StallLoads(*sim, 30s);
  sim->Start(heir);
  for (int i = 0; i < 30; ++i, sim->RunFor(1s)) EXPECT_CODE(Read("k", 1), kOk);
}

}  // namespace rangewell::sim
