// What each client sent and got, and what was done to the pool meanwhile. Times count from the end of set-up.
#pragma once

#include <array>
#include <map>

#include "common/report.h"
#include "rangewell/status.h"
#include "workload/read_times.h"
#include "workload/workload.h"

namespace rangewell::bench {

// Plain data, since processes share it.
struct Outcome {
  double start = kForever;  // Stays so if the call was never made,
  double end = kForever;    // and if it never returned.
  Code code = Code::kTimeout;
  bool changed = false;  // A put stored its object, or a remove found one.
  uint16_t message = 0;  // In Record::messages.
  OpId source = kNoOp;   // The put whose bytes a read got.
  OpId named = kNoOp;    // The put whose version a read asked for, if it named one. Only `chat` does.

  // What a stat said: the indexes of nodes, and of the meta server that owns the key.
  uint8_t holder_count = 0;
  std::array<uint16_t, 4> holders = {};
  int16_t owner = -1;

  bool ok() const { return code == Code::kOk; }
};

struct Interval {
  double from = 0;
  double to = 0;

  bool Overlaps(Interval other) const { return from <= other.to && other.from <= to; }
  bool Contains(double t) const { return from <= t && t < to; }
};

// What the pool said about itself at one time.
struct PoolSample {
  double t = 0;
  uint64_t under_replicated = 0;
  uint64_t relaying = 0;                         // Nodes that hold relay copies.
  std::map<uint32_t, uint64_t> bytes_read = {};  // So far, from each node that the workload makes sick.
};

// A line of a node's replica log.
struct ReplicaEvent {
  enum Kind : uint8_t { kPublished, kShed, kEvicted, kDamaged, kDropped, kRecovered, kHeld };

  double t = 0;
  Kind kind = kPublished;
  uint32_t node = 0;
  uint32_t key = 0;  // In Workload::keys.
  Version version;
  bool repair = false;    // A repair published it, or needed its room. Otherwise a put did.
  Version room_for = {};  // If it was shed or evicted.
};

struct Record {
  Workload workload;  // Its faults are those that were carried out, at the times they were.
  uint64_t nonce = 0;
  double zero = 0;                // When the workload's clock started, in Unix time.
  std::vector<Outcome> outcomes;  // One for each operation.
  std::vector<std::string> messages = {""};
  std::vector<ReadTimes> read_times;  // One for each operation, if reads were traced.
  // For each step of the pool's start, how long it took each machine to get that far.
  std::vector<std::pair<std::string, std::vector<double>>> start_seconds;

  // Each node's are in order. Without them the checker has only `evicting`, which says when nodes may have
  // evicted anything at all, going by their own counts.
  std::optional<std::vector<ReplicaEvent>> replica_events;
  // The logs are read one after another from a pool that is still at work. So what one says of a later time
  // may have its cause in a line that another was read too early for.
  double logs_complete_until = kForever;
  std::vector<Interval> evicting;
  std::vector<PoolSample> pool_samples;
  std::vector<std::string> crashes;

  Costs costs;                      // Without the bytes of puts, which follow from the outcomes.
  Report usage = Report::object();  // Processor time and memory by role.
};

// How long the library is given. A read that starts behind time gets only what is left of its deadline.
inline double Allowance(const Op& op, double start) {
  if (op.kind != Kind::kRead || op.set_up()) return op.deadline;
  return std::max(op.t + op.deadline - start, std::min(op.deadline, 0.001));
}

}  // namespace rangewell::bench
