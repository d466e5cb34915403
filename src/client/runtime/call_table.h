// A client's calls in flight. It ends each at its deadline, from a loop that does nothing else.
#pragma once

#include <mutex>

#include "client/runtime/call.h"
#include "io/loop.h"

namespace rangewell::client {

// Safe to use from any thread. The timer needs its lock, and would wait for a holder that had lost its
// processor. So nothing that can sleep, allocate or wake a thread is done while that is held.
class CallTable {
 public:
  // `workers` are the loops that use the callers' memory.
  CallTable(io::Loop& timer_loop, std::vector<io::Loop*> workers)
      : loop_(timer_loop),
        timer_(timer_loop.NewTimer()),
        workers_(std::move(workers)),
        held_timer_(timer_loop.NewTimer()) {}

  void Add(const std::shared_ptr<Call>& call);
  // Ends a call that has no operation, at once. Its `done` does not run inside this.
  void Reject(const std::shared_ptr<Call>& call);

  // For shutting down, with the loops stopped. A call that another thread adds afterwards ends at once.
  void EndAll() { EndDue(kNever); }

 private:
  friend class Call;
  struct SoonerFirst {
    bool operator()(const Call& a, const Call& b) const { return a.deadline() < b.deadline(); }
  };
  using Hook = boost::intrusive::member_hook<Call, boost::intrusive::set_member_hook<>, &Call::hook_>;

  // Returns the reference that kept the call.
  std::shared_ptr<Call> Remove(Call& call);
  std::shared_ptr<Call> TakeDue(Time now);
  void OnTimer();
  void EndDue(Time now);
  void LookAtHeld();

  io::Loop& loop_;
  const std::unique_ptr<io::Timer> timer_;

  // Calls that are past their deadlines, and wait for a use to end. Only the timer's loop has these.
  const std::vector<io::Loop*> workers_;
  std::vector<std::shared_ptr<Call>> held_;
  const std::unique_ptr<io::Timer> held_timer_;

  std::mutex mutex_;
  boost::intrusive::multiset<Call, Hook, boost::intrusive::compare<SoonerFirst>> calls_;
  // The timer stays set when the call that it was set for ends. So later calls with the same timeout need not
  // wake its thread.
  Time wake_at_ = kNever;
  bool ended_ = false;
};

}  // namespace rangewell::client
