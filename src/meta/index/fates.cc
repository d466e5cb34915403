#include "meta/index/fates.h"

#include <absl/hash/hash.h>

#include "meta/index/catalog.h"

namespace rangewell::meta {
namespace {

// StableHash has only 32 bits of the key, so one key would often get another's fate.
uint64_t HashOf(std::string_view key) { return absl::HashOf(key); }

// Otherwise it is a put that has yet to take effect, or never did.
bool WasStored(const Entry& entry) {
  return entry.phase >= Entry::kLive && (entry.described || entry.inherited);
}

}  // namespace

const char* Fates::Known::ToString() const {
  switch (fate) {
    case wire::EVICTED:
      return "it has been evicted";
    case wire::EXPIRED:
      return "it has expired";
    case wire::REMOVED:
      return "it has been removed";
    case wire::NODE_LOST:
      return "a node that held it has failed or is away";
    default:
      return "it was never stored, or the pool no longer knows what became of it";
  }
}

wire::Fate Fates::Judge(const Entry& entry) const {
  if (catalog_.HasExpired(entry)) return wire::EXPIRED;
  if (entry.phase == Entry::kRetiring) return wire::REMOVED;
  // A mirror passes an unfinished put on without its replica set.
  if (!entry.described || (entry.unfinished && entry.replica_set.empty()))
    return entry.Count(Copy::kAway) > 0 ? wire::NODE_LOST : wire::FATE_UNKNOWN;
  if (entry.replica_set.empty()) return wire::EVICTED;
  // A replica that is only missing from an inventory may also have gone for an earlier owner's remove.
  const auto failed = [&](Incarnation member) {
    const NodeInfo* node = catalog_.services().roster.FindIncarnation(member);
    if (node == nullptr) return true;
    const Copy* copy = entry.CopyOn(node->id);
    if (copy != nullptr && copy->reported_gone) return copy->failed;
    if (copy != nullptr && copy->state == Copy::kAway) return true;
    const Places::Place place = catalog_.tenure().places().PlaceOf(node->id);
    // The index would have its copy as away, if it had left with one.
    if (copy == nullptr && place != Places::kStranger && catalog_.tenure().index()->Knows(node->id))
      return false;
    // A stream that has only just broken is no failure.
    return !node->up() && (node->succeeded() || place != Places::kMember);
  };
  return std::ranges::any_of(entry.replica_set, failed) ? wire::NODE_LOST : wire::FATE_UNKNOWN;
}

uint32_t Fates::Second() const {
  return static_cast<uint32_t>((catalog_.services().loop.Now() - catalog_.taken_over()) / 1s);
}

void Fates::NoteErased(const Entry& entry) {
  if (!WasStored(entry)) return;
  if (newer_.size() >= std::max(kLeastRemembered, catalog_.size() / 2)) older_ = std::exchange(newer_, {});
  newer_[HashOf(entry.key)] = {Second(), static_cast<uint32_t>(Judge(entry))};
}

Fates::Known Fates::Of(std::string_view key, const Entry* entry) const {
  if (entry != nullptr && WasStored(*entry)) return {Judge(*entry)};
  const uint64_t hash = HashOf(key);
  for (const Records* records : {&newer_, &older_}) {
    if (const auto found = records->find(hash); found != records->end())
      return {static_cast<wire::Fate>(found->second.fate), Second() - found->second.second};
  }
  return {};
}

}  // namespace rangewell::meta
