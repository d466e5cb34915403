// What a Store says about what it holds.
#include "node/store/disk.h"
#include "node/store/expirer.h"
#include "node/store/pinning.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"
#include "node/store/use_reports.h"

namespace rangewell::node {

void Store::SetShardCount(size_t count) {
  std::lock_guard lock(mutex_);
  index_.SetShardCount(count);
  expirer_->FollowShards();
}

size_t Store::shard_count() const {
  std::lock_guard lock(mutex_);
  return index_.shard_count();
}

std::optional<Version> Store::VisitShard(uint32_t shard, const Version& from, size_t& budget,
                                         absl::FunctionRef<void(const Replica&)> visit) const {
  std::lock_guard lock(mutex_);
  return index_.shard(shard).VisitFrom(from, budget, visit);
}

void Store::Visit(const Version& version, absl::FunctionRef<void(const Replica&)> visit) const {
  std::lock_guard lock(mutex_);
  if (const Replica* replica = index_.Find(version)) visit(*replica);
}

std::vector<Holding> Store::ListShard(uint32_t shard) const {
  std::vector<Holding> holdings;
  for (std::optional next = Version(); next;) {
    size_t budget = kReplicasPerLock;
    next = VisitShard(shard, *next, budget,
                      [&](const Replica& replica) { holdings.push_back(replica.ToHolding()); });
  }
  return holdings;
}

void Store::ObserveRecovery(uint32_t shard) const {
  for (std::optional next = Version(); next && hooks_.observer;) {
    size_t budget = kReplicasPerLock;
    next = VisitShard(shard, *next, budget, [&](const Replica& replica) {
      if (replica.published()) Observe(ReplicaEvent::kRecovered, replica, {});
    });
  }
}

std::vector<Holding> Store::List() const {
  std::vector<Holding> holdings;
  for (uint32_t shard = 0, count = shard_count(); shard < count; ++shard)
    std::ranges::move(ListShard(shard), std::back_inserter(holdings));
  std::ranges::sort(holdings, {}, &Holding::version);
  return holdings;
}

std::optional<Holding> Store::Find(const Version& version) const {
  std::lock_guard lock(mutex_);
  const Replica* replica = index_.Find(version);
  return replica != nullptr ? std::optional(replica->ToHolding()) : std::nullopt;
}

std::optional<std::string> Store::KeyOf(const Version& version) const {
  std::lock_guard lock(mutex_);
  const Replica* replica = index_.Find(version);
  return replica != nullptr ? std::optional(std::string(replica->key())) : std::nullopt;
}

bool Store::IsUnpublished(const Version& version, const std::weak_ptr<StoredObject>& object) const {
  if (object.expired()) return false;
  std::lock_guard lock(mutex_);
  return FindFilledBy(version, object.lock().get()) != nullptr;
}

uint64_t Store::EpochOfForgottenFailures() const {
  std::lock_guard lock(mutex_);
  return failures_.forgotten_epoch();
}

std::vector<Holding> Store::RecentFailures() const {
  std::lock_guard lock(mutex_);
  return failures_.List();
}

StoreStats Store::stats() const {
  std::lock_guard lock(mutex_);
  StoreStats stats = stats_;
  stats.draining = draining_;
  stats.used = capacity() - arena_->free_pages() * arena_->page_size();
  // With tiny objects it is the allowance that runs out, and placement must see that the node is full.
  const auto fullness = [&](size_t limit) {
    const double share = std::min(1.0, static_cast<double>(allowance_.used()) / static_cast<double>(limit));
    return static_cast<uint64_t>(share * static_cast<double>(capacity()));
  };
  if (fullness(allowance_.limit()) > stats.used)
    stats.used =
        std::max(stats.used, fullness(allowance_.limit() + allowance_.BorrowableBytes(relays_.reserve())));
  stats.relay_bytes = relays_.pages() * arena_->page_size();
  stats.spare_bytes = spares_->bytes();
  stats.sheds = spares_->sheds();
  stats.pinned_bytes = pinning_->cost();
  stats.broken_pins = pinning_->broken_pins();
  stats.expirations = expirer_->expirations();
  stats.memory_hits = uses_->memory_hits();
  stats.preemptions = room_maker_->preemptions();
  stats.moved_bytes = room_maker_->moved_bytes();
  stats.unpublished = allowance_.unpublished();
  stats.replicas = index_.size() - stats.unpublished;
  if (disk_) {
    stats.disk_capacity = disk_->tier().capacity();
    stats.disk_replicas = disk_->tier().copies();
    stats.disk_bytes = disk_->tier().bytes();
  }
  return stats;
}

std::vector<NamespaceStatus> Store::ListNamespaces() const {
  std::lock_guard lock(mutex_);
  return namespaces_.List();
}

const storage::DiskCounters* Store::disk_counters() const {
  return disk_ ? &disk_->tier().counters() : nullptr;
}

}  // namespace rangewell::node
