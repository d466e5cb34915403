// What a node holds: its replicas, in each stage of their lives.
#pragma once

#include <boost/intrusive/list.hpp>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/ids.h"
#include "base/limits.h"
#include "base/replica_set.h"
#include "base/stamp.h"
#include "node/control/leases.h"
#include "node/relay/relay_cache.h"
#include "node/replica_event.h"
#include "node/serve/heavy_hitters.h"
#include "node/storage_names.h"
#include "storage/eviction/allowance_shares.h"
#include "storage/eviction/eviction_order.h"
#include "storage/eviction/preemption.h"

namespace rangewell::node {

enum class Stage {
  kFilling,   // By a writer or a repair.
  kSealed,    // Complete and checked. It cannot be read or evicted yet.
  kPrepared,  // The same, but only its owner may drop it.
  kPublished,
};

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
};

struct Holding {
  std::string key;
  uint64_t key_hash = 0;
  Version version;
  Stage stage = Stage::kFilling;
  std::string digest = {};      // Of its manifest, once sealed.
  ReplicaSet replica_set = {};  // Once prepared. The node only keeps it, for the next owner.
  uint64_t size = 0;            // Once sealed.
  Origin origin = {};           // It too is only kept.
  Time last_used = kNever;      // Only as List gives it, and if published.
};

// The bytes that a repair could have. It takes nothing that would make a put evict sooner for the relays'
// sake.
struct Room {
  uint64_t free = 0;
  uint64_t with_spares = 0;
};

// A replica as its keeper is asked about it.
struct Spare {
  Version version;
  uint64_t fingerprint = 0;  // Of its key and manifest.
};

struct StoreStats {
  uint64_t used = 0;  // Whether or not it is still listed: a pin keeps memory in use.
  uint64_t object_bytes = 0;
  uint64_t replicas = 0;  // Those published.
  uint64_t unpublished = 0;
  uint64_t spare_bytes = 0;
  uint64_t sheds = 0;      // Spares given up to make room,
  uint64_t evictions = 0;  // and other replicas.
  uint64_t preemptions = 0;
  uint64_t damaged = 0;
  uint64_t moved_bytes = 0;  // To pass memory from one namespace to another.
  uint64_t relay_bytes = 0;
  bool draining = false;
};

using storage::AllowanceShares;
using storage::EvictionOrder;
using storage::Hold;

// Gives the heap's free memory back to the kernel, and says how much private memory the process still has.
size_t TrimHeap();

// Safe to use from any thread.
class Store {
 public:
  static constexpr size_t kFailuresRemembered = 1024;  // Of those that were damaged, and of the rest.

  // These are called on any thread.
  struct Hooks {
    std::function<void()> on_loss;                  // TakeLosses has something new.
    std::function<void(const Version&)> on_wanted;  // A relay has parts to be pulled.
    std::function<void()> on_preempted = [] {};     // Some objects have been preempted.
    ReplicaObserver observer = {};
    SealObserver on_sealed = {};
    std::function<void()> on_turnover = [] {};  // So much has been written that it is time to exchange uses.
    std::function<Time()> now = [] { return Time(); };
    std::function<void(const std::string& keeper)> on_offer = {};  // TakeOffers has something new.
    std::function<size_t()> trim_heap = TrimHeap;
  };
  Store(std::shared_ptr<Arena> arena, Hooks hooks);

  // Keys, manifests and tables live outside the arena. They have an allowance of their own, past which
  // objects are evicted even if pages are free. See AllowanceShares for whose. Small objects can add empty
  // slabs to it.
  static size_t MaxOverhead(uint64_t capacity) { return capacity / 32 + 32 * kMiB; }

  RelayCache& relays() { return relays_; }
  Leases& leases() { return leases_; }

  // Lists the version as filling. `size` is only the writer's word, so nothing is taken or evicted for it.
  // Null if the version is listed already, or too much is pinned or unpublished for it to fit.
  Pin Begin(const std::string& key, const Version& version, uint64_t size,
            Arrival::Cause cause = Arrival::kPut);

  // What a write that got no room may wait for.
  struct Awaited {
    bool may_await_keepers = false;  // Otherwise it evicts in place of the spares that are on offer.
    bool keepers = false;
    std::vector<std::weak_ptr<StoredObject>> objects = {};  // There should be room once all have gone.
  };
  // Makes room for the first `bytes` of a filling object, and gives it the pages. False if there is no room.
  // For a repair it gives up no replica: see OfferForRepair.
  bool Grow(const Version& version, StoredObject& object, uint64_t bytes,
            Arrival::Cause cause = Arrival::kPut, Awaited* awaited = nullptr);
  // How much a write may take before it has sent anything like it. All such advances together stay small.
  uint64_t advance() const { return capacity() / 256 / (1 + unpublished_count_); }

  // Each is false, and does nothing, if the version has been taken off the list.
  // Or if the manifest would take its namespace over its share of the memory outside the arena.
  bool Seal(const Version& version, const StoredObject& object, Manifest::Ptr manifest);
  // Or if the replica was written for another key or manifest than those that its owner names.
  bool Prepare(const std::string& key, const Version& version, std::string_view digest,
               const ReplicaSet& replica_set, const Origin& origin);
  bool Publish(const std::string& key, const Version& version, std::string_view digest,
               const ReplicaSet& replica_set, const Origin& origin = {}, std::optional<Age> of_copy = {});
  // False unless it is published.
  bool Confirm(const std::string& key, const Version& version, std::string_view digest,
               const ReplicaSet& replica_set);

  // A published replica, or null. Use counts as a use of it, and Peek does not.
  // A further request of a read that has been counted is not `first`.
  Pin Use(const Version& version, bool first = true);
  Pin Peek(const Version& version);
  Age AgeOf(const Version& version);

  // Use at any copy counts for the object. So a node reports its own with TakeUsage, and is told of the rest.
  std::vector<Usage> TakeUsage();
  void NoteUseElsewhere(const Version& version, uint32_t reads, std::optional<uint32_t> followers);

  // A spare is a replica that may be shed before all others, because another node keeps its own. False if the
  // version is not published here.
  bool MakeSpare(const Version& version, const std::string& keeper, uint32_t shard);
  bool Keep(const Version& version);
  bool IsSpare(const Version& version) const;
  void KeepSpares(const std::set<uint32_t>& shards);

  // A keeper's answer: whether another node may shed its spare of this replica.
  bool WillKeep(const Spare& spare);

  // For the Shedder. Each takes a keeper's address. Shed ends the question that TakeOffers began. A spare
  // that is not `kept`, or whose keeper is silent, is in doubt, and counts as a last copy.
  std::vector<Spare> TakeOffers(const std::string& address);
  void Shed(const std::string& address, const std::set<Version>& kept, Time good_until);
  void NoteSilence(const std::string& address);
  bool StillDoubts(const std::string& address);  // If not, the keeper's silence is forgotten.
  void EndDoubts(const std::string& address);

  // A repair may not cost an object its last copy, so it takes only free memory and that of old spares.
  Room room();
  bool OfferForRepair(const Version& repaired,
                      uint64_t bytes);  // Says whether there are answers to wait for.

  // These take a version off the list. Its memory is free once the last Pin has gone.
  void Drop(const std::string& key, const Version& version);
  void Withdraw(const Version& version,
                const std::weak_ptr<StoredObject>& object);  // Unless prepared or published.
  // True also if its owner has lately dropped it while it was only prepared.
  bool WithdrawSealed(const Version& version);
  void ReportDamage(const Version& version);
  void Clear();

  // While it is draining, Begin gives null. So stats() that show it draining and empty are final.
  void SetDraining(bool draining);
  bool DrainIfEmpty();  // Says whether it was. No write can come in between.
  bool draining() const { return draining_; }
  uint64_t drains_begun() const { return drains_begun_; }

  // The versions used most since the last call.
  std::vector<HeavyHitters::Count> TakeMostUsed();
  const Histogram& eviction_ages() const { return eviction_ages_; }
  bool IsUnpublished(const Version& version, const std::weak_ptr<StoredObject>& object) const;
  std::optional<std::string> KeyOf(const Version& version) const;

  std::vector<Loss> TakeLosses();
  // In the order of their versions.
  std::vector<Holding> List() const;
  // Looks at `most` replicas, starting at `from`, and copies those whose key's hash is `wanted`.
  struct Stretch {
    std::vector<Holding> holdings;
    std::optional<Version> next;
  };
  Stretch ListFrom(const Version& from, size_t most, const std::function<bool(uint64_t)>& wanted) const;
  // The complete replicas that have lately gone in any other way than to make room. An owner takes any other
  // replica that this node should have, and lacks, for evicted.
  std::deque<Holding> RecentFailures() const;
  StoreStats stats() const;
  uint64_t capacity() const { return arena_->page_count() * arena_->page_size(); }

 private:
  struct Keeper;
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Replica {
    Holding holding;
    Pin object;
    Arrival::Cause cause = Arrival::kPut;
    size_t overhead = 0;
    size_t pages = 0;                 // Those that it has so far.
    EvictionOrder::Entry place = {};  // If published.
    uint32_t unreported_reads = 0;
    // The rest are for a spare.
    bool leaving = false;  // It is on offer to a keeper that is not silent, so its memory counts as room.
    Keeper* keeper = nullptr;
    std::optional<Arrival> offered_for = {};  // Unless it has been read since.
    Hook in_shard = {};
    Hook with_keeper = {};
  };
  template <Hook Replica::*hook>
  using ListBy = boost::intrusive::list<Replica, boost::intrusive::member_hook<Replica, Hook, hook>,
                                        boost::intrusive::constant_time_size<false>>;
  // A spare is either among `order_`'s spares or in one of these lists.
  struct Keeper {
    explicit Keeper(std::string at) : address(std::move(at)) {}

    std::string address;
    bool silent = false;
    ListBy<&Replica::with_keeper> unasked, asked, doubted;
  };
  using Replicas = std::map<Version, Replica>;

  // What one namespace's unpublished replicas come to, at their announced sizes.
  struct Unpublished {
    size_t replicas = 0;
    size_t pages = 0;
    size_t overhead = 0;
  };

  // An object that was still pinned when it was taken off the list.
  struct Lingering {
    Hold hold;
    std::weak_ptr<StoredObject> object;
    size_t overhead = 0;
    Time preempted_at = kNever;
  };

  // The objects whose readers keep a slab from being emptied.
  struct InTheWay {
    size_t slab = 0;
    std::vector<std::pair<Version, Pin>> objects;
  };

  bool CouldFit(size_t page_count) const;
  void Preempt(const Arrival& arrival, size_t page_count);
  void EvictInUse(const Arrival& arrival, size_t page_count);
  bool HasAllowance();
  // See store_loans.cc.
  size_t BorrowableBytes() const;
  void Borrow();
  void Repay();
  void SweepLingering();
  bool SetOverhead(Replica& replica, size_t overhead);
  void EndUnpublished(const Replica& replica);
  bool MakeRoom(const Arrival& arrival, std::string_view name_space, size_t page_count, PageRuns& pages,
                Awaited& awaited, InTheWay* in_the_way = nullptr);
  bool MakeAllowance(const Arrival& arrival, Awaited& awaited);
  bool WillHaveRoomFor(size_t page_count) const;
  bool SparesAreLeaving() const;
  // Tries to empty a slab for that namespace's use, and says whether it did. See store_compaction.cc.
  bool Compact(std::string_view name_space);
  bool AllocateOrCompact(const Arrival& arrival, std::string_view name_space, size_t page_count,
                         PageRuns& pages, Awaited& awaited, InTheWay* in_the_way);
  void OfferASlab(const Arrival& arrival, size_t page_count);
  struct Unpinned;
  Unpinned FindUnpinned() const;
  std::optional<InTheWay> FindReadsInTheWay(std::string_view name_space) const;
  void MoveOut(const Version& version, size_t slab);
  void MoveFromUnderReaders(const Version& version, const Pin& object, size_t slab);
  void ClearTheWay(const InTheWay& in_the_way, Awaited& awaited);
  bool MustStay(const Version& version) const;
  enum class Lacking { kPages, kAllowance };
  bool GiveUpOne(const Arrival& arrival, Lacking lacking, bool may_offer = true);
  void NoteLoss(Loss loss);
  void Observe(ReplicaEvent::Kind kind, const Replica& replica, const Arrival& arrival) const;
  Pin Unlist(Replicas::iterator found, ReplicaEvent::Kind why = ReplicaEvent::kDropped,
             const Arrival& room_for = {});
  Pin Lose(Replicas::iterator replica, ReplicaEvent::Kind why, const Arrival& room_for = {});
  // See store_shedding.cc.
  void SetKeeper(Replica& replica, Keeper* keeper);
  void SetLeaving(Replica& replica, bool leaving);
  bool Offer(Replica& replica, const Arrival& arrival);  // False if it counts as a last copy.
  bool OfferOldSpare(const Arrival& arrival, EvictionOrder::Group* among = nullptr);
  void EndOffer(Replica& replica);
  void Doubt(Replica& spare);
  void NoteReads(Replica& replica, uint32_t reads);
  Replica* FindPublished(const Version& version);
  Replica* FindComplete(const std::string& key, const Version& version, std::string_view digest);

  const std::shared_ptr<Arena> arena_;
  const Hooks hooks_;
  std::atomic<size_t> max_overhead_;  // With what is borrowed. Changed under `mutex_`.

  // Held while making room, so that one writer does not take what another has just freed. Readers never
  // wait for it: they need only `mutex_`, which is released between victims.
  std::mutex room_mutex_;

  mutable std::mutex mutex_;
  Replicas replicas_;
  // By shard. A handover moves a few shards at a time, and a pass over all replicas for each would stall
  // reads.
  std::map<uint32_t, ListBy<&Replica::in_shard>> spares_;
  EvictionOrder order_;
  AllowanceShares shares_;
  size_t published_pages_ = 0;
  size_t overhead_ = 0;
  Time next_trim_ = kLongAgo;
  std::map<uint64_t, Unpublished> unpublished_;  // By the mark of the namespace.
  std::atomic<size_t> unpublished_count_ = 0;
  size_t unpublished_overhead_ = 0;
  std::deque<Lingering> lingering_;
  size_t lingering_overhead_ = 0;
  size_t sweep_lingering_at_ = 0;
  std::vector<Loss> losses_;
  // Apart, so that a steady flow of removes does not push out the few that were damaged.
  std::deque<Holding> dropped_;
  std::deque<Holding> damaged_;
  std::map<std::string, Keeper> keepers_;  // Every address that a spare has named.
  size_t leaving_pages_ = 0;
  size_t leaving_overhead_ = 0;
  StoreStats stats_;
  std::atomic<bool> draining_ = false;  // Changed under `mutex_`.
  std::atomic<uint64_t> drains_begun_ = 0;
  std::vector<Version> unreported_;  // Those with unreported reads.
  uint64_t written_at_report_ = 0;
  HeavyHitters most_used_;
  Histogram eviction_ages_;

  RelayCache relays_;
  Leases leases_;
};

}  // namespace rangewell::node
