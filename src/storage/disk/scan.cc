#include "storage/disk/scan.h"

#include <algorithm>
#include <map>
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
    ReadFrame(geometry_.EndOfLabel(slot), geometry_.label_blocks, /*stride=*/1,
              [this, slot](ConstBuffer frame) {
                std::optional<Label> label = DecodeLabel(frame, geometry_);
                if (label && (!found_.label || label->number > found_.label->number))
                  found_ = {std::move(label),
                            {slot, false, frame.size() > geometry_.label_blocks / 2 * kBlockBytes}};
                slot == 0 ? ReadLabel(1) : ReadMiddleOfLabel(0);
              });
  }

 private:
  using OnRead = std::function<void(ConstBuffer)>;  // Is given nothing if the blocks are bad.

  // An older release does not look there, and may have begun another log since.
  void ReadMiddleOfLabel(int slot) {
    ReadFrame(geometry_.MiddleOfLabel(slot), geometry_.label_blocks / 2, /*stride=*/1,
              [this, slot](ConstBuffer frame) {
                std::optional<Label> label = DecodeLabel(frame, geometry_);
                const std::optional<Label>& other = found_.label;
                if (label && (!other || (label->log_id == other->log_id && label->number > other->number)))
                  found_ = {std::move(label), {slot, true}};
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
      found_.kept = !kept.held;
    }
  }

  void ReadBlocks(uint64_t end, uint64_t blocks, uint64_t stride, OnRead then) {
    const auto buffer = std::make_shared<BlockBuffer>(blocks);
    const auto reads = TransfersOf(Drive::Transfer::kRead, buffer->bytes(), end, stride);
    const Drive::Done ended = [self = shared_from_this(), buffer, then = std::move(then)](int error) {
      self->progress_();
      then(error == 0 ? buffer->bytes() : Buffer());
    };
    drive_.Submit(reads, [this, reads, ended](int error) {
      error == 0 || error == Drive::kCutShort ? ended(error) : rereads_.Add(reads, ended);
    });
  }

  void ReadFrame(uint64_t end, uint64_t max_blocks, uint64_t stride, OnRead then) {
    ReadBlocks(end, 1, stride, [this, end, max_blocks, stride, then = std::move(then)](ConstBuffer last) {
      const uint64_t blocks = BlocksOfFrame(last).value_or(0);
      blocks > 1 && blocks <= max_blocks ? ReadBlocks(end, blocks, stride, then) : then(last);
    });
  }

  void ReadNextSegment() {
    if (next_segment_ == geometry_.segment_count) return EndChain();
    const uint64_t place = next_segment_++;
    ReadBlocks(geometry_.OffsetOf(place, 1), 1, /*stride=*/1, [this, place](ConstBuffer first) {
      const std::optional<SegmentStart> start = DecodeSegmentStart(first, geometry_);
      if (!start || geometry_.PlaceOf(start->sequence) != place) return ReadNextSegment();
      found_.segments_begun = std::max(found_.segments_begun, start->sequence + 1);
      sequence_at_[place] = start->sequence;
      last_of_run_[start->run] = std::max(last_of_run_[start->run], start->sequence);
      ReadSummary(*start, 0, {});
    });
  }

  void ReadSummary(const SegmentStart& start, int place, std::vector<Listing> longest) {
    const int places = start.two_summaries ? kSummaryPlaces : 1;
    if (place == places) return TakeSummary(std::move(longest)), ReadNextSegment();
    ReadFrame(geometry_.EndOfSummary(start.sequence, place), geometry_.max_summary_blocks(), places,
              [this, start, place,
               kept = std::make_shared<std::vector<Listing>>(std::move(longest))](ConstBuffer frame) {
                auto read = DecodeSummary(frame, geometry_, start);
                ReadSummary(start, place + 1, std::move(read && read->size() > kept->size() ? *read : *kept));
              });
  }

  void TakeSummary(std::vector<Listing> listings) {
    for (Listing& listing : listings) {
      std::vector<ListingId> ids = listing.moved_from;
      ids.push_back(listing.id);
      const auto named =
          std::ranges::find_if(ids, [&](const auto& id) { return found_.label->live.Contains(id); });
      if (named == ids.end()) continue;
      listing.rank = RankOf(*named, found_.label->used);
      found_.listings.push_back(std::move(listing));
    }
  }

  // A label follows a flush, and so does the start of the first segment after a move.
  bool IsDurable(const Listing& listing) const {
    return found_.label->live.Contains(listing.id) ||
           listing.fragments.back().sequence < last_of_run_.at(listing.id.run);
  }

  void EndChain() {
    if (++chains_ended_ < kSegmentsAtOnce) return;
    std::erase_if(found_.listings, [&](const Listing& listing) {
      return std::ranges::any_of(listing.fragments, [&](const Fragment& fragment) {
        return sequence_at_[geometry_.PlaceOf(fragment.sequence)] > fragment.sequence;
      });
    });
    std::ranges::sort(found_.listings, {}, [](const Listing& listing) {
      return std::pair(listing.fragments.front().sequence, listing.fragments.front().block);
    });
    // The older copy of a moved object is about to be overwritten, but the newer may be torn.
    std::map<Version, ListingId> best;
    for (const Listing& listing : found_.listings) {
      const auto [chosen, first] = best.emplace(listing.holding.version, listing.id);
      if (!first && IsDurable(listing)) chosen->second = listing.id;
    }
    std::erase_if(found_.listings, [&](const Listing& listing) {
      const auto chosen = best.find(listing.holding.version);
      if (chosen == best.end() || chosen->second != listing.id) return true;
      best.erase(chosen);
      return false;
    });
    done_(std::move(found_));
  }

  Drive& drive_;
  Rereads& rereads_;
  std::vector<KeptLabel> kept_;
  const std::function<void()> progress_;
  const std::function<void(Scanned)> done_;
  Geometry geometry_;
  Scanned found_;
  std::vector<uint64_t> sequence_at_ = std::vector<uint64_t>(geometry_.segment_count);  // By place.
  std::map<uint64_t, uint64_t> last_of_run_;  // The last segment that each has begun.
  uint64_t next_segment_ = 0;
  size_t chains_ended_ = 0;
};

}  // namespace

void ScanDrive(Drive& drive, Rereads& rereads, std::vector<KeptLabel> kept, std::function<void()> progress,
               std::function<void(Scanned)> done) {
  std::make_shared<Scan>(drive, rereads, std::move(kept), std::move(progress), std::move(done))->ReadLabel(0);
}

}  // namespace rangewell::storage
