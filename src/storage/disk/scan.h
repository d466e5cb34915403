// Finds what an earlier run left on a drive, with three to five reads for each segment.
#pragma once

#include "storage/disk/rereads.h"

namespace rangewell::storage {

// The label that a run would have left on a drive as it stopped. It goes to its successor with kept memory,
// and stands in for the drive's own, which may be older if writes had been failing.
struct KeptLabel {
  uint64_t drive = 0;        // Its `log_id`.
  uint64_t durable_run = 0;  // These two are of the last label that the drive was known to have.
  uint64_t durable_number = 0;
  std::string frame;
  bool held = false;  // That run had not followed its pool for this drive, so the label must still be judged.
};

struct LabelPlace {
  int slot = 1;
  bool in_middle = false;
  bool whole_slot = false;  // The label there takes over half of it.
};

struct Scanned {
  std::optional<Label> label;  // The later one. Without one the drive counts as empty.
  LabelPlace label_place = {};
  bool kept = false;  // The drive is as the run before left it, so the label is that run's KeptLabel.
  uint64_t segments_begun = 0;
  // Those that the label names, the oldest first, but for any that are overwritten, or in a summary that
  // lies in bad blocks or makes no sense.
  std::vector<Listing> listings;
};

// Both are called from the drive's callbacks: `progress` whenever a read succeeds, and `done` last. Reads
// that fail go to `rereads`, so the scan lasts for as long as the drive cannot be read.
void ScanDrive(Drive& drive, Rereads& rereads, std::vector<KeptLabel> kept, std::function<void()> progress,
               std::function<void(Scanned)> done);

}  // namespace rangewell::storage
