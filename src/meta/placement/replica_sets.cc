#include "meta/placement/replica_sets.h"

#include <set>

namespace rangewell::meta {
namespace {

// A replica that an inventory lacks is only taken for evicted, and a disk's set can be out of date. But a
// reported eviction is certain, and a holder cannot have lost a place that it never knew of.
bool MayHaveShrunkByMistake(const Entry& entry, const Copy& outsider) {
  const size_t size = entry.replica_set.size();
  return size + entry.evictions < entry.origin.replicas &&
         (outsider.set_size == 0 || size < outsider.set_size);
}

}  // namespace

Time GraceEnds(const NodeInfo& node) {
  if (node.succeeded()) return kLongAgo;
  return std::min(node.down_since, node.heartbeat_at + kHeartbeatInterval) + kGrace;
}

// A holder that was out of touch may have missed a change, so reports can differ. The shorter one shows an
// eviction that the other does not know of.
void ReplicaSets::TakeReport(Entry& entry, const ReplicaSet& reported) {
  const bool first = !std::exchange(entry.described, true);
  if (!first && reported != entry.replica_set) entry.holders_out_of_date = true;
  if (first || reported.size() < entry.replica_set.size()) entry.replica_set = reported;
}

void ReplicaSets::Update(Entry& entry) {
  if (entry.phase != Entry::kLive || !entry.described) return;

  ReplicaSet& members = entry.replica_set;
  const ReplicaSet before = members;
  const auto evicted = [&](Incarnation member) { return HasEvicted(entry, member); };
  for (const Incarnation member : members) {
    const Copy* copy = evicted(member) ? entry.CopyOn(roster_.FindIncarnation(member)->id) : nullptr;
    if (copy != nullptr && copy->reported_gone && entry.evictions < entry.origin.replicas) ++entry.evictions;
  }
  members.erase(std::ranges::remove_if(members, evicted).begin(), members.end());
  for (const Copy& copy : entry.copies) {
    const bool moves_away = copy.vacating && roster_[copy.node].stays();
    if (copy.state == Copy::kHeld && catalog_.attached(copy.node) && !moves_away)
      Admit(entry, roster_[copy.node]);
  }

  if (std::exchange(entry.holders_out_of_date, false) || members != before) TellHolders(entry, before);
}

ReplicaSet ReplicaSets::RunsOf(const std::vector<NodeInfo*>& holders, size_t replicas) {
  ReplicaSet members;
  std::set<std::string_view> domains;
  for (const NodeInfo* holder : holders) {
    if (members.size() < replicas && domains.insert(holder->heartbeat.domain()).second)
      members.push_back(holder->incarnation());
  }
  return members;
}

void ReplicaSets::Complete(Entry& entry, const ReplicaSet& confirmed) {
  entry.evictions = 0;  // The put has made them good.
  if (entry.phase == Entry::kLive && !std::ranges::is_permutation(confirmed, entry.replica_set))
    TellHolders(entry, std::exchange(entry.replica_set, confirmed));
}

void ReplicaSets::PassPlaceOn(Entry& entry, const NodeInfo& leaver, const std::vector<NodeInfo*>& staying) {
  const ReplicaSet before = entry.replica_set;
  const auto place = std::ranges::find(entry.replica_set, leaver.incarnation());
  const auto heir = std::ranges::find_if(staying, [&](const NodeInfo* node) {
    return std::ranges::none_of(staying, [&](const NodeInfo* member) {
      return member->heartbeat.domain() == node->heartbeat.domain() &&
             std::ranges::count(before, member->incarnation()) > 0;
    });
  });
  if (place == entry.replica_set.end() || heir == staying.end()) return;
  *place = (*heir)->incarnation();
  TellHolders(entry, before);
}

// A holder that is down is told when its next inventory shows the old set.
void ReplicaSets::TellHolders(Entry& entry, const ReplicaSet& before) {
  const auto listens = [&](const Copy& copy) { return copy.state == Copy::kHeld && roster_[copy.node].up(); };
  const auto places_gained = [&](const Copy& copy) {
    const Incarnation holder = roster_[copy.node].incarnation();
    return std::ranges::count(entry.replica_set, holder) - std::ranges::count(before, holder);
  };
  const auto still_counts = [&](const Copy& copy) {
    return listens(copy) && places_gained(copy) < 0 && !roster_[copy.node].draining();
  };
  const bool newcomers_wait = std::ranges::any_of(entry.copies, still_counts);
  // Any holder may be the successor of a member that an earlier change replaced.
  const bool all_wait = being_replaced_.contains(entry.serial);
  const auto tell_again = [this, serial = entry.serial](Entry* told, wire::Response*) {
    if (--being_replaced_[serial] == 0) being_replaced_.erase(serial);
    if (told == nullptr) return;
    told->holders_out_of_date = true;
    Update(*told);
  };
  for (const Copy& copy : entry.copies) {
    if (still_counts(copy)) {
      ++being_replaced_[entry.serial];
      catalog_.Order(copy.node, wire::Order::CONFIRM, entry, tell_again);
    } else if (listens(copy) && !all_wait && (!newcomers_wait || places_gained(copy) <= 0)) {
      catalog_.Order(copy.node, wire::Order::CONFIRM, entry, {});
    }
  }
}

bool ReplicaSets::HasEvicted(const Entry& entry, Incarnation member) const {
  const NodeInfo* node = roster_.FindIncarnation(member);
  if (node == nullptr || !catalog_.attached(node->id)) return false;
  const Copy* copy = entry.CopyOn(node->id);
  // What a node lost when it had to drop the whole shard, or lost more than it could name, is no eviction.
  const Attachment& attachment = catalog_.tenure().attachments()[node->id];
  if (entry.origin.stamp.epoch <= attachment.emptied_in && (copy == nullptr || !copy->reported_gone))
    return false;
  return copy == nullptr || (!copy->expected() && !copy->failed);
}

bool ReplicaSets::IsSound(const Entry& entry, Incarnation member) const {
  const NodeInfo* node = roster_.FindIncarnation(member);
  if (node == nullptr || !catalog_.attached(node->id) || !node->stays()) return false;
  const Copy* copy = entry.CopyOn(node->id);
  return copy != nullptr && copy->state == Copy::kHeld;
}

bool ReplicaSets::MayBeBackSoon(Incarnation member) const {
  const NodeInfo* node = roster_.FindIncarnation(member);
  return node != nullptr && !catalog_.attached(node->id) &&
         (node->up() || catalog_.services().loop.Now() < GraceEnds(*node));
}

// A holder that is no member has finished a repair, or has come back after it was replaced.
void ReplicaSets::Admit(Entry& entry, const NodeInfo& holder) const {
  ReplicaSet& members = entry.replica_set;
  const auto sound = [&](Incarnation member) { return IsSound(entry, member); };
  const auto in_domain_of = [&](const NodeInfo& node) {
    return [&](Incarnation member) {
      return sound(member) && roster_.FindIncarnation(member)->heartbeat.domain() == node.heartbeat.domain();
    };
  };
  if (std::ranges::count(members, holder.incarnation()) > 0 ||
      std::ranges::any_of(members, in_domain_of(holder)))
    return;
  // A draining node counts only if it has the last replica, which the drain must then move.
  if (!holder.stays() && !members.empty()) return;
  // A domain has one place. A member that is away gives it up to the holder, which may be its own next run.
  // One that was away may have come back to find that its domain has another.
  const auto needed = [&](const Incarnation& member) {
    if (MayBeBackSoon(member))
      return roster_.FindIncarnation(member)->heartbeat.domain() != holder.heartbeat.domain();
    return sound(member) && std::none_of(std::as_const(members).data(), &member,
                                         in_domain_of(*roster_.FindIncarnation(member)));
  };
  if (const auto place = std::ranges::find_if_not(members, needed); place != members.end()) {
    *place = holder.incarnation();
  } else if (members.empty() || MayHaveShrunkByMistake(entry, *entry.CopyOn(holder.id))) {
    members.push_back(holder.incarnation());
  }
}

}  // namespace rangewell::meta
