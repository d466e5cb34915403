#include "io/epoll_loop.h"

#include <sched.h>
#include <sys/random.h>

#include <ctime>

#include "base/check.h"
#include "io/fork_guard.h"
#include "io/tcp/tcp_listener.h"
#include "io/tcp/tcp_stream.h"
#include "io/unix_stream.h"

namespace rangewell::io {
namespace {

// One event often leads to a chain of posts and timers that are due at once. They run for up to this long
// before the sockets are looked at again.
constexpr Duration kLongestFollowUp = 100us;
// Well within the kernel's shortest time slice, which is 0.7 ms.
constexpr Duration kYieldEvery = 500us;
constexpr Duration kHalfLifeOfRound = 5s;
// A thread that has lately had less than its share gets the processor back early from its first few.
constexpr int kYieldsToMeasure = 4;

// An update that is lost in a race does no harm.
std::atomic<Duration> longest_yield{};
std::atomic<Time> longest_yield_ended = kLongAgo;

}  // namespace

// A callback may own streams and timers, and what it owns may post as it goes.
EpollLoop::~EpollLoop() {
  names_.Stop();
  while (!posted_.empty()) std::exchange(posted_, {});
}

void EpollLoop::Run() {
  while (!stopped_) {
    static const int nap = getenv("RW_NAP") ? atoi(getenv("RW_NAP")) : 0;
    if (nap) {
      thread_local Time last = Now();
      if (const Duration left = last + nap * 1us - Now(); left > 60us) usleep(left / 1us - 50);
      last = Now();
    }
    Sleep();
    const ForkGuard guard;
    poller_.RunReady();
    RunFollowUps();
  }
}

void EpollLoop::Stop() {
  stopped_ = true;
  poller_.Interrupt();
}

void EpollLoop::Sleep() {
  Duration longest = poller_.any_ready() ? 0s : timers_.next() - Now();
  if (longest > 0s) {
    const std::lock_guard lock(mutex_);
    asleep_ = posted_.empty();
    if (!asleep_) longest = 0s;
  }
  poller_.Wait(longest);
  const std::lock_guard lock(mutex_);
  asleep_ = false;
}

void EpollLoop::RunFollowUps() {
  const Time began = Now();
  for (Time now = began; now - began < kLongestFollowUp; now = Now()) {
    const bool timer_due = timers_.next() <= now;
    timers_.RunDue(now);
    if (!RunPosted() && !timer_due && timers_.next() > Now()) return;
  }
}

bool EpollLoop::RunPosted() {
  {
    const std::lock_guard lock(mutex_);
    if (posted_.empty()) return false;
    running_.swap(posted_);
  }
  for (Callback& callback : running_) std::exchange(callback, nullptr)();
  running_.clear();
  return true;
}

void EpollLoop::Post(Callback callback) {
  std::unique_lock lock(mutex_);
  posted_.push_back(std::move(callback));
  if (!std::exchange(asleep_, false)) return;
  lock.unlock();
  poller_.Interrupt();
}

Time EpollLoop::Now() const {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

Duration EpollLoop::Yield() {
  const Time before = Now();
  sched_yield();
  yielded_ = Now();
  if (yielded_ - before > longest_round()) {
    longest_yield = yielded_ - before;
    longest_yield_ended = yielded_;
  }
  return yielded_ - before;
}

void EpollLoop::YieldFirst() {
  if (Now() - yielded_ >= kYieldEvery) Yield();
}

Duration EpollLoop::MeasureRound(Duration enough) {
  Duration longest{};
  for (int i = 0; i < kYieldsToMeasure && longest < enough; ++i) longest = std::max(longest, Yield());
  return longest;
}

Duration EpollLoop::longest_round() const {
  const Time ended = longest_yield_ended;
  return Duration(longest_yield.load().count() >> std::min<int64_t>((Now() - ended) / kHalfLifeOfRound, 63));
}

// From the kernel, because versions and nonces must be unguessable as well as distinct.
uint64_t EpollLoop::Random() {
  if (random_left_ == 0) {
    RW_CHECK(getrandom(random_.data(), sizeof random_, 0) == sizeof random_);
    random_left_ = random_.size();
  }
  return random_[--random_left_];
}

std::unique_ptr<Stream> EpollLoop::Connect(const std::string& address) {
  return std::make_unique<TcpStream>(*this, address);
}

Result<std::unique_ptr<Listener>> EpollLoop::Listen(const std::string& address, std::vector<Loop*> workers,
                                                    AcceptCallback on_accept) {
  return ListenOnTcp(*this, address, std::move(workers), std::move(on_accept));
}

std::unique_ptr<Stream> EpollLoop::ConnectLocally(const std::string& address) {
  return ConnectToUnixSocket(*this, address);
}

Result<std::unique_ptr<Listener>> EpollLoop::ListenLocally(const std::string& address,
                                                           std::vector<Loop*> workers,
                                                           AcceptCallback on_accept) {
  return ListenOnUnixSocket(*this, address, std::move(workers), std::move(on_accept));
}

}  // namespace rangewell::io
