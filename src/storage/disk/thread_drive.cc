// Each thread makes one blocking transfer at a time, and one more runs the callbacks.
#include <sys/syscall.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "storage/disk/file_drive.h"

namespace rangewell::storage {
namespace {

constexpr int kThreads = 32;

// A thread that waits for a stalled drive outlives a kill, and would keep the node's port. Before Linux 5.9
// it does.
void KeepOnlyDescriptor(int number) {
  if (syscall(SYS_close_range, number + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0)
    syscall(SYS_close_range, STDERR_FILENO + 1, number - 1, 0);
}

class ThreadDrive final : public Drive {
 public:
  explicit ThreadDrive(DriveFile file) : file_(std::move(file)) {
    for (int i = 0; i < kThreads; ++i) threads_.emplace_back([this] { MakeTransfers(); });
    threads_.emplace_back([this] { RunCallbacks(); });
  }

  ~ThreadDrive() override {
    Stop();
    for (std::thread& thread : threads_) thread.join();
  }

  void Stop() override {
    {
      std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    news_.notify_all();
    has_ended_.notify_one();
    std::lock_guard last_callback_has_ended(callback_mutex_);
  }

  std::string name() const override { return file_.path; }
  uint64_t size() const override { return file_.size; }

  void Submit(std::vector<Transfer> transfers, Done done) override {
    const auto batch = std::make_shared<Batch>(Batch{std::move(done), transfers.size()});
    {
      std::lock_guard lock(mutex_);
      for (const Transfer& transfer : transfers) queue_.emplace_back(transfer, batch);
      if (transfers.empty()) End(batch);
    }
    for (size_t i = 0; i < std::min<size_t>(transfers.size(), kThreads); ++i) news_.notify_one();
  }

 private:
  struct Batch {
    Done done;
    size_t left = 0;  // Guarded by `mutex_`, as is the next.
    int error = 0;
  };

  void MakeTransfers() {
    pthread_setname_np(pthread_self(), "disk");
    KeepOnlyDescriptor(file_.descriptor.number());
    std::unique_lock lock(mutex_);
    while (true) {
      news_.wait(lock, [&] { return stopping_ || !queue_.empty(); });
      if (stopping_) return;
      const auto [transfer, batch] = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      const int error = Make(transfer);
      lock.lock();
      if (error != 0) batch->error = error;
      if (--batch->left == 0) End(batch);
    }
  }

  // With `mutex_` held. Also after a stop, since `done` may own descriptors.
  void End(const std::shared_ptr<Batch>& batch) {
    ended_.push_back(batch);
    has_ended_.notify_one();
  }

  void RunCallbacks() {
    pthread_setname_np(pthread_self(), "disk-done");
    std::unique_lock lock(mutex_);
    while (true) {
      has_ended_.wait(lock, [&] { return stopping_ || !ended_.empty(); });
      if (stopping_) return;
      const std::shared_ptr<Batch> batch = std::move(ended_.front());
      ended_.pop_front();
      lock.unlock();
      {
        std::lock_guard one_at_a_time(callback_mutex_);
        if (!stopping_) std::exchange(batch->done, nullptr)(batch->error);
      }
      lock.lock();
    }
  }

  int Make(const Transfer& transfer) const {
    const int number = file_.descriptor.number();
    if (transfer.direction == Transfer::kFlush) return fdatasync(number) == 0 ? 0 : errno;
    const auto offset = static_cast<off_t>(transfer.offset);
    const ssize_t moved = transfer.direction == Transfer::kRead
                              ? pread(number, transfer.bytes.data(), transfer.bytes.size(), offset)
                              : pwrite(number, transfer.bytes.data(), transfer.bytes.size(), offset);
    return moved == std::ssize(transfer.bytes) ? 0 : moved < 0 ? errno : kCutShort;
  }

  const DriveFile file_;
  std::mutex callback_mutex_;
  std::mutex mutex_;  // Guards the next three.
  std::deque<std::pair<Transfer, std::shared_ptr<Batch>>> queue_;
  std::deque<std::shared_ptr<Batch>> ended_;
  std::atomic<bool> stopping_ = false;  // It may be read without it.
  std::condition_variable news_;
  std::condition_variable has_ended_;
  std::vector<std::thread> threads_;
};

}  // namespace

std::unique_ptr<Drive> ThreadDriveOn(DriveFile file) {
  return std::make_unique<ThreadDrive>(std::move(file));
}

}  // namespace rangewell::storage
