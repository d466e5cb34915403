#include "check/judge.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/key_history.h"
#include "workload/lines.h"

namespace rangewell::bench {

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
    const double overrun = outcome.end - outcome.start - Allowance(workload.ops[id], outcome.start);
    judgement.late[id] =
        !judgement.Expect(overrun <= tolerances.late_after, Promise::kOnTime, id,
                          overrun == kForever ? "never returned" : "returned past its deadline");
  }
  const Outages outages(record);
  for (std::vector<OpId>& calls : calls_by_key) {
    KeyHistory(record, outages, tolerances.clock_skew, std::move(calls)).JudgeCalls(judgement);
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
