#include "node/control/behind_replicas.h"

namespace rangewell::node {

namespace {

// Kept memory goes by its own sync, even where it has been saved since.
bool IsBehind(Store& store, const Version& version, std::optional<Stamp> label, const Behind& behind) {
  const bool old_label = label && *label < behind.oldest_label;
  if (behind.only_from_disk) return label ? old_label : behind.missed_changes;
  return behind.missed_changes || (old_label && !store.Peek(version));
}

}  // namespace

std::vector<Version> ListBehind(Store& store, const std::optional<DiskLabels>& labels, uint32_t shard,
                                const Behind& behind) {
  std::vector<Version> versions;
  for (const Holding& holding : store.ListShard(shard)) {
    const std::optional<Stamp> label = labels ? labels->LabelOver(shard, holding.version) : std::nullopt;
    if (IsBehind(store, holding.version, label, behind)) versions.push_back(holding.version);
  }
  return versions;
}

}  // namespace rangewell::node
