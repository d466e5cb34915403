// How an Arena changes its size: it makes empty slabs shorter or longer. See journal/resizing.md.
#include <algorithm>
#include <map>

#include "storage/memory/arena.h"

namespace rangewell::storage {

// A slab serves one audience, so one that was most of the node could pass to another only at the cost of most
// objects. A shrink therefore ends with slabs of at most twice the length that a new arena of its size has.
// Only those that cannot be emptied may stay longer. The arena's lock is held while this exists.
class Arena::Cuts {
 public:
  Cuts(const Arena& arena, size_t wanted, WhatStays what_stays)
      : slabs_(arena.slabs_), wanted_(wanted), longest_(2 * arena.SlabPagesFor(wanted)) {
    for (size_t index = 0; index < slabs_.size(); ++index)
      fixed_.push_back(slabs_[index].lent || what_stays(index, slabs_[index].used).fixed);
    while (longest_ < arena.pages_per_slab_ && PagesLeftIfOverlongHave(longest_) < wanted) longest_ *= 2;
    settled_ = PagesLeftIfOverlongHave(0);
  }

  size_t longest() const { return longest_; }

  // The size that a slab should be given once it is empty.
  size_t SizeFor(size_t index) const {
    const size_t size = slabs_[index].size;
    if (fixed_[index]) return size;
    const size_t others = settled_ - (IsOverlong(index) ? 0 : size);
    return std::min({size, longest_, wanted_ - std::min(wanted_, others)});
  }

 private:
  bool IsOverlong(size_t index) const { return !fixed_[index] && slabs_[index].size > longest_; }

  size_t PagesLeftIfOverlongHave(size_t each) const {
    size_t pages = 0;
    for (size_t index = 0; index < slabs_.size(); ++index)
      pages += IsOverlong(index) ? each : slabs_[index].size;
    return pages;
  }

  const std::span<const Slab> slabs_;
  const size_t wanted_;
  size_t longest_;
  std::vector<bool> fixed_;
  size_t settled_ = 0;  // The pages of all slabs that are not overlong.
};

// It is then as if it had never been used, so whoever has its old memory mapped sees nothing new.
io::Descriptor Arena::SetSize(size_t index, size_t pages) {
  Slab& slab = slabs_[index];
  if (slab.size > 0) io::PlacePrivateMemory(BytesOf(index));
  io::Descriptor old = std::move(slab.descriptor);
  page_count_ += pages - slab.size;
  free_pages_ += pages - slab.size;
  resized_ = true;
  slab = Slab({static_cast<PageNumber>(index * pages_per_slab_), static_cast<uint32_t>(pages)});
  slab_count_ = slabs_.size() - std::ranges::count(slabs_, size_t{0}, &Slab::size);
  longest_slab_ = std::ranges::max_element(slabs_, {}, &Slab::size)->size;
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
  for (const size_t longest :
       {std::min(pages_per_slab_, 2 * SlabPagesFor(page_count() + pages)), pages_per_slab_}) {
    for (size_t index = 0; index < places_.size() && pages > 0; ++index) {
      if (index == slabs_.size()) slabs_ = std::span(places_).first(index + 1);
      const Slab& slab = slabs_[index];
      const size_t size = std::min({slab.size + pages, longest, end - index * pages_per_slab_});
      if (!slab.vacant() || size <= slab.size) continue;
      pages -= size - slab.size;
      replaced.push_back(SetSize(index, size));
    }
  }
  return true;
}

bool Arena::Shrink(size_t wanted, WhatStays what_stays, io::Descriptor& memory) {
  std::lock_guard lock(mutex_);
  const Cuts cuts(*this, wanted, what_stays);
  for (size_t index = slabs_.size(); index-- > 0;) {
    if (!slabs_[index].vacant() || cuts.SizeFor(index) == slabs_[index].size) continue;
    memory = SetSize(index, cuts.SizeFor(index));
    return true;
  }
  return false;
}

std::vector<Arena::Occupancy> Arena::SlabsToCut(size_t wanted, WhatStays what_stays) const {
  std::lock_guard lock(mutex_);
  const Cuts cuts(*this, wanted, what_stays);
  return SlabsThatFitElsewhere([&](size_t index) { return cuts.SizeFor(index) < slabs_[index].size; },
                               cuts.longest());
}

bool Arena::CouldShrinkTo(size_t wanted, WhatStays what_stays) const {
  struct Group {
    size_t staying = 0;
    size_t fixed = 0;  // The size of the slabs that cannot be emptied.
  };
  std::lock_guard lock(mutex_);
  std::map<std::string_view, Group> groups;
  for (size_t index = 0; index < slabs_.size(); ++index) {
    const Staying staying = what_stays(index, slabs_[index].used);
    Group& group = groups[slabs_[index].audience.name_space];
    group.staying += staying.pages;
    group.fixed += staying.fixed ? slabs_[index].size : 0;
  }
  const size_t slab = std::min({longest_slab(), Cuts(*this, wanted, what_stays).longest(), wanted});
  size_t pages = 0;
  for (const auto& [name, group] : groups) {
    const size_t beyond = group.staying - std::min(group.staying, group.fixed);
    pages += group.fixed + (beyond + slab - 1) / slab * slab;
  }
  return pages <= wanted;
}

}  // namespace rangewell::storage
