// The record of one version on one node. A node has millions, so each is one allocation, with its key at the
// end and a place for each part of the storage that keeps something about it.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <new>
#include <string>
#include <string_view>
#include <utility>

#include "base/age.h"
#include "base/fading_count.h"
#include "base/ids.h"
#include "base/replica_set.h"
#include "base/stamp.h"
#include "storage/index/arrival.h"

namespace rangewell::storage {

enum class Stage : uint8_t {
  kFilling,   // By a writer or a repair.
  kSealed,    // Complete and checked. It cannot be read or evicted yet.
  kPrepared,  // The same, but only its owner may drop it.
  kPublished,
};

// How a replica in memory stands to its namespace's quota. Kept memory has these numbers.
enum class Charge : uint8_t {
  kFull,
  kCopy,    // It counts, but may have replaced one on a disk, which did not. So nothing is evicted for it.
  kWaived,  // Such a copy that did not fit within the quota. It does not count.
};

// A copy of a record, which may be kept after the lock on the index has been released.
struct Holding {
  std::string key;
  uint64_t key_hash = 0;
  Version version;
  Stage stage = Stage::kFilling;
  std::string digest = {};      // Of its manifest, once sealed.
  ReplicaSet replica_set = {};  // Once prepared. The node only stores it, for the next owner.
  uint64_t size = 0;
  Origin origin = {};       // The same as the replica set.
  Time last_used = kNever;  // If published.
  Charge charge = Charge::kFull;
};

// How an object has lately been read, here or at any other copy.
class ReadHistory {
 public:
  // A further request of a read that has been counted is 0 reads. `long_read` is 0, or the id of a read that
  // will make further requests, until its `deadline` at the latest.
  void Add(uint32_t reads, Time now, uint64_t long_read, Time deadline = kNever);
  void NoteReadHere(Time now) { last_read_here_ = now; }  // Besides that.
  void AddUnreported(uint64_t bytes) { unreported_bytes_ += bytes; }
  uint64_t TakeUnreported() { return std::exchange(unreported_bytes_, 0); }
  uint64_t unreported_bytes() const { return unreported_bytes_; }
  void EndLongRead(uint64_t id);
  void Expect(Time until);
  // About the reads of the last two seconds.
  double recent(Time now) const;
  // Whether it is read twice a second or more, or a long read of it is under way. Its reads at other copies
  // are known up to `heard_until`, and the later that is, the sooner it can tell that they have stopped.
  bool BeingRead(Time now, Time heard_until = kLongAgo) const;

 private:
  FadingCount reads_;
  Time last_read_ = kLongAgo;
  Time last_read_here_ = kLongAgo;
  Time in_demand_until_ = kLongAgo;
  uint64_t long_read_ = 0;  // The last to have made a request.
  Time long_read_until_ = kLongAgo;
  uint64_t unreported_bytes_ = 0;  // Read here, and not yet told to its owner.
};

struct MemoryCopy;

class Replica {
 public:
  static constexpr size_t kPolicyStateBytes = 88;

  struct Deleter {
    void operator()(Replica* replica) const;
  };
  using Ptr = std::unique_ptr<Replica, Deleter>;
  static Ptr Make(std::string_view key, const Version& version);
  static Ptr From(const Holding& holding);  // But for its stage.

  std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_bytes_}; }
  uint64_t key_hash() const { return StableHash(key()); }
  uint64_t mark() const { return MarkOf(version); }  // Of its namespace.
  bool published() const { return stage == Stage::kPublished; }

  std::string_view digest() const { return {digest_.data(), digest_.size()}; }  // Once sealed.
  void set_digest(std::string_view digest);
  Origin origin() const { return {stamp_, replicas_, may_shed_, expires_ms_}; }  // Once prepared.
  void set_origin(const Origin& origin);
  Age age(Time now) const { return {now - last_used, followers, BeingRead(now)}; }
  Holding ToHolding() const;

  // Counts as a use too.
  void NoteReads(uint32_t count, Time now, uint64_t long_read = 0, Time deadline = kNever);
  void NoteReadHere(Time now) { reads_->NoteReadHere(now); }  // After that, as are the next two.
  void AddUnreportedBytes(uint64_t bytes) { reads_->AddUnreported(std::min(bytes, size)); }
  uint64_t TakeUnreportedBytes() { return reads_->TakeUnreported(); }
  bool HasUnreportedUse() const { return unreported_reads > 0 || (reads_ && reads_->unreported_bytes() > 0); }
  void EndLongRead(uint64_t id);
  void ExpectReads(Time until);  // It was being read before it came here, and counts as that meanwhile.
  const ReadHistory* reads() const { return reads_.get(); }  // Null if it has never been read.
  bool BeingRead(Time now, Time heard_until = kLongAgo) const {
    return reads_ && reads_->BeingRead(now, heard_until);
  }
  double RecentReads(Time now) const { return reads_ ? reads_->recent(now) : 0; }
  void NoteFollowers(uint32_t count);

  // Room for whatever the eviction policy keeps about it. The policy makes and destroys that.
  template <typename State>
  State& MakePolicyState() {
    static_assert(sizeof(State) <= kPolicyStateBytes && alignof(State) <= alignof(uint64_t));
    return *new (policy_state_.data()) State();
  }
  template <typename State>
  State& policy_state() const {
    return *std::launder(reinterpret_cast<State*>(policy_state_.data()));
  }
  template <typename State>
  static Replica& OfPolicyState(const State& state) {
    return *std::launder(reinterpret_cast<Replica*>(const_cast<State*>(&state)));
  }

 private:
  Replica(const Version& named, size_t key_bytes)
      : version(named), key_bytes_(static_cast<uint16_t>(key_bytes)) {}

  // It must come first, for OfPolicyState.
  alignas(uint64_t) mutable std::array<std::byte, kPolicyStateBytes> policy_state_;

 public:
  const Version version;
  uint64_t size = 0;  // Until it is sealed, only its writer's word.
  ReplicaSet replica_set;
  Time last_used = kNever;        // Once published.
  MemoryCopy* memory = nullptr;   // The MemoryTier's, unless it is only on a drive,
  uint32_t pages = 0;             // and the pages that it has there so far.
  uint32_t overhead = 0;          // The bytes of the Allowance that it takes.
  uint32_t keeper = 0;            // For Spares: 0 unless it is one.
  uint32_t unreported_reads = 0;  // Those that its owner has not heard of.
  uint16_t followers = 0;         // The most objects that have been known to come after it in a chain.
  Stage stage : 2 = Stage::kFilling;
  Arrival::Cause cause : 1 = Arrival::kPut;
  bool offered : 1 = false;  // For Spares too.
  bool leaving : 1 = false;
  bool outgoing : 1 = false;  // For the DiskTier.
  Charge charge : 2 = Charge::kFull;
  bool client_pinned : 1 = false;  // For ClientPins.
  bool named_to_move : 1 = false;  // By a resize, which evicts no other.

  bool exempt() const { return charge == Charge::kWaived; }  // From its namespace's quota.

 private:
  bool may_shed_ : 1 = false;
  uint8_t replicas_ = 0;
  const uint16_t key_bytes_;
  Stamp stamp_;
  uint64_t expires_ms_ = 0;
  std::array<char, 16> digest_ = {};
  std::unique_ptr<ReadHistory> reads_;
};

}  // namespace rangewell::storage
