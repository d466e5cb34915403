#include "device/copy_queue.h"

#include <pthread.h>

namespace rangewell::device {

CopyQueue::CopyQueue(io::Loop& loop, std::vector<std::unique_ptr<Stream>> streams) : loop_(loop) {
  for (std::unique_ptr<Stream>& stream : streams) {
    threads_.emplace_back(
        [this, own = std::move(stream)](const std::stop_token& stop) { Serve(*own, stop); });
  }
}

void CopyQueue::Submit(Copy copy, Time deadline, std::function<void(Status)> done) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back({std::move(copy), deadline, std::move(done)});
  }
  submitted_.notify_one();
}

void CopyQueue::Serve(Stream& stream, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "rw-copy");
  for (;;) {
    std::unique_lock lock(mutex_);
    if (!submitted_.wait(lock, stop, [this] { return !jobs_.empty(); })) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    Status status = loop_.Now() < job.deadline
                        ? job.copy(stream)
                        : Status(Code::kTimeout, "the transfer did not finish in time");
    loop_.Post([done = std::move(job.done), status = std::move(status)] { done(status); });
  }
}

}  // namespace rangewell::device
