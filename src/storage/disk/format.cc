#include "storage/disk/format.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <ranges>
#include <utility>

#include "base/crc.h"
#include "storage/disk/disk.pb.h"

namespace rangewell::storage {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr uint32_t kMagic = 0x6b645752;  // "RWdk"

// Large segments make few summaries to read at a start. But a whole one is lost each time that one is reused.
constexpr uint64_t kUsualSegments = 64;
constexpr uint64_t kMinSegmentBytes = 1 * kMiB;
constexpr uint64_t kMaxSegmentBytes = 256 * kMiB;
constexpr uint64_t kMinLabelBytes = 512 * kKiB;
constexpr uint64_t kMaxLabelBytes = 16 * kMiB;

struct Trailer {
  uint32_t length;
  uint32_t format_version;
  uint32_t checksum;  // Of the message and the two above.
  uint32_t magic;
};

std::optional<Trailer> TrailerOf(ConstBuffer frame) {
  if (frame.size() < sizeof(Trailer)) return std::nullopt;
  Trailer trailer{};
  std::memcpy(&trailer, frame.last(sizeof trailer).data(), sizeof trailer);
  return trailer.magic == kMagic && trailer.format_version == kFormatVersion ? std::optional(trailer)
                                                                             : std::nullopt;
}

bool Parse(ConstBuffer frame, google::protobuf::MessageLite& message) {
  const std::optional<Trailer> trailer = TrailerOf(frame);
  if (!trailer || trailer->length > frame.size() - sizeof(Trailer)) return false;
  const ConstBuffer checked =
      frame.last(trailer->length + sizeof(Trailer)).first(trailer->length + offsetof(Trailer, checksum));
  return crc::Of(checked) == trailer->checksum &&
         message.ParseFromArray(checked.data(), static_cast<int>(trailer->length));
}

using Runs = google::protobuf::RepeatedPtrField<disk::Label::Run>;

LiveSet SetOf(Runs& stored) {
  std::vector<LiveSet::Run> runs;
  for (disk::Label::Run& run : std::views::reverse(stored))
    runs.push_back({run.id(), run.first_byte(), std::move(*run.mutable_bits())});
  return LiveSet(std::move(runs));
}

disk::SegmentStart StartOf(const Geometry& geometry, const SegmentStart& start) {
  disk::SegmentStart stored;
  stored.set_log_id(geometry.log_id);
  stored.set_sequence(start.sequence);
  stored.set_run(start.run);
  stored.set_two_summaries(start.two_summaries);
  return stored;
}

std::optional<Listing> ListingOf(disk::Summary::Object& object, const Geometry& geometry,
                                 const SegmentStart& start) {
  const uint64_t sequence = start.sequence;
  Listing listing{.manifest = Manifest::Parse(std::move(*object.mutable_manifest())),
                  .id = {start.run, object.serial()}};
  if (!listing.manifest || !IsQualifiedKey(object.key()) || object.replicas() > kMaxReplicas ||
      static_cast<size_t>(object.replica_set_size()) > kMaxReplicas || object.fragments().empty())
    return std::nullopt;
  uint64_t blocks = 0;
  // They lie in ever later segments, up to this one, and all within one pass.
  if (object.fragments().rbegin()->sequence() != sequence) return std::nullopt;
  uint64_t earliest = sequence - std::min(sequence, geometry.segment_count - 1);
  for (const disk::Summary::Fragment& fragment : object.fragments()) {
    if (fragment.sequence() < std::exchange(earliest, fragment.sequence() + 1) ||
        fragment.sequence() > sequence || fragment.block() == 0 || fragment.blocks() == 0 ||
        fragment.block() >= geometry.segment_blocks ||
        fragment.blocks() >= geometry.segment_blocks - fragment.block())
      return std::nullopt;
    listing.fragments.push_back({fragment.sequence(), static_cast<uint32_t>(fragment.block()),
                                 static_cast<uint32_t>(fragment.blocks())});
    blocks += fragment.blocks();
  }
  if (blocks != BlocksOf(listing.manifest->parts()) ||
      static_cast<size_t>(object.moved_from_size()) > kMaxMovedFrom)
    return std::nullopt;
  for (const auto& id : object.moved_from()) listing.moved_from.push_back({id.run(), id.serial()});
  listing.holding = {.key = object.key(),
                     .key_hash = StableHash(object.key()),
                     .version = {object.version_high(), object.version_low()},
                     .stage = Stage::kPublished,
                     .digest = listing.manifest->Digest(),
                     .replica_set = {object.replica_set().begin(), object.replica_set().end()},
                     .size = listing.manifest->size(),
                     .origin = {{object.epoch(), object.time()},
                                static_cast<uint8_t>(object.replicas()),
                                object.may_shed(),
                                object.expires_ms()}};
  return listing;
}

}  // namespace

Geometry Geometry::For(uint64_t drive_bytes, uint64_t log_id) {
  RW_CHECK(drive_bytes >= kMinDriveBytes);
  const uint64_t label_blocks = std::clamp(drive_bytes / 1024, kMinLabelBytes, kMaxLabelBytes) / kBlockBytes;
  const uint64_t usable = drive_bytes / kBlockBytes - 2 * label_blocks;
  const uint64_t blocks =
      std::clamp(usable / kUsualSegments, kMinSegmentBytes / kBlockBytes, kMaxSegmentBytes / kBlockBytes);
  return {log_id, blocks, usable / blocks, label_blocks};
}

int RankOf(const ListingId& id, const Ranks& ranks) {
  int rank = kRanks;
  while (rank > 0 && !ranks.at(rank - 1).Contains(id)) --rank;
  return rank;
}

BlockBuffer Frame(std::string_view message) {
  BlockBuffer frame(BlocksFor(message.size() + sizeof(Trailer)));
  std::ranges::fill(frame.bytes(), std::byte{});
  const Buffer used = frame.bytes().last(message.size() + sizeof(Trailer));
  Trailer trailer{static_cast<uint32_t>(message.size()), kFormatVersion, 0, kMagic};
  std::ranges::copy(std::as_bytes(std::span(message)), used.begin());
  std::memcpy(&used[message.size()], &trailer, sizeof trailer);
  trailer.checksum = crc::Of(used.first(message.size() + offsetof(Trailer, checksum)));
  std::memcpy(&used[message.size()], &trailer, sizeof trailer);
  return frame;
}

std::vector<Drive::Transfer> TransfersOf(Drive::Transfer::Direction direction, Buffer frame, uint64_t end,
                                         uint64_t stride) {
  if (stride == 1) return {{direction, end - frame.size(), frame}};
  std::vector<Drive::Transfer> transfers;
  for (size_t at = 0; at < frame.size(); at += kBlockBytes) {
    const uint64_t after = frame.size() - at - kBlockBytes;
    transfers.push_back({direction, end - kBlockBytes - after * stride, frame.subspan(at, kBlockBytes)});
  }
  return transfers;
}

std::optional<uint64_t> BlocksOfFrame(ConstBuffer end) {
  const std::optional<Trailer> trailer = TrailerOf(end);
  return trailer ? std::optional(BlocksFor(trailer->length + sizeof(Trailer))) : std::nullopt;
}

std::optional<BlockBuffer> EncodeLabel(const Geometry& geometry, const Label& label) {
  constexpr size_t kBytesBesideBits = 32;
  disk::Label stored;
  stored.set_log_id(geometry.log_id);
  stored.set_segment_blocks(geometry.segment_blocks);
  stored.set_segment_count(geometry.segment_count);
  stored.set_number(label.number);
  stored.set_run(label.run);
  stored.set_spent(label.spent);
  stored.set_control(label.control);
  const size_t limit = geometry.label_blocks * kBlockBytes - sizeof(Trailer);
  size_t used = stored.ByteSizeLong();
  if (used > limit) return std::nullopt;
  const auto add = [&](const LiveSet& set, Runs& runs) {
    for (const LiveSet::Run& run : std::views::reverse(set.runs())) {
      used += kBytesBesideBits;
      if (used >= limit) break;
      const size_t left_out = run.bits.size() - std::min(run.bits.size(), limit - used);
      disk::Label::Run& added = *runs.Add();
      added.set_id(run.id);
      added.set_first_byte(run.first_byte + left_out);
      added.set_bits(run.bits.substr(left_out));
      used += added.bits().size();
    }
  };
  add(label.live, *stored.mutable_runs());
  used += kBytesBesideBits;
  for (int i = 1; i < kRanks && used < limit; ++i) stored.add_used_later();
  for (int i = stored.used_later_size(); i > 0; --i)
    add(label.used.at(i), *stored.mutable_used_later(i - 1)->mutable_runs());
  add(label.used[0], *stored.mutable_used());
  return Frame(stored.SerializeAsString());
}

std::optional<Label> DecodeLabel(ConstBuffer frame, const Geometry& geometry) {
  disk::Label stored;
  if (!Parse(frame, stored) || stored.segment_blocks() != geometry.segment_blocks ||
      stored.segment_count() != geometry.segment_count || stored.number() > INT64_MAX)
    return std::nullopt;
  Ranks used = {SetOf(*stored.mutable_used())};
  for (int i = 1; i < kRanks && i <= stored.used_later_size(); ++i)
    used.at(i) = SetOf(*stored.mutable_used_later(i - 1)->mutable_runs());
  return Label{stored.number(),
               std::move(*stored.mutable_control()),
               SetOf(*stored.mutable_runs()),
               stored.log_id(),
               stored.run(),
               std::move(used),
               stored.spent()};
}

BlockBuffer EncodeSegmentStart(const Geometry& geometry, const SegmentStart& start) {
  return Frame(StartOf(geometry, start).SerializeAsString());
}

std::optional<SegmentStart> DecodeSegmentStart(ConstBuffer frame, const Geometry& geometry) {
  disk::SegmentStart start;
  const bool ours = Parse(frame, start) && start.log_id() == geometry.log_id && start.sequence() <= INT64_MAX;
  return ours ? std::optional(SegmentStart{start.sequence(), start.run(), start.two_summaries()})
              : std::nullopt;
}

size_t SummaryBytesFor(const Holding& holding, const Manifest& manifest, size_t places) {
  return kListingBytes + holding.key.size() + manifest.bytes().size() + 8 * holding.replica_set.size() +
         24 * places;
}

BlockBuffer EncodeSummary(const Geometry& geometry, const SegmentStart& start,
                          std::span<const Listing> listings) {
  disk::Summary summary;
  for (const auto& [holding, manifest, fragments, id, moved_from, rank] : listings) {
    disk::Summary::Object& object = *summary.add_objects();
    object.set_serial(id.serial);
    object.set_key(holding.key);
    object.set_version_high(holding.version.high);
    object.set_version_low(holding.version.low);
    object.set_manifest(manifest->bytes());
    object.set_epoch(holding.origin.stamp.epoch);
    object.set_time(holding.origin.stamp.time);
    object.set_replicas(holding.origin.replicas);
    object.set_expires_ms(holding.origin.expires_ms);
    object.set_may_shed(holding.origin.may_shed);
    object.mutable_replica_set()->Assign(holding.replica_set.begin(), holding.replica_set.end());
    for (const Fragment& fragment : fragments) {
      disk::Summary::Fragment& added = *object.add_fragments();
      added.set_sequence(fragment.sequence);
      added.set_block(fragment.block);
      added.set_blocks(fragment.blocks);
    }
    for (const ListingId& earlier : moved_from) {
      disk::Summary::ListingId& added = *object.add_moved_from();
      added.set_run(earlier.run);
      added.set_serial(earlier.serial);
    }
  }
  *summary.mutable_start() = StartOf(geometry, start);
  return Frame(summary.SerializeAsString());
}

std::optional<std::vector<Listing>> DecodeSummary(ConstBuffer frame, const Geometry& geometry,
                                                  const SegmentStart& start) {
  disk::Summary summary;
  if (!Parse(frame, summary) || summary.start().log_id() != geometry.log_id ||
      summary.start().sequence() != start.sequence || summary.start().run() != start.run)
    return std::nullopt;
  std::vector<Listing> listings;
  for (disk::Summary::Object& object : *summary.mutable_objects()) {
    std::optional<Listing> listing = ListingOf(object, geometry, start);
    if (!listing) return std::nullopt;
    listings.push_back(std::move(*listing));
  }
  return listings;
}

}  // namespace rangewell::storage
