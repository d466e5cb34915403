// What a node holds: its replicas, in each stage of their lives. It puts the parts of src/storage together
// under one lock, and decides what may be given up for what.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/limits.h"
#include "node/control/expiries.h"
#include "node/control/leases.h"
#include "node/relay/relay_cache.h"
#include "node/replica_event.h"
#include "node/serve/heavy_hitters.h"
#include "node/storage_names.h"
#include "rangewell/keeping.h"
#include "storage/disk/disk_copy.h"
#include "storage/eviction/client_pins.h"
#include "storage/eviction/policy.h"
#include "storage/eviction/spares.h"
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

// How often a replica or a relay was read since the last report.
struct Usage {
  std::string key;
  Version version;
  uint32_t reads = 0;
  ReplicaSet replica_set = {};  // A relay knows none,
  uint64_t bytes = 0;           // and does not count these.
  bool frequent = true;         // As for TakeFrequentUsage.
};

// The bytes that a repair could have. It takes nothing that would make a put evict sooner for the relays'
// sake.
struct Room {
  uint64_t free = 0;
  uint64_t with_spares = 0;  // Once old spares have been shed, and the drives' free room has been used.
};

// A replica as its keeper is asked about it.
struct Spare {
  Version version;
  uint64_t fingerprint = 0;  // Of its key and manifest.
  bool for_repair = false;
};

// What a namespace holds against its quota.
struct QuotaUse {
  struct Victim {
    uint64_t bytes = 0;
    Duration unused_for{};
    bool yields = false;
  };
  uint64_t bytes = 0;
  uint64_t gone = 0;                // What has left so far, with surplus copies.
  std::optional<Victim> next = {};  // For a put.
  int64_t growth = 0;               // These three are as in wire::QuotaUses.
  uint64_t yielding_bytes = 0;
  uint64_t waived_bytes = 0;
};

// As in wire::Trim.
struct TrimScope {
  bool only_yielding = false;
  bool for_puts = false;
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
  bool was_pinned = false;
};

struct StoreStats {
  uint64_t used = 0;  // Whether or not it is still listed: a pin keeps memory in use.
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
    std::function<void(const std::string& keeper)> on_offer = {};  // TakeOffers has something new.
    std::function<size_t()> trim_heap = storage::TrimHeap;
    std::function<void()> on_earlier_expiry = [] {};  // SweepExpired may be due sooner than it said.
    std::function<void(uint64_t mark)> on_quota_step = [](uint64_t) {};  // See Trim.
    std::function<void()> on_stale_lease = [] {};                        // See IsInTouch.
    std::function<void()> on_frequent_read = [] {};  // TakeFrequentUsage is soon due. Once for each taking.
    std::function<Status(uint64_t memory)> may_grow_to = {};
  };
  // Without a policy, it has a storage::RecencyPolicy.
  Store(std::shared_ptr<Arena> arena, Hooks hooks, const storage::MakePolicy& policy = {});
  ~Store();
  // Once, before any other call. What memory evicts then goes to the drives.
  void AddDrives(const storage::DiskOptions& options, uint64_t log_id);
  void SetIncarnation(Incarnation incarnation);  // As in storage::Namespaces.
  class Disk;
  Disk* disk() { return disk_.get(); }  // Null without drives.

  RelayCache& relays() { return relays_; }
  Leases& leases() { return leases_; }

  // Lists the version as filling. `size` is only the writer's word, so nothing is taken or evicted for it.
  // Null if the version is listed already, or too much is pinned or unpublished for it to fit.
  Pin Begin(const std::string& key, const Version& version, uint64_t size,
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
  // For a repair it gives up no replica: see OfferForRepair.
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
    Pin in_memory;
    storage::DiskPin on_disk;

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
  Pin Use(const Version& version) { return Open(version, kRead).in_memory; }
  Pin Peek(const Version& version) { return Open(version, kNoUse).in_memory; }
  Age AgeOf(const Version& version);

  // Use at any copy counts for the object. So a node reports its own with TakeUsage, and is told of the rest.
  std::vector<Usage> TakeUsage();
  std::vector<Usage> TakeFrequentUsage();  // Only that of relays, and of what is often read.
  // If that makes its reads frequent, they count as going on until `next_word`.
  void NoteUseElsewhere(const Version& version, uint32_t reads, std::optional<uint32_t> followers,
                        Time next_word = kLongAgo);
  void NoteUsesHeardUntil(Time when) { uses_heard_until_ = when; }  // From every owner.

  // See store_keeping.cc for these three.
  Keeping Locate(const Version& version);
  Keeping Prefetch(const Version& version);
  // It shortens no pin, but 0 ends one. `budget` limits the namespace's pinned bytes, beside the node's own
  // limits. Without one, none applies.
  Keeping PinFor(const Version& version, Duration span, std::optional<uint64_t> budget);
  Time PinnedUntil(const Replica& visited) const { return client_pins_.Until(visited); }

  // One step towards having that much memory: see store_resizing.cc. Gives how many bytes of replicas must
  // leave before the next can get further. With `evicted`, it takes some out itself, and counts them there.
  Result<uint64_t> StepTowards(uint64_t memory, ResizeReport* evicted = nullptr);
  bool HasMemory(uint64_t memory) const {
    return arena_->page_count() == arena_->InWholeBlocks(memory >> arena_->page_shift());
  }
  bool resized() const { return arena_->resized(); }
  bool GiveUp(const Version& version);  // As if it were evicted. False if it is pinned.

  // A spare is a replica that may be shed before all others, because another node keeps its own. False if the
  // version is not published here.
  bool MakeSpare(const Version& version, const std::string& keeper);
  bool Keep(const Version& version);
  bool IsSpare(const Version& version) const;
  // Only for a spare that is being visited.
  const std::string& KeeperOf(const Replica& spare) const { return spares_.AddressOfKeeper(spare); }
  void KeepSpares(const std::set<uint32_t>& shards);

  // A keeper's answer: whether another node may shed its spare of this replica.
  bool WillKeep(const Spare& spare);
  // Whether the version's owner has answered within the last half second. If it soon will not have, this
  // calls `on_stale_lease`.
  bool IsInTouch(const Version& version);

  // For the Shedder. Each takes a keeper's address. Shed ends the question that TakeOffers began. A spare
  // that is not `kept`, or whose keeper is silent, is in doubt, and counts as a last copy.
  std::vector<Spare> TakeOffers(const std::string& address);
  void Shed(const std::string& address, const std::set<Version>& kept, Time good_until);
  void NoteSilence(const std::string& address);
  bool StillDoubts(const std::string& address);  // If not, the keeper's silence is forgotten.
  void EndDoubts(const std::string& address);

  // A repair may not cost an object its last copy, so it takes only free memory, that of old spares, and that
  // of replicas which a drive has, if others can be saved in their place at no loss.
  Room room();
  bool OfferForRepair(const Version& repaired,
                      uint64_t bytes);  // Says whether there are answers or saves to wait for.
  void EndOffersForRepair();  // The spares that were offered for it then stay, whatever their keepers say.

  // Evicts a namespace's replicas while that takes its bytes no further than `gone`, and gives nothing if it
  // must be called again to finish. `on_quota_step` is called when the bytes that it gives have changed by
  // `step`. Those that yield go first, and an object that alone exceeds the quota is reported as one of them.
  std::optional<QuotaUse> Trim(uint64_t mark, uint64_t gone, uint64_t step, TrimScope scope = {});
  // Sends waived replicas to a drive that has room. False if it must be called again to finish.
  bool SaveWaived(uint64_t mark);
  // What the meta servers say, as in wire::MetaHeartbeat.
  void NoteQuota(uint64_t mark, uint64_t bytes, uint64_t lowered);
  void ForgetQuota(uint64_t mark);
  void NoteQuotasRevision(uint64_t revision);
  void NoteDisksInPool(bool any = true) { disks_in_pool_ = any || disk_; }
  // By mark, the revision of the quotas under which a namespace's copies were made. A later lowering makes
  // them count in full. For the next process, which sets it before it adopts them.
  std::map<uint64_t, uint64_t> CopiedUnder() const;
  void SetCopiedUnder(uint64_t mark, uint64_t revision);

  // These take a version off the list. Its memory is free once the last Pin has gone.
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

  // These three are for the thread that sets the leases and publishes replicas. A sweep follows SetClocks. It
  // drops the relays and a batch of the replicas that have expired, and gives TakeLosses up to `most` of
  // those that have gone so. It says when there is more to do, or kNever.
  void SetClocks(std::span<const uint32_t> shards, const ClockReading& reading);
  Time SweepExpired(size_t most);
  void ExpectRelay(std::string_view key, uint64_t expires_ms);  // Before it is opened.
  bool HasExpired(const Version& version, Time now);

  // For what the process before this one held. Replicas come complete, the least recently used first.
  // None is evicted for another, even past the allowance.
  void Adopt(const Holding& holding, Pin object, uint32_t followers, bool being_read,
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

  // The versions used most since the last call.
  std::vector<HeavyHitters::Count> TakeMostUsed();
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
  using InTheWay = storage::MemoryTier::InTheWay;
  struct Quota {
    uint64_t bytes = 0;
    bool recounting = false;  // Its copies have yet to count in full.

    bool IsExceededBy(uint64_t size, const Origin& origin) const {
      return bytes != 0 && size * origin.replicas > bytes;
    }
  };
  struct QuotaVictim {
    Replica* replica = nullptr;
    bool yields = false;
    bool goes_first = false;
    bool unfinished = false;
  };
  using Kind = storage::EvictionPolicy::Kind;
  enum class Lacking { kPages, kAllowance };
  enum class Step { kNone, kDone, kUnfinished };    // The last is as in EvictionPolicy::Choice.
  static constexpr size_t kReplicasPerLock = 1024;  // In a pass over many. Readers wait meanwhile.

  // These are called with `mutex_` held.
  Replica* FindPublished(const Version& version) const;
  Replica* FindComplete(const std::string& key, const Version& version, std::string_view digest) const;
  Replica* FindFilledBy(const Version& version, const StoredObject* object) const;
  void SetReplicaSet(Replica& replica, const ReplicaSet& replica_set);
  void MakeReadable(Replica& replica, Time now);
  void ExpectExpiry(const Replica& replica);  // For each that is published.
  void NoteExpiry(std::string_view key, uint64_t expires_ms);
  void ReportExpired(size_t most);
  void NoteReads(Replica& replica, uint32_t reads, uint64_t long_read = 0, Time deadline = kNever);
  void NoteLoss(Loss loss);
  void Observe(ReplicaEvent::Kind kind, const Replica& replica, const Arrival& arrival) const;
  Pin Unlist(Replica& replica, ReplicaEvent::Kind why = ReplicaEvent::kDropped, const Arrival& room_for = {});
  Pin Lose(Replica& replica, ReplicaEvent::Kind why, const Arrival& room_for = {});
  Pin Evict(Replica& replica, const Arrival& room_for);
  Pin DemoteOrLose(Replica& replica, const Arrival& room_for);
  void CountHits(std::string_view key, const Version& version, uint32_t hits);
  static bool InPolicy(const Replica& replica);
  void EnterPolicy(Replica& replica, Time now);
  void ReturnToPolicy(Replica& replica);
  void LeavePolicy(Replica& replica);
  void EnterMemory(Replica& replica, Time now);
  Pin LeaveMemory(Replica& replica);
  Pin Yield(Replica& replica);
  void SetCharge(Replica& replica, Charge charge);  // For one that is published and in memory.
  bool CanGoToADrive(const Replica& replica) const;
  QuotaVictim ChooseForQuota(uint64_t mark, bool for_puts);
  Replica* FindOversized(uint64_t mark, const Quota& quota) const;
  void AddCopy(Replica& replica);
  void RemoveCopy(const Replica& replica);
  bool MustStay(const Replica& replica) const;
  storage::EvictionPolicy::Choice ChooseVictim(std::optional<uint64_t> mark, const Arrival& arrival,
                                               Kind kind = Kind::kAny);
  Keeping KeepingOf(const Replica& replica, Keeping::Outcome outcome) const;
  uint64_t CostOfPin(const Replica& replica) const;
  void AddClientPin(Replica& replica, Time until);
  void EndClientPin(Replica& replica);
  void EndClientPins(size_t pages_wanted = 0);
  void AskForUsesIfFresh(const Replica* victim);
  std::vector<Usage> TakeUsage(bool all);
  Step OfferOldSpare(const Arrival& arrival, std::optional<uint64_t> mark = {});
  bool WithinAllowance(size_t extra = 0);

  // These take it themselves. See store_room.cc,
  bool CouldFit(size_t page_count) const;
  bool MakeRoom(const Arrival& arrival, std::string_view name_space, size_t page_count, PageRuns& pages,
                Awaited& awaited, InTheWay* in_the_way = nullptr);
  bool MakeAllowance(const Arrival& arrival, Awaited& awaited);
  bool WillHaveRoomFor(size_t page_count) const;
  bool GiveUpOne(const Arrival& arrival, Lacking lacking, Awaited& awaited, bool may_offer = true);
  bool OfferOldSparesUntil(const Arrival& arrival, absl::FunctionRef<bool()> enough);
  void SettleLoans();
  // store_preemption.cc,
  void Preempt(const Arrival& arrival, size_t page_count);
  void EvictInUse(const Arrival& arrival, size_t page_count);
  // and store_compaction.cc.
  bool AllocateOrCompact(const Arrival& arrival, std::string_view name_space, size_t page_count,
                         PageRuns& pages, Awaited& awaited, InTheWay* in_the_way);
  bool RoomIsComing() const;
  bool Compact(std::optional<std::string_view> name_space);
  std::optional<InTheWay> FindReadsInTheWay(std::string_view name_space);
  void ClearTheWay(const InTheWay& in_the_way, Awaited& awaited);
  void MoveFromUnderReaders(const Version& version, const Pin& object, size_t slab);
  // Those of store_resizing.cc.
  bool IsShrinking() const { return resized() && hooks_.now() < shrinking_until_.load(); }
  void FollowArena();
  void EvictToShrink(size_t pages, ResizeReport& report);

  const std::shared_ptr<Arena> arena_;
  const Hooks hooks_;

  // Held while making room, so that one writer does not take what another has just freed. Readers never
  // wait for it: they need only `mutex_`, which is released between victims.
  std::mutex room_mutex_;

  mutable std::mutex mutex_;  // Guards all from here to `relays_`. The atomic ones may be read without it.
  storage::Index index_;
  storage::MemoryTier memory_;
  storage::Allowance allowance_;
  const std::unique_ptr<storage::EvictionPolicy> policy_;  // It has what is published and stays in memory.
  storage::Spares spares_;
  storage::ClientPins client_pins_;      // The policy has none of them.
  std::optional<Version> offering_for_;  // The repair that is under way, once it has needed room.
  storage::AgeOrder yielding_;           // It also has some that have since lost their copies on a drive.
  storage::AgeOrder copies_;             // All in memory that are not charged in full.
  storage::AgeOrder waived_;
  storage::AgeOrder back_in_memory_;  // Those in the policy that a drive has too.
  std::map<uint64_t, Quota> quotas_;  // By mark.
  std::map<uint64_t, uint64_t> copied_under_;
  uint64_t quotas_revision_ = 0;
  std::atomic<bool> disks_in_pool_ = false;
  storage::FailureLog failures_;
  Expiries expiries_;  // It has every published replica that expires.
  Time next_expiry_ = kNever;
  storage::Namespaces namespaces_{arena_->page_size(), hooks_.on_quota_step};
  uint64_t hits_ = 0;
  size_t published_pages_ = 0;
  size_t savable_pages_ = 0;  // Those of them that are of Kind::kSavable.
  Time next_trim_ = kLongAgo;
  Time stale_lease_noted_ = kLongAgo;
  std::vector<Loss> losses_;
  std::deque<Loss> expired_;  // Their owners know that they have expired, so this news can wait.
  StoreStats stats_;
  std::atomic<bool> draining_ = false;
  std::atomic<bool> adopting_ = false;
  bool surrendered_ = false;
  std::atomic<uint64_t> drains_begun_ = 0;
  std::vector<Version> unreported_;  // Those that have had unreported reads since the last TakeUsage.
  std::set<Version> often_read_;     // Those of them whose reads are urgent.
  size_t pages_since_report_ = 0;
  bool report_due_ = false;
  Time uses_asked_at_ = kLongAgo;  // For a victim's sake.
  std::atomic<Time> uses_heard_until_ = kLongAgo;
  std::atomic<Time> shrinking_until_ = kLongAgo;  // Meanwhile it takes no put for which it would evict.
  HeavyHitters most_used_;
  Histogram eviction_ages_;
  Histogram memory_eviction_ages_;
  Histogram disk_eviction_ages_;

  RelayCache relays_;
  Leases leases_;
  std::unique_ptr<Disk> disk_;  // Null without drives.
};

}  // namespace rangewell::node
