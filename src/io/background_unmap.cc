#include "io/background_unmap.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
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
Backlog* backlog = nullptr;

[[gnu::constructor(101)]] void Install() {
  backlog = new Backlog;
  pthread_atfork(nullptr, nullptr, [] { backlog = new Backlog(backlog); });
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
  std::unique_lock lock(backlog->mutex);
  while (!backlog->ranges.empty()) {
    MappedRange range = std::move(backlog->ranges.front());
    backlog->ranges.pop_front();
    lock.unlock();
    Unmap(std::move(range));
    lock.lock();
  }
  backlog->has_thread = false;
}

}  // namespace

void UnmapInBackground(MappedRange range) {
  const std::lock_guard lock(backlog->mutex);
  try {
    if (!backlog->has_thread) std::thread(Work).detach();
  } catch (const std::system_error&) {
    return;  // With no thread to be had, `range` is unmapped here.
  }
  backlog->has_thread = true;
  backlog->ranges.push_back(std::move(range));
}

}  // namespace rangewell::io
