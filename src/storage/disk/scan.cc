#include "storage/disk/scan.h"

#include <algorithm>

namespace rangewell::storage {
namespace {

constexpr size_t kSegmentsAtOnce = 64;

class Scan : public std::enable_shared_from_this<Scan> {
 public:
  Scan(Drive& drive, std::function<void()> progress, std::function<void(Scanned)> done)
      : drive_(drive),
        progress_(std::move(progress)),
        done_(std::move(done)),
        geometry_(Geometry::For(drive.size(), /*log_id=*/0)) {}

  void ReadLabel(int slot) {
    ReadFrame(geometry_.EndOfLabel(slot), geometry_.label_blocks, [this, slot](ConstBuffer frame) {
      std::optional<Label> label = DecodeLabel(frame, geometry_);
      if (label && (!found_.label || label->number > found_.label->number)) found_ = {std::move(label), slot};
      if (slot == 0) return ReadLabel(1);
      if (!found_.label) return done_({});
      geometry_.log_id = found_.label->log_id;
      for (size_t i = 0; i < kSegmentsAtOnce; ++i) ReadNextSegment();
    });
  }

 private:
  using OnRead = std::function<void(ConstBuffer)>;  // Is given nothing if the read failed.

  void ReadBlocks(uint64_t end, uint64_t blocks, OnRead then) {
    const auto buffer = std::make_shared<BlockBuffer>(blocks);
    drive_.Submit({{Drive::Transfer::kRead, end - blocks * kBlockBytes, buffer->bytes()}},
                  [self = shared_from_this(), buffer, then = std::move(then)](int error) {
                    self->progress_();
                    then(error == 0 ? buffer->bytes() : Buffer());
                  });
  }

  void ReadFrame(uint64_t end, uint64_t max_blocks, OnRead then) {
    ReadBlocks(end, 1, [this, end, max_blocks, then = std::move(then)](ConstBuffer last) {
      const uint64_t blocks = BlocksOfFrame(last).value_or(0);
      blocks > 1 && blocks <= max_blocks ? ReadBlocks(end, blocks, then) : then(last);
    });
  }

  void ReadNextSegment() {
    if (next_segment_ == geometry_.segment_count) return EndChain();
    const uint64_t place = next_segment_++;
    ReadBlocks(geometry_.OffsetOf(place, 1), 1, [this, place](ConstBuffer first) {
      const std::optional<SegmentStart> start = DecodeSegmentStart(first, geometry_);
      if (!start || start->sequence % geometry_.segment_count != place) return ReadNextSegment();
      found_.segments_begun = std::max(found_.segments_begun, start->sequence + 1);
      ReadFrame(geometry_.OffsetOf(place, geometry_.segment_blocks), geometry_.max_summary_blocks(),
                [this, start = *start](ConstBuffer frame) {
                  TakeSummary(frame, start);
                  ReadNextSegment();
                });
    });
  }

  void TakeSummary(ConstBuffer frame, const SegmentStart& start) {
    for (Listing& listing : DecodeSummary(frame, geometry_, start).value_or(std::vector<Listing>())) {
      if (found_.label->live.Contains(listing.id)) found_.listings.push_back(std::move(listing));
    }
  }

  void EndChain() {
    if (++chains_ended_ < kSegmentsAtOnce) return;
    const auto begins = [](const Listing& listing) {
      return std::pair(listing.fragments.front().sequence, listing.fragments.front().block);
    };
    std::erase_if(found_.listings, [&](const Listing& listing) {
      return begins(listing).first + geometry_.segment_count < found_.segments_begun;
    });
    std::ranges::sort(found_.listings, {}, begins);
    done_(std::move(found_));
  }

  Drive& drive_;
  const std::function<void()> progress_;
  const std::function<void(Scanned)> done_;
  Geometry geometry_;
  Scanned found_;
  uint64_t next_segment_ = 0;
  size_t chains_ended_ = 0;
};

}  // namespace

void ScanDrive(Drive& drive, std::function<void()> progress, std::function<void(Scanned)> done) {
  std::make_shared<Scan>(drive, std::move(progress), std::move(done))->ReadLabel(0);
}

}  // namespace rangewell::storage
