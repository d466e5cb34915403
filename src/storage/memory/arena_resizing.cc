// How an Arena changes its size: it makes empty slabs shorter or longer. See journal/resizing.md.
#include <algorithm>

#include "storage/memory/arena.h"

namespace rangewell::storage {

// It is then as if it had never been used, so whoever has its old memory mapped sees nothing new.
io::Descriptor Arena::SetSize(size_t index, size_t pages) {
  Slab& slab = slabs_[index];
  if (slab.size > 0) io::PlacePrivateMemory(BytesOf(index));
  io::Descriptor old = std::move(slab.descriptor);
  page_count_ += pages - slab.size;
  free_pages_ += pages - slab.size;
  resized_ = true;
  slab = Slab({static_cast<PageNumber>(index * pages_per_slab_), static_cast<uint32_t>(pages)});
  return old;
}

size_t Arena::PagesToGrowBy() const {
  std::lock_guard lock(mutex_);
  size_t pages = memory_.bytes().size() >> page_shift_;
  for (const Slab& slab : slabs_) pages -= std::min(pages, slab.vacant() ? slab.size : pages_per_slab_);
  return pages;
}

bool Arena::Grow(size_t pages) {
  if (pages > PagesToGrowBy()) return false;
  std::vector<io::Descriptor>
      replaced;  // Closing these frees memory, so it waits until the lock is released.
  std::lock_guard lock(mutex_);
  const size_t end = memory_.bytes().size() >> page_shift_;
  for (size_t index = 0; index < places_.size() && pages > 0; ++index) {
    if (index == slabs_.size()) slabs_ = std::span(places_).first(index + 1);
    const Slab& slab = slabs_[index];
    const size_t added =
        std::min(pages, std::min(pages_per_slab_, end - index * pages_per_slab_) - slab.size);
    if (!slab.vacant() || added == 0) continue;
    replaced.push_back(SetSize(index, slab.size + added));
    pages -= added;
  }
  return true;
}

size_t Arena::Shrink(size_t most_pages, io::Descriptor& memory) {
  std::lock_guard lock(mutex_);
  for (size_t index = slabs_.size(); index-- > 0;) {
    const Slab& slab = slabs_[index];
    if (!slab.vacant() || slab.size == 0) continue;
    const size_t cut = std::min(most_pages, slab.size);
    memory = SetSize(index, slab.size - cut);
    return cut;
  }
  return 0;
}

}  // namespace rangewell::storage
