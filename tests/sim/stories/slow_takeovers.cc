// With a million objects, a new owner takes longer than a lease to load its shards.
#include "meta/ledger_keys.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

void StallLoads(Simulation& sim, Duration span) {
  sim.ledger().ignores = [&sim, until = sim.now() + span](const ledger::Scan& scan) {
    return sim.now() < until && scan.begin.starts_with(meta::keys::kLogs);
  };
}

}  // namespace

TEST_P(Story, ReadsGoOnWhileANewOwnerLoadsForLongerThanALease) {
  Begin();
  Put("k");
  StallLoads(*sim, 30s);
  GetParam() % 2 == 0 ? sim->Kill(Owner("k")) : sim->Leave(Owner("k"));
  for (int i = 0; i < 40; ++i, sim->RunFor(1s)) EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, ALeaseFromAnOwnerThatIsStillLoadingHoldsBackARemove) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& heir = Standby("k");
  StallLoads(*sim, 30s);
  sim->Kill(Owner("k"));
  sim->RunFor(29s);
  EXPECT_CODE(Read("k", 1), kOk);
  Cut(Client(1), heir);
  CutFromMetas(*Holders("k")[0]);
  EXPECT_TRUE(Remove("k").ok());
  EXPECT_FALSE(Read("k", 1).ok());
}

// Only the owner that is still loading has a mirror, so it must not pass the shard straight on.
TEST_P(Story, ReadsGoOnWhenAServerReturnsBeforeItsHeirHasLoadedItsShards) {
  Begin();
  Put("k");
  Program& returner = Owner("k");
  StallLoads(*sim, 30s);
  sim->Leave(returner);
  sim->RunFor(15s);
  sim->Start(returner);
  for (int i = 0; i < 30; ++i, sim->RunFor(1s)) EXPECT_CODE(Read("k", 1), kOk);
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
