// The ledger is away for a while, and comes back empty. A node has lost its memory meanwhile.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class WipeInAnOutage : public Story {
 protected:
  // The first meta server is the first to see the empty ledger. Says whether "k" is then held.
  bool EndsInAHold(bool first_server_restarts) {
    Begin({.nodes = 8});
    Put("k");
    const Program& holder = *Holders("k")[0];
    sim->ledger().Close();
    sim->RunFor(3s);
    Restart(*std::ranges::find_if(sim->nodes(),
                                  [&](const Program& node) { return !node.Holds(Latest("k").version); }));
    if (first_server_restarts) Restart(sim->metas()[0]);
    sim->RunFor(15s);
    EXPECT_TRUE(holder.node->store().leases().CoverAll(holder.process->Now()));
    sim->ReplaceLedger({});
    Cut(sim->metas()[1].id(), sim->ledger().place().id);
    sim->ledger().Reopen();
    Until([&] { return sim->Map().pool_id() != 0; });
    Heal();
    for (const Program& meta : sim->metas()) Slow(sim->ledger().place().id, meta.id(), 100ms);
    sim->RunFor(25s);
    return holder.Doubts(Latest("k").version);
  }
};

INSTANTIATE_TEST_SUITE_P(, WipeInAnOutage, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(WipeInAnOutage, EndsNoLeaseIfTheMetaServersHaveRunThroughIt) {
  EXPECT_FALSE(EndsInAHold(/*first_server_restarts=*/false));
  EXPECT_CODE(Read("k"), kOk);
}

// A known issue. That server begins another pool, and no lease is renewed until the nodes' own is back.
TEST_P(WipeInAnOutage, ButItStillEndsThemIfAServerThatHasRestartedSeesItFirst) {
  EXPECT_TRUE(EndsInAHold(/*first_server_restarts=*/true));
  EXPECT_CODE(Read("k"), kMiss);
  AcceptTheRiskFor("k");
}

}  // namespace
}  // namespace rangewell::sim
