// How a Store's allowance grows at the arena's expense. A replica takes about 1 KB outside the arena whatever
// its size, so small ones use the allowance up while most pages are free. See journal/small-objects.md.
#include <malloc.h>
#include <unistd.h>

#include <fstream>

#include "node/store.h"

namespace rangewell::node {
namespace {

// What a replica with a long key takes. Large attributes earn no loan, since the pages would be others' loss.
constexpr size_t kMaxOverheadPerSmallReplica = 2 * kKiB;
// Trimming the heap holds up the threads that allocate, so it gets only this share of the time.
constexpr int kTrimmingOneIn = 500;
constexpr Duration kMinBetweenTrims = 2s;

// A loan is taken before it is needed, so that repairs never find the allowance full meanwhile.
size_t WithMargin(size_t overhead) { return overhead + overhead / 16; }

}  // namespace

size_t TrimHeap() {
  malloc_trim(0);
  size_t mapped = 0, resident = 0, shared = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> shared;
  return (resident - shared) * static_cast<size_t>(getpagesize());
}

size_t Store::BorrowableBytes() const {
  if (overhead_ > MaxOverhead(capacity()) / 2 + replicas_.size() * kMaxOverheadPerSmallReplica) return 0;
  return arena_->LendableBytes(relays_.reserve());
}

void Store::Borrow() {
  io::Descriptor memory;  // Closing it frees a slab, so it waits until the lock is released.
  std::lock_guard lock(mutex_);
  if (WithMargin(overhead_) < max_overhead_ || BorrowableBytes() == 0) return;
  memory = arena_->LendSlab();
  max_overhead_ = MaxOverhead(capacity()) + arena_->lent_bytes();
}

// A few survivors can keep much of the heap resident, so only a measurement shows what may be given back.
void Store::Repay() {
  if (arena_->lent_bytes() == 0) return;
  const auto can_spare_a_slab = [&](size_t heap) {
    const size_t wanted =
        WithMargin(WithMargin(overhead_ + lingering_overhead_));  // Or it would borrow again.
    return arena_->lent_bytes() > 0 && std::max(heap, wanted) + arena_->slab_bytes() < max_overhead_;
  };
  std::unique_lock lock(mutex_);
  const Time began = hooks_.now();
  if (began < next_trim_ || !can_spare_a_slab(0)) return;
  next_trim_ = kNever;
  lock.unlock();
  const size_t resident = hooks_.trim_heap();
  const size_t heap = resident - std::min(resident, arena_->PrivateBytes());
  lock.lock();
  next_trim_ = began + std::max<Duration>(kMinBetweenTrims, (hooks_.now() - began) * kTrimmingOneIn);
  while (can_spare_a_slab(heap)) {
    arena_->ReclaimSlab();
    max_overhead_ -= arena_->slab_bytes();
  }
}

}  // namespace rangewell::node
