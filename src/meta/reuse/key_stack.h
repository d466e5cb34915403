// A sample of keys, chosen by their hashes, in the order of their last use. It goes on past what the pool
// holds, and so tells how many objects a pool would have had to hold to keep a key since that use.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace rangewell::meta {

class KeyStack {
 public:
  static constexpr size_t kMostHeld = 2048;  // Of the sampled keys, those that the pool has room for.
  static constexpr size_t kMostKeys = 16 * kMostHeld;

  // Samples fewer keys or more, to suit a pool that has room for so many.
  void Fit(double objects);
  double keys_per_sample() const { return static_cast<double>(uint64_t{1} << shift_); }
  size_t size() const { return hashes_.size(); }

  // Says how many objects a pool must hold to have kept this key since its last use. It gives nothing for a
  // key that is new, has expired or is not sampled. `expires_ms` is as in Origin.
  std::optional<double> Use(uint64_t hash, uint64_t expires_ms, uint64_t now_ms);
  // It keeps the key longer, but only in a pool that still has it.
  void Touch(uint64_t hash);
  void Forget(uint64_t hash) { Take(hash); }

 private:
  struct Record {
    uint64_t expires_ms = 0;
    double needs = 0;  // The most keys that have come between two of its touches, or before the first.
  };

  // A hash's low bits choose its shard.
  bool Samples(uint64_t hash) const { return hash <= UINT64_MAX >> shift_; }
  std::optional<Record> Take(uint64_t hash);
  void Push(uint64_t hash, Record record);

  int shift_ = 0;
  std::vector<uint64_t> hashes_;  // The latest is last.
  std::vector<Record> records_;   // One for each.
};

}  // namespace rangewell::meta
