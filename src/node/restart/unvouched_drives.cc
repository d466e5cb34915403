#include "node/restart/unvouched_drives.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/control/allegiance.h"
#include "node/restart/label_control.h"
#include "node/restart/stand_ins.h"

namespace rangewell::node {
namespace {

// The label's own ledger knows nothing of a change that is made meanwhile. The mark will show it that. But
// another pool may be alive, and must not repair its logs for this one's sake, so its label gives the shard
// up.
void WitnessChanges(kept::Control& label, const kept::Control& now) {
  *label.mutable_stand_ins() = now.stand_ins();
  const bool same_pool =
      label.allegiance().pool_id() == now.allegiance().pool_id() && label.shards_size() == now.shards_size();
  for (int i = 0; i < label.shards_size(); ++i) {
    kept::Shard& shard = *label.mutable_shards(i);
    if (!same_pool && HasChangedShard(now, i, label.shards_size())) shard.clear_last_lease();
    if (!same_pool || now.shards(i).mark().floor().epoch() <= shard.last_lease().epoch()) continue;
    shard.set_epoch(now.shards(i).epoch());
    shard.set_term(now.shards(i).term());
    *shard.mutable_mark() = now.shards(i).mark();
    *shard.mutable_past() = now.shards(i).past();
    shard.mutable_past()->clear_recent();  // It must stand for the changes after this node's last label too.
  }
}

}  // namespace

bool IsUnvouched(const kept::Control& label, const kept::Allegiance& pool) {
  const kept::Allegiance& labelled = label.allegiance();
  return !IsOrdered(pool) && (labelled.pool_id() != pool.pool_id() || labelled.founding() != pool.founding());
}

void UnvouchedDrives::Add(Held held) {
  spdlog::warn(
      "holding the {} replicas on {} until their room is needed, since this ledger is not the one that they "
      "were saved under. If that still exists, stop every node with SIGINT, restart the meta servers on it, "
      "and start the nodes",
      held.listings.size(), held.log->name());
  held_.push_back(std::move(held));
}

std::optional<UnvouchedDrives::Held> UnvouchedDrives::Take(const storage::DiskLog& log) {
  const auto found = std::ranges::find(held_, &log, &Held::log);
  if (found == held_.end()) return std::nullopt;
  Held held = std::move(*found);
  held_.erase(found);
  return held;
}

bool UnvouchedDrives::Relabel(storage::DiskLog& log, uint64_t number, const kept::Control& now) {
  const auto held = std::ranges::find(held_, &log, &Held::log);
  if (held == held_.end()) return false;
  if (log.segments_of_this_run() > 0) {
    spdlog::warn("evicting the {} replicas that were held on {}, to make room", held->listings.size(),
                 log.name());
    held_.erase(held);
    return false;
  }
  WitnessChanges(held->control, now);
  log.WriteLabel([&] {
    return storage::Label{number, EncodeLabelControl(held->control, log.geometry()), held->live};
  });
  return true;
}

const kept::Control* UnvouchedDrives::LabelAwaitedBy(const kept::Allegiance& pool,
                                                     const storage::DiskLog& log) const {
  const auto held = std::ranges::find(held_, &log, &Held::log);
  if (held == held_.end()) return nullptr;
  const kept::Allegiance& own = held->control.allegiance();
  return own.pool_id() == pool.pool_id() && own.founding() == pool.founding() ? &held->control : nullptr;
}

void UnvouchedDrives::KeepOnlyThoseAwaitedBy(const kept::Allegiance& pool) {
  decltype(held_) awaited;
  std::ranges::copy_if(held_, std::back_inserter(awaited),
                       [&](const Held& held) { return LabelAwaitedBy(pool, *held.log) != nullptr; });
  held_ = std::move(awaited);
}

size_t UnvouchedDrives::replicas() const {
  size_t count = 0;
  for (const Held& held : held_) count += held.listings.size();
  return count;
}

}  // namespace rangewell::node
