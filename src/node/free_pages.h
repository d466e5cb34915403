// Which pages of a slab are free.
//
// Pages are grouped in aligned blocks. Large objects take whole blocks, so that they lie in long runs however
// long the node has run. Small ones take the loose pages of blocks that are partly used.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace rangewell::node {

using PageNumber = uint32_t;

class FreePages {
 public:
  // `count` pages from `first`, in whole blocks of 2^block_shift.
  FreePages(size_t first, size_t count, int block_shift);

  // Appends up to `most` pages in whole blocks, and says how many.
  size_t TakeBlocks(size_t most, std::vector<PageNumber>& pages);
  PageNumber TakePage();  // There must be one.
  void Add(PageNumber page);

 private:
  size_t pages_per_block() const { return size_t{1} << block_shift_; }

  size_t first_;
  int block_shift_;
  boost::dynamic_bitset<> blocks_;  // Those that are wholly free.
  boost::dynamic_bitset<> loose_;   // The free pages of the others,
  std::vector<uint8_t> loose_in_;   // and how many each has.
};

}  // namespace rangewell::node
