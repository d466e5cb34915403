// The roll is not full without the members that never learned of their view, whoever else has joined since.
#include "stories/ledger/lost_ledger.h"

namespace rangewell::sim {
namespace {

class UnmarkedWitnesses : public LostLedger {
 protected:
  void WipeWhileAway(int witnesses, int newcomers) {
    Begin({.nodes = witnesses + 4, .metas = 1, .shards = 1});
    Put("k");
    for (int i = 0; i < witnesses; ++i) CutFromMetas(sim->nodes()[i]);
    sim->AddNode();
    sim->RunFor(1500ms);
    sim->Kill(sim->metas()[0], /*lose_power=*/true);
    for (int i = 0; i < newcomers; ++i) sim->AddNode();
    sim->ReplaceLedger({});
    RestartMetas(12s);
    sim->RunFor(25s);
    Heal();
    sim->RunFor(5s);
  }
};

INSTANTIATE_TEST_SUITE_P(, UnmarkedWitnesses, testing::Range(1, 4), testing::PrintToStringParamName());

TEST_P(UnmarkedWitnesses, NothingIsProvedAndNothingIsLost) {
  WipeWhileAway(GetParam() == 3 ? 9 : GetParam(), GetParam() == 3 ? 9 : GetParam());
  ExpectAnOrderIsNeeded();
  RecoverAndKeep();
  EXPECT_CODE(Read("k", 1, 20s), kOk);
}

}  // namespace
}  // namespace rangewell::sim
