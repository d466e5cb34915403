#include "check/replica_history.h"

#include <algorithm>
#include <set>

namespace rangewell::bench {
namespace {

// How long after the replica that it relies on has gone a spare may be shed: the 1 s of docs/guarantees.md.
// The time runs on while its node is paused, and whatever happens to the meta servers.
constexpr double kSpareHearsWithin = 1;

}  // namespace

ReplicaHistory::ReplicaHistory(std::span<const ReplicaEvent* const> events, const Outages& outages)
    : outages_(outages) {
  for (const ReplicaEvent* event : events) {
    Replicas& replicas = versions_[event->version];
    const bool recovered = event->kind == ReplicaEvent::kRecovered;
    if (event->kind == ReplicaEvent::kPublished || recovered) {
      replicas.push_back({.node = event->node,
                          .held = {event->t, kForever},
                          .repair = event->repair,
                          .recovered = recovered});
      continue;
    }
    const auto last = std::ranges::find(replicas.rbegin(), replicas.rend(), event->node, &Replica::node);
    if (last == replicas.rend() || last->fate) continue;
    last->held.to = event->t;
    last->fate = event->kind;
  }
}

std::vector<const Replicas*> ReplicaHistory::PublishedDuring(Interval span) const {
  std::vector<const Replicas*> found;
  for (const auto& [version, replicas] : versions_) {
    if (span.Contains(FirstPublished(replicas))) found.push_back(&replicas);
  }
  return found;
}

bool ReplicaHistory::AccountsFor(const Replicas& replicas, const Outages::Question& question) const {
  const double now = question.span.to;
  return std::ranges::all_of(replicas, [&](const Replica& replica) {
    if (replica.held.from > now || replica.EvictedBy(now)) return true;
    const Interval held = {replica.held.from, std::min(replica.held.to, now)};
    double silent_since = question.silent_since;
    // A node that was given up for lost is told to drop its replica when it returns, but only if a put has
    // replaced the version meanwhile.
    if (replica.fate == ReplicaEvent::kDropped && replica.held.to <= now) {
      const bool replaced = PublishedDuring({FirstPublished(replicas), held.to}).size() > 1;
      silent_since = replaced ? std::min(silent_since, held.to) : kForever;
    }
    return outages_.KilledAfter(replica.node, held.from) <= held.to ||
           outages_.LongSilent(replica.node, held, silent_since);
  });
}

std::vector<ReplicaHistory::Shed> ReplicaHistory::Sheds() const {
  std::vector<Shed> sheds;
  for (const auto& [version, replicas] : versions_) {
    for (const Replica& replica : replicas) {
      if (replica.fate != ReplicaEvent::kShed) continue;
      const auto stood_behind = [&](const Replica& other) { return StoodBehind(other, replica); };
      sheds.push_back({replica, std::ranges::any_of(replicas, stood_behind)});
    }
  }
  return sheds;
}

bool ReplicaHistory::StoodBehind(const Replica& keeper, const Replica& shed) const {
  const double when = shed.held.to;
  if (keeper.node == shed.node || keeper.held.from > when) return false;
  const double gone = std::min(keeper.held.to, outages_.KilledAfter(keeper.node, keeper.held.from));
  if (gone > when) return true;
  if (keeper.fate == ReplicaEvent::kShed) return false;
  return when - gone <= kSpareHearsWithin;
}

double FirstPublished(const Replicas& replicas) {
  double first = kForever;
  for (const Replica& replica : replicas) first = std::min(first, replica.held.from);
  return first;
}

size_t CountNodes(const Replicas& replicas, double by) {
  std::set<uint32_t> nodes;
  for (const Replica& replica : replicas) {
    if (replica.held.from <= by) nodes.insert(replica.node);
  }
  return nodes.size();
}

size_t CountEvictions(const Replicas& replicas, double by) {
  return std::ranges::count_if(replicas, [&](const Replica& replica) { return replica.EvictedBy(by); });
}

}  // namespace rangewell::bench
