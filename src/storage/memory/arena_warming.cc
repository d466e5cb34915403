// How an Arena gets its memory before any write waits for it. See journal/a-new-nodes-memory.md.
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/limits.h"
#include "storage/memory/arena.h"

namespace rangewell::storage {

// It goes in the order in which Allocate takes unused slabs, and is faster than a link.
bool Arena::WarmSome() {
  constexpr size_t kStepBytes = 16 * kMiB;
  io::Descriptor replaced;  // Closing it frees memory, so it waits until the lock is released.
  std::unique_lock lock(mutex_);
  if (resized_ || warmed_bytes_ == page_count() << page_shift_) return false;
  const size_t index = warmed_bytes_ / slab_bytes();
  // Each slab takes a descriptor, and connections need those more than an unused slab does.
  if (std::cmp_greater_equal(index, sysconf(_SC_OPEN_MAX) / 4)) return false;
  const Buffer rest = BytesOf(index).subspan(warmed_bytes_ % slab_bytes());
  const Buffer step = rest.first(std::min(rest.size(), kStepBytes));
  warmed_bytes_ += step.size();
  Slab& slab = slabs_[index];
  if (slab.serial == 0 && !slab.descriptor) Renew(index);
  // A lent slab's memory is the heap's to spend, and private memory that is not in use would pass for that.
  if (slab.lent || slab.frozen || !slab.descriptor) return true;
  for (size_t at = warmed_bytes_ - step.size(); at < warmed_bytes_; at += io::kHugePageBytes)
    filled_[at / io::kHugePageBytes] = true;

  lock.unlock();
  const bool supplied = io::Populate(step);
  lock.lock();
  if (slab.lent) replaced = Renew(index);
  if (slab.size == 0) io::PlacePrivateMemory(step);
  return supplied;
}

}  // namespace rangewell::storage
