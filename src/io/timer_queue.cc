#include "io/timer_queue.h"

#include "base/recycling.h"

namespace rangewell::io {

class TimerQueue::QueuedTimer final : public Timer, public Recycled {
 public:
  explicit QueuedTimer(TimerQueue& queue) : queue_(queue) {}
  ~QueuedTimer() override { QueuedTimer::Cancel(); }

  void Set(Time when, Callback callback) override {
    Cancel();
    callback_ = std::move(callback);
    key_ = {when, ++queue_.timers_set_};
    queue_.timers_.emplace(key_, this);
  }

  void Cancel() override {
    if (!callback_) return;
    queue_.timers_.erase(key_);
    callback_ = nullptr;
  }

  bool pending() const override { return callback_ != nullptr; }

  void Fire() {
    queue_.timers_.erase(key_);
    std::exchange(callback_, nullptr)();
  }

 private:
  TimerQueue& queue_;
  Key key_;
  Callback callback_;
};

std::unique_ptr<Timer> TimerQueue::NewTimer() { return std::make_unique<QueuedTimer>(*this); }

void TimerQueue::RunDue(Time now) {
  const uint64_t newest = timers_set_;
  while (!timers_.empty()) {
    auto [key, timer] = *timers_.begin();
    if (key.first > now || key.second > newest) break;
    timer->Fire();
  }
}

}  // namespace rangewell::io
