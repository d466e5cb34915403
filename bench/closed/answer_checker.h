// Lends readers their buffers, and compares every answer with what was written. It does so on cores of its
// own, so a reader starts its next read at once and the check is in nobody's wait or CPU time.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "common/report.h"
#include "rangewell/types.h"

namespace rangewell::bench {

class AnswerChecker {
 public:
  struct Slot {
    Buffer buffer;
    // Whose bytes it last held. A read of the same object would pass without delivering anything.
    uint32_t object = UINT32_MAX;
  };

  // Cuts `memory` into buffers for the `delivered` part of objects made with `nonce`.
  AnswerChecker(Buffer memory, Range delivered, uint64_t nonce, const std::vector<int>& cores);

  // Calls `use` at once, or from a checking thread as soon as a buffer is free.
  void Borrow(std::function<void(Slot)> use);

  // Takes a buffer back. If `sample` is a hit whose bytes are wrong, its verdict will be changed.
  void Return(Slot slot, Sample* sample);

  void AwaitIdle();
  double CpuSeconds();

  static uint64_t SlotBytes(Range delivered);

 private:
  struct Answer {
    Slot slot;
    Sample* sample;
  };

  bool CheckOne();
  void Free(Slot slot);

  const Range delivered_;
  const uint64_t nonce_;
  std::mutex mutex_;
  std::vector<Slot> free_;  // The last returned is the first lent, so no more are used than are needed.
  std::deque<std::function<void(Slot)>> borrowers_;
  std::deque<Answer> answers_;
  std::atomic<size_t> queued_ = 0;  // answers_.size(), to be polled without the lock.
  std::atomic<size_t> lent_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace rangewell::bench
