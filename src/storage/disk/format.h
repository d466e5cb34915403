// How a drive is laid out. A node starts with an empty drive, so this may still change between releases.
//
//   The drive:   | Header | room for the shards' labels | segment | segment | ... |
//   A segment:   | SegmentStart | objects' blocks ... | unused | Summary |
//   An object:   | its bytes, in whole blocks | its marks, in whole blocks |
//
// Segments are written from start to end, and reused oldest first. An object that does not fit in one goes on
// in the next. It has a mark for each block (see storage/residues.h), unless its parts are single blocks.
// The three messages of disk.proto are each in a *frame*: whole blocks that end with the message, its length,
// the format's version, a checksum and a magic number.
#pragma once

#include <optional>

#include "base/limits.h"
#include "base/manifest.h"
#include "storage/disk/disk_copy.h"
#include "storage/disk/drive.h"
#include "storage/index/replica.h"

namespace rangewell::storage {

struct Geometry {
  static constexpr uint64_t kFirstSegmentBlock = 256;

  // For a drive of at least kMinDriveBytes.
  static Geometry For(uint64_t drive_bytes, uint64_t log_id);

  uint64_t log_id = 0;
  uint64_t segment_blocks = 0;
  uint64_t segment_count = 0;

  uint64_t OffsetOf(uint64_t sequence, uint64_t block) const {
    return (kFirstSegmentBlock + sequence % segment_count * segment_blocks + block) * kBlockBytes;
  }
  uint64_t bytes() const { return segment_count * segment_blocks * kBlockBytes; }
  // A summary is kept in memory until its segment is full.
  uint64_t max_summary_blocks() const { return std::min<uint64_t>(segment_blocks / 2, 2048); }
};

inline uint64_t MarkBlocksOf(const Parts& parts) {
  return parts.part_size() > kBlockBytes ? BlocksFor(BlocksFor(parts.object_size()) * sizeof(uint32_t)) : 0;
}
inline uint64_t BlocksOf(const Parts& parts) { return BlocksFor(parts.object_size()) + MarkBlocksOf(parts); }

// What a summary says of an object.
struct Listing {
  Holding holding;
  Manifest::Ptr manifest;
  std::vector<Fragment> fragments;
};

// Each of these gives a frame.
BlockBuffer EncodeHeader(const Geometry& geometry);
BlockBuffer EncodeSegmentStart(const Geometry& geometry, uint64_t sequence);
BlockBuffer EncodeSummary(const Geometry& geometry, uint64_t sequence, std::span<const Listing> listings);
// No less than a listing adds to a summary, if it has that many fragments.
size_t SummaryBytesFor(const Holding& holding, const Manifest& manifest, size_t fragments);
inline constexpr size_t kEmptySummaryBytes = 64;

// A drive may hold anything at all. Each of these is given bytes that end where a frame should, and gives
// nothing unless that is whole, of this version and this log, and names only places inside the log.
std::optional<Geometry> DecodeHeader(ConstBuffer frame, uint64_t drive_bytes);
std::optional<uint64_t> DecodeSegmentStart(ConstBuffer frame, const Geometry& geometry);
std::optional<std::vector<Listing>> DecodeSummary(ConstBuffer frame, const Geometry& geometry,
                                                  uint64_t sequence);
// How many blocks the frame that ends here claims to have.
std::optional<uint64_t> BlocksOfFrame(ConstBuffer end);

// For tests, which would otherwise seldom get past a checksum.
BlockBuffer Frame(std::string_view message);

}  // namespace rangewell::storage
