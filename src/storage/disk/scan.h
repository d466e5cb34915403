// Lists a drive's objects from its summaries, with two or three reads for each segment.
//
// No node does this yet. What a drive lists may have been removed since, and only labels will tell.
#pragma once

#include "storage/disk/format.h"

namespace rangewell::storage {

// Blocks until the drive has answered. The oldest come first. It leaves out the segment that was being
// written, and any that it cannot read or make sense of. Nothing if the drive has no header of this version.
std::optional<std::vector<Listing>> ScanDrive(Drive& drive);

}  // namespace rangewell::storage
