// Holds a record against the pool's promises. It sees what clients sent and got, the faults, and the
// nodes' logs of their replicas.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "workload/record.h"

namespace rangewell::bench {

enum class Promise {
  kRightBytes,     // A read returns the bytes of one put of its key, which had begun and was not refused.
  kNotRetired,     // No call finds a version after its removal or replacement was acknowledged.
  kKept,           // An acknowledged object stays until it is removed, evicted, or lost with all its holders.
  kReplicated,     // An acknowledged object has all its replicas, at once and again after faults.
  kRepairsNeeded,  // A repair never evicts, and sheds only to make good a replica lost to a failure.
  kRecovers,       // Once the faults are over, every call succeeds or misses fairly.
  kOnTime,         // No call outlasts its deadline.
  kServersLive,    // No server ends by itself.
};
inline constexpr std::array kPromiseNames = {"right_bytes",    "not_retired", "kept",    "replicated",
                                             "repairs_needed", "recovers",    "on_time", "servers_live"};

// The label of operations that are due long after every fault has been undone, on a pool with little to do.
inline constexpr char kSettled[] = "settled";

struct Tolerances {
  double late_after = kLateAfter;
  double clock_skew = 0;  // How far a load generator's clock may be from the true time.
};

struct Violation {
  Promise promise;
  OpId op;
  std::string what;
};

struct Judgement {
  std::vector<Verdict> verdicts;  // For each operation; only those that start reads mean anything.
  std::vector<bool> late;
  std::vector<Violation> violations;
  std::array<uint64_t, kPromiseNames.size()> cases = {};  // How many times each promise was put to the test.
  uint64_t survivors_read = 0;  // Settled hits on objects that were stored before a fault and had no excuse.

  // Counts a case, and a violation unless `kept`. Returns `kept`.
  bool Expect(bool kept, Promise promise, OpId op, std::string_view otherwise);
};

Judgement Judge(const Record& record, Tolerances tolerances = {});

// A sentence that names the promise, the operation and its time.
std::string Explain(const Violation& violation, const Record& record);

}  // namespace rangewell::bench
