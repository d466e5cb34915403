// Decides which replicas a node gives up when it needs room.
//
// To add a policy, implement this interface and give a node's Config a function that makes it. A policy keeps
// what it likes in each replica's `policy_state`, and may read the rest of the record: its key, size, last
// use, read history and followers. tests/unit/storage/fifo_policy.h is a whole policy in 50 lines.
//
// A policy only chooses. Whether giving a replica up is safe is decided elsewhere, so no policy can make
// an answer wrong. But it is the policy that keeps young spares and often read objects, as promises 13 and 15
// say, and that keeps a quota from evicting other namespaces' objects.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>

#include "storage/disk/drive.h"
#include "storage/index/replica.h"

namespace rangewell::storage {

// Every call is made under the lock that reads need, so none may pass over all the replicas.
class EvictionPolicy {
 public:
  enum class Kind { kAny, kNotExempt, kSavable };
  static constexpr size_t kKinds = 3;
  static bool Is(const Replica& replica, Kind kind) {
    if (kind == Kind::kNotExempt) return !replica.exempt();
    // A drive may still decline it, by the exact size of its manifest.
    return kind == Kind::kAny ||
           (replica.size >= kBlockBytes && replica.overhead <= replica.size / 7 + kBlockBytes);
  }

  struct Search {
    absl::FunctionRef<bool(const Replica&)> must_stay;
    Time now;
    std::optional<uint64_t> mark = {};  // Only that namespace's replicas will do. It may have none.
    Kind kind = Kind::kAny;             // The same, for ChooseVictim.
    bool in_place_of_oldest = false;    // That namespace gives way, and others' replicas before its own stay.
    Time heard_until = kLongAgo;        // Of reads at other copies.

    bool IsBeingRead(const Replica& replica) const { return replica.BeingRead(now, heard_until); }

    bool Wants(const Replica& replica) const {
      return (!mark || replica.mark() == mark) && Is(replica, kind);
    }
  };
  struct Choice {
    Replica* replica = nullptr;
    bool unfinished = false;  // It has looked for long enough. Let readers have the lock, and ask again.
  };

  virtual ~EvictionPolicy() = default;

  // The replica has become readable. If it is a copy from another node, its last use may be before `now`.
  virtual void Add(Replica& replica, Time now) = 0;
  virtual void Remove(Replica& replica) = 0;
  // It was removed for a pin, which has ended. So it is nothing new to the node.
  virtual void Restore(Replica& replica, Time now) { Add(replica, now); }
  // It has been read, here or at another copy.
  virtual void Read(Replica& replica, Time now) = 0;
  // A client has said that it will be wanted, and perhaps that it has followers.
  virtual void Touch(Replica& replica, Time now) = 0;
  // Whether another node keeps the object, so that giving this replica up would cost no hit.
  virtual void SetSpare(Replica& replica, bool spare) = 0;
  // It may have become of a kind that earlier searches did not find it to be.
  virtual void NoteKind(Replica& /*replica*/) {}
  virtual void NoteCapacity(size_t /*pages*/) {}  // The node has been resized.

  // A spare that should go before any other replica. The caller then makes it no spare.
  virtual Choice ChooseSpare(const Search& search) = 0;
  // The next to go of all, which may be a spare. Nothing only if all must stay.
  virtual Choice ChooseVictim(const Search& search) = 0;

  // These two may be estimates. What ChooseSpare would give, one after another:
  virtual size_t PagesOfOldSpares() = 0;
  // And what ChooseVictim would give before this replica.
  virtual uint64_t PagesAhead(const Replica& replica) const = 0;
};

using MakePolicy = std::function<std::unique_ptr<EvictionPolicy>(size_t capacity_pages)>;

}  // namespace rangewell::storage
