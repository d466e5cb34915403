// What a shard's owner knows about one key.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <boost/intrusive/set.hpp>
#include <string>

#include "base/budget.h"
#include "base/fading_count.h"
#include "base/manifest.h"
#include "base/replica_set.h"
#include "base/stamp.h"
#include "meta/repair/repair_queue.h"
#include "meta/roster.h"

namespace rangewell::meta {

// One node's part in a version's story.
struct Copy {
  enum State : uint8_t {
    kOrdered,  // To be committed, copied or dropped, and not confirmed.
    kHeld,
    kRelay,  // Of some parts. It never counts as a replica.
    kAway,   // Its node has been silent for a whole lease, but may come back with this version or another.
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
  bool reported_gone = false;  // By the node, and not just missing from its inventory.
  bool vacating = false;       // Its node is draining, and has been told to drop it.
  bool opening = false;        // A relay whose order waits for the standby, or is on its way.
  bool item_asked = false;     // See NodeReports::AskAbout.
  uint8_t set_size = 0;        // Of the largest replica set that its node has shown or got with a repair.
  uint16_t depth = 0;          // Of a relay, which is fed by `parent`.
  NodeId parent = 0;
  NodeId keeper = 0;        // Of a spare.
  uint32_t attachment = 0;  // The one under which this state was last ordered or reported.

  // Whether placements name the node.
  bool named() const { return state == kHeld || state == kRelay; }
  bool expected() const { return state == kHeld || state == kOrdered; }
};

// A manifest's digest, which as a string would not fit without an allocation.
class Digest {
 public:
  Digest& operator=(std::string_view digest) {
    bytes_ = {};
    digest.copy(bytes_.data(), bytes_.size());
    return *this;
  }
  bool operator==(std::string_view digest) const { return digest == view(); }
  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }
  std::string str() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::array<char, 16> bytes_{};
};

// The part of an entry that is plain bytes. At rest, a member costs memory only while it lacks its default.
struct EntryState {
  enum Phase : uint8_t {
    kPreparing,
    kCommitting,
    kLive,
    kRetiring,
  };

  Version version;
  // A writer chooses the version, and can choose one again. This is never the same for two entries of a
  // shard.
  uint64_t serial = 0;
  uint64_t term = 0;  // Of the tenure that last used it.
  Origin origin;
  uint64_t size = 0;
  Digest digest;
  Time review_at = kNever;
  Time last_used = kLongAgo;     // It orders repairs. Until the entry is live, it is when the commit came.
  Time may_grow_at = kLongAgo;   // For the sake of heat alone: see Relays.
  Time pinned_until = kLongAgo;  // The holders are brought into line with this: see PinMender.
  FadingCount lookups;
  Phase phase = kLive;
  bool inherited = false;          // It was put under an earlier owner.
  bool was_lost : 1 = false;       // When it began to retire.
  bool unfinished : 1 = false;     // Its writer was last told that replicas are missing, and will be back.
  bool unsettled : 1 = false;      // See Catalog::kUnsettled.
  bool pin_was_ended : 1 = false;  // So a holder that lists a longer pin than `pinned_until` is out of date.
  bool manifest_asked = false;
  bool seen_together = false;  // This owner knows that all its replicas have existed at one time.
  bool described = false;      // Its origin, size and replica set are known, from its put or from a holder.
  bool holders_out_of_date = false;  // One of them may have another replica set.
  uint8_t evictions = 0;             // Those that members have reported to this server.
};

// Its address is good only until the loop's callback ends, unless it is not live, is in the agenda or has a
// ticket: see Index.
struct Entry : EntryState {
  std::string key;
  std::string manifest;  // Its bytes. Empty after a takeover, until a holder has been asked for it.
  std::unique_ptr<Budget::Reservation> manifest_charge;
  absl::InlinedVector<Copy, 2> copies;
  ReplicaSet replica_set;
  boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> in_agenda;
  std::unique_ptr<RepairQueue::Ticket> repair_ticket;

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
