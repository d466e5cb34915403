// The bytes of the objects that benchmarks store. Any stretch of an object follows from its seed alone, so
// an answer is checked without keeping a copy, and without any of the library's code.
#pragma once

#include <cstdint>
#include <span>

#include "rangewell/types.h"

namespace rangewell::bench {

// A number that no earlier run has used.
uint64_t NewNonce();

class Contents {
 public:
  // Different pairs give different bytes: any eight in a row all but surely tell two objects apart, or two
  // places in one.
  Contents(uint64_t nonce, uint64_t object);

  // From now on, in this process and its children, all contents are bf16 numbers with the exponents of real
  // attention state. Half of their bits then tell objects apart.
  static void UseBf16();

  void Fill(uint64_t offset, Buffer out) const;
  bool Matches(uint64_t offset, ConstBuffer bytes) const;

  // As above, for the bytes of `ranges` laid end to end. The buffer has TotalBytes(ranges) bytes.
  void Fill(std::span<const Range> ranges, Buffer out) const;
  bool Matches(std::span<const Range> ranges, ConstBuffer bytes) const;

 private:
  struct Run;
  Run RunAt(uint64_t offset, size_t size) const;

  uint64_t start_;
  uint64_t mask_;
};

uint64_t TotalBytes(std::span<const Range> ranges);

}  // namespace rangewell::bench
