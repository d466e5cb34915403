// The record of `chat`, whose calls depend on earlier answers and so cannot be planned as a workload. It also
// makes the bytes that are put, and compares those that are read.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "common/clock.h"
#include "workload/record.h"

namespace rangewell::bench {

// The key of the object that begins with this block.
std::string ChatKey(uint64_t block);

// Safe to use from many threads.
class ChatLog {
 public:
  explicit ChatLog(Record& record) : record_(record) {}

  void Start() { zero_ = Now(); }
  double zero() const { return zero_; }
  double Time() const { return Now() - zero_; }
  double own_cpu_seconds() const { return own_cpu_seconds_; }

  // At least `bytes` long. It is reused, as an engine's memory is, so that reads do not wait for fresh pages.
  using Memory = std::shared_ptr<std::vector<std::byte>>;
  Memory Borrow(uint64_t bytes);

  // Fills `data` with new contents.
  OpId BeginPut(uint32_t host, uint64_t block, Buffer data, double timeout);
  void EndPut(OpId put, Interval call, const Result<bool>& stored);

  struct ReadObject {
    uint64_t block;
    OpId put;  // Whose bytes the object should have.
    Range range;
    ConstBuffer got;
  };
  OpId AddRead(uint32_t host, std::span<const ReadObject> objects, Interval call, double deadline,
               const Status& status);
  OpId AddStat(uint32_t host, uint64_t block, Interval call, double deadline, const Status& status);

 private:
  uint32_t KeyOf(uint64_t block);
  Outcome OutcomeOf(Interval call, const Status& status);

  Record& record_;
  double zero_ = 0;
  std::atomic<double> own_cpu_seconds_ = 0;

  std::mutex mutex_;
  std::unordered_map<uint64_t, uint32_t> keys_;
  std::unordered_map<std::string, uint16_t> messages_;

  std::mutex memory_mutex_;
  std::multimap<uint64_t, std::unique_ptr<std::vector<std::byte>>> idle_memory_;  // By size.
};

}  // namespace rangewell::bench
