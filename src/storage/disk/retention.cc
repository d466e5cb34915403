#include "storage/disk/retention.h"

#include <algorithm>

namespace rangewell::storage {
namespace {

// The rest of the drive is what each pass can free. A larger share gains few hits for many more moves.
uint64_t SizeOfLru(const Geometry& geometry) { return geometry.bytes() / 4 * 3; }

// Each segment that it lies in keeps room for its listing.
uint64_t BytesOf(const Fragment& fragment, const Replica& replica, const DiskCopy& copy) {
  return fragment.blocks * kBlockBytes +
         kSummaryPlaces * (kListingBytes + replica.key().size() + copy.manifest->bytes().size());
}

uint64_t BytesOf(const Replica& replica, const DiskCopy& copy) {
  uint64_t bytes = 0;
  for (const Fragment& fragment : copy.fragments) bytes += BytesOf(fragment, replica, copy);
  return bytes;
}

}  // namespace

void Retention::Add(Item& item, Replica& replica, const DiskCopy& copy, Use use) {
  item.replica_ = &replica;
  item.copy_ = &copy;
  item.use_ = use;
  item.moving_ = false;
  Index(all_, item, true);
  Rank(item);
}

// They come before all that is used in this run. Within a rank, the last that the log will reach leaves the
// LRU cache first.
Retention::Use Retention::UseOfRank(int rank) {
  return rank == 0 ? Use{} : Use{kLongAgo + rank * 1h - Duration(++adopted_), true};
}

void Retention::Remove(Item& item) {
  Unrank(item);
  Index(all_, item, false);
}

void Retention::NoteUse(Item& item) {
  Unrank(item);
  item.use_.since_save = true;
  item.use_.at = item.replica_->last_used;
  Rank(item);
}

void Retention::Index(BySpot& index, Item& item, bool in) const {
  for (const Fragment& fragment : item.copy_->fragments) {
    const Spot spot{geometry_.PlaceOf(fragment.sequence), fragment.block};
    if (in) {
      index.emplace(spot, &item);
    } else {
      index.erase(std::find_if(index.lower_bound(spot), index.end(),
                               [&](const auto& each) { return each.second == &item; }));
    }
  }
}

// Adds it to the sums, or takes it out of them. It must not change while it is in them.
void Retention::Count(Item& item, bool in) {
  if (item.rank_ == 0) return;
  const auto change = [in](uint64_t& sum, uint64_t bytes) { sum = in ? sum + bytes : sum - bytes; };
  const uint64_t bytes = BytesOf(*item.replica_, *item.copy_);
  change(bytes_.at(item.rank_), bytes);
  if (!item.use_.since_save) return;
  if (in) largest_wanted_ = std::max(wanted_bytes_ > 0 ? largest_wanted_ : 0, item.replica_->size);
  change(wanted_bytes_, bytes);
  for (const Fragment& fragment : item.copy_->fragments)
    change(wanted_in_[geometry_.PlaceOf(fragment.sequence)], BytesOf(fragment, *item.replica_, *item.copy_));
  LiveSet& ids = wanted_ids_.at(item.rank_ - 1);
  in ? ids.Add(item.copy_->id) : ids.Remove(item.copy_->id);
  if (!item.moving_) Index(movable_, item, in);
}

void Retention::Rank(Item& item) {
  const auto has_later = [&](const ByUse& rank) {
    return !rank.empty() && rank.rbegin()->use_.at > item.use_.at;
  };
  item.rank_ =
      static_cast<int>(std::find_if(by_use_.begin(), by_use_.end() - 1, has_later) - by_use_.begin());
  by_use_.at(item.rank_).insert(item);
  Count(item, true);
  Balance();
}

void Retention::Unrank(Item& item) {
  Count(item, false);
  by_use_.at(item.rank_).erase(ByUse::s_iterator_to(item));
}

void Retention::Balance() {
  uint64_t above = expected_bytes_;
  for (int rank = kRanks; rank > 0; above += bytes_.at(rank--)) {
    const uint64_t size = SizeOfLru(geometry_) / kRanks * (kRanks + 1 - rank);
    while (above + bytes_.at(rank) > size && !by_use_.at(rank).empty()) {
      Item& oldest = *by_use_.at(rank).begin();
      if (rank == 1 && oldest.use_.since_save && oldest.replica_->BeingRead(now_)) return;
      Unrank(oldest);
      by_use_.at(--oldest.rank_).push_back(oldest);
      Count(oldest, true);
    }
  }
}

Replica* Retention::FirstFrom(uint64_t next) const {
  if (all_.empty()) return nullptr;
  const auto found = all_.lower_bound({geometry_.PlaceOf(next), 0});
  return (found != all_.end() ? found : all_.begin())->second->replica_;
}

uint64_t Retention::SegmentsFor(uint64_t bytes) const {
  return (bytes + bytes / 64) / (geometry_.segment_blocks * kBlockBytes);
}

// A segment is dense if its share of wanted bytes is over halfway from the drive's share to all. So some are
// always sparse, and new objects always have enough of the drive to push a wanted one out of the LRU cache.
// The segment that was begun last is left out.
std::vector<uint64_t> Retention::SparseSegments(uint64_t next, uint64_t most) const {
  const uint64_t dense_over =
      (geometry_.bytes() + std::min(wanted_bytes_, SizeOfLru(geometry_))) / 2 / geometry_.segment_count;
  std::vector<uint64_t> sparse;
  for (uint64_t each = next; each + 1 < next + geometry_.segment_count && sparse.size() < most; ++each) {
    if (wanted_in_[geometry_.PlaceOf(each)] <= dense_over) sparse.push_back(each);
  }
  return sparse;
}

bool Retention::Expect(uint64_t bytes, uint64_t next, Time now) {
  expected_bytes_ = bytes;
  now_ = now;
  Balance();
  const uint64_t segments = 1 + SegmentsFor(bytes);
  return SparseSegments(next, segments).size() == segments;
}

Replica* Retention::NextToMove(uint64_t next) const {
  for (const uint64_t sequence :
       SparseSegments(next, kSegmentsAhead + SegmentsFor(lead() + expected_bytes_))) {
    const auto found = movable_.lower_bound({geometry_.PlaceOf(sequence), 0});
    if (found != movable_.end() && found->first.first == geometry_.PlaceOf(sequence) &&
        found->second->use_.moved_for != save_)
      return found->second->replica_;
  }
  return nullptr;
}

// Moves have emptied these of what is wanted, unless its use came too late for that.
uint64_t Retention::NextSegment(uint64_t next) const {
  const std::vector<uint64_t> sparse = SparseSegments(next, kSegmentsAhead + SegmentsFor(lead()));
  if (sparse.empty()) return next;
  return std::ranges::min(sparse, {}, [&](uint64_t each) { return wanted_in_[geometry_.PlaceOf(each)]; });
}

void Retention::BeginMoving(Item& item) {
  Count(item, false);
  item.moving_ = true;
  Count(item, true);
}

void Retention::EndMoving(Item& item, bool try_again) {
  Count(item, false);
  item.moving_ = false;
  item.use_.since_save = try_again;
  Count(item, true);
}

const Ranks& Retention::WantedIds() {
  for (LiveSet& ids : wanted_ids_) ids.Trim();
  return wanted_ids_;
}

}  // namespace rangewell::storage
