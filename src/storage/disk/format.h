// How a drive is laid out. Every later release must open it: see tests/unit/node/disk-1. Fields may be added
// under the same version if a reader that ignores them stays correct.
//
//   The drive:   | Label | Label | segment | segment | ... |
//   A segment:   | SegmentStart | objects' blocks ... | unused | two places for a Summary |
//   An object:   | its bytes, in whole blocks | its marks, in whole blocks |
//
// Segments are written from start to end, and reused in turn, though any may be passed over and keep what it
// has. An object that does not fit in one goes on in the next that is begun. It has a mark for each block
// (see storage/residues.h), unless its parts are single blocks. The three messages of disk.proto are each in
// a *frame*: whole blocks that end with the message, its length, the format's version, a checksum and a magic
// number.
//
// Nothing that a restart needs is written over, so a loss of power may garble any block that is being
// written. Labels go to the two slots in turn. If the end of a slot cannot be written, a label may end in the
// middle of either. The segment that is being written gets a summary for each label, and one when it is full.
// Those go to its two places in turn, and the one with more listings counts. The places take every other
// block from the segment's end, so both can grow, and their last blocks never hold an object's bytes.
#pragma once

#include <array>
#include <optional>

#include "base/limits.h"
#include "base/manifest.h"
#include "storage/disk/disk_copy.h"
#include "storage/disk/drive.h"
#include "storage/index/replica.h"

namespace rangewell::storage {

inline constexpr int kSummaryPlaces = 2;

struct Geometry {
  // For a drive of at least kMinDriveBytes.
  static Geometry For(uint64_t drive_bytes, uint64_t log_id);

  uint64_t log_id = 0;
  uint64_t segment_blocks = 0;
  uint64_t segment_count = 0;
  uint64_t label_blocks = 0;

  uint64_t EndOfLabel(int slot) const { return (slot + 1) * label_blocks * kBlockBytes; }
  uint64_t MiddleOfLabel(int slot) const { return (slot * label_blocks + label_blocks / 2) * kBlockBytes; }
  uint64_t PlaceOf(uint64_t sequence) const { return sequence % segment_count; }
  uint64_t PlaceAt(uint64_t offset) const {
    return (offset / kBlockBytes - 2 * label_blocks) / segment_blocks;
  }
  uint64_t OffsetOf(uint64_t sequence, uint64_t block) const {
    return (2 * label_blocks + PlaceOf(sequence) * segment_blocks + block) * kBlockBytes;
  }
  uint64_t bytes() const { return segment_count * segment_blocks * kBlockBytes; }
  uint64_t EndOfSummary(uint64_t sequence, int place) const {
    return OffsetOf(sequence, segment_blocks - place);
  }
  // A summary is kept in memory until its segment is full.
  uint64_t max_summary_blocks() const { return std::min<uint64_t>(segment_blocks / 2, 2048); }
};

inline uint64_t MarkBlocksOf(const Parts& parts) {
  return parts.part_size() > kBlockBytes ? BlocksFor(BlocksFor(parts.object_size()) * sizeof(uint32_t)) : 0;
}
inline uint64_t BlocksOf(const Parts& parts) { return BlocksFor(parts.object_size()) + MarkBlocksOf(parts); }

// The objects that are wanted, by their *rank* from 1. Those of a higher one were used more recently.
inline constexpr int kRanks = 4;
using Ranks = std::array<LiveSet, kRanks>;
int RankOf(const ListingId& id, const Ranks& ranks);  // Or 0.

// What a summary says of an object.
struct Listing {
  Holding holding;
  Manifest::Ptr manifest;
  std::vector<Fragment> fragments;
  ListingId id = {};
  // Earlier listings of the same replica, the oldest first. A label that names one of them stands for this
  // one too, so a move need not wait for a label before the old place is reused.
  std::vector<ListingId> moved_from = {};
  int rank = 0;  // This is not in the summary, but in the label.
};
inline constexpr size_t kMaxMovedFrom = 8;

// What a node held on the drive at one moment, and how far it had then followed its pool. Nothing else on
// the drive is believed.
struct Label {
  uint64_t number = 0;  // A later one has a higher number.
  std::string control;  // The node's own.
  LiveSet live;
  uint64_t log_id = 0;  // Only of one that has been read.
  uint64_t run = 0;     // As in a ListingId. Numbers repeat from one drive, or copy of one, to the next.
  Ranks used = {};      // It is left out if there is no room for it.
  uint64_t spent = 0;   // As in a WearBudget.
};

struct SegmentStart {
  uint64_t sequence = 0;
  uint64_t run = 0;
  bool two_summaries = true;
};

// Each of these gives a frame. A label leaves out its oldest objects if it must, and may be too long even so.
std::optional<BlockBuffer> EncodeLabel(const Geometry& geometry, const Label& label);
BlockBuffer EncodeSegmentStart(const Geometry& geometry, const SegmentStart& start);
BlockBuffer EncodeSummary(const Geometry& geometry, const SegmentStart& start,
                          std::span<const Listing> listings);
// No less than a listing adds to a summary, if it has that many fragments and earlier listings.
size_t SummaryBytesFor(const Holding& holding, const Manifest& manifest, size_t places);
inline constexpr size_t kListingBytes = 96;  // Beside what it has of those, its key and its manifest.
inline constexpr size_t kEmptySummaryBytes = 64;
// For a frame that ends at `end`, and has one block in every `stride`.
std::vector<Drive::Transfer> TransfersOf(Drive::Transfer::Direction direction, Buffer frame, uint64_t end,
                                         uint64_t stride);

// A drive may hold anything at all. Each of these is given bytes that end where a frame should, and gives
// nothing unless that is whole, of this version and this log, and names only places inside the log.
// A label may be of any log that has this size.
std::optional<Label> DecodeLabel(ConstBuffer frame, const Geometry& geometry);
std::optional<SegmentStart> DecodeSegmentStart(ConstBuffer frame, const Geometry& geometry);
std::optional<std::vector<Listing>> DecodeSummary(ConstBuffer frame, const Geometry& geometry,
                                                  const SegmentStart& start);
// How many blocks the frame that ends here claims to have.
std::optional<uint64_t> BlocksOfFrame(ConstBuffer end);

// For tests, which would otherwise seldom get past a checksum.
BlockBuffer Frame(std::string_view message);

}  // namespace rangewell::storage
