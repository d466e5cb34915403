// What the rest of a node sees of its drives.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/limits.h"
#include "storage/disk/live_set.h"
#include "storage/memory/stored_object.h"

namespace rangewell::storage {

class Drive;

inline constexpr uint64_t kMinDriveBytes = 16 * kMiB;

struct DiskOptions {
  std::vector<std::shared_ptr<Drive>> drives;
  double writes_per_day = 1;  // Of each drive's size.
};

// Adjacent blocks of the segment that was begun after `sequence` others had been, or been passed over.
struct Fragment {
  uint64_t sequence = 0;
  uint32_t block = 0;
  uint32_t blocks = 0;

  bool operator==(const Fragment&) const = default;
};

class DiskLog;

// Where a replica lies on a drive. Once it has been written it never changes, and any thread may read it.
// Holding one does not keep its blocks from being reused: see DiskLog::StillHas.
struct DiskCopy {
  DiskLog& log;
  Version version;
  std::string name_space;
  Manifest::Ptr manifest;
  uint32_t manifest_checksum = 0;  // As in StoredObject.
  std::vector<Fragment> fragments = {};
  ListingId id = {};
  std::vector<ListingId> moved_from = {};  // As in a Listing.

  bool ManifestIntact() const { return manifest_checksum == ChecksumOf(*manifest); }
};
using DiskRef = std::shared_ptr<const DiskCopy>;

// Shared by all of a node's drives.
struct DiskCounters {
  std::atomic<uint64_t> bytes_written = 0;  // With the marks, the summaries and what fills blocks up.
  std::atomic<uint64_t> bytes_read = 0;     // The same.
  std::atomic<uint64_t> errors = 0;         // Reads and writes that failed, and reads that failed a check.
  std::atomic<uint64_t> unlabelled = 0;     // Objects that have been saved since their drives' last labels.
  std::atomic<uint64_t> silent_drives = 0;  // Those that do not answer.
  std::atomic<uint64_t> held_drives = 0;    // Those and the ones that stay out,
  std::atomic<uint64_t> held_replicas = 0;  // and the replicas that they are known to have.
  std::atomic<uint64_t> unwritable_drives = 0;  // Those that take no objects, or no labels.
  std::atomic<uint64_t> bad_segments = 0;  // Those in which a write has failed since they were last begun.
  Histogram read_waits;
};

}  // namespace rangewell::storage
