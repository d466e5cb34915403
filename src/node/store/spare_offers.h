// How a Store gives up spares: it offers one, and sheds it when its keeper has said that it keeps its own.
//
// Two holders cannot both shed. A keeper says yes only while its replica is no spare, and a yes counts only
// if the asker's has been a spare since the question. So questions get later along every chain of reliance,
// which therefore has an end. That needs no owner and no clock. See journal/asking-the-keeper.md.
#pragma once

#include <set>

#include "node/store.h"
#include "storage/eviction/spares.h"

namespace rangewell::node {

// A replica as its keeper is asked about it.
struct Spare {
  Version version;
  uint64_t fingerprint = 0;  // Of its key and manifest.
  bool for_repair = false;
};

class Store::SpareOffers {
 public:
  explicit SpareOffers(Store& store) : store_(store), spares_(*store.policy_, store.hooks_.on_offer) {}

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

  void BeginOffersForRepair(const Version& repaired);
  void EndOffersForRepair();  // The spares that were offered for it then stay, whatever their keepers say.
  // False if the old spares ran out first. `enough` is called under the store's lock.
  bool OfferOldSparesUntil(const Arrival& arrival, absl::FunctionRef<bool()> enough);

  // The rest are for the store and its other parts, which hold its lock.
  enum class Step { kNone, kDone, kUnfinished };  // The last is as in EvictionPolicy::Choice.
  Step OfferOldSpare(const Arrival& arrival, std::optional<uint64_t> mark = {});
  void Remove(Replica& replica) { spares_.Keep(replica); }  // It is leaving the policy.
  // It is about to be pinned, or no longer is. The policy has it, and learns whether it is a spare.
  void EndOffer(Replica& replica) { spares_.EndOffer(replica); }
  uint64_t sheds() const { return sheds_; }
  // These are as in storage::Spares.
  bool Offer(Replica& replica, const Arrival& room_for) { return spares_.Offer(replica, room_for); }
  void NoteRead(const Replica& replica) { spares_.NoteRead(replica); }
  void VisitLeaving(absl::FunctionRef<void(const Replica&)> visit) const { spares_.VisitLeaving(visit); }
  uint64_t bytes() const { return spares_.bytes(); }
  size_t leaving_pages() const { return spares_.leaving_pages(); }
  size_t leaving_overhead() const { return spares_.leaving_overhead(); }

 private:
  // The store, and what this uses of it.
  Store& store_;
  const Hooks& hooks_ = store_.hooks_;
  std::mutex& mutex_ = store_.mutex_;
  const std::shared_ptr<Arena>& arena_ = store_.arena_;
  storage::Index& index_ = store_.index_;
  storage::MemoryTier& memory_ = store_.memory_;
  const std::unique_ptr<storage::EvictionPolicy>& policy_ = store_.policy_;
  RelayCache& relays_ = store_.relays_;
  Leases& leases_ = store_.leases_;
  const std::unique_ptr<Disk>& disk_ = store_.disk_;

  // The store's lock guards these.
  storage::Spares spares_;
  std::optional<Version> offering_for_;  // The repair that is under way, once it has needed room.
  Time stale_lease_noted_ = kLongAgo;
  uint64_t sheds_ = 0;
};

}  // namespace rangewell::node
