#include "storage/index/namespaces.h"

#include <algorithm>

namespace rangewell::storage {
namespace {

constexpr uint64_t kNotOrderedUpTo = 4096;  // Their places would take too much heap.
constexpr size_t kLargestListed = 32;

}  // namespace

Namespaces::Entry& Namespaces::FindOrAdd(std::string_view key, uint64_t mark) {
  const auto [found, added] = entries_.try_emplace(mark);
  if (added) {
    found->second.figures.name = NamespaceOf(key);
    by_footprint_.emplace(0, mark);
  }
  return found->second;
}

void Namespaces::Add(const Replica& replica) {
  NamespaceStatus& figures = FindOrAdd(replica.key(), replica.mark()).figures;
  ++figures.replicas;
  figures.bytes += replica.size;
}

void Namespaces::Remove(const Replica& replica) {
  NamespaceStatus& figures = At(replica.mark()).figures;
  figures.bytes -= replica.size;
  if (--figures.replicas > 0 || (figures.hits + figures.evictions > 0 && entries_.size() <= kMaxListed))
    return;
  by_footprint_.erase(std::pair(uint64_t{0}, replica.mark()));
  entries_.erase(replica.mark());
}

void Namespaces::SetEvictable(const Replica& replica, bool evictable) {
  const uint64_t mark = replica.mark(), footprint = replica.pages * page_size_ + replica.overhead;
  Entry& entry = At(mark);
  by_footprint_.erase({entry.footprint, mark});
  entry.footprint += evictable ? footprint : -footprint;
  by_footprint_.emplace(entry.footprint, mark);
}

void Namespaces::SetInMemory(const Replica& replica, bool in_memory) {
  if (const std::tuple place(replica.mark(), replica.size, replica.version); replica.size > kNotOrderedUpTo)
    in_memory ? void(by_size_.insert(place)) : void(by_size_.erase(place));
  if (const auto watch = watches_.find(replica.mark()); !in_memory && watch != watches_.end())
    watch->second.gone += replica.size;
  if (Counts(replica, replica.replica_set))
    AddCountedBytes(replica.mark(), in_memory ? replica.size : -replica.size, /*urgent=*/false);
}

void Namespaces::SetCharge(Replica& replica, Charge charge) {
  SetInMemory(replica, false);
  replica.charge = charge;
  SetInMemory(replica, true);
}

void Namespaces::CountGrowth(const Replica& replica, bool put) {
  const auto watch = watches_.find(replica.mark());
  if (watch != watches_.end() && Counts(replica, replica.replica_set))
    watch->second.growth += static_cast<int64_t>(put ? replica.size : -replica.size);
}

bool Namespaces::Counts(const Replica& replica, const ReplicaSet& replica_set) const {
  return !replica.exempt() && (replica_set.empty() || std::ranges::count(replica_set, incarnation_) > 0);
}

// Another node is about to count what has become surplus here.
bool Namespaces::ChangeReplicaSet(const Replica& replica, const ReplicaSet& next) {
  const bool counts = Counts(replica, next);
  if (counts == Counts(replica, replica.replica_set)) return false;
  AddCountedBytes(replica.mark(), counts ? replica.size : -replica.size, /*urgent=*/!counts);
  return counts;
}

std::vector<Version> Namespaces::LargestInMemory(uint64_t mark, uint64_t above) const {
  std::vector<Version> largest;
  auto next = by_size_.lower_bound(std::tuple(mark, UINT64_MAX, Version()));
  while (next != by_size_.begin() && largest.size() < kLargestListed) {
    const auto& [its_mark, size, version] = *--next;
    if (its_mark != mark || size <= above) break;
    largest.push_back(version);
  }
  return largest;
}

void Namespaces::AddCountedBytes(uint64_t mark, uint64_t change, bool urgent) {
  const uint64_t bytes = At(mark).figures.memory_bytes += change;
  const auto found = watches_.find(mark);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  if (watch.step == UINT64_MAX) return;
  if (!urgent && std::max(bytes, watch.bytes) - std::min(bytes, watch.bytes) < watch.step) return;
  watch.step = UINT64_MAX;
  on_alarm_(mark);
}

// A relay's namespace may have no replica here.
void Namespaces::CountHits(std::string_view key, const Version& version, uint32_t hits) {
  if (entries_.size() < kMaxListed || entries_.contains(MarkOf(version)))
    FindOrAdd(key, MarkOf(version)).figures.hits += hits;
}

uint64_t Namespaces::FootprintWith(uint64_t mark, size_t pages) const {
  const auto found = entries_.find(mark);
  return (found != entries_.end() ? found->second.footprint : 0) + pages * page_size_;
}

uint64_t Namespaces::CountedBytes(uint64_t mark) const {
  const auto found = entries_.find(mark);
  return found != entries_.end() ? found->second.figures.memory_bytes : 0;
}

std::vector<NamespaceStatus> Namespaces::List() const {
  std::vector<NamespaceStatus> list;
  for (const uint64_t mark : LargestFirst() | std::views::take(kMaxListed))
    list.push_back(entries_.at(mark).figures);
  return list;
}

}  // namespace rangewell::storage
