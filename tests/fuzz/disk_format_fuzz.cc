// A drive may hold anything. What a decoder takes names only places inside the log, and survives a round
// trip.
#include "fuzzing.h"
#include "storage/disk/format.h"

namespace rangewell::fuzz {
namespace {

using storage::Geometry;
using storage::kBlockBytes;

void Decode(ConstBuffer frame, uint64_t drive_bytes, uint64_t sequence) {
  storage::BlocksOfFrame(frame);
  const Geometry geometry = Geometry::For(drive_bytes, /*log_id=*/0);
  if (const auto label = DecodeLabel(frame, geometry)) {
    label->live.Contains({0, sequence});
    if (const auto again = EncodeLabel(geometry, *label))
      RW_CHECK(again->bytes().size() <= geometry.EndOfLabel(0) && DecodeLabel(again->bytes(), geometry));
  }
  DecodeSegmentStart(frame, geometry);
  const auto listings = DecodeSummary(frame, geometry, {sequence});
  if (!listings) return;
  size_t most_bytes = storage::kEmptySummaryBytes;
  for (const auto& [holding, manifest, fragments, id, moved_from, rank] : *listings) {
    uint64_t bytes = 0;
    for (const auto& [in_segment, block, blocks] : fragments) {
      RW_CHECK(in_segment <= sequence &&
               geometry.OffsetOf(in_segment, uint64_t{block} + blocks) < drive_bytes);
      bytes += blocks * kBlockBytes;
    }
    RW_CHECK(bytes >= holding.size);
    most_bytes += SummaryBytesFor(holding, *manifest, fragments.size() + moved_from.size());
  }
  const storage::BlockBuffer again = EncodeSummary(geometry, {sequence}, *listings);
  RW_CHECK(again.bytes().size() <= storage::BlocksFor(most_bytes) * kBlockBytes);
  RW_CHECK(DecodeSummary(again.bytes(), geometry, {sequence}).value().size() == listings->size());
}

}  // namespace

void Fuzz(Input input) {
  const uint64_t drive_bytes = storage::kMinDriveBytes + input.UpTo(uint64_t{1} << 44);
  const uint64_t sequence = input.UpTo(255);
  // A summary or a label that is sound but for what the input changes, since few random ones would be.
  const std::vector<storage::Listing> sound = {{{.key = "space/key"},
                                                Manifest::Make(8000, std::vector<uint32_t>(2), ""),
                                                {{sequence - 1, 1, 1}, {sequence, 1, 1}}}};
  const Geometry geometry = Geometry::For(drive_bytes, 0);
  const storage::BlockBuffer frame =
      input.UpTo(3) > 0 ? EncodeSummary(geometry, {sequence}, sound)
                        : *EncodeLabel(geometry, {1, "", storage::LiveSet({{0, 1, "bits"}})});
  const ConstBuffer trailer = frame.bytes().last(16);
  const auto length = static_cast<size_t>(trailer[0]);
  std::string message(reinterpret_cast<const char*>(trailer.data()) - length, length);
  for (uint64_t changes = input.UpTo(3); changes > 0; --changes) {
    char& changed = message[input.UpTo(length - 1)];
    changed = static_cast<char>(input.UpTo(255));
  }

  const std::string_view rest = input.Rest();
  Decode(std::as_bytes(std::span(rest)), drive_bytes, sequence);
  Decode(storage::Frame(rest).bytes(), drive_bytes, sequence);
  Decode(storage::Frame(message.append(rest)).bytes(), drive_bytes, sequence);
}

}  // namespace rangewell::fuzz
