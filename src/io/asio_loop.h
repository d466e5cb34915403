#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <utility>  // Boost's headers use std::exchange without including this.

#include "io/loop.h"

namespace rangewell::io {

class AsioLoop final : public Loop {
 public:
  void Run();
  void Stop() { context_.stop(); }
  boost::asio::io_context& context() { return context_; }

  Time Now() const override;
  void Post(Callback callback) override;
  uint64_t Random() override;
  std::unique_ptr<Timer> NewTimer() override;
  std::unique_ptr<Stream> Connect(const std::string& address) override;
  Result<std::unique_ptr<Listener>> Listen(const std::string& address, std::vector<Loop*> workers,
                                           AcceptCallback on_accept) override;

 private:
  // Every read sets timers that almost never fire. They share one alarm, which is moved only when it must
  // ring earlier, so that setting and cancelling a timer makes no system call.
  class QueuedTimer;
  using TimerKey = std::pair<Time, uint64_t>;  // The second orders timers set for the same time.
  void WakeBy(Time when);
  void RunDueTimers();

  absl::btree_map<TimerKey, QueuedTimer*> timers_;  // Outlives the context, whose handlers may own timers.
  uint64_t timers_set_ = 0;
  Time alarm_time_ = kNever;
  bool run_posted_ = false;

  std::array<uint64_t, 32> random_{};
  size_t random_left_ = 0;

  boost::asio::io_context context_{1};
  boost::asio::steady_timer alarm_{context_};
};

}  // namespace rangewell::io
