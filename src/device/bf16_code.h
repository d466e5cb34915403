// A lossless code for bf16 numbers, of about 12 bits each. The exponents of neighbouring numbers are close,
// so each is stored as its distance from the largest, in 4 bits. journal/coding-bf16.md has the measurements.
//
// State is cut into pages, and each is coded by itself into a slot. All the slots of an object have one size,
// that of its worst page, so a run of pages is still one range, and there is no index to read first.
//
// The format is stored, so it never changes. A page is cut into groups of 512 bytes, a shorter group of whole
// 8 bytes, and up to 7 more bytes. Its slot holds the groups, those bytes, the escapes and then zeros.
// Numbers are 16 bits, little-endian. A group of 4n has quarters a, b, c and d, and becomes:
//
//   n words   the mantissa (high 7 bits) and sign of a[i] in the low byte, and of b[i] in the high one
//   n words   the same of c[i] and d[i]
//   n words   the distances of a[i], b[i], c[i] and d[i], from the lowest 4 bits up
//   1 byte    the largest exponent
//
// A distance of 15 means that the exponent is the next byte of the escapes.
#pragma once

#include <chrono>
#include <span>

#include "rangewell/types.h"

namespace rangewell::device {

inline constexpr size_t kMaxCodedPageBytes = 256 << 10;

struct Coding {
  size_t page_bytes = 1;
  size_t slot_bytes = 1;  // If equal, the pages are stored as they are.

  bool plain() const { return slot_bytes == page_bytes; }
  bool valid() const;
  uint64_t StoredBytes(uint64_t bytes) const { return bytes / page_bytes * slot_bytes; }
  uint64_t DecodedBytes(uint64_t bytes) const { return bytes / slot_bytes * page_bytes; }
};

// The bytes that the coder works on at once. All give the same result, which tests check.
enum class Width { kPlain = 2, kNarrow = 16, kAvx2 = 32, kAvx512 = 64 };
Width Widest();  // That this processor has. It has the narrower ones too.

// Codes `pages`, whose total size is a multiple of `page_bytes`, into the start of `room`, which is as large.
// If that would not save an eighth, or the deadline passes, the result is plain: store `pages` themselves.
Coding Encode(std::span<const ConstBuffer> pages, size_t page_bytes, Buffer room,
              std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max(),
              Width width = Widest());

// Fills `pages` from as many `slots`. Either may be cut anywhere. `coding` is valid and not plain, but the
// slots may hold anything. Returns false if one of them lacks an escape.
bool Decode(std::span<const ConstBuffer> slots, Coding coding, std::span<const Buffer> pages,
            Width width = Widest());

}  // namespace rangewell::device
