// Replicas that may have missed a change of which the log has no tombstone left. An owner that has receipts
// is told which they are, and has those dropped that have none. For any other, the node drops them all by
// itself.
#pragma once

#include <vector>

#include "base/stamp.h"
#include "node/restart/disk_labels.h"

namespace rangewell::node {

struct Behind {
  bool missed_changes = false;  // As ShardState::BeginInventory says.
  bool only_from_disk = false;
  Stamp oldest_label;  // That is believed.
};

std::vector<Version> ListBehind(Store& store, const std::optional<DiskLabels>& labels, uint32_t shard,
                                const Behind& behind);

}  // namespace rangewell::node
