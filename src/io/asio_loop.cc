#include "io/asio_loop.h"

#include <sys/random.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <ctime>

#include "base/check.h"
#include "io/tcp_listener.h"
#include "io/tcp_stream.h"

namespace rangewell::io {

class AsioLoop::QueuedTimer final : public Timer {
 public:
  explicit QueuedTimer(AsioLoop& loop) : loop_(loop) {}
  ~QueuedTimer() override { Cancel(); }

  void Set(Time when, Callback callback) override {
    Cancel();
    callback_ = std::move(callback);
    key_ = {when, ++loop_.timers_set_};
    loop_.timers_.emplace(key_, this);
    loop_.WakeBy(when);
  }

  void Cancel() override {
    if (!callback_) return;
    loop_.timers_.erase(key_);
    callback_ = nullptr;
  }

  bool pending() const override { return callback_ != nullptr; }

  void Fire() {
    loop_.timers_.erase(key_);
    std::exchange(callback_, nullptr)();
  }

 private:
  AsioLoop& loop_;
  TimerKey key_;
  Callback callback_;
};

void AsioLoop::Run() {
  auto keep_running = boost::asio::make_work_guard(context_);
  context_.run();
}

Time AsioLoop::Now() const {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

void AsioLoop::Post(Callback callback) { boost::asio::post(context_, std::move(callback)); }

// From the kernel, because versions and nonces must be unguessable as well as distinct.
uint64_t AsioLoop::Random() {
  if (random_left_ == 0) {
    RW_CHECK(getrandom(random_.data(), sizeof random_, 0) == sizeof random_);
    random_left_ = random_.size();
  }
  return random_[--random_left_];
}

std::unique_ptr<Timer> AsioLoop::NewTimer() { return std::make_unique<QueuedTimer>(*this); }

void AsioLoop::WakeBy(Time when) {
  if (run_posted_ || when >= alarm_time_) return;
  Duration wait = when - Now();
  if (wait <= Duration::zero()) {
    run_posted_ = true;
    Post([this] { RunDueTimers(); });
    return;
  }
  alarm_time_ = when;
  alarm_.expires_after(wait);
  alarm_.async_wait([this](boost::system::error_code cancelled) {
    if (cancelled) return;
    alarm_time_ = kNever;
    RunDueTimers();
  });
}

void AsioLoop::RunDueTimers() {
  run_posted_ = true;  // Timers set meanwhile are seen to below.
  // A timer set by one of these callbacks waits for the next turn, or it could starve the sockets.
  const uint64_t newest = timers_set_;
  const Time now = Now();
  while (!timers_.empty()) {
    auto [key, timer] = *timers_.begin();
    if (key.first > now || key.second > newest) break;
    timer->Fire();
  }
  run_posted_ = false;
  if (!timers_.empty()) WakeBy(timers_.begin()->first.first);
}

std::unique_ptr<Stream> AsioLoop::Connect(const std::string& address) {
  return std::make_unique<TcpStream>(context_, address);
}

Result<std::unique_ptr<Listener>> AsioLoop::Listen(const std::string& address, std::vector<Loop*> workers,
                                                   AcceptCallback on_accept) {
  return ListenOnTcp(*this, address, std::move(workers), std::move(on_accept));
}

}  // namespace rangewell::io
