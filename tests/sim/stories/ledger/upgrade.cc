// An upgrade from a release that kept a roster in each head, by nodes that keep their memory.
#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"
#include "node/restart/index_file.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

void LeaveAsAnEarlierRelease(node::KeptMemory& memory) {
  Result<node::IndexReader> reader = node::IndexReader::Open(memory.front());
  kept::Header header;
  ASSERT_TRUE(reader.ok() && reader->Next(header));
  kept::Control& control = *header.mutable_control();
  control.clear_mark(), control.clear_stay(), control.clear_leased_under();
  for (kept::Shard& shard : *control.mutable_shards()) shard.clear_current();
  node::IndexWriter writer;
  writer.Add(header);
  for (kept::Replica replica; !reader->at_end() && reader->Next(replica);) writer.Add(replica);
  memory.front() = std::move(*writer.Finish());
}

class Upgrade : public Story {
 protected:
  enum Roster { kMember, kAbsent, kForgotten, kStranger };

  static void StopToUpgrade(Simulation& sim, Program& node) {
    sim.StopToRestart(node, LeaveAsAnEarlierRelease);
    sim.RunUntil([&] { return node.paused(); });
  }

  // Every node is a member of every shard, but `odd` in the key's. That shard may have no tombstones,
  // and then has no receipts, which would have kept them.
  void UpgradeWith(const Program& odd, const std::string& key, Roster place) {
    for (Program& meta : sim->metas()) sim->Kill(meta);
    for (Program& node : sim->nodes()) StopToUpgrade(*sim, node);
    sim->RunFor(1s);
    std::array<wire::NodeNames, 3> lists;  // All, the others, and that one.
    for (const auto& [hash, run] : Views().roster()) {
      *lists[0].add_nodes() = *lists[run.name.address() == odd.address ? 2 : 1].add_nodes() = run.name;
    }
    LedgerService::Contents contents = sim->ledger().contents();
    const auto write = [&](const std::string& cell, const auto& message) {
      contents.cells[cell] = *meta::CheckedCell(cell, message).value;
    };
    for (size_t i = 0; i < lists.size(); ++i) write(meta::keys::List(1, i + 1), lists[i]);
    for (uint32_t shard = 0; shard < sim->shape().shards; ++shard) {
      const std::string cell = meta::keys::Head(shard);
      wire::LogHead head;
      ASSERT_TRUE(meta::ParseChecked({cell, contents.cells.at(cell)}, head));
      head.clear_standby();
      const Roster here = cell == HeadCell(key) ? place : kMember;
      head.add_views()->set_members(here == kMember ? 1 : 2);
      if (here == kAbsent || here == kForgotten) {
        head.add_absences()->set_nodes(3);
        head.mutable_absences(0)->set_forgotten(here == kForgotten);
      }
      if (here >= kForgotten) head.clear_tombstones(), head.clear_receipt_cells();
      write(cell, head);
    }
    wire::PoolMap map = sim->Map();
    map.clear_has_view_log();
    write(meta::keys::kMap, map);
    std::erase_if(contents.cells, [](const auto& cell) {
      return cell.first == meta::keys::kViewHead || cell.first.starts_with(meta::keys::kViewDeltas);
    });
    sim->ledger().Replace(std::move(contents));
    for (Program& meta : sim->metas()) sim->Start(meta);
    for (Program& node : sim->nodes()) {
      if (&node != &odd) sim->Resume(node);
    }
  }

  // With later seeds it returns only after sweeps and a takeover.
  void ExpectRemovedOnlyWhatWas(Roster place) {
    Begin({.shards = 2});
    std::string elsewhere = "a";
    while (HeadCell(elsewhere) == HeadCell("k")) elsewhere += "a";
    for (const std::string& key : {std::string("k"), elsewhere}) Put(key, /*replicas=*/4);
    const Version removed = Latest("k").version, live = Latest(elsewhere).version;
    Program& odd = sim->nodes()[1];
    CutFromMetas(odd);
    ASSERT_TRUE(Remove("k").yes);
    UpgradeWith(odd, "k", place);
    Heal();
    if (GetParam() > 2) sim->RunFor(90s), RestartMetas(), sim->RunFor(20s);
    sim->Resume(odd);
    Until([&] { return odd.node->store().leases().CoverAll(odd.process->Now()); });
    EXPECT_FALSE(odd.Holds(removed));
    EXPECT_TRUE(odd.Holds(live));
    sim->RunFor(20s);
    EXPECT_CODE(Read("k", 1), kMiss);
    EXPECT_EQ(Holders(elsewhere).size(), 4U);
    EXPECT_TRUE(Remove(elsewhere).yes);
    EXPECT_FALSE(sim->on_call().IsNeeded());
  }
};

INSTANTIATE_TEST_SUITE_P(, Upgrade, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Upgrade, ANodeThatOneShardHadAsAbsentBringsNothingBack) { ExpectRemovedOnlyWhatWas(kAbsent); }

TEST_P(Upgrade, NorDoesOneThatItHadForgotten) { ExpectRemovedOnlyWhatWas(kForgotten); }

TEST_P(Upgrade, NorOneThatItNoLongerNamed) { ExpectRemovedOnlyWhatWas(kStranger); }

}  // namespace
}  // namespace rangewell::sim
