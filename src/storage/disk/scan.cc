#include "storage/disk/scan.h"

#include <algorithm>
#include <set>
#include <utility>

namespace rangewell::storage {
namespace {

constexpr size_t kSegmentsAtOnce = 64;

class Scan : public std::enable_shared_from_this<Scan> {
 public:
  Scan(Drive& drive, Rereads& rereads, std::vector<KeptLabel> kept, std::function<void()> progress,
       std::function<void(Scanned)> done)
      : drive_(drive),
        rereads_(rereads),
        kept_(std::move(kept)),
        progress_(std::move(progress)),
        done_(std::move(done)),
        geometry_(Geometry::For(drive.size(), /*log_id=*/0)) {}

  void ReadLabel(int slot) {
    ReadFrame(geometry_.EndOfLabel(slot), geometry_.label_blocks, [this, slot](ConstBuffer frame) {
      std::optional<Label> label = DecodeLabel(frame, geometry_);
      if (label && (!found_.label || label->number > found_.label->number)) found_ = {std::move(label), slot};
      slot == 0 ? ReadLabel(1) : ReadMiddleOfLabel(0);
    });
  }

 private:
  using OnRead = std::function<void(ConstBuffer)>;  // Is given nothing if the blocks are bad.

  // An older release does not look there, and may have begun another log since.
  void ReadMiddleOfLabel(int slot) {
    ReadFrame(geometry_.MiddleOfLabel(slot), geometry_.label_blocks / 2, [this, slot](ConstBuffer frame) {
      std::optional<Label> label = DecodeLabel(frame, geometry_);
      const std::optional<Label>& other = found_.label;
      if (label && (!other || (label->log_id == other->log_id && label->number > other->number)))
        found_ = {std::move(label), slot};
      if (slot == 0) return ReadMiddleOfLabel(1);
      if (!found_.label) return done_({});
      geometry_.log_id = found_.label->log_id;
      TakeKeptLabel();
      for (size_t i = 0; i < kSegmentsAtOnce; ++i) ReadNextSegment();
    });
  }

  // Any other label is from before the last that the earlier run knew of, or from a run elsewhere.
  void TakeKeptLabel() {
    Label& own = *found_.label;
    for (const KeptLabel& kept : std::exchange(kept_, {})) {
      std::optional<Label> label = DecodeLabel(std::as_bytes(std::span(kept.frame)), geometry_);
      if (!label || kept.drive != own.log_id) continue;
      const bool durable = own.run == kept.durable_run && own.number == kept.durable_number;
      if (!durable && (own.run != label->run || own.number <= kept.durable_number)) continue;
      own.control = std::move(label->control);
      own.live = std::move(label->live);
      own.used = std::move(label->used);
      found_.kept = true;
    }
  }

  void ReadBlocks(uint64_t end, uint64_t blocks, OnRead then) {
    const auto buffer = std::make_shared<BlockBuffer>(blocks);
    const Drive::Transfer read{Drive::Transfer::kRead, end - blocks * kBlockBytes, buffer->bytes()};
    const Drive::Done ended = [self = shared_from_this(), buffer, then = std::move(then)](int error) {
      self->progress_();
      then(error == 0 ? buffer->bytes() : Buffer());
    };
    drive_.Submit({read}, [this, read, ended](int error) {
      error == 0 || error == Drive::kCutShort ? ended(error) : rereads_.Add({read}, ended);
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
      const auto named = [&](const ListingId& id) { return found_.label->live.Contains(id); };
      listing.used = found_.label->used.Contains(listing.id);
      if (named(listing.id) || std::ranges::any_of(listing.moved_from, named))
        found_.listings.push_back(std::move(listing));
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
    // A moved copy is sure to be durable only once the one before it has been overwritten.
    std::set<Version> seen;
    std::erase_if(found_.listings,
                  [&](const Listing& listing) { return !seen.insert(listing.holding.version).second; });
    done_(std::move(found_));
  }

  Drive& drive_;
  Rereads& rereads_;
  std::vector<KeptLabel> kept_;
  const std::function<void()> progress_;
  const std::function<void(Scanned)> done_;
  Geometry geometry_;
  Scanned found_;
  uint64_t next_segment_ = 0;
  size_t chains_ended_ = 0;
};

}  // namespace

void ScanDrive(Drive& drive, Rereads& rereads, std::vector<KeptLabel> kept, std::function<void()> progress,
               std::function<void(Scanned)> done) {
  std::make_shared<Scan>(drive, rereads, std::move(kept), std::move(progress), std::move(done))->ReadLabel(0);
}

}  // namespace rangewell::storage
