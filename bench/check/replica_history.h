// What the nodes' replica logs say of one key: which nodes held each version, and why each replica went.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "check/outages.h"

namespace rangewell::bench {

// One node's holding of one version.
struct Replica {
  uint32_t node = 0;
  Interval held = {0, kForever};  // It has no end if the node logged none, as when it was killed.
  std::optional<ReplicaEvent::Kind> fate;
  bool repair = false;
  bool recovered = false;  // From a disk. With neither, the put made it.

  bool EvictedBy(double t) const {
    return held.to <= t && (fate == ReplicaEvent::kEvicted || fate == ReplicaEvent::kShed);
  }
};
using Replicas = std::vector<Replica>;  // All that one version ever had.

class ReplicaHistory {
 public:
  // `events` are all those of the key, and each node's are in order.
  ReplicaHistory(std::span<const ReplicaEvent* const> events, const Outages& outages);

  const std::map<Version, Replicas>& versions() const { return versions_; }

  // The versions that first became readable during `span`. Clients are not told which version a put made,
  // but an acknowledged put made one of those that appeared while it ran, and there is seldom another.
  std::vector<const Replicas*> PublishedDuring(Interval span) const;

  // Whether every replica that had appeared by `question.span.to` had by then been evicted, or been on a node
  // that was killed or that was silent for long.
  bool AccountsFor(const Replicas& replicas, const Outages::Question& question) const;

  // For each replica that was shed, whether another stood behind it.
  struct Shed {
    const Replica& replica;
    bool lawful;
  };
  std::vector<Shed> Sheds() const;

 private:
  bool StoodBehind(const Replica& keeper, const Replica& shed) const;

  const Outages& outages_;
  std::map<Version, Replicas> versions_;
};

double FirstPublished(const Replicas& replicas);
size_t CountNodes(const Replicas& replicas, double by);
size_t CountEvictions(const Replicas& replicas, double by);

}  // namespace rangewell::bench
