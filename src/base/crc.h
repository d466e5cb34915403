// CRC32C as a linear function. A state is the raw register: a checksum is ~Extend(kStart, bytes).
//
// Linearity is what lets a reader check part of a part. Splitting a part's bytes into the sent and the
// unsent, with zeros standing in for the other kind, splits its state into two that XOR to the whole.
#pragma once

#include <cstdint>

#include "rangewell/types.h"

namespace rangewell::crc {

inline constexpr uint32_t kStart = 0xffffffff;

// The state after `bytes` more.
uint32_t Extend(uint32_t state, ConstBuffer bytes);

// The checksum of `bytes` alone.
inline uint32_t Of(ConstBuffer bytes) { return ~Extend(kStart, bytes); }

enum class Stores {
  kCached,
  // These do not first read the memory that they replace. Other threads and devices are sure to see them only
  // after FinishStores.
  kBypassCache,
};

// Copies and checksums in one pass, so that cold memory is read only once. The state is of the bytes as they
// were stored, even if `bytes` are being changed. The two do not overlap.
uint32_t CopyAndExtend(uint32_t state, ConstBuffer bytes, std::byte* into, Stores stores);
void FinishStores();

// What CopyAndExtend does on a processor without AVX-512 and VPCLMULQDQ. Tests compare the two.
uint32_t CopyAndExtendPortably(uint32_t state, ConstBuffer bytes, std::byte* into);

// The state after `zeros` more zero bytes, in constant time. `zeros` is at most 65,536, the largest part.
uint32_t Skip(uint32_t state, uint32_t zeros);

// Skip without special instructions, which tests compare with the fast one.
uint32_t SkipPortably(uint32_t state, uint32_t zeros);

}  // namespace rangewell::crc
