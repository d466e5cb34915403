// The ledger is away for a while, and comes back empty. A node has lost its memory meanwhile.
#include "stories/ledger/lost_ledger.h"

namespace rangewell::sim {
namespace {

class WipeInAnOutage : public LostLedger {
 protected:
  // The first meta server is the first to see the empty ledger. No order is needed.
  void ExpectLeasesToProve(bool first_server_restarts) {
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
    Until([&] { return Halted(); });
    Heal();
    for (const Program& meta : sim->metas()) Slow(sim->ledger().place().id, meta.id(), 100ms);
    sim->RunFor(25s);
    Recover();
    EXPECT_FALSE(
        sim->RunUntil([&] { return !holder.node->store().leases().CoverAll(holder.process->Now()); }, 25s));
    EXPECT_CODE(Read("k"), kOk);
  }
};

INSTANTIATE_TEST_SUITE_P(, WipeInAnOutage, testing::Range(1, 61), testing::PrintToStringParamName());

TEST_P(WipeInAnOutage, EndsNoLeaseIfTheMetaServersHaveRunThroughIt) {
  ExpectLeasesToProve(/*first_server_restarts=*/false);
}

TEST_P(WipeInAnOutage, NorIfAServerThatHasRestartedSeesItFirst) {
  ExpectLeasesToProve(/*first_server_restarts=*/true);
}

}  // namespace
}  // namespace rangewell::sim
