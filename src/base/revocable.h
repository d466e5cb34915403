// Permission for another thread to use some memory, which the memory's owner can take back at any moment.
#pragma once

#include <atomic>
#include <mutex>

namespace rangewell {

class Revocable {
 public:
  // The memory may be used for as long as the result holds its lock, which should be briefly. It holds none
  // once the permission has been revoked.
  std::unique_lock<std::mutex> Use() {
    if (revoked_) return {};
    std::unique_lock lock(mutex_);
    if (revoked_) lock.unlock();
    return lock;
  }

  // Waits for the use that is under way, if there is one.
  void Revoke() {
    revoked_ = true;
    const std::lock_guard lock(mutex_);
  }

 private:
  std::mutex mutex_;
  std::atomic<bool> revoked_ = false;
};

}  // namespace rangewell
