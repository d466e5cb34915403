// Shares one loop's time among tenants, however many connections each has.
//
// A loop serves every ready connection before it looks at its timers. Without this, a tenant with thousands
// of busy connections would delay the other tenants' calls, and the server's own heartbeats, by seconds.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "io/loop.h"

namespace rangewell::wire {

class FairQueue {
 public:
  // How long one tenant's work may run before the loop gets to everything else. A round gives the
  // tenants, on top of that, as long as everything else has just taken.
  static constexpr Duration kSlice = 1ms;

  explicit FairQueue(io::Loop& loop, Duration slice = kSlice)
      : loop_(loop), slice_(slice), next_round_(loop.NewTimer()) {}

  Duration slice() const { return slice_; }

  // Runs `work` inside this call if the tenant has time left, and otherwise in a later round, in order. A
  // tenant that is alone is therefore never held back while the loop has nothing else to do. What a step of
  // the work passes here, such as its next step, always waits.
  void Run(uint64_t tenant, io::Callback work);
  // The first half of that. False if the work would have to wait, and has not been taken.
  bool RunNow(uint64_t tenant, const io::Callback& work);

 private:
  struct Tenant {
    Duration used{};
    std::deque<io::Callback> waiting;
  };

  void RunTimed(Tenant& tenant, const io::Callback& work);
  void StartRound();

  io::Loop& loop_;
  const Duration slice_;
  bool working_ = false;
  bool round_wanted_ = false;
  std::map<uint64_t, Tenant> tenants_;  // Those that have worked since the last round began.
  std::unique_ptr<io::Timer> next_round_;
  // When the next round was asked for, put off by all that tenants have run since.
  Time others_began_;
  Duration others_before_{};  // What all else took before the last round.
};

}  // namespace rangewell::wire
