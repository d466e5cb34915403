// The node's own part of a drive's label.
//
// Release 217af9ec knows no holds, and would serve what is held. So a shard that has one is stored with its
// last lease where that release does not look. It then drops that shard, as too old, and keeps the others.
#pragma once

#include <string>

#include "node/restart/kept.pb.h"

namespace rangewell::node {

inline std::string EncodeLabelControl(kept::Control control) {
  for (kept::Shard& shard : *control.mutable_shards()) {
    if (shard.has_hold()) shard.set_allocated_hidden_last_lease(shard.release_last_lease());
  }
  return control.SerializeAsString();
}

// An empty one, if it is damaged.
inline kept::Control DecodeLabelControl(const std::string& stored) {
  kept::Control control;
  if (!control.ParseFromString(stored)) return {};
  for (kept::Shard& shard : *control.mutable_shards()) {
    if (shard.has_hidden_last_lease()) shard.set_allocated_last_lease(shard.release_hidden_last_lease());
  }
  return control;
}

}  // namespace rangewell::node
