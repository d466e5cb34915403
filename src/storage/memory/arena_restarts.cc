// How an Arena takes over the slabs of the process before it. Their seals let nobody write them again, which
// keeps them sound for clients that still have them mapped. So they are served as they are, *frozen*, and are
// meanwhile copied to new memory, one at a time.
#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/parts.h"
#include "storage/memory/arena.h"

namespace rangewell::storage {
namespace {

// `from` and `to` begin on huge pages.
void CopyUsedBytes(ConstBuffer from, Buffer to, std::span<const Extent> used) {
  size_t huge_pages_end = 0;
  for (const Extent& extent : used) {
    for (size_t at = extent.offset, end = 0; at < extent.end(); at = end) {
      const size_t huge_page = at / io::kHugePageBytes * io::kHugePageBytes;
      end = std::min(extent.end(), huge_page + io::kHugePageBytes);
      if (huge_page >= huge_pages_end && huge_page + io::kHugePageBytes <= to.size()) {
        to[at] = from[at];
        io::UseHugePages(to.subspan(huge_page, io::kHugePageBytes));
        huge_pages_end = huge_page + io::kHugePageBytes;
      }
      std::memcpy(&to[at], &from[at], end - at);
    }
  }
}

}  // namespace

std::vector<Arena::SlabMemory> Arena::TakeSlabsInUse() {
  std::unique_lock lock(mutex_);
  std::vector<SlabMemory> found;
  for (size_t index = 0; index < slabs_.size(); ++index) {
    Slab& slab = slabs_[index];
    if (slab.used == 0) continue;
    if (io::Descriptor memory = slab.descriptor ? std::move(slab.descriptor) : CopyToNewMemory(index, lock))
      found.push_back(
          {index, io::SealedSize(memory).value_or(0), slab.audience.name_space, std::move(memory)});
  }
  return found;
}

void Arena::Adopt(SlabMemory memory, std::span<const PageRun> used) {
  std::lock_guard lock(mutex_);
  Slab& slab = places_.at(memory.index);
  RW_CHECK(slab.serial == 0 && slab.vacant());
  io::PlaceForReading(BytesOf(memory.index).first(memory.bytes), memory.descriptor);
  slab.descriptor = std::move(memory.descriptor);
  slab.frozen = true;
  ++frozen_slabs_;
  // No client is shown the old memory, and none has seen the new. So its audience is that of today's tokens,
  // unless it has held several namespaces.
  if (!credentials_) {
    slab.audience = {std::string(access::kEveryNamespace)};
  } else if (!memory.audience.empty() && memory.audience != access::kEveryNamespace) {
    slab.audience = {std::move(memory.audience), credentials_->revocations()};
  }

  const PageRun all = slab.free.Take(slab.size);
  PageNumber next = all.first;
  for (const PageRun& run : used) {
    if (next < run.first) slab.free.Add({next, run.first - next});
    next = run.end();
  }
  if (next < all.end()) slab.free.Add({next, all.end() - next});
  slab.used = PagesIn(used);
  free_pages_ -= slab.used;
}

bool Arena::IsFrozen(size_t slab) const {
  if (frozen_slabs_ == 0) return false;
  std::lock_guard lock(mutex_);
  return slabs_[slab].frozen;
}

bool Arena::ThawOne() {
  std::unique_lock lock(mutex_);
  if (frozen_slabs_ == 0) return false;
  // Puts may be waiting for its free pages.
  const auto slab = std::ranges::min_element(
      slabs_, {}, [](const Slab& each) { return each.frozen ? each.used : SIZE_MAX; });
  io::Descriptor memory = CopyToNewMemory(slab - slabs_.begin(), lock);
  std::swap(slab->descriptor, memory);
  slab->serial = ++last_serial_;
  slab->frozen = false;
  --frozen_slabs_;
  lock.unlock();  // Closing the old descriptor frees its memory, which takes a while.
  return true;
}

// It releases the lock meanwhile.
io::Descriptor Arena::CopyToNewMemory(size_t index, std::unique_lock<std::mutex>& lock) {
  const Buffer place = BytesOf(index);
  std::vector<Extent> used;
  size_t next = 0;
  for (const auto& [first, count] : slabs_[index].free.by_place()) {
    const auto offset = static_cast<size_t>(Address(first) - place.data());
    used.push_back({next, offset - next});
    next = offset + (size_t{count} << page_shift_);
  }
  used.push_back({next, place.size() - next});
  lock.unlock();

  // No page of it is allocated meanwhile, so readers find the same bytes before the move and after.
  std::optional<io::MappedRange> copy = io::MappedRange::Reserve(place.size());
  RW_CHECK(copy.has_value());
  io::Descriptor memory = io::PlaceSharedMemory(copy->bytes(), kSlabName, io::MappedRange::Access::kRead);
  CopyUsedBytes(place, copy->bytes(), used);
  copy->MoveTo(place);

  lock.lock();
  return memory;
}

}  // namespace rangewell::storage
