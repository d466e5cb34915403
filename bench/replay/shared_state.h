// The memory through which the driver of a replay and its worker processes talk.
#pragma once

#include <atomic>
#include <numeric>

#include "common/shared_array.h"
#include "workload/record.h"

namespace rangewell::bench {

enum class Phase { kStarting, kSetUp, kTimed, kOver };

struct Control {
  std::atomic<Phase> phase = Phase::kStarting;
  std::atomic<OpId> set_up_limit = 0;   // Later operations wait, for a fault in the set-up to be carried out.
  std::atomic<double> zero = kForever;  // When the workload's clock starts, by Now().
  std::atomic<uint32_t> finished = 0;   // Operations.
  std::atomic<uint32_t> messages = 1;
};

struct WorkerState {
  static constexpr size_t kMaxCheckers = 4;

  // The ids of the threads that are not the library's, followed by zeros. All are there once it is primed.
  std::array<std::atomic<pid_t>, kMaxCheckers + 3> own_threads = {};
  std::atomic<bool> connected = false;
  std::atomic<bool> primed = false;  // Its first timed operations are ready to go.
  // Since the end of the warm-up. Set when the worker ends.
  double cpu_seconds = 0;
  double own_cpu_seconds = 0;  // Making and checking contents.
  uint64_t resident_bytes = 0;
  uint64_t lookups = 0;
  uint64_t requests = 0;
  uint64_t retries = 0;
  uint64_t shared_bytes = 0;
  uint64_t local_bytes = 0;  // Those of them that were read.
};

struct SharedState {
  static constexpr size_t kMaxMessages = 8192;
  using Message = std::array<char, 200>;

  struct Slot {
    Outcome outcome;  // With times by Now().
    std::atomic<bool> finished = false;
    std::atomic<uint32_t> slot_bytes = 0;  // Of a put that has been coded. An engine has it from its match.
  };

  SharedState(const Workload& workload, size_t worker_count, bool traced)
      : ops(workload.ops.size()),
        workers(worker_count),
        slots_(ops.size()),
        times_(traced ? ops.size() : 0),
        places_(ops.size()) {
    std::ranges::copy(workload.ops, ops.begin());
    std::vector<OpId> next(workload.clients + 1);
    for (const Op& op : ops) ++next[op.client + 1];
    std::partial_sum(next.begin(), next.end(), next.begin());
    for (OpId id = 0; id < ops.size(); ++id) places_[id] = next[ops[id].client]++;
  }

  Slot& slot(OpId id) { return slots_[places_[id]]; }
  ReadTimes* times(OpId id) { return times_.empty() ? nullptr : &times_[places_[id]]; }

  Control& control() { return controls[0]; }

  SharedArray<Control> controls{1};
  SharedArray<Op> ops;  // The driver may change the timed ones until Phase::kTimed.
  SharedArray<WorkerState> workers;
  SharedArray<Message> messages{kMaxMessages};

 private:
  // Those of a client lie together. In the order of the operations, every worker would take a fault on every
  // page, on the library's threads.
  SharedArray<Slot> slots_;
  SharedArray<ReadTimes> times_;  // Empty unless reads are traced.
  std::vector<OpId> places_;
};

}  // namespace rangewell::bench
