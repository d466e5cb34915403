// What a shard's owner knows about one key.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <boost/intrusive/set.hpp>
#include <string>

#include "base/budget.h"
#include "base/fading_count.h"
#include "base/manifest.h"
#include "base/replica_set.h"
#include "meta/record_budget.h"
#include "meta/repair_queue.h"
#include "meta/roster.h"

namespace rangewell::meta {

// One node's part in a version's story.
struct Copy {
  enum State : uint8_t {
    kRepairing,  // Or in any other way ordered and not confirmed.
    kHeld,
    kRelay,  // Of some parts. It never counts as a replica.
    kAway,   // Its node has been silent for a whole lease, but may come back with it.
    kGone,
  };

  // Whether a replica that is held may be shed. See Spares.
  enum Role : uint8_t {
    kKeeps,  // Its node has confirmed that it is no spare.
    kSpare,
    kAskedToKeep,
    kUnheard,  // It was asked, and did not confirm.
  };

  NodeId node = 0;
  State state = kGone;
  Role role = kKeeps;
  bool failed = false;  // Its node has said that it lost the replica, and not by eviction.
  bool drop_sent = false;
  bool vacating = false;  // Its node is draining, and has been told to drop it.
  uint16_t depth = 0;     // Of a relay, which is fed by `parent`.
  NodeId parent = 0;
  NodeId keeper = 0;    // Of a spare.
  uint32_t stream = 0;  // The node's stream on which this state was last ordered or reported.
  // Once it is not named: until when a lease granted earlier may still name it, whether by this owner,
  // its standby or an earlier owner.
  Time named_until = kLongAgo;

  // Whether placements name the node.
  bool named() const { return state == kHeld || state == kRelay; }
  bool expected() const { return state == kHeld || state == kRepairing; }
};

struct Entry {
  enum Phase : uint8_t {
    kCommitting,  // Its record is on the way to the ledger.
    kPublishing,
    kLive,
    kRetiring,
  };

  std::string key;
  Version version;
  // A writer chooses the version, and can choose one again. This is never the same for two entries of a
  // shard.
  uint64_t serial = 0;
  uint64_t size = 0;
  std::string digest;
  Manifest::Ptr manifest;  // Null after a takeover, until a holder has been asked for it.
  Budget::Reservation manifest_charge;
  absl::InlinedVector<Copy, 2> copies;
  ReplicaSet replica_set;
  RecordBudget::Place in_budget;
  Time review_at = kNever;
  boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> in_agenda;
  std::unique_ptr<RepairQueue::Ticket> repair_ticket;
  Time last_used = kLongAgo;  // It orders repairs. Until the entry is live, it is when the commit came.
  Time lost_since = kNever;
  Time may_grow_at = kLongAgo;  // For the sake of heat alone: see Relays.
  FadingCount lookups;
  Phase phase = kLive;
  uint8_t replicas = 0;          // As written.
  bool may_shed = false;         // Its put left the number of replicas to the pool.
  bool inherited = false;        // Earlier owners may have granted leases on it.
  bool unknown_holders = false;  // Inherited, and its holders have not all turned up.
  bool manifest_asked = false;
  bool seen_together = false;        // This owner knows that all its replicas have existed at one time.
  bool replica_set_known = true;     // False for an inherited entry, until a holder has reported.
  bool holders_out_of_date = false;  // One of them may have another replica set.

  // Stands for any object of an earlier owner's.
  static Entry Unknown() {
    Entry entry;
    entry.inherited = true;
    return entry;
  }

  // The replicas that were written, less those that were evicted, which are not made good.
  size_t wanted() const { return replica_set.size(); }

  const Copy* CopyOn(NodeId node) const { return const_cast<Entry*>(this)->CopyOn(node); }

  Copy* CopyOn(NodeId node) {
    auto found = std::ranges::find_if(copies, [&](const Copy& copy) { return copy.node == node; });
    return found != copies.end() ? &*found : nullptr;
  }

  Copy& AddCopyOn(NodeId node) {
    Copy* copy = CopyOn(node);
    return copy != nullptr ? *copy : copies.emplace_back(Copy{node});
  }

  size_t Count(Copy::State state) const {
    return std::ranges::count_if(copies, [&](const Copy& copy) { return copy.state == state; });
  }
};

}  // namespace rangewell::meta
