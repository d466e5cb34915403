// The eviction policy that nodes use. journal/eviction.md has the trials.
//
// Spare replicas go first, unless they are young. After them goes the least recently used replica, with two
// amendments: an object that others continue is kept a little longer than they are, though never in the place
// of a young one, and an object that is being read several times a second is passed over, however fast writes
// turn the node over.
//
// Ages are measured in pages written to the node, not in seconds, so that they suit any rate of writing.
// A copy from another node takes the place that it would have had if it had been here all along.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <boost/intrusive/set.hpp>
#include <deque>

#include "storage/eviction/policy.h"

namespace rangewell::storage {

// The young come last, in the order of their use. Among them a lead only breaks ties.
struct RecencyPlace {
  uint64_t young_since = 0;  // By `written_`, and 0 once it is old.
  uint64_t rank = 0;         // Its last use or touch, plus its lead.
  Time when = kLongAgo;      // It orders those between which nothing was written here, as on a new node.

  auto operator<=>(const RecencyPlace&) const = default;
};

class RecencyPolicy final : public EvictionPolicy {
 public:
  explicit RecencyPolicy(size_t capacity_pages) : capacity_(capacity_pages) {}

  void Add(Replica& replica, Time now) override;
  void Remove(Replica& replica) override;
  void Restore(Replica& replica, Time now) override;
  void Read(Replica& replica, Time now) override;
  void Touch(Replica& replica, Time now) override;
  void SetSpare(Replica& replica, bool spare) override;
  void NoteKind(Replica& replica) override;
  void NoteCapacity(size_t pages) override { capacity_ = pages; }
  Choice ChooseSpare(const Search& search) override;
  Choice ChooseVictim(const Search& search) override;
  size_t PagesOfOldSpares() override;
  uint64_t PagesAhead(const Replica& replica) const override;

 private:
  using Place = RecencyPlace;
  using SparePlace = std::pair<uint64_t, Time>;  // When it was last read by `written_`, and by the clock.

  using Hook = boost::intrusive::set_member_hook<boost::intrusive::optimize_size<true>>;
  struct Entry {
    Hook among_all;
    Hook among_spares;
    Place place;
    SparePlace spare_place;  // The first half is kept for every replica.

    Replica& replica() const { return Replica::OfPolicyState(*this); }
    uint64_t used_at() const { return spare_place.first; }
    bool spare() const { return among_spares.is_linked(); }
  };
  template <typename Key, Key Entry::*member>
  struct KeyOf {
    using type = Key;
    const Key& operator()(const Entry& entry) const { return entry.*member; }
  };
  template <Hook Entry::*hook, typename Key>
  using Order = boost::intrusive::multiset<Entry, boost::intrusive::member_hook<Entry, Hook, hook>,
                                           boost::intrusive::key_of_value<Key>>;

  // None of a namespace's entries lies before these, so a search passes over each of the others only once.
  struct Group {
    size_t entries = 0;
    std::array<Place, kKinds> first = {{{UINT64_MAX}, {UINT64_MAX}, {UINT64_MAX}}};  // Of each kind.
    SparePlace first_spare = {UINT64_MAX, kLongAgo};
  };

  uint64_t WrittenBy(Time time) const;
  uint64_t Lead(const Replica& replica) const;  // How much longer it is kept, for the sake of its followers.
  bool IsYoung(uint64_t used_at) const;
  uint64_t YouthOfSpares() const;
  uint64_t FrontRank() const;  // Of the replicas that are being evicted.
  Replica& OlderInPlaceOf(Entry& idle, const Search& search);
  void Insert(Entry& entry, Place place);
  void Move(Entry& entry, Place place);
  void EndYouths();
  void Requeue(Entry& entry, Time now);
  void RequeueSpare(Entry& entry, Time now);

  uint64_t capacity_;
  uint64_t written_ = 0;        // Pages, since the start.
  uint64_t giving_way_at_ = 0;  // The rank of the last victim, if it went in place of the oldest.
  // The next to go comes first, in both.
  Order<&Entry::among_all, KeyOf<Place, &Entry::place>> all_;
  Order<&Entry::among_spares, KeyOf<SparePlace, &Entry::spare_place>> spares_;
  absl::btree_map<uint64_t, Group> groups_;           // By the mark of the namespace.
  Group whole_;                                       // Only its `first` is kept.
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
