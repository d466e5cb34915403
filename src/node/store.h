// What a node holds: its replicas, in each stage of their lives. It puts the parts of src/storage together
// under one lock. What may be given up for what is decided by its own parts, in node/store.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/limits.h"
#include "node/control/leases.h"
#include "node/relay/relay_cache.h"
#include "node/replica_event.h"
#include "node/storage_names.h"
#include "rangewell/keeping.h"
#include "storage/disk/disk_copy.h"
#include "storage/eviction/policy.h"
#include "storage/index/age_order.h"
#include "storage/index/failure_log.h"
#include "storage/index/index.h"
#include "storage/index/namespaces.h"
#include "storage/memory/allowance.h"
#include "storage/memory/memory_tier.h"

namespace rangewell::node {

using storage::Charge;
using storage::Holding;
using storage::Replica;
using storage::Stage;

// A replica that went without its owner's asking.
struct Loss {
  std::string key;
  Version version;
  bool evicted = false;
  bool relay = false;
};

// Where a replica is, after an order about it.
struct Keeping {
  enum Outcome {
    kDone,
    kAbsent,
    kOnItsWay,  // From a drive. Ask again.
    kNoRoom,
    kOverBudget,
  };
  Outcome outcome = kAbsent;
  bool in_memory = false;
  Duration pinned_for{};
};

struct StoreStats {
  uint64_t used = 0;  // Whether or not it is still listed: a reference keeps memory in use.
  uint64_t object_bytes = 0;
  uint64_t replicas = 0;  // Those published.
  uint64_t unpublished = 0;
  uint64_t spare_bytes = 0;
  uint64_t memory_hits = 0;  // As of the last TakeUsage.
  uint64_t sheds = 0;        // Spares given up to make room,
  uint64_t evictions = 0;    // and other replicas.
  uint64_t preemptions = 0;
  uint64_t expirations = 0;
  uint64_t pinned_bytes = 0;  // What clients' pins cost of their budgets.
  uint64_t broken_pins = 0;   // Ended early, so that a put could have room.
  uint64_t damaged = 0;
  uint64_t moved_bytes = 0;  // To pass memory from one namespace to another.
  uint64_t relay_bytes = 0;
  bool draining = false;
  // All are 0 without drives. What is on them counts among the replicas and their bytes too.
  uint64_t disk_capacity = 0;
  uint64_t disk_replicas = 0;
  uint64_t disk_bytes = 0;
  uint64_t disk_hits = 0;
  uint64_t demotions = 0;       // Replicas that left memory, and stayed on a drive.
  uint64_t promotions = 0;      // Those that came back.
  uint64_t disk_evictions = 0;  // The evictions of replicas that were only on a drive.

  uint64_t memory_evictions() const { return evictions - disk_evictions + demotions; }
};

// Safe to use from any thread.
class Store {
 public:
  static constexpr size_t kFailuresRemembered = storage::FailureLog::kRemembered;

  // These are called on any thread.
  struct Hooks {
    std::function<void()> on_loss;                  // TakeLosses has something new.
    std::function<void(const Version&)> on_wanted;  // A relay has parts to be pulled.
    std::function<void()> on_preempted = [] {};     // Some objects have been preempted.
    ReplicaObserver observer = {};
    SealObserver on_sealed = {};
    std::function<void()> on_turnover = [] {};  // Puts have made it time to exchange uses.
    std::function<Time()> now = [] { return Time(); };
    std::function<void(const std::string& keeper)> on_offer = {};  // As in storage::Spares.
    std::function<size_t()> trim_heap = storage::TrimHeap;
    std::function<void()> on_earlier_expiry = [] {};  // Expirer::SweepExpired may be due sooner than it said.
    std::function<void(uint64_t mark)> on_quota_step = [](uint64_t) {};  // See QuotaAccount::Trim.
    std::function<void()> on_stale_lease = [] {};                        // See SpareOffers::IsInTouch.
    std::function<void()> on_frequent_read = [] {};                      // See UseReports::NoteRead.
    std::function<Status(uint64_t memory)> may_grow_to = {};
    std::function<void()> on_resized = [] {};  // It has other room than its owners have been told.
  };
  // Without a policy, it has a storage::RecencyPolicy.
  Store(std::shared_ptr<Arena> arena, Hooks hooks, const storage::MakePolicy& policy = {});
  ~Store();
  // Once, before any other call. What memory evicts then goes to the drives.
  void AddDrives(const storage::DiskOptions& options, uint64_t log_id);
  void SetIncarnation(Incarnation incarnation);  // As in storage::Namespaces.

  // Its parts, each in a header of its name in node/store. Each has state that only it can touch. They share
  // the store's lock, and change replicas through its private calls.
  class RoomMaker;
  class SpareOffers;
  class QuotaAccount;
  class Pinning;
  class Expirer;
  class UseReports;
  class Resizer;
  class Disk;
  RoomMaker& room_maker() { return *room_maker_; }
  SpareOffers& spares() { return *spares_; }
  const SpareOffers& spares() const { return *spares_; }
  QuotaAccount& quotas() { return *quotas_; }
  Pinning& pinning() { return *pinning_; }
  const Pinning& pinning() const { return *pinning_; }
  Expirer& expirer() { return *expirer_; }
  UseReports& uses() { return *uses_; }
  Resizer& resizer() { return *resizer_; }
  Disk* disk() { return disk_.get(); }  // Null without drives.

  RelayCache& relays() { return relays_; }
  Leases& leases() { return leases_; }

  // Lists the version as filling. `size` is only the writer's word, so nothing is taken or evicted for it.
  // Null if the version is listed already, or too much is referenced or unpublished for it to fit.
  ObjectRef Begin(const std::string& key, const Version& version, uint64_t size,
                  Arrival::Cause cause = Arrival::kPut);

  // What a write that got no room may wait for.
  struct Awaited {
    bool may_await_keepers = false;         // Otherwise it evicts in place of the spares that are on offer.
    Time may_await_saves_until = kLongAgo;  // Otherwise it evicts what has yet to be saved.
    bool keepers = false;
    bool saves = false;
    std::vector<std::weak_ptr<StoredObject>> objects = {};  // There should be room once all have gone.
  };
  // Makes room for the first `bytes` of a filling object, and gives it the pages. False if there is no room.
  // RoomMaker says what it may give up.
  bool Grow(const Version& version, StoredObject& object, uint64_t bytes,
            Arrival::Cause cause = Arrival::kPut, Awaited* awaited = nullptr);
  // How much a write may take before it has sent anything like it. All such advances together stay small.
  uint64_t advance() const { return capacity() / 256 / (1 + allowance_.unpublished()); }

  // Each is false, and does nothing, if the version has been taken off the list.
  // Or if the manifest would take its namespace over its share of the memory outside the arena.
  bool Seal(const Version& version, const StoredObject& object, Manifest::Ptr manifest);
  // Or if the replica was written for another key or manifest than those that its owner names.
  bool Prepare(const std::string& key, const Version& version, std::string_view digest,
               const ReplicaSet& replica_set, const Origin& origin);
  bool Publish(const std::string& key, const Version& version, std::string_view digest,
               const ReplicaSet& replica_set, const Origin& origin = {}, std::optional<Age> copy = {});
  // False unless it is published.
  bool Confirm(const std::string& key, const Version& version, std::string_view digest,
               const ReplicaSet& replica_set);

  // A published replica has one of these.
  struct Opened {
    ObjectRef in_memory;
    storage::DiskRef on_disk;

    explicit operator bool() const { return in_memory || on_disk; }
    const Manifest& manifest() const { return in_memory ? *in_memory->manifest() : *on_disk->manifest; }
    bool ManifestIntact() const {
      return in_memory ? in_memory->ManifestIntact() : on_disk->ManifestIntact();
    }
  };
  // A further request of a read that has been counted is a use, but not another read.
  enum Purpose { kRead, kFurtherRequest, kNoUse };
  // `long_read` is the id of a read that will make further requests, until EndLongRead or its `deadline`.
  Opened Open(const Version& version, Purpose purpose, uint64_t long_read = 0, Time deadline = kNever,
              uint64_t bytes = 0);
  void EndLongRead(const Version& version, uint64_t id);
  // These two are null unless it is in memory.
  ObjectRef Use(const Version& version) { return Open(version, kRead).in_memory; }
  ObjectRef Peek(const Version& version) { return Open(version, kNoUse).in_memory; }
  Age AgeOf(const Version& version);

  // Use at any copy counts for the object. If that makes its reads frequent, they count as going on until
  // `next_word`.
  void NoteUseElsewhere(const Version& version, uint32_t reads, std::optional<uint32_t> followers,
                        Time next_word = kLongAgo);

  Keeping Locate(const Version& version);
  Keeping Prefetch(const Version& version);

  // These take a version off the list. Its memory is free once the last ObjectRef has gone.
  void Drop(const std::string& key, const Version& version);
  void Withdraw(const Version& version,
                const std::weak_ptr<StoredObject>& object);  // Unless prepared or published.
  // True also if its owner has lately dropped it while it was only prepared.
  bool WithdrawSealed(const Version& version);
  // Its put has been aborted, so the replica counts as if it had never been prepared.
  void Unprepare(const std::string& key, const Version& version);
  bool WentUnprepared(const Version& version);  // Of late.
  void ReportDamage(const Version& version);
  void Clear();

  // For what the process before this one held. Replicas come complete, the least recently used first.
  // None is evicted for another, even past the allowance.
  void Adopt(const Holding& holding, ObjectRef object, uint32_t followers, bool being_read,
             Time pinned_until = kLongAgo);
  void CountEvictedAtStart(const Holding& holding);  // It did not fit.
  void ObserveRecovery(uint32_t shard) const;        // Tells the observer of each of its replicas.
  void EndAdopting(std::vector<Holding> failures);   // As RecentFailures gave them.
  // For the process after this one. Shows each replica that is in memory, and frees its record, but not its
  // pages. The store is then empty, and of no further use.
  void Surrender(absl::FunctionRef<void(const Replica&, const StoredObject&, Time now)> visit);
  // Until that is over, Begin must give null, since any page may turn out to be taken.
  void SetAdopting(bool adopting) { adopting_ = adopting; }

  // While it is draining, Begin gives null. So stats() that show it draining and empty are final.
  void SetDraining(bool draining);
  bool DrainIfEmpty();  // Says whether it was. No write can come in between.
  bool draining() const { return draining_; }
  uint64_t drains_begun() const { return drains_begun_; }

  // For how long replicas had gone unused when room was needed, and they left the node, or just one tier.
  const Histogram& eviction_ages() const { return eviction_ages_; }
  const Histogram& memory_eviction_ages() const { return memory_eviction_ages_; }
  const Histogram& disk_eviction_ages() const { return disk_eviction_ages_; }
  bool IsUnpublished(const Version& version, const std::weak_ptr<StoredObject>& object) const;
  std::optional<std::string> KeyOf(const Version& version) const;

  std::vector<Loss> TakeLosses();

  // It must be told before it can list a shard, and is best told while it is empty.
  void SetShardCount(size_t count);
  size_t shard_count() const;
  // Shows up to `budget` of a shard's replicas from `from` on, takes that many off `budget`, and says where
  // to go on if any are left. The version {} comes first. `visit` runs under the lock that reads need.
  std::optional<Version> VisitShard(uint32_t shard, const Version& from, size_t& budget,
                                    absl::FunctionRef<void(const Replica&)> visit) const;
  void Visit(const Version& version,
             absl::FunctionRef<void(const Replica&)> visit) const;  // If it is listed.
  // Neither is a snapshot, since others get the lock in between.
  std::vector<Holding> ListShard(uint32_t shard) const;
  std::vector<Holding> List() const;  // In the order of their versions.
  std::optional<Holding> Find(const Version& version) const;
  std::vector<Holding> RecentFailures() const;  // These two are as storage::FailureLog has them.
  uint64_t EpochOfForgottenFailures() const;

  StoreStats stats() const;
  std::vector<NamespaceStatus> ListNamespaces() const;  // The largest. Hits are as of the last TakeUsage.
  const storage::DiskCounters* disk_counters() const;   // Null without drives.
  uint64_t capacity() const { return arena_->page_count() * arena_->page_size(); }

 private:
  using Kind = storage::EvictionPolicy::Kind;
  static constexpr size_t kReplicasPerLock = 1024;  // In a pass over many. Readers wait meanwhile.

  // These are called with `mutex_` held.
  Replica* FindPublished(const Version& version) const;
  Replica* FindComplete(const std::string& key, const Version& version, std::string_view digest) const;
  Replica* FindFilledBy(const Version& version, const StoredObject* object) const;
  void SetReplicaSet(Replica& replica, const ReplicaSet& replica_set);
  void MakeReadable(Replica& replica, Time now);
  void NoteReads(Replica& replica, uint32_t reads, uint64_t long_read = 0, Time deadline = kNever);
  void NoteLoss(Loss loss);
  void Observe(ReplicaEvent::Kind kind, const Replica& replica, const Arrival& arrival) const;
  ObjectRef Unlist(Replica& replica, ReplicaEvent::Kind why = ReplicaEvent::kDropped,
                   const Arrival& room_for = {});
  ObjectRef Lose(Replica& replica, ReplicaEvent::Kind why, const Arrival& room_for = {});
  ObjectRef Evict(Replica& replica, const Arrival& room_for);
  ObjectRef DemoteOrLose(Replica& replica, const Arrival& room_for);
  static bool InPolicy(const Replica& replica);
  void EnterPolicy(Replica& replica, Time now);
  void ReturnToPolicy(Replica& replica);
  void LeavePolicy(Replica& replica);     // It is then no spare.
  void ShowToEviction(Replica& replica);  // Once the policy has it.
  void HideFromEviction(Replica& replica);
  void EnterMemory(Replica& replica, Time now);
  ObjectRef LeaveMemory(Replica& replica);
  bool MustStay(const Replica& replica) const;
  Keeping KeepingOf(const Replica& replica, Keeping::Outcome outcome) const;

  const std::shared_ptr<Arena> arena_;
  const Hooks hooks_;

  mutable std::mutex mutex_;  // Guards all from here to the parts. The atomic ones may be read without it.
  storage::Index index_;
  storage::MemoryTier memory_;
  storage::Allowance allowance_;
  const std::unique_ptr<storage::EvictionPolicy> policy_;  // It has what is published and stays in memory.
  storage::AgeOrder back_in_memory_;                       // Those in the policy that a drive has too.
  storage::FailureLog failures_;
  storage::Namespaces namespaces_{arena_->page_size(), hooks_.on_quota_step};
  size_t published_pages_ = 0;
  size_t savable_pages_ = 0;  // Those of them that are of Kind::kSavable.
  std::vector<Loss> losses_;
  StoreStats stats_;  // But for what the parts count.
  std::atomic<bool> draining_ = false;
  std::atomic<bool> adopting_ = false;
  bool surrendered_ = false;
  std::atomic<uint64_t> drains_begun_ = 0;
  Histogram eviction_ages_;
  Histogram memory_eviction_ages_;
  Histogram disk_eviction_ages_;

  const std::unique_ptr<SpareOffers> spares_;
  const std::unique_ptr<Pinning> pinning_;
  const std::unique_ptr<QuotaAccount> quotas_;
  const std::unique_ptr<Expirer> expirer_;
  const std::unique_ptr<UseReports> uses_;
  const std::unique_ptr<RoomMaker> room_maker_;
  const std::unique_ptr<Resizer> resizer_;
  RelayCache relays_;
  Leases leases_;
  std::unique_ptr<Disk> disk_;  // Null without drives.
};

}  // namespace rangewell::node
