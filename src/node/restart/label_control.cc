#include "node/restart/label_control.h"

namespace rangewell::node {
namespace {

constexpr int kMostShardsWithHistories = 256;  // A label is written every few seconds.
constexpr uint64_t kMostBytesOfTombstones = 128 * kKiB;

// A repair that learns of a change from a mark without them empties the shard wherever it was missed.
void KeepTombstonesWithin(uint64_t bytes, std::vector<std::string> by_shard, kept::Control& control) {
  constexpr uint64_t kFraming = 12;  // A tag, a length, and the growth of the two lengths around them.
  for (int i = 0; i < control.shards_size(); ++i) {
    if (by_shard[i].empty() || by_shard[i].size() + kFraming > bytes ||
        control.shards(i).past().bounds().empty())
      continue;
    bytes -= by_shard[i].size() + kFraming;
    control.mutable_shards(i)->mutable_past()->set_recent(std::move(by_shard[i]));
  }
}

// A repair awaits the members of the last two views that have any.
void DropOldViews(kept::Shard& shard) {
  auto& views = *shard.mutable_mark()->mutable_views();
  int first = views.size();
  for (int wanted = 2; first > 0 && wanted > 0;) wanted -= views[--first].size() > 0 ? 1 : 0;
  views.DeleteSubrange(0, first);
}

void DropServers(kept::Shard& shard) {
  for (wire::View& view : *shard.mutable_mark()->mutable_views()) view.clear_servers();
}

void DropHistory(kept::Shard& shard) {
  shard.mutable_past()->clear_history();
  shard.mutable_past()->clear_bounds();
}

// A view without members makes a repair wait for an operator, if it has no better mark.
void DropMembers(kept::Shard& shard) {
  shard.clear_past();
  if (shard.mark().views().empty()) return;
  shard.mutable_mark()->clear_views();
  shard.mutable_mark()->add_views();
}

void HideLease(kept::Shard& shard) {
  if (shard.has_last_lease()) shard.set_allocated_hidden_last_lease(shard.release_last_lease());
}

}  // namespace

void HideAllLeases(kept::Control& control) { std::ranges::for_each(*control.mutable_shards(), HideLease); }

std::string EncodeLabelControl(kept::Control control, const storage::Geometry& drive) {
  std::vector<std::string> tombstones;
  for (kept::Shard& shard : *control.mutable_shards()) {
    tombstones.emplace_back().swap(*shard.mutable_past()->mutable_recent());
    if (control.shards_size() > kMostShardsWithHistories) DropHistory(shard);
    if (shard.has_hold()) HideLease(shard);
  }
  const uint64_t room = drive.label_blocks * storage::kBlockBytes / 8 * 7;  // The rest names replicas.
  for (const auto shorten : {DropOldViews, DropServers, DropHistory, DropMembers}) {
    if (control.ByteSizeLong() <= room) break;
    std::ranges::for_each(*control.mutable_shards(), shorten);
  }
  // They leave room for the replicas' names even in half of a label's place, as beside a bad block.
  const uint64_t spare = room / 4 - std::min<uint64_t>(room / 4, control.ByteSizeLong());
  KeepTombstonesWithin(std::min(spare, kMostBytesOfTombstones), std::move(tombstones), control);
  return control.SerializeAsString();
}

kept::Control DecodeLabelControl(const std::string& stored) {
  kept::Control control;
  if (!control.ParseFromString(stored)) return {};
  for (kept::Shard& shard : *control.mutable_shards()) {
    if (shard.has_hidden_last_lease()) shard.set_allocated_last_lease(shard.release_hidden_last_lease());
  }
  return control;
}

}  // namespace rangewell::node
