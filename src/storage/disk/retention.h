// Which copies on one drive must outlast the log's next pass, and so which segments the log takes next.
//
// A copy is *wanted* if it has been used since it was saved, and an LRU cache of three quarters of the
// drive's size would have it. That cache stretches as far as any copy that is being read. The log passes over
// a segment that is *dense* with wanted copies. From any other they are moved before a save may reach it. See
// journal/what-a-drive-keeps.md.
#pragma once

#include <absl/container/btree_map.h>

#include <boost/intrusive/set.hpp>

#include "storage/disk/format.h"

namespace rangewell::storage {

class Retention {
 public:
  struct Use {
    Time at = kLongAgo;
    bool since_save = false;
    uint64_t moved_for = 0;  // The save that it last made way for.
  };
  // Its user keeps one for each copy, from Add until Remove.
  class Item {
    friend class Retention;

    boost::intrusive::set_member_hook<boost::intrusive::optimize_size<true>> by_use_;
    Replica* replica_ = nullptr;
    const DiskCopy* copy_ = nullptr;
    Use use_;
    int rank_ = 0;  // 0 if the LRU cache does not have it.
    bool moving_ = false;
  };

  explicit Retention(const Geometry& geometry) : geometry_(geometry), wanted_in_(geometry.segment_count) {}

  void Add(Item& item, Replica& replica, const DiskCopy& copy, Use use);
  Use UseOfRank(int rank);  // For a copy of which only a label knows. Those come oldest first.
  Use UseOfMoved(const Item& item) const { return {item.use_.at, true, save_}; }
  void Remove(Item& item);
  void NoteUse(Item& item);

  // In each of these, `next` is the sequence of the first segment that the log may begin.
  // The replica whose copy lies in the first segment that has any, from that one on. It may be null.
  Replica* FirstFrom(uint64_t next) const;
  // The log has to write `bytes`. False if it could do so only over what is wanted.
  bool Expect(uint64_t bytes, uint64_t next, Time now);
  // One that must be moved before those bytes are written, or null. None is moved twice for one save.
  Replica* NextToMove(uint64_t next) const;
  uint64_t NextSegment(uint64_t next) const;
  // How much room moves may need in front of a save, beside kSegmentsAhead.
  uint64_t lead() const { return wanted_bytes_ > 0 ? 2 * largest_wanted_ : 0; }

  void BeginSaving() { ++save_; }
  void BeginMoving(Item& item);
  void EndMoving(Item& item, bool try_again);

  const Ranks& WantedIds();

  // One for the save, one for the moves that follow it, and one that a crash may waste.
  static constexpr uint64_t kSegmentsAhead = 3;

 private:
  struct UsedAt {
    using type = Time;
    const Time& operator()(const Item& item) const { return item.use_.at; }
  };
  using ByUse =
      boost::intrusive::multiset<Item,
                                 boost::intrusive::member_hook<Item, decltype(Item::by_use_), &Item::by_use_>,
                                 boost::intrusive::key_of_value<UsedAt>>;
  using Spot = std::pair<uint64_t, uint32_t>;  // A segment's place, and a block of it.
  using BySpot = absl::btree_multimap<Spot, Item*>;

  void Index(BySpot& index, Item& item, bool in) const;
  void Count(Item& item, bool in);
  void Rank(Item& item);
  void Unrank(Item& item);
  void Balance();
  uint64_t SegmentsFor(uint64_t bytes) const;
  std::vector<uint64_t> SparseSegments(uint64_t next, uint64_t most) const;

  const Geometry geometry_;
  BySpot all_;      // With each fragment,
  BySpot movable_;  // as in this: those that are wanted, and are not being moved.
  // By rank. Each but 0 has an equal share of the LRU cache, so that a label can tell of their order.
  std::array<ByUse, kRanks + 1> by_use_;
  std::array<uint64_t, kRanks + 1> bytes_ = {};
  uint64_t expected_bytes_ = 0;
  Time now_ = kLongAgo;              // As of the last Expect.
  std::vector<uint64_t> wanted_in_;  // Bytes, by a segment's place.
  uint64_t wanted_bytes_ = 0;
  uint64_t largest_wanted_ = 0;  // Since there were none.
  Ranks wanted_ids_;
  uint64_t adopted_ = 0;
  uint64_t save_ = 1;
};

}  // namespace rangewell::storage
