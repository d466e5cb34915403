// Finds what an earlier run left on a drive, with two or three reads for each segment.
#pragma once

#include "storage/disk/format.h"

namespace rangewell::storage {

struct Scanned {
  std::optional<Label> label;  // The later one. Without one the drive counts as empty.
  int label_slot = 0;
  uint64_t segments_begun = 0;
  // Those that the label names, the oldest first, but for any that are overwritten, or in a summary that
  // cannot be read or makes no sense.
  std::vector<Listing> listings;
};

// Both are called from the drive's callbacks: `progress` whenever a read ends, and `done` last.
void ScanDrive(Drive& drive, std::function<void()> progress, std::function<void(Scanned)> done);

}  // namespace rangewell::storage
