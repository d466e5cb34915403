// Releases take turns at a ledger: a later one waits until the earlier has stopped, and then shuts it out.
#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"
#include "stories/ledger/lost_ledger.h"
#include "wire/generation.h"

namespace rangewell::sim {
namespace {

namespace keys = meta::keys;

class OtherRelease : public LostLedger {
 protected:
  void Write(const ledger::Cell& cell) {
    LedgerService::Contents contents = sim->ledger().contents();
    contents.cells[cell.key] = cell.value.value_or("");
    ++contents.revision;
    sim->ledger().Replace(std::move(contents));
  }

  // The servers stay members. Version 0 is the bare map of the first releases.
  void KillAndLeaveAs(uint32_t control_version) {
    Begin();
    Put("k");
    for (Program& meta : sim->metas()) sim->Kill(meta);
    sim->RunFor(2s);
    wire::MapCell stored;
    stored.set_control_version(control_version);
    *stored.mutable_map() = sim->Map();
    Write(control_version == 0 ? meta::CheckedCell(keys::kMap, stored.map())
                               : meta::CheckedCell(keys::kMap, stored));
  }

  // As the first releases read it.
  bool HasABareMap() {
    wire::PoolMap map;
    return meta::ParseChecked({keys::kMap, sim->ledger().contents().cells.at(keys::kMap)}, map) &&
           map.shards_size() > 0;
  }

  void ExpectNoWriteFor(Duration time) {
    const LedgerService::Contents before = sim->ledger().contents();
    sim->RunFor(time);
    ASSERT_TRUE(sim->ledger().contents().cells == before.cells);
  }
};

INSTANTIATE_TEST_SUITE_P(, OtherRelease, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(OtherRelease, AnEarlierOneIsLeftAloneWhileItRunsAndIsThenShutOut) {
  KillAndLeaveAs(GetParam() % 2 == 0 ? 0 : wire::kControlVersion - 1);
  const wire::PoolMap earlier = sim->Map();
  for (Program& meta : sim->metas()) sim->Start(meta);
  for (int renewal = 0; renewal < 6; ++renewal) {  // Only one of them runs, and that stalls again and again.
    Write({keys::Renewal(earlier.members(0).id()), std::to_string(renewal)});
    ExpectNoWriteFor(GetParam() * 2s);
  }
  EXPECT_FALSE(Halted());
  EXPECT_NE(sim->metas()[0].meta->membership().awaited_release(), "");

  Until([&] { return sim->Map().version() > earlier.version(); });
  EXPECT_FALSE(HasABareMap());
  for (const wire::Member& member : earlier.members())
    EXPECT_FALSE(sim->ledger().contents().cells.contains(keys::Membership(member.id())));
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  EXPECT_TRUE(Remove("k").yes);
  EXPECT_EQ(sim->metas()[0].meta->membership().awaited_release(), "");
}

TEST_P(OtherRelease, NeitherAServerNorARecoveryTouchesTheLedgerOfALaterOne) {
  KillAndLeaveAs(wire::kControlVersion + 1);
  const LedgerService::Contents later = sim->ledger().contents();
  for (Program& meta : sim->metas()) sim->Start(meta);
  sim->RunFor(20s);
  EXPECT_TRUE(Halted());
  const Result<meta::RecoveryPlan> plan = sim->Recover(meta::RecoveryOptions::kDrop);
  ASSERT_FALSE(plan.ok());
  EXPECT_NE(plan.status().message().find("later release"), std::string::npos);
  EXPECT_TRUE(sim->ledger().contents().cells == later.cells);
  Write(meta::CheckedCell(keys::kMap, sim->Map()));  // So that the story can end.
}

}  // namespace
}  // namespace rangewell::sim
