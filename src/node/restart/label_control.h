// The node's own part of a drive's label.
#pragma once

#include <string>

#include "node/restart/kept.pb.h"

namespace rangewell::node {

std::string EncodeLabelControl(kept::Control control);
// An empty one, if it is damaged.
kept::Control DecodeLabelControl(const std::string& stored);

}  // namespace rangewell::node
