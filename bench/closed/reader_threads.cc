#include "closed/reader_threads.h"

#include <utility>

namespace rangewell::bench {

ReaderThreads::ReaderThreads(int readers) : workers_(readers) {}

void ReaderThreads::Run(int reader, std::function<void()> job) {
  Worker& worker = workers_[reader];
  const std::lock_guard lock(worker.mutex);
  worker.job = std::move(job);
  worker.wake.notify_one();
}

void ReaderThreads::Worker::Serve(const std::stop_token& stop) {
  while (true) {
    std::unique_lock lock(mutex);
    if (!wake.wait(lock, stop, [this] { return job != nullptr; })) return;
    const auto next = std::exchange(job, nullptr);
    lock.unlock();
    next();
  }
}

}  // namespace rangewell::bench
