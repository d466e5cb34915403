// Checks that a repair never evicts, and sheds only to make good a real loss, and once for each.
//
// The real losses are the replicas of a node that was killed or silent, those found damaged, those that a put
// never published, and those dropped for a remove that was never finished. No fault of the meta servers or
// the ledger is among them, and neither is an eviction or a shed.
#pragma once

#include <map>
#include <span>

#include "check/judge.h"
#include "check/replica_history.h"

namespace rangewell::bench {

class Repairs {
 public:
  Repairs(const Record& record, const Outages& outages);

  // `calls` are all that were made on the key.
  void Judge(const ReplicaHistory& key, std::span<const OpId> calls, Judgement& judgement) const;

 private:
  size_t LossesBy(const Replica& replica, double t) const;
  size_t LossesToMakeGood(const Replicas& replicas, uint32_t wanted, double t) const;

  const Record& record_;
  const Outages& outages_;
  std::map<Version, std::vector<const ReplicaEvent*>>
      victims_;  // By the version whose repair took their room.
};

}  // namespace rangewell::bench
