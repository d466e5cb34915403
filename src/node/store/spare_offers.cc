#include "node/store/spare_offers.h"

#include "node/store/disk.h"
#include "node/store/room_maker.h"
#include "node/store/use_reports.h"

namespace rangewell::node {
namespace {

// With the time for which a yes counts, no repair takes a spare over a second after its keeper was cut off.
constexpr Duration kInTouchFor = 500ms;

// A writer chooses its versions, and may have given one to two objects.
uint64_t FingerprintOf(const Replica& replica) { return replica.key_hash() ^ StableHash(replica.digest()); }

}  // namespace

bool Store::SpareOffers::WillKeep(const Spare& spare) {
  const size_t room_left = store_.room_maker().room().with_spares / arena_->page_size();
  std::lock_guard lock(mutex_);
  const Replica* replica = store_.FindPublished(spare.version);
  if (store_.draining_ || replica == nullptr || FingerprintOf(*replica) != spare.fingerprint) return false;
  // The asker may be cut off from the news of the reads.
  if (replica->keeper != 0 || replica->BeingRead(hooks_.now(), store_.uses().heard_until())) return false;
  if (replica->client_pinned && replica->memory != nullptr)
    return leases_.Cover(replica->key_hash(), hooks_.now());
  const storage::DiskRef copy = InPolicy(*replica) ? nullptr : disk_->tier().Open(*replica);
  const bool next_victim = InPolicy(*replica) ? room_left + policy_->PagesAhead(*replica) < relays_.reserve()
                                              : !copy || storage::DiskTier::IsNearItsEnd(*copy, 32);
  if (copy && !disk_->tier().IsSound(copy->log, hooks_.now())) return false;
  return !next_victim && leases_.Cover(replica->key_hash(), hooks_.now());
}

bool Store::SpareOffers::IsInTouch(const Version& version) {
  std::lock_guard lock(mutex_);
  const Replica* replica = store_.FindPublished(version);
  if (replica == nullptr) return false;
  const Time now = hooks_.now();
  const auto granted_within = [&](Duration span) {
    return leases_.Cover(replica->key_hash(), now + kLease - span);
  };
  if (!granted_within(kInTouchFor / 2) && now >= stale_lease_noted_ + kInTouchFor / 2) {
    stale_lease_noted_ = now;
    hooks_.on_stale_lease();
  }
  return granted_within(kInTouchFor);
}

bool Store::SpareOffers::MakeSpare(const Version& version, const std::string& keeper) {
  std::lock_guard lock(mutex_);
  Replica* replica = store_.FindPublished(version);
  // One that has left memory, or is about to, has nothing more to give.
  if (replica != nullptr && replica->memory != nullptr && !replica->outgoing) spares_.Make(*replica, keeper);
  return replica != nullptr;
}

bool Store::SpareOffers::Keep(const Version& version) {
  std::lock_guard lock(mutex_);
  Replica* replica = store_.FindPublished(version);
  if (replica != nullptr) spares_.Keep(*replica);
  return replica != nullptr;
}

void Store::SpareOffers::KeepSpares(const std::set<uint32_t>& shards) {
  for (const uint32_t shard : shards) {
    for (std::optional next = Version(); next;) {
      std::lock_guard lock(mutex_);
      if (spares_.count() == 0) return;
      size_t budget = kReplicasPerLock;
      next = index_.shard(shard).VisitFrom(*next, budget, [&](Replica& replica) { spares_.Keep(replica); });
    }
  }
}

bool Store::SpareOffers::IsSpare(const Version& version) const {
  std::lock_guard lock(mutex_);
  const Replica* replica = index_.Find(version);
  return replica != nullptr && replica->keeper != 0;
}

std::vector<Spare> Store::SpareOffers::TakeOffers(const std::string& address) {
  std::lock_guard lock(mutex_);
  std::vector<Spare> spares;
  for (const Replica* spare : spares_.Ask(address, kMaxSparesPerQuestion))
    spares.push_back({spare->version, FingerprintOf(*spare), spares_.IsOfferedForRepair(*spare)});
  return spares;
}

void Store::SpareOffers::Shed(const std::string& address, const std::set<Version>& kept, Time good_until) {
  while (true) {
    std::lock_guard lock(mutex_);  // The pages are freed under it, so that they always count as room.
    const auto asked = spares_.NextAsked(address);
    if (!asked) return;
    const auto& [spare, cause] = *asked;
    const bool needed = cause && (cause->cause != Arrival::kRepair || cause->version == offering_for_);
    if (!kept.contains(spare.version) || hooks_.now() >= good_until) {
      spares_.Doubt(spare);
    } else if (!needed || memory_.IsReferenced(spare)) {
      spares_.EndOffer(spare);
    } else {
      ++sheds_;
      store_.Lose(spare, ReplicaEvent::kShed, *cause);
    }
  }
}

void Store::SpareOffers::BeginOffersForRepair(const Version& repaired) {
  std::lock_guard lock(mutex_);
  offering_for_ = repaired;
}

void Store::SpareOffers::EndOffersForRepair() {
  std::lock_guard lock(mutex_);
  offering_for_.reset();
}

void Store::SpareOffers::NoteSilence(const std::string& address) {
  std::lock_guard lock(mutex_);
  spares_.NoteSilence(address);
}

bool Store::SpareOffers::StillDoubts(const std::string& address) {
  std::lock_guard lock(mutex_);
  return spares_.StillDoubts(address);
}

void Store::SpareOffers::EndDoubts(const std::string& address) {
  while (true) {
    std::lock_guard lock(mutex_);
    if (spares_.EndDoubts(address, kReplicasPerLock)) return;
  }
}

Store::SpareOffers::Step Store::SpareOffers::OfferOldSpare(const Arrival& arrival,
                                                           std::optional<uint64_t> mark) {
  const Time now = hooks_.now();
  for (size_t left = kReplicasPerLock; left > 0; --left) {
    const auto [spare, unfinished] =
        policy_->ChooseSpare({std::bind_front(&Store::MustStay, &store_), now, mark});
    if (spare == nullptr) return unfinished ? Step::kUnfinished : Step::kNone;
    if (spares_.Offer(*spare, arrival)) return Step::kDone;
  }
  return Step::kUnfinished;
}

bool Store::SpareOffers::OfferOldSparesUntil(const Arrival& arrival, absl::FunctionRef<bool()> enough) {
  while (true) {
    std::lock_guard lock(mutex_);
    if (enough()) return true;
    if (OfferOldSpare(arrival) == Step::kNone) return false;
  }
}

}  // namespace rangewell::node
