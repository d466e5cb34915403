#include "node/restart/merged_labels.h"

#include "wire/marks.h"

namespace rangewell::node {

void Merge(kept::Shard& shard, const kept::Shard& label) {
  if (shard.listed() && !shard.from_disk()) *shard.mutable_memory_synced() = shard.synced();
  if (!shard.from_disk() || LastLeaseOf(label) < wire::StampOf(shard.synced()))
    *shard.mutable_synced() = label.last_lease();
  shard.set_from_disk(true);
  shard.set_listed(true);
  if (label.has_hold()) {
    if (!shard.has_hold() || wire::StampOf(label.hold().synced()) < wire::StampOf(shard.hold().synced()))
      *shard.mutable_hold()->mutable_synced() = label.hold().synced();
    shard.mutable_hold()->set_before(std::max(shard.hold().before(), label.hold().before()));
    if (label.hold().has_label())
      wire::NoteHeldLabel(*shard.mutable_hold(), wire::StampOf(label.hold().label()));
    if (label.hold().ousted()) shard.mutable_hold()->set_ousted(true);
  }
  if (label.epoch() > shard.epoch()) {
    shard.set_epoch(label.epoch());
    shard.set_term(label.term());
  }
  shard.set_emptied_in(std::max(shard.emptied_in(), label.emptied_in()));
  // A node accepts an epoch before it gets a mark, so the one with the later epoch may know less.
  const auto progress = [](const kept::Shard& of) {
    return std::pair(of.mark().position().epoch(), of.mark().position().index());
  };
  if (progress(label) <= progress(shard)) return;
  *shard.mutable_mark() = label.mark();
  *shard.mutable_past() = label.past();
  // The process that wrote the label may still be running.
  for (wire::View& view : *shard.mutable_mark()->mutable_views()) view.clear_has_this_node();
  for (wire::Gap& gap : *shard.mutable_past()->mutable_gaps()) gap.clear_has_this_node();
}

void Unmerge(kept::Shard& shard, std::optional<Stamp> oldest) {
  if (oldest) {
    wire::SetStamp(shard.mutable_synced(), std::max(*oldest, wire::StampOf(shard.synced())));
  } else if (shard.has_memory_synced()) {
    shard.set_allocated_synced(shard.release_memory_synced());
    shard.set_from_disk(false);
  }
}

}  // namespace rangewell::node
