#include "io/memory/background_unmap.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

namespace rangewell::io {
namespace {

// While the kernel removes pages from a process, its other threads cannot map memory, and may wait to take a
// page fault. So the pages are removed in short steps, which leaves munmap nothing to do under that lock.
constexpr size_t kBytesPerStep = kHugePageBytes;

struct Backlog {
  explicit Backlog(const Backlog* parents = nullptr) : inherited(parents) {}

  const Backlog* inherited;  // Kept only so that a leak checker still finds it.
  std::mutex mutex;
  std::deque<MappedRange> ranges;
  bool has_thread = false;
};

// It is never destroyed, since its thread may outlast main. A forked child has neither the thread nor the
// mappings, and starts afresh.
std::atomic<Backlog*> backlog = nullptr;

[[gnu::constructor(101)]] void Install() {
  backlog = new Backlog;
  pthread_atfork(nullptr, nullptr, [] { backlog = new Backlog(backlog.load()); });
}

void Unmap(const MappedRange range) {  // NOLINT(performance-unnecessary-value-param): it is unmapped here.
  for (Buffer left = range.bytes(); !left.empty();) {
    const size_t step = std::min(left.size(), kBytesPerStep);
    madvise(left.data(), step, MADV_DONTNEED);
    left = left.subspan(step);
  }
}

void Work() {
  pthread_setname_np(pthread_self(), "rw-unmap");
  Backlog& mine = *backlog;
  std::unique_lock lock(mine.mutex);
  while (!mine.ranges.empty()) {
    MappedRange range = std::move(mine.ranges.front());
    mine.ranges.pop_front();
    lock.unlock();
    Unmap(std::move(range));
    lock.lock();
  }
  mine.has_thread = false;
}

}  // namespace

void UnmapInBackground(MappedRange range) {
  Backlog& mine = *backlog;
  const std::lock_guard lock(mine.mutex);
  try {
    if (!mine.has_thread) std::thread(Work).detach();
  } catch (const std::system_error&) {
    return;  // With no thread to be had, `range` is unmapped here.
  }
  mine.has_thread = true;
  mine.ranges.push_back(std::move(range));
}

}  // namespace rangewell::io
