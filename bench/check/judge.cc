#include "check/judge.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/key_history.h"
#include "check/repairs.h"
#include "workload/lines.h"

namespace rangewell::bench {
namespace {

// Each object of the read has been judged by its own key's history. This leaves the verdict on the whole call
// with its first operation. A miss does not say which object was absent, so one that may be is enough.
void JudgeReadOfSeveral(const Record& record, OpId first, Judgement& judgement) {
  const auto verdicts = std::span(judgement.verdicts).subspan(first, record.workload.ops[first].objects);
  const auto any = [&](Verdict verdict) { return std::ranges::count(verdicts, verdict) > 0; };
  Verdict whole = any(Verdict::kWrong) ? Verdict::kWrong : verdicts[0];
  if (record.outcomes[first].code == Code::kMiss) {
    const bool fair = judgement.Expect(any(Verdict::kMiss), Promise::kKept, first,
                                       "missed, though every one of its objects had to be there still");
    whole = fair ? Verdict::kMiss : Verdict::kFailure;
  }
  std::ranges::fill(verdicts, Verdict::kFailure);
  verdicts[0] = whole;
}

}  // namespace

bool Judgement::Expect(bool kept, Promise promise, OpId op, std::string_view otherwise) {
  ++cases[static_cast<size_t>(promise)];
  if (!kept) violations.push_back({promise, op, std::string(otherwise)});
  return kept;
}

Judgement Judge(const Record& record, Tolerances tolerances) {
  const Workload& workload = record.workload;
  Judgement judgement;
  judgement.verdicts.assign(workload.ops.size(), Verdict::kFailure);
  judgement.late.resize(workload.ops.size());

  std::vector<std::vector<OpId>> calls_by_key(workload.keys.size());
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    const Outcome& outcome = record.outcomes[id];
    if (outcome.start == kForever) continue;
    calls_by_key[workload.ops[id].key].push_back(id);
    if (!workload.ops[id].starts_call()) continue;
    const double overrun = outcome.end - outcome.start - Allowance(workload.ops[id], outcome.start);
    judgement.late[id] =
        !judgement.Expect(overrun <= tolerances.late_after, Promise::kOnTime, id,
                          overrun == kForever ? "never returned" : "returned past its deadline");
  }
  const Outages outages(record);
  const Repairs repairs(record, outages);
  std::vector<std::vector<const ReplicaEvent*>> events_by_key(workload.keys.size());
  if (record.replica_events) {
    for (const ReplicaEvent& event : *record.replica_events) events_by_key[event.key].push_back(&event);
  }
  for (size_t key = 0; key < calls_by_key.size(); ++key) {
    if (calls_by_key[key].empty()) continue;
    const ReplicaHistory replicas(events_by_key[key], outages);
    repairs.Judge(replicas, calls_by_key[key], judgement);
    KeyHistory(record, outages, record.replica_events ? &replicas : nullptr, tolerances.clock_skew,
               std::move(calls_by_key[key]))
        .JudgeCalls(judgement);
  }
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    if (workload.ops[id].objects > 1) JudgeReadOfSeveral(record, id, judgement);
  }
  if (record.crashes.empty()) judgement.Expect(true, Promise::kServersLive, kNoOp, "");
  for (const std::string& crash : record.crashes)
    judgement.Expect(false, Promise::kServersLive, kNoOp, crash);

  std::ranges::stable_sort(judgement.violations, {}, [](auto& v) { return std::pair(v.promise, v.op); });
  return judgement;
}

std::string Explain(const Violation& violation, const Record& record) {
  const char* promise = kPromiseNames[static_cast<size_t>(violation.promise)];
  if (violation.op == kNoOp) return fmt::format("{}: {}", promise, violation.what);
  const Op& op = record.workload.ops[violation.op];
  const Outcome& outcome = record.outcomes[violation.op];
  return fmt::format("{}: the {} of {} by client {} (id {}, {:.3f} to {:.3f} s) {}{}{}", promise,
                     ToString(op.kind), record.workload.keys[op.key], op.client, violation.op, outcome.start,
                     outcome.end, violation.what, outcome.message != 0 ? ": " : "",
                     record.messages[outcome.message]);
}

}  // namespace rangewell::bench
