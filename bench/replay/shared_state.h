// The memory through which the driver of a replay and its worker processes talk.
#pragma once

#include <sys/mman.h>

#include <atomic>
#include <memory>
#include <span>

#include "common/must.h"
#include "workload/record.h"

namespace rangewell::bench {

// An array that processes forked later share with this one.
template <typename T>
class SharedArray : public std::span<T> {
 public:
  explicit SharedArray(size_t count) : std::span<T>(Map(count), count) {
    std::uninitialized_value_construct(this->begin(), this->end());
  }
  SharedArray(const SharedArray&) = delete;
  ~SharedArray() { munmap(this->data(), this->size_bytes() + 1); }

 private:
  static T* Map(size_t count) {
    void* memory =
        mmap(nullptr, count * sizeof(T) + 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    MustCall(memory == MAP_FAILED ? -1 : 0, "map memory for the record");
    return static_cast<T*>(memory);
  }
};

enum class Phase { kStarting, kSetUp, kTimed, kOver };

struct Control {
  std::atomic<Phase> phase = Phase::kStarting;
  std::atomic<OpId> set_up_limit = 0;   // Later operations wait, for a fault in the set-up to be carried out.
  std::atomic<double> zero = kForever;  // When the workload's clock starts, by Now().
  std::atomic<uint32_t> finished = 0;   // Operations.
  std::atomic<uint32_t> messages = 1;
};

struct WorkerState {
  std::atomic<bool> connected = false;
  std::atomic<bool> primed = false;  // Its first timed operations are ready to go.
  // Since the end of the warm-up. Set when the worker ends.
  double cpu_seconds = 0;
  double own_cpu_seconds = 0;  // Making and checking contents.
  uint64_t resident_bytes = 0;
  uint64_t lookups = 0;
  uint64_t requests = 0;
  uint64_t retries = 0;
};

struct SharedState {
  static constexpr size_t kMaxMessages = 8192;
  using Message = std::array<char, 200>;

  SharedState(const Workload& workload, size_t worker_count)
      : ops(workload.ops.size()), outcomes(ops.size()), finished(ops.size()), workers(worker_count) {
    std::ranges::copy(workload.ops, ops.begin());
  }

  Control& control() { return controls[0]; }

  SharedArray<Control> controls{1};
  SharedArray<Op> ops;            // The driver may change the timed ones until Phase::kTimed.
  SharedArray<Outcome> outcomes;  // With times by Now().
  SharedArray<std::atomic<bool>> finished;
  SharedArray<WorkerState> workers;
  SharedArray<Message> messages{kMaxMessages};
};

}  // namespace rangewell::bench
