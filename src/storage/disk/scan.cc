#include "storage/disk/scan.h"

#include <algorithm>
#include <latch>

namespace rangewell::storage {
namespace {

constexpr size_t kSegmentsAtOnce = 32;

struct Blocks {
  uint64_t offset = 0;
  BlockBuffer buffer;
};

// Blocks that cannot be read are left as zeros, which no decoder takes.
void ReadAll(Drive& drive, const std::vector<Blocks>& reads) {
  std::latch done(std::ssize(reads));
  for (const auto& [offset, buffer] : reads) {
    drive.Submit({{Drive::Transfer::kRead, offset, buffer.bytes()}},
                 [&done, bytes = buffer.bytes()](int error) {
                   if (error != 0) std::ranges::fill(bytes, std::byte{});
                   done.count_down();
                 });
  }
  done.wait();
}

}  // namespace

std::optional<std::vector<Listing>> ScanDrive(Drive& drive) {
  std::vector<Blocks> header;
  header.push_back({0, BlockBuffer(1)});
  ReadAll(drive, header);
  const std::optional<Geometry> geometry = DecodeHeader(header[0].buffer.bytes(), drive.size());
  if (!geometry) return std::nullopt;

  std::vector<Listing> listings;
  uint64_t begun = 0;
  for (uint64_t first = 0; first < geometry->segment_count; first += kSegmentsAtOnce) {
    std::vector<Blocks> ends, summaries;
    for (uint64_t i = first; i < std::min(first + kSegmentsAtOnce, geometry->segment_count); ++i) {
      ends.push_back({geometry->OffsetOf(i, 0), BlockBuffer(1)});
      ends.push_back({geometry->OffsetOf(i, geometry->segment_blocks - 1), BlockBuffer(1)});
    }
    ReadAll(drive, ends);
    std::vector<uint64_t> sequences;
    for (size_t i = 0; i < ends.size(); i += 2) {
      const auto sequence = DecodeSegmentStart(ends[i].buffer.bytes(), *geometry);
      if (!sequence || geometry->OffsetOf(*sequence, 0) != ends[i].offset) continue;
      begun = std::max(begun, *sequence + 1);
      const auto blocks = BlocksOfFrame(ends[i + 1].buffer.bytes());
      if (!blocks || *blocks > geometry->max_summary_blocks()) continue;
      sequences.push_back(*sequence);
      summaries.push_back(
          {geometry->OffsetOf(*sequence, geometry->segment_blocks - *blocks), BlockBuffer(*blocks)});
    }
    ReadAll(drive, summaries);
    for (size_t i = 0; i < summaries.size(); ++i) {
      if (auto listed = DecodeSummary(summaries[i].buffer.bytes(), *geometry, sequences[i]))
        std::ranges::move(*listed, std::back_inserter(listings));
    }
  }
  const auto begins = [](const Listing& listing) {
    return std::pair(listing.fragments.front().sequence, listing.fragments.front().block);
  };
  std::erase_if(listings, [&](const Listing& listing) {
    return begins(listing).first + geometry->segment_count < begun;
  });
  std::ranges::sort(listings, {}, begins);
  return listings;
}

}  // namespace rangewell::storage
