// Goes through the bytes of a complete object. A small read looks for hundreds of places, which are mostly in
// the same run of pages as the last.
#pragma once

#include "base/limits.h"
#include "storage/memory/stored_object.h"
#include "storage/residues.h"

namespace rangewell::storage {

// The object stays referenced meanwhile. It is quickest if the offsets rise.
class ObjectCursor {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor)
  ObjectCursor(const StoredObject& object)
      : object_(object),
        parts_(object.parts()),
        mark_shift_(object.mark_shift()),
        marks_(object.marks().data()) {}

  template <typename Visit>
  void ForEachBuffer(uint64_t begin, uint64_t end, Visit visit) const {
    while (begin < end) {
      if (begin - run_begin_ >= run_.size()) [[unlikely]]
        run_ = object_.At(run_begin_ = begin, parts_.object_size());
      const ConstBuffer rest = run_.subspan(begin - run_begin_);
      visit(rest.first(std::min<uint64_t>(rest.size(), end - begin)));
      begin += rest.size();
    }
  }

  // Starts to bring into the cache what Fold will read on either side of `extent`, and a short extent itself.
  void PrefetchEdges(const Extent& extent) const {
    // The copy of such an extent is over before the processor would have begun to read ahead by itself.
    constexpr uint64_t kMaxShortExtent = 2 * kKiB;
    const uint64_t first_block = extent.offset >> mark_shift_, last_block = (extent.end() - 1) >> mark_shift_;
    const bool is_long = extent.length > kMaxShortExtent;
    if (is_long) ForEachBuffer(first_block << mark_shift_, extent.offset, Prefetch);
    ForEachBuffer(is_long ? extent.end() : first_block << mark_shift_,
                  std::min(parts_.object_size(), (last_block + 1) << mark_shift_), Prefetch);
    __builtin_prefetch(&marks_[last_block]);
  }

  // As storage/residues.h has them.
  const Parts& parts() const { return parts_; }
  int mark_shift() const { return mark_shift_; }
  uint32_t mark(size_t block) const { return marks_[block]; }
  uint32_t Extend(uint32_t state, uint64_t begin, uint64_t end) const {
    ForEachBuffer(begin, end, [&](ConstBuffer bytes) { state = crc::Extend(state, bytes); });
    return state;
  }

 private:
  // Only into the second cache, which can wait for more lines at once than the first.
  static void Prefetch(ConstBuffer bytes) {
    constexpr size_t kCacheLine = 64;
    for (size_t i = 0; i < bytes.size(); i += kCacheLine) {
      __builtin_prefetch(&bytes[i], /*rw=*/0, /*locality=*/2);
      asm volatile("");  // g++ deletes a loop that only prefetches.
    }
  }

  const StoredObject& object_;
  const Parts parts_;
  const int mark_shift_;
  const uint32_t* const marks_;
  mutable uint64_t run_begin_ = 0;
  mutable ConstBuffer run_;  // What is contiguous from there on.
};

using ResidueMaker = ResiduesOf<ObjectCursor>;

}  // namespace rangewell::storage
