#include "storage/disk/drive.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>
#include <utility>

#include "base/limits.h"

namespace rangewell::storage {
namespace {

// The windows of reads come from here while it lasts. The kernel pins a huge page in one step and gives the
// device one piece, where the heap's pages take one each. See journal/disk-speed.md.
class HugeBuffers {
 public:
  static constexpr size_t kLeastBytes = 64 * kKiB;
  static constexpr size_t kMostBytes = 640 * kKiB;

  // It is never destroyed, since a stalled drive may keep a buffer until the process ends.
  static HugeBuffers& Get() {
    static auto* const buffers = new HugeBuffers();
    return *buffers;
  }

  std::byte* Take() {
    std::lock_guard lock(mutex_);
    if (free_.empty())
      return used_ + kMostBytes <= kBytes ? memory_ + std::exchange(used_, used_ + kMostBytes) : nullptr;
    std::byte* buffer = free_.back();
    free_.pop_back();
    return buffer;
  }

  // False if it is not from here.
  bool Return(std::byte* buffer) {
    if (reinterpret_cast<uintptr_t>(buffer) - reinterpret_cast<uintptr_t>(memory_) >= kBytes) return false;
    std::lock_guard lock(mutex_);
    free_.push_back(buffer);
    return true;
  }

  size_t ResidentBytes() {
    if (std::lock_guard lock(mutex_); used_ == 0) return 0;
    const auto page = static_cast<size_t>(getpagesize());
    std::vector<unsigned char> pages(kBytes / page);
    if (mincore(memory_, kBytes, pages.data()) != 0) return 0;
    return page *
           static_cast<size_t>(std::ranges::count_if(pages, [](unsigned each) { return (each & 1U) != 0; }));
  }

 private:
  static constexpr size_t kBytes = 128 * kMiB;  // Only what has been needed at once is ever touched.

  HugeBuffers() : memory_(static_cast<std::byte*>(std::aligned_alloc(2 * kMiB, kBytes))) {
    RW_CHECK(memory_ != nullptr);
    madvise(memory_, kBytes, MADV_HUGEPAGE);
  }

  std::byte* const memory_;
  std::mutex mutex_;  // Guards the next two.
  size_t used_ = 0;
  std::vector<std::byte*> free_;
};

}  // namespace

BlockBuffer::BlockBuffer(size_t blocks) : size_(blocks * kBlockBytes) {
  if (size_ >= HugeBuffers::kLeastBytes && size_ <= HugeBuffers::kMostBytes)
    data_.reset(HugeBuffers::Get().Take());
  if (!data_) data_.reset(static_cast<std::byte*>(std::aligned_alloc(kBlockBytes, size_)));
  RW_CHECK(data_ != nullptr);
}

size_t BlockBuffer::PooledBytes() { return HugeBuffers::Get().ResidentBytes(); }

void BlockBuffer::Free::operator()(std::byte* data) const {
  if (!HugeBuffers::Get().Return(data)) std::free(data);
}

}  // namespace rangewell::storage
