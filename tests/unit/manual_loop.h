#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "io/loop.h"
#include "io/timer_queue.h"

namespace rangewell {

// A loop without a network, whose time moves only when a test says so.
class ManualLoop final : public io::Loop {
 public:
  Time now{1h};
  std::vector<io::Callback> posted;
  int yields = 0;
  bool others_wait = false;
  Duration round{};
  io::KernelCopier* own_copier = nullptr;
  std::function<std::unique_ptr<io::Stream>()> connect;

  void RunFor(Duration duration) {
    const Time end = now + duration;
    for (RunUntilIdle(); timers_.next() <= end; RunUntilIdle()) {
      now = std::max(now, timers_.next());
      timers_.RunDue(now);
    }
    now = std::max(now, end);
  }

  void RunUntilIdle() {
    while (!posted.empty()) {
      for (const io::Callback& callback : std::exchange(posted, {})) callback();
    }
  }

  Time Now() const override { return now; }
  void Post(io::Callback callback) override { posted.push_back(std::move(callback)); }
  void YieldFirst() override { ++yields; }
  bool contended() const override { return others_wait; }
  Duration longest_round() const override { return round; }
  io::KernelCopier* copier() override { return own_copier; }
  uint64_t Random() override { return 0; }
  std::unique_ptr<io::Timer> NewTimer() override { return timers_.NewTimer(); }
  std::unique_ptr<io::Stream> Connect(const std::string&) override { return connect(); }
  Result<std::unique_ptr<io::Listener>> Listen(const std::string&, std::vector<Loop*>,
                                               AcceptCallback) override {
    return Status(Code::kInvalid, "not a network");
  }

 private:
  io::TimerQueue timers_;
};

}  // namespace rangewell
