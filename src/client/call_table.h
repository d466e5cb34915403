// A client's calls in flight. It admits them, and ends each at its deadline from a loop that does nothing
// else.
#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "client/call.h"

namespace rangewell::client {

// Safe to use from any thread. The timer needs its lock, so nothing that can sleep or wake a thread is done
// while that is held.
class CallTable {
 public:
  // Puts give way to reads, so they have a queue of their own.
  enum class Queue { kNone, kReads, kPuts };

  explicit CallTable(io::Loop& timer_loop) : loop_(timer_loop), timer_(timer_loop.NewTimer()) {}

  // False if `queue` refuses the call, which is then left as it was. Its operation is to run on `loop`.
  bool Add(const std::shared_ptr<Call>& call, Time deadline, io::Loop* loop, Queue queue = Queue::kNone,
           Duration timeout = {});
  // Ends a call that has no operation, at once. Its `done` does not run inside this.
  void Reject(const std::shared_ptr<Call>& call) { Add(call, kLongAgo, nullptr); }

  // For shutting down, with the loops stopped.
  void EndAll() { EndDue(kNever); }

 private:
  friend class Call;
  void Remove(const Call& call);
  void OnTimer();
  void EndDue(Time now);

  io::Loop& loop_;
  const std::unique_ptr<io::Timer> timer_;

  std::mutex mutex_;
  absl::btree_map<std::pair<Time, uint64_t>, std::shared_ptr<Call>> calls_;
  uint64_t added_ = 0;
  // The timer stays set when the call that it was set for ends. So later calls with the same timeout need not
  // wake its thread.
  Time wake_at_ = kNever;
  Admission reads_;
  Admission puts_;
};

}  // namespace rangewell::client
