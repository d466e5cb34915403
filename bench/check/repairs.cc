#include "check/repairs.h"

#include <fmt/format.h>

#include <algorithm>

namespace rangewell::bench {

Repairs::Repairs(const Record& record, const Outages& outages) : record_(record), outages_(outages) {
  if (!record.replica_events) return;
  for (const ReplicaEvent& event : *record.replica_events) {
    if (event.repair && event.kind != ReplicaEvent::kPublished && event.t <= record.logs_complete_until)
      victims_[event.room_for].push_back(&event);
  }
}

void Repairs::Judge(const ReplicaHistory& key, std::span<const OpId> calls, Judgement& judgement) const {
  const Workload& workload = record_.workload;
  uint32_t wanted = workload.pool.replicas;
  for (const OpId id : calls) wanted = std::max<uint32_t>(wanted, workload.ops[id].replicas);
  for (const auto& [version, replicas] : key.versions()) {
    const auto victims = victims_.find(version);
    if (victims == victims_.end()) {
      for (const Replica& replica : replicas) {
        if (replica.repair) judgement.Expect(true, Promise::kRepairsNeeded, kNoOp, "");
      }
      continue;
    }
    for (const ReplicaEvent* victim : victims->second) {
      // Two repairs that run at once both find the loss there at first, so each is judged as it ends.
      double end = kForever;
      for (const Replica& made : replicas) {
        if (made.node == victim->node && made.held.from >= victim->t) end = std::min(end, made.held.from);
      }
      const bool needed = LossesToMakeGood(replicas, wanted, victim->t) > 0 &&
                          (end > record_.logs_complete_until || end == kForever ||
                           LossesToMakeGood(replicas, wanted, end) > 0);
      const bool shed = victim->kind == ReplicaEvent::kShed;
      judgement.Expect(
          shed && needed, Promise::kRepairsNeeded, kNoOp,
          fmt::format("node:{} {} {} at {:.3f} s to copy {}{}", victim->node, shed ? "shed" : "evicted",
                      workload.keys[victim->key], victim->t, workload.keys[workload.ops[calls[0]].key],
                      needed ? "" : ", which had no loss to make good"));
    }
  }
}

// How often, before `t`, the replica was lost to a failure. A node that fails just after an eviction takes
// the news of it along, so that counts as a loss too.
size_t Repairs::LossesBy(const Replica& replica, double t) const {
  Interval counted_on = replica.held;
  if (replica.EvictedBy(t)) counted_on.to = outages_.HeardBy(replica.node, replica.held.to);
  const double killed = outages_.KilledAfter(replica.node, replica.held.from);
  const bool gone = killed <= std::min(counted_on.to, t) || (replica.held.to <= t && !replica.EvictedBy(t));
  counted_on.to = std::min({counted_on.to, killed, t});
  return gone + std::ranges::count_if(outages_.SilencesOf(replica.node),
                                      [&](Interval silence) { return silence.Overlaps(counted_on); });
}

// Just before `t`. A repair may fail and be tried again, so a loss is used up only by one that is complete.
size_t Repairs::LossesToMakeGood(const Replicas& replicas, uint32_t wanted, double t) const {
  const auto losses_by = [&](double when) {
    size_t unpublished = wanted, lost = 0;
    for (const Replica& replica : replicas) {
      if (replica.held.from >= when) continue;
      unpublished -= !replica.repair && !replica.recovered && unpublished > 0;
      lost += LossesBy(replica, when);
    }
    return unpublished + lost;
  };
  std::vector<double> repairs;
  for (const Replica& replica : replicas) {
    if (replica.repair && replica.held.from < t) repairs.push_back(replica.held.from);
  }
  std::ranges::sort(repairs);
  // One that had no loss behind it does not count against those that come later.
  size_t made_good = 0;
  for (const double when : repairs) made_good += losses_by(when) > made_good;
  return std::max(losses_by(t), made_good) - made_good;
}

}  // namespace rangewell::bench
