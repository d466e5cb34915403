// A request to stop a call comes on a thread of the program's, at any moment, and runs the call's `done`
// there. Both use the client, so it must not close under them.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

namespace rangewell::client {

// Safe to use from any thread. Requests share the ownership of it, since they may come after the client.
class StopGate {
 public:
  // Runs `request`, unless this is closed.
  template <typename Request>
  void Admit(Request request) {
    std::unique_lock lock(mutex_);
    if (closed_) return;
    const absl::Cleanup leave = [&, place = inside_.insert(std::this_thread::get_id())] {
      lock.lock();
      inside_.erase(place);
      left_.notify_all();
    };
    lock.unlock();
    request();
  }

  // Waits for other threads' requests. This thread is inside one if a `done` has called exit().
  void Close() {
    std::unique_lock lock(mutex_);
    closed_ = true;
    left_.wait(lock, [this] { return inside_.size() == inside_.count(std::this_thread::get_id()); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable left_;
  std::multiset<std::thread::id> inside_;
  bool closed_ = false;
};

}  // namespace rangewell::client
