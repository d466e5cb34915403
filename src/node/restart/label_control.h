// The node's own part of a drive's label.
//
// Release 217af9ec knows no holds, and would serve what is held. So a shard that has one is stored with its
// last lease where that release does not look. It then drops that shard, as too old, and keeps the others.
#pragma once

#include <string>

#include "node/restart/kept.pb.h"
#include "storage/disk/format.h"

namespace rangewell::node {

// Marks grow while servers restart, so it leaves out as much of them as the label has no room for.
std::string EncodeLabelControl(kept::Control control, const storage::Geometry& drive);
// For a drive that is held as a whole.
void HideAllLeases(kept::Control& control);
// An empty one, if it is damaged.
kept::Control DecodeLabelControl(const std::string& stored);

}  // namespace rangewell::node
