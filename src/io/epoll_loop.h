#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <set>

#include "io/loop.h"
#include "io/memory/kernel_copier.h"
#include "io/poller.h"
#include "io/tcp/name_resolver.h"
#include "io/timer_queue.h"

namespace rangewell::io {

// The real Loop.
class EpollLoop final : public Loop {
 public:
  ~EpollLoop() override;

  void Run();
  void Stop();  // From any thread, and for good.
  Poller& poller() { return poller_; }
  NameResolver& names() { return names_; }
  // Those that ConnectLocally reached, but whose host names turned out to be other hosts'.
  std::set<std::string>& distant_addresses() { return distant_addresses_; }
  // Nearly every ConnectLocally finds nobody, and leaves its socket here for the next.
  Descriptor& unconnected_socket() { return unconnected_socket_; }
  // For the endpoints of names that have several.
  std::map<std::string, Time>& last_connected() { return last_connected_; }

  Time Now() const override;
  Duration UnixTime() const override { return std::chrono::system_clock::now().time_since_epoch(); }
  void Post(Callback callback) override;
  void YieldFirst() override;
  bool contended() const override;
  Duration longest_round() const override;
  Duration MeasureRound(Duration enough) override;
  KernelCopier* copier() override { return KernelCopier::kSupported ? &copier_ : nullptr; }
  uint64_t Random() override;
  std::unique_ptr<Timer> NewTimer() override { return timers_.NewTimer(); }
  std::unique_ptr<Stream> Connect(const std::string& address) override;
  Result<std::unique_ptr<Listener>> Listen(const std::string& address, std::vector<Loop*> workers,
                                           AcceptCallback on_accept) override;
  std::unique_ptr<Stream> ConnectLocally(const std::string& address) override;
  Result<std::unique_ptr<Listener>> ListenLocally(const std::string& address, std::vector<Loop*> workers,
                                                  AcceptCallback on_accept) override;

 private:
  void Sleep();
  Duration Yield();
  bool RunPosted();
  void RunFollowUps();

  Poller poller_;
  TimerQueue timers_;
  KernelCopier copier_;
  NameResolver names_{*this};
  std::set<std::string> distant_addresses_;
  Descriptor unconnected_socket_;
  std::map<std::string, Time> last_connected_;
  std::atomic<bool> stopped_ = false;

  std::mutex mutex_;
  std::vector<Callback> posted_;
  bool asleep_ = false;            // Or about to be, so that a Post must interrupt the poller.
  std::vector<Callback> running_;  // Kept for its capacity.

  std::array<uint64_t, 32> random_{};
  Time yielded_ = kLongAgo;
  Duration last_yield_{};
  size_t random_left_ = 0;
};

}  // namespace rangewell::io
