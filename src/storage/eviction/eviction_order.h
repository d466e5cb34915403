// The order in which a node gives up its replicas when it needs room. journal/eviction.md has the trials.
//
// Spare replicas go first, unless they are young. After them goes the least recently used replica, with two
// amendments: an object that others continue is kept a little longer than they are, though never in the place
// of a young one, and an object that is being read several times a second is passed over, however fast writes
// turn the node over.
//
// Ages are measured in pages written to the node, not in seconds, so that they suit any rate of writing.
// A copy from another node takes the place that it would have had if it had been here all along.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/age.h"
#include "base/fading_count.h"
#include "rangewell/types.h"

namespace rangewell::storage {

class EvictionOrder {
 public:
  class Group;

  // A replica's place in the order. Its owner must not move it between Add and Remove.
  class Entry {
   public:
    bool spare() const { return among_spares_.has_value(); }
    Age age(Time now) const { return {now - last_used_, followers_}; }
    Time last_used() const { return last_used_; }

   private:
    friend class EvictionOrder;
    using Queue = std::multimap<std::pair<uint64_t, Time>, Entry*>;  // As in a Place.
    // The young come last, in the order of their use. Among them a lead only breaks ties.
    struct Place {
      uint64_t young_since = 0;  // By `written_`, and 0 once it is old.
      uint64_t rank = 0;         // Its last use or touch, plus its lead.
      Time when = kLongAgo;      // It orders those between which nothing was written here, as on a new node.

      auto operator<=>(const Place&) const = default;
    };
    using Order = std::multimap<Place, Entry*>;

    bool BeingRead(Time now) const;

    Version version_;
    Group* group_ = nullptr;
    size_t pages_ = 0;
    uint64_t used_at_ = 0;    // By `written_`.
    uint32_t followers_ = 0;  // The most that it has been known to have.
    Time last_used_ = {};
    FadingCount reads_;
    Time last_read_ = kLongAgo;
    Time in_demand_until_ = kLongAgo;
    Order::iterator among_all_;
    std::optional<Queue::iterator> among_spares_;
  };
  // Some entries, among which a choice can be confined. It must outlive them.
  class Group {
    friend class EvictionOrder;
    // None of them lies before these, so a choice passes over each of the others only once.
    Entry::Place first_;
    Entry::Queue::key_type first_spare_ = {0, kLongAgo};
  };
  using IsPinned = std::function<bool(const Version&)>;

  explicit EvictionOrder(size_t capacity_pages) : capacity_(capacity_pages) {}

  void Add(Entry& entry, Group& group, const Version& version, size_t pages, Time now,
           std::optional<Age> of_copy = {});
  void Remove(Entry& entry);

  // The object has been read this many times, here or at another copy. A further request of one read is 0.
  void Read(Entry& entry, uint32_t reads, Time now);
  // The object is useless without those before it in a chain, and `followers` come after it. This also counts
  // as a use, though not one that makes a spare young again.
  void Touch(Entry& entry, uint32_t followers, Time now);
  void SetSpare(Entry& entry, bool spare);

  // The next to go, which the caller removes. Nothing if all are pinned.
  std::optional<Version> ChooseLeastRecent(const IsPinned& pinned, Time now, Group* among = nullptr);
  // About how much would be evicted before this one.
  uint64_t PagesAhead(const Entry& entry) const;

  // Those that have ever been read.
  std::vector<Version> LeastReadFirst(Time now) const;

  // The oldest spare, if it is old enough. Those go before all others.
  std::optional<Version> ChooseSpare(const IsPinned& pinned, Time now, Group* among = nullptr);
  size_t PagesOfOldSpares();

  size_t size() const { return all_.size(); }
  uint64_t written() const { return written_; }

 private:
  using Queue = Entry::Queue;

  uint64_t WrittenBy(Time time) const;
  uint64_t Lead(const Entry& entry) const;  // How much longer it is kept, for the sake of its followers.
  bool IsYoung(uint64_t used_at) const;
  uint64_t YouthOfSpares() const;
  void Move(Entry& entry, Entry::Place place);
  void EndYouths();
  void Requeue(Entry& entry, Time now);
  void RequeueSpare(Entry& entry, Time now);

  const uint64_t capacity_;
  uint64_t written_ = 0;  // Pages, since the start.
  Entry::Order all_;      // The next to go comes first, in both.
  Queue spares_;
  std::deque<std::pair<Time, uint64_t>> written_by_;  // Samples of `written_`.
  // What the spares that were last used before a certain time come to.
  uint64_t counted_before_ = 0;
  size_t counted_pages_ = 0;

  // The greatest age at which a replica was read, in this period and in the one before.
  uint64_t oldest_read_ = 0;
  uint64_t oldest_read_before_ = 0;
  uint64_t period_began_ = 0;
};

}  // namespace rangewell::storage
