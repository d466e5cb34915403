#include "node/restart/merged_labels.h"

namespace rangewell::node {

void Merge(kept::Shard& shard, const kept::Shard& label) {
  if (shard.listed() && !shard.from_disk()) *shard.mutable_memory_synced() = shard.synced();
  if (!shard.from_disk() || LastLeaseOf(label) < wire::StampOf(shard.synced()))
    *shard.mutable_synced() = label.last_lease();
  shard.set_from_disk(true);
  shard.set_current(false);
  shard.set_listed(true);
  if (label.kept_by_order()) shard.set_kept_by_order(true);
  if (label.epoch() > shard.epoch()) {
    shard.set_epoch(label.epoch());
    shard.set_term(label.term());
  }
  shard.set_emptied_in(std::max(shard.emptied_in(), label.emptied_in()));
  // A node accepts an epoch before it gets a mark, so the one with the later epoch may know less.
  const auto progress = [](const kept::Shard& of) {
    return std::pair(of.mark().position().epoch(), of.mark().position().index());
  };
  if (progress(label) > progress(shard)) *shard.mutable_mark() = label.mark();
}

void MergeMark(kept::Control& control, const kept::Control& label) {
  if (label.mark().position().index() <= control.mark().position().index()) return;
  *control.mutable_mark() = label.mark();
}

}  // namespace rangewell::node
