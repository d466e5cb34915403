// How a Store gives up spares: it offers one, and sheds it when its keeper has said that it keeps its own.
//
// Two holders cannot both shed. A keeper says yes only while its replica is no spare, and a yes counts only
// if the asker's has been a spare since the question. So questions get later along every chain of reliance,
// which therefore has an end. That needs no owner and no clock. See journal/asking-the-keeper.md.
#include "node/store.h"

namespace rangewell::node {
namespace {

constexpr size_t kReplicasPerLock = 1024;  // In a pass over many. Readers wait for the lock meanwhile.

// A writer chooses its versions, and may have given one to two objects.
uint64_t FingerprintOf(const Holding& holding) { return holding.key_hash ^ StableHash(holding.digest); }

}  // namespace

bool Store::WillKeep(const Spare& spare) {
  const size_t room_left = room().with_spares / arena_->page_size();
  std::lock_guard lock(mutex_);
  const Replica* replica = FindPublished(spare.version);
  if (draining_ || replica == nullptr || FingerprintOf(replica->holding) != spare.fingerprint) return false;
  const bool next_victim = room_left + order_.PagesAhead(replica->place) < relays_.reserve();
  return replica->keeper == nullptr && !next_victim && leases_.Cover(replica->holding.key_hash, hooks_.now());
}

bool Store::MakeSpare(const Version& version, const std::string& keeper, uint32_t shard) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  if (replica == nullptr) return false;
  SetKeeper(*replica, &keepers_.try_emplace(keeper, keeper).first->second);
  spares_[shard].push_back(*replica);
  return true;
}

bool Store::Keep(const Version& version) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  if (replica != nullptr) SetKeeper(*replica, nullptr);
  return replica != nullptr;
}

void Store::KeepSpares(const std::set<uint32_t>& shards) {
  for (auto shard = shards.begin(); shard != shards.end();) {
    std::lock_guard lock(mutex_);
    auto& spares = spares_[*shard];
    for (size_t left = kReplicasPerLock; left > 0 && !spares.empty(); --left)
      SetKeeper(spares.front(), nullptr);
    if (spares.empty()) ++shard;
  }
}

bool Store::IsSpare(const Version& version) const {
  std::lock_guard lock(mutex_);
  const auto found = replicas_.find(version);
  return found != replicas_.end() && found->second.keeper != nullptr;
}

void Store::SetKeeper(Replica& replica, Keeper* keeper) {
  if (replica.keeper != nullptr) stats_.spare_bytes -= replica.object->size();
  replica.in_shard.unlink();
  replica.keeper = keeper;
  EndOffer(replica);  // This voids any answer that is on its way.
  if (replica.keeper != nullptr) stats_.spare_bytes += replica.object->size();
}

void Store::SetLeaving(Replica& replica, bool leaving) {
  if (std::exchange(replica.leaving, leaving) == leaving) return;
  leaving_pages_ += leaving ? replica.pages : -replica.pages;
  leaving_overhead_ += leaving ? replica.overhead : -replica.overhead;
}

void Store::EndOffer(Replica& replica) {
  replica.with_keeper.unlink();
  SetLeaving(replica, false);
  order_.SetSpare(replica.place, replica.keeper != nullptr);
}

void Store::Doubt(Replica& spare) {
  spare.with_keeper.unlink();
  SetLeaving(spare, false);
  order_.SetSpare(spare.place, false);
  spare.keeper->doubted.push_back(spare);
}

bool Store::Offer(Replica& replica, const Arrival& arrival) {
  if (!replica.place.spare()) return false;
  Keeper& keeper = *replica.keeper;
  if (keeper.silent) {
    Doubt(replica);
    return false;
  }
  order_.SetSpare(replica.place, false);
  SetLeaving(replica, true);
  replica.offered_for = arrival;
  if (keeper.unasked.empty()) hooks_.on_offer(keeper.address);
  keeper.unasked.push_back(replica);
  return true;
}

bool Store::OfferOldSpare(const Arrival& arrival, EvictionOrder::Group* among) {
  const Time now = hooks_.now();
  while (const auto spare = order_.ChooseSpare(std::bind_front(&Store::MustStay, this), now, among)) {
    if (Offer(replicas_.at(*spare), arrival)) return true;
  }
  return false;
}

std::vector<Spare> Store::TakeOffers(const std::string& address) {
  std::lock_guard lock(mutex_);
  Keeper& keeper = keepers_.at(address);
  std::vector<Spare> spares;
  while (!keeper.unasked.empty() && spares.size() < kMaxSparesPerQuestion) {
    const Holding& holding = keeper.unasked.front().holding;
    spares.push_back({holding.version, FingerprintOf(holding)});
    keeper.asked.splice(keeper.asked.end(), keeper.unasked, keeper.unasked.begin());
  }
  return spares;
}

void Store::Shed(const std::string& address, const std::set<Version>& kept, Time good_until) {
  while (true) {
    std::lock_guard lock(mutex_);  // The pages are freed under it, so that they always count as room.
    auto& asked = keepers_.at(address).asked;
    if (asked.empty()) return;
    Replica& spare = asked.front();
    const auto& cause = spare.offered_for;
    const bool needed =
        cause && (cause->cause != Arrival::kRepair || FindPublished(cause->version) == nullptr);
    if (!kept.contains(spare.holding.version) || hooks_.now() >= good_until) {
      Doubt(spare);
    } else if (!needed || spare.object.use_count() > 1) {
      EndOffer(spare);
    } else {
      ++stats_.sheds;
      Lose(replicas_.find(spare.holding.version), ReplicaEvent::kShed, *spare.offered_for);
    }
  }
}

void Store::NoteSilence(const std::string& address) {
  std::lock_guard lock(mutex_);
  Keeper& keeper = keepers_.at(address);
  keeper.silent = true;
  for (Replica& spare : keeper.asked) SetLeaving(spare, false);
  while (!keeper.unasked.empty()) Doubt(keeper.unasked.front());
}

bool Store::StillDoubts(const std::string& address) {
  std::lock_guard lock(mutex_);
  Keeper& keeper = keepers_.at(address);
  if (keeper.doubted.empty()) keeper.silent = false;
  return !keeper.doubted.empty();
}

void Store::EndDoubts(const std::string& address) {
  for (bool more = true; more;) {
    std::lock_guard lock(mutex_);
    Keeper& keeper = keepers_.at(address);
    keeper.silent = false;
    for (size_t left = kReplicasPerLock; left > 0 && !keeper.doubted.empty(); --left)
      EndOffer(keeper.doubted.front());
    more = !keeper.doubted.empty();
  }
}

}  // namespace rangewell::node
