// What the calls on one key prove about its versions.
//
// A call takes effect at some moment between its start and its end. A put that timed out may take effect at
// any later time, or never. A key's versions exist one after the other, so once a remove or another version
// is known to have come after a version, that version is retired for good.
#pragma once

#include <unordered_map>
#include <vector>

#include "check/judge.h"
#include "check/outages.h"
#include "check/replica_history.h"

namespace rangewell::bench {

class KeyHistory {
 public:
  // `calls` are all that were made on the key. `replicas` is null if the nodes kept no logs.
  KeyHistory(const Record& record, const Outages& outages, const ReplicaHistory* replicas, double clock_skew,
             std::vector<OpId> calls);

  void JudgeCalls(Judgement& judgement) const;

 private:
  // A put that was acknowledged, or whose outcome is unknown.
  struct Version {
    OpId put;
    double exists_by;     // It had come to exist by this time,
    double exists_after;  // and had not ceased to by this one.
    double retired_by = kForever;
  };

  void FindRetirements();
  bool CameAndWentBefore(const Version& slow, const Version& other) const;

  Verdict JudgeHit(OpId read, Judgement& judgement) const;
  bool JudgeAbsence(OpId call, Judgement& judgement) const;
  void JudgePresence(OpId call, Judgement& judgement) const;
  void JudgeHolders(OpId stat, Judgement& judgement) const;
  void JudgeReplicas(Judgement& judgement) const;
  void JudgeSuccession(const Version& version, Judgement& judgement) const;

  const Version* Find(OpId put) const;
  const Version* LastAcknowledged(double before) const;
  bool MayReturn(const Version& version, OpId read) const;
  bool HasTwinThatMayReturn(OpId read) const;
  bool MayBeRemoved(const Version& version, OpId call) const;
  bool MayBeGone(const Version& version, OpId call, bool read_later) const;
  bool MadeByAnother(const Version& version, const bench::Replicas* replicas) const;
  bool MayHaveRelayed(double t) const;
  bool GoneBy(const Version& version, const bench::Replicas& replicas, double t) const;
  bool MayHaveLost(const Outages::Question& question) const;
  std::vector<const bench::Replicas*> ReplicasOf(const Version& version) const;
  bool IsSettled(OpId call) const { return record_.workload.LabelOf(op(call)) == kSettled; }
  uint32_t Replicas(OpId put) const;

  const Op& op(OpId id) const { return record_.workload.ops[id]; }
  const Outcome& outcome(OpId id) const { return record_.outcomes[id]; }
  double Start(OpId id) const { return outcome(id).start - clock_skew_; }
  double End(OpId id) const { return outcome(id).end + clock_skew_; }

  const Record& record_;
  const Outages& outages_;
  const ReplicaHistory* const replicas_;
  const double clock_skew_;
  std::vector<OpId> calls_;  // By start, like the next three.
  std::vector<Version> versions_;
  std::vector<OpId> removes_;                 // Those that were not refused.
  std::vector<OpId> stats_;                   // Those that named holders.
  std::vector<const Version*> acknowledged_;  // By end.
  // The same, without those that are known to have been replaced by a put that ended earlier.
  std::vector<const Version*> successive_;
  std::unordered_map<OpId, size_t> version_of_put_;
};

}  // namespace rangewell::bench
