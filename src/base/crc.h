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

// The state after `zeros` more zero bytes, in constant time. `zeros` is at most 65,536, the largest part.
uint32_t Skip(uint32_t state, uint32_t zeros);

// Skip without special instructions, which tests compare with the fast one.
uint32_t SkipPortably(uint32_t state, uint32_t zeros);

}  // namespace rangewell::crc
