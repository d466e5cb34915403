#include "check/missed_changes.h"

#include "base/ids.h"
#include "base/limits.h"
#include "meta/log/ledger_keys.h"
#include "wire/fields.h"

namespace rangewell::sim {

google::protobuf::RepeatedPtrField<wire::Tombstone> TombstonesIn(const ledger::Cell& cell) {
  if (!cell.value) return {};
  if (wire::LogHead head; cell.key.starts_with(meta::keys::kHeads) && head.ParseFromString(*cell.value))
    return head.tombstones();
  if (wire::TombstoneBatch batch;
      cell.key.starts_with(meta::keys::kTombstones) && batch.ParseFromString(*cell.value))
    return batch.tombstones();
  return {};
}

std::set<MissedChanges::TombstoneId> MissedChanges::IdsIn(const ledger::Cell& cell) {
  const std::string& prefix =
      cell.key.starts_with(meta::keys::kHeads) ? meta::keys::kHeads : meta::keys::kTombstones;
  std::set<TombstoneId> ids;
  for (const wire::Tombstone& tombstone : TombstonesIn(cell)) {
    ids.emplace(std::stoul(cell.key.substr(prefix.size()), nullptr, 16), tombstone.key_high(),
                wire::StampOf(tombstone.stamp()));
  }
  return ids;
}

void MissedChanges::Written(const ledger::Cell& cell) {
  for (const TombstoneId& id : IdsIn(cell)) {
    if (cell.key.starts_with(meta::keys::kTombstones)) with_batches_.insert(std::get<0>(id));
    if (!logged_.insert(id).second) continue;
    for (const Program& node : pool_.nodes()) {
      if (node.running()) missed_[node.first_process].push_back({id, node.process->Now()});
    }
  }
}

void MissedChanges::LedgerReplaced() {
  std::set<TombstoneId> left;
  for (const auto& [key, value] : pool_.ledger().contents().cells) left.merge(IdsIn({key, value}));
  for (auto& [process, of_node] : missed_) {
    for (Missed& missed : of_node) missed.lost |= !left.contains(missed.tombstone);
  }
}

bool MissedChanges::IsInTouch(const Program& node) {
  const auto cut = [&](const Program& meta) { return pool_.network().IsCutOff(node.id(), meta.id()); };
  return std::exchange(last_seen_[node.id()], node.process) == node.process && node.running() &&
         !node.paused() && std::ranges::none_of(pool_.metas(), cut);
}

void MissedChanges::Poll() {
  for (const Program& node : pool_.nodes()) {
    if (IsInTouch(node)) continue;
    for (auto& [process, of_node] : missed_) {
      for (Missed& missed : of_node)
        missed.witnessed &= process == node.first_process && pool_.nodes().size() > 1;
    }
  }
  for (const Program& node : pool_.nodes()) {
    // A node that belongs to no pool needs no lease.
    if (!node.node || node.node->store().leases().CoverAll(kNever - 1ns)) continue;
    std::erase_if(missed_[node.first_process], [&](const Missed& missed) {
      return node.node->store().leases().Cover(std::get<0>(missed.tombstone), missed.logged + kLease);
    });
  }
}

bool MissedChanges::MayDrop(const Program& node, std::string_view qualified_key) {
  const uint32_t shard = ShardOf(StableHash(qualified_key), pool_.shape().shards);
  const auto lost_there = [&](const Missed& missed) {
    return missed.lost && std::get<0>(missed.tombstone) == shard &&
           (!missed.witnessed || with_batches_.contains(shard));
  };
  return std::ranges::any_of(missed_[node.first_process], lost_there) &&
         !node.node->store().leases().Cover(shard, node.process->Now());
}

}  // namespace rangewell::sim
