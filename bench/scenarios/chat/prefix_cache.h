// Serves requests from a store of objects that each hold a run of blocks, as an engine's connector would.
#pragma once

#include <cstdint>
#include <list>
#include <span>
#include <unordered_map>
#include <vector>

namespace rangewell::bench {

// Objects are numbered from 0 in the order in which they are put.
class BlockStore {
 public:
  virtual ~BlockStore() = default;
  virtual void Put(uint32_t object, uint64_t blocks) = 0;
  virtual bool Read(uint32_t object, uint64_t first_block, uint64_t blocks) = 0;  // False for a miss.
};

class PrefixCache {
 public:
  explicit PrefixCache(BlockStore& store) : store_(store) {}

  // Reads the request's blocks up to the first that is unknown or gone, and stores the rest as one object.
  void Serve(std::span<const uint64_t> request);

  // Of the blocks that an earlier request had too, the share that were read.
  double HitRate() const { return seen_before_ == 0 ? 0 : 1.0 * hits_ / seen_before_; }

 private:
  struct Place {
    uint32_t object;
    uint64_t index;
  };

  BlockStore& store_;
  std::unordered_map<uint64_t, Place> places_;  // By block.
  uint32_t objects_ = 0;
  uint64_t seen_before_ = 0;
  uint64_t hits_ = 0;
};

// One list for the whole pool, with no overhead and no delay.
class IdealLru : public BlockStore {
 public:
  explicit IdealLru(uint64_t blocks) : capacity_(blocks) {}

  void Put(uint32_t object, uint64_t blocks) override;
  bool Read(uint32_t object, uint64_t first_block, uint64_t blocks) override;

 private:
  struct Entry {
    uint32_t object;
    uint64_t blocks;
  };

  const uint64_t capacity_;
  uint64_t used_ = 0;
  std::list<Entry> oldest_first_;
  std::unordered_map<uint32_t, std::list<Entry>::iterator> entries_;
};

}  // namespace rangewell::bench
