// What a repaired log cannot vouch for. journal/doubt.md has the reasons.
//
// A member of each entry's latest view witnesses the next entry. So if
// every such member of the latest known entry shows a mark that the log contains, no later entry has counted.
// A repair opens a *gap*, which closes once they all have. Meanwhile a node that was last synced before the
// gap, and has no lease, *holds* its replicas: it keeps them, but neither lists nor serves them.
#pragma once

#include <map>
#include <set>

#include "meta/log/shard_log.h"

namespace rangewell::meta {

// Before LogState::Repair, and with the same arguments. `unchanged` says that no change can have been made
// under this log since it parted from those marks' own. No owner has gone on from the epoch of `last`, if
// given.
void OpenGaps(LogState& log, std::span<const wire::Mark* const> marks, uint64_t epoch, bool unchanged,
              const wire::Mark* last);
uint64_t DoubtedBefore(const wire::LogHead& head);                 // The epoch of the latest gap, or 0.
bool AwaitsOperator(const wire::Hold& hold, const LogState& log);  // Whether or not a gap is open.
wire::Hold::Verdict VerdictOn(const wire::Hold& hold, const LogState& log, bool risk_accepted);
const NodeList::Members& LatestMembersOf(const LogState& log);

// Opens and closes gaps, for one tenure.
class Gaps {
 public:
  explicit Gaps(ShardLog& log) : log_(log) {}

  void NoteMark(Incarnation run, const wire::Mark& mark);  // One that the log contains.
  // Another pool has changed keys in this one's place, and no log will ever say which. Only an operator
  // closes this gap, so it stands for the earlier ones too.
  void DoubtEarlierEpochs() {
    wire::LogHead& head = log_.Amend().head;
    head.clear_gaps();
    head.add_gaps()->set_epoch(log_.epoch());
  }

 private:
  ShardLog& log_;
  std::set<Incarnation> heard_;
  std::map<uint64_t, std::set<Incarnation>> self_named_;  // By the view's tag.
};

}  // namespace rangewell::meta
