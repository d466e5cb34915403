// What each namespace holds on a node, and what has become of its replicas.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <ranges>
#include <vector>

#include "storage/index/replica.h"

namespace rangewell::storage {

// Its user has a lock around it. Namespaces go by their marks.
class Namespaces {
 public:
  // So many are reported, and an empty one keeps its counts only while there are no more.
  static constexpr size_t kMaxListed = 256;

  struct Entry {
    NamespaceStatus figures;
    uint64_t footprint = 0;                // The pages and the heap of its evictable replicas, in bytes.
    Time all_being_read_until = kLongAgo;  // For ChooseFairly.
  };

  Namespaces(size_t page_size, std::function<void(uint64_t mark)> on_alarm)
      : page_size_(page_size), on_alarm_(std::move(on_alarm)) {}

  // The node's, before it has any replica. One whose replica set does not name it is surplus, and does not
  // count against a quota.
  void set_incarnation(Incarnation incarnation) { incarnation_ = incarnation; }

  // For every published replica, in whichever tier.
  void Add(const Replica& replica);
  void Remove(const Replica& replica);
  // Whether it is among those that memory's eviction policy has.
  void SetEvictable(const Replica& replica, bool evictable);
  // A quota counts what is in memory, even if that is on its way to a drive.
  void SetInMemory(const Replica& replica, bool in_memory);
  // Before a replica in memory is given another set. Says whether it thereby begins to count.
  bool ChangeReplicaSet(const Replica& replica, const ReplicaSet& next);
  void SetCharge(Replica& replica, Charge charge);     // For one in memory.
  void CountGrowth(const Replica& replica, bool put);  // Or else it is leaving memory.
  void CountHits(std::string_view key, const Version& version, uint32_t hits);
  void CountEviction(const Replica& replica) { ++At(replica.mark()).figures.evictions; }

  Entry& At(uint64_t mark) { return entries_.at(mark); }
  uint64_t FootprintWith(uint64_t mark, size_t pages) const;
  uint64_t CountedBytes(uint64_t mark) const;  // Those that are in memory, and neither surplus nor exempt.
  // A few of the largest above that size. Those of up to 4 KiB are left out.
  std::vector<Version> LargestInMemory(uint64_t mark, uint64_t above) const;
  auto LargestFirst() const { return by_footprint_ | std::views::reverse | std::views::values; }
  std::vector<NamespaceStatus> List() const;

  // The bytes that have left memory or been waived, since this was first asked of the namespace.
  uint64_t BytesGone(uint64_t mark) { return watches_[mark].gone; }
  // As in wire::QuotaUses.
  int64_t TakeGrowth(uint64_t mark) { return std::exchange(watches_[mark].growth, 0); }
  // Has `on_alarm` called once, when the namespace's counted bytes have changed by `step`, or some have
  // become surplus.
  void SetAlarm(uint64_t mark, uint64_t step) {
    watches_[mark] = {BytesGone(mark), CountedBytes(mark), step, TakeGrowth(mark)};
  }

 private:
  struct Watch {
    uint64_t gone = 0;
    uint64_t bytes = 0;
    uint64_t step = UINT64_MAX;
    int64_t growth = 0;
  };

  Entry& FindOrAdd(std::string_view key, uint64_t mark);
  bool Counts(const Replica& replica, const ReplicaSet& replica_set) const;
  void AddCountedBytes(uint64_t mark, uint64_t change, bool urgent);

  const size_t page_size_;
  const std::function<void(uint64_t)> on_alarm_;
  Incarnation incarnation_ = 0;
  absl::btree_map<uint64_t, Entry> entries_;
  absl::btree_set<std::pair<uint64_t, uint64_t>> by_footprint_;
  absl::btree_set<std::tuple<uint64_t, uint64_t, Version>> by_size_;  // With the mark first.
  absl::btree_map<uint64_t, Watch> watches_;
};

}  // namespace rangewell::storage
