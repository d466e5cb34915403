// One thread owns the ring, so that no thread which serves readers ever enters the file system.
#include <liburing.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>
#include <list>
#include <mutex>
#include <thread>

#include "storage/disk/file_drive.h"

namespace rangewell::storage {
namespace {

constexpr unsigned kMaxInFlight = 255;  // One more entry of the ring waits for new batches.

class UringDrive final : public Drive {
 public:
  UringDrive(DriveFile file, std::unique_ptr<io_uring> ring)
      : file_(std::move(file)), ring_(std::move(ring)), thread_([this] { Run(); }) {}

  ~UringDrive() override {
    Stop();
    thread_.join();
    io_uring_queue_exit(ring_.get());
  }

  void Stop() override {
    {
      std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    eventfd_write(news_.number(), 1);
    std::lock_guard last_callback_has_ended(callback_mutex_);
  }

  std::string name() const override { return file_.path; }
  uint64_t size() const override { return file_.size; }

  void Submit(std::vector<Transfer> transfers, Done done) override {
    std::list<Batch> one(1);
    Batch& batch = one.front();
    batch.done = std::move(done);
    batch.place = one.begin();
    for (const Transfer& transfer : transfers)
      batch.operations.push_back({&batch, transfer, {transfer.bytes.data(), transfer.bytes.size()}});
    std::unique_lock lock(mutex_);
    submitted_.splice(submitted_.end(), one);
    const bool wake = std::exchange(asleep_, false);
    lock.unlock();
    if (wake) eventfd_write(news_.number(), 1);
  }

 private:
  struct Batch;
  struct Operation {
    Batch* batch;
    Transfer transfer;
    iovec buffer;
  };
  struct Batch {
    std::vector<Operation> operations;
    Done done;
    std::list<Batch>::iterator place;
    size_t begun = 0;
    size_t ended = 0;
    int error = 0;
  };

  void Run() {
    pthread_setname_np(pthread_self(), "disk");
    AwaitNews();
    while (true) {
      std::unique_lock lock(mutex_);
      const bool stopping = stopping_;
      waiting_.splice(waiting_.end(), submitted_);
      lock.unlock();
      if (stopping && in_flight_ == 0) return;
      if (!stopping) Begin();

      lock.lock();
      const bool sleep = asleep_ = stopping || (submitted_.empty() && finished_.empty());
      lock.unlock();
      io_uring_submit_and_wait(ring_.get(), sleep ? 1 : 0);
      for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(ring_.get(), &entry) == 0;) {
        End(static_cast<Operation*>(io_uring_cqe_get_data(entry)), entry->res);
        io_uring_cqe_seen(ring_.get(), entry);
      }
      // One at a time, since a callback may be long, and the device should not run dry meanwhile.
      std::lock_guard calling(callback_mutex_);
      if (!stopping_ && !finished_.empty()) {
        finished_.front().done(finished_.front().error);
        finished_.pop_front();
      }
    }
  }

  void AwaitNews() {
    io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
    io_uring_prep_poll_add(entry, news_.number(), POLLIN);
    io_uring_sqe_set_data(entry, nullptr);
  }

  void Begin() {
    while (!waiting_.empty()) {
      Batch& batch = waiting_.front();
      for (; batch.begun < batch.operations.size(); ++batch.begun, ++in_flight_) {
        if (in_flight_ == kMaxInFlight) return;
        Operation& operation = batch.operations[batch.begun];
        io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
        const Transfer& transfer = operation.transfer;
        if (transfer.direction == Transfer::kFlush) {
          io_uring_prep_fsync(entry, file_.descriptor.number(), IORING_FSYNC_DATASYNC);
        } else {
          io_uring_prep_rw(transfer.direction == Transfer::kRead ? IORING_OP_READV : IORING_OP_WRITEV, entry,
                           file_.descriptor.number(), &operation.buffer, 1, transfer.offset);
        }
        io_uring_sqe_set_data(entry, &operation);
      }
      std::list<Batch>& next = batch.operations.empty() ? finished_ : running_;
      next.splice(next.end(), waiting_, batch.place);
    }
  }

  void End(Operation* operation, int result) {
    if (operation == nullptr) {
      eventfd_t count = 0;
      eventfd_read(news_.number(), &count);
      return AwaitNews();
    }
    --in_flight_;
    Batch& batch = *operation->batch;
    if (static_cast<size_t>(result) != operation->buffer.iov_len)
      batch.error = result < 0 ? -result : kCutShort;
    if (++batch.ended == batch.operations.size()) finished_.splice(finished_.end(), running_, batch.place);
  }

  const DriveFile file_;
  const std::unique_ptr<io_uring> ring_;
  const io::Descriptor news_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};

  std::mutex callback_mutex_;  // Held while one runs.
  std::mutex mutex_;           // Guards the next three.
  std::list<Batch> submitted_;
  bool asleep_ = false;
  std::atomic<bool> stopping_ = false;  // It may be read without it.

  // These are the thread's own.
  std::list<Batch> waiting_;  // For room in the ring.
  std::list<Batch> running_;
  std::list<Batch> finished_;
  unsigned in_flight_ = 0;

  std::thread thread_;
};

}  // namespace

std::unique_ptr<Drive> UringDriveOn(DriveFile& file) {
  auto ring = std::make_unique<io_uring>();
  if (io_uring_queue_init(kMaxInFlight + 1, ring.get(), 0) != 0) return nullptr;
  return std::make_unique<UringDrive>(std::move(file), std::move(ring));
}

}  // namespace rangewell::storage
