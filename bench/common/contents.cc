#include "common/contents.h"

#include <algorithm>
#include <cstring>
#include <random>

// The sanitizers' runtimes are not yet up when the loader picks among clones.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define WIDEST_VECTORS __attribute__((target_clones("avx2", "default")))
#else
#define WIDEST_VECTORS
#endif

namespace rangewell::bench {
namespace {

// An object is a sequence of 8-byte words. Word i is made from start + i * kStep by steps that lose nothing,
// so no two are equal, and that need no multiplication, so that a loop runs at the speed of memory.
constexpr uint64_t kStep = 0x9e3779b97f4a7c15;

uint64_t Word(uint64_t counter, uint64_t mask) { return (counter ^ (counter >> 29)) ^ mask; }

WIDEST_VECTORS void FillWords(uint64_t counter, uint64_t mask, std::byte* out, size_t words) {
  for (size_t i = 0; i < words; ++i, counter += kStep) {
    const uint64_t word = Word(counter, mask);
    std::memcpy(out + 8 * i, &word, 8);
  }
}

WIDEST_VECTORS bool WordsMatch(uint64_t counter, uint64_t mask, const std::byte* bytes, size_t words) {
  uint64_t difference = 0;
  constexpr size_t kBlockWords = 128;
  constexpr size_t kAheadBytes = 2048;
  for (size_t first = 0; first < words; first += kBlockWords) {
    // The processor's own prefetching stops at every 4 KiB page.
    for (size_t i = first; i < first + kBlockWords; i += 8)
      __builtin_prefetch(bytes + 8 * i + kAheadBytes, 0, 2);
    for (size_t i = first; i < std::min(words, first + kBlockWords); ++i, counter += kStep) {
      uint64_t word;
      std::memcpy(&word, bytes + 8 * i, 8);
      difference |= word ^ Word(counter, mask);
    }
  }
  return difference == 0;
}

uint64_t Scramble(uint64_t x) {
  for (int round = 0; round < 3; ++round) x = (x ^ (x >> 32)) * kStep + 1;
  return x;
}

// Calls `visit(offset in the object, offset in the buffer, length)` for each run, until it returns false.
template <typename Visit>
bool EveryRun(std::span<const Range> ranges, Visit visit) {
  uint64_t at = 0;
  for (const Range& range : ranges) {
    for (uint64_t i = 0; i < range.count && range.length > 0; ++i, at += range.length) {
      if (!visit(range.offset + i * range.stride, at, range.length)) return false;
    }
  }
  return true;
}

}  // namespace

uint64_t NewNonce() {
  std::random_device device;
  return (uint64_t{device()} << 32 | device()) >> 11;  // 53 bits pass through any JSON reader.
}

Contents::Contents(uint64_t nonce, uint64_t object)
    : start_(Scramble(Scramble(nonce) + object)), mask_(Scramble(start_)) {}

void Contents::Fill(uint64_t offset, Buffer out) const {
  while (!out.empty()) {
    const uint64_t counter = start_ + offset / 8 * kStep;
    size_t done = out.size() / 8 * 8;
    if (offset % 8 == 0 && done > 0) {
      FillWords(counter, mask_, out.data(), done / 8);
    } else {
      const uint64_t word = Word(counter, mask_);
      done = std::min<size_t>(8 - offset % 8, out.size());
      std::memcpy(out.data(), reinterpret_cast<const char*>(&word) + offset % 8, done);
    }
    offset += done;
    out = out.subspan(done);
  }
}

bool Contents::Matches(uint64_t offset, ConstBuffer bytes) const {
  constexpr size_t kStretch = 64 << 10;  // A wrong object is told after this much at most.
  while (!bytes.empty()) {
    const uint64_t counter = start_ + offset / 8 * kStep;
    size_t done = std::min(bytes.size() / 8 * 8, kStretch);
    if (offset % 8 == 0 && done > 0) {
      if (!WordsMatch(counter, mask_, bytes.data(), done / 8)) return false;
    } else {
      const uint64_t word = Word(counter, mask_);
      done = std::min<size_t>(8 - offset % 8, bytes.size());
      if (std::memcmp(bytes.data(), reinterpret_cast<const char*>(&word) + offset % 8, done) != 0)
        return false;
    }
    offset += done;
    bytes = bytes.subspan(done);
  }
  return true;
}

void Contents::Fill(std::span<const Range> ranges, Buffer out) const {
  EveryRun(ranges, [&](uint64_t offset, uint64_t at, uint64_t length) {
    Fill(offset, out.subspan(at, length));
    return true;
  });
}

bool Contents::Matches(std::span<const Range> ranges, ConstBuffer bytes) const {
  return EveryRun(ranges, [&](uint64_t offset, uint64_t at, uint64_t length) {
    return Matches(offset, bytes.subspan(at, length));
  });
}

uint64_t TotalBytes(std::span<const Range> ranges) {
  uint64_t total = 0;
  for (const Range& range : ranges) total += range.length * range.count;
  return total;
}

}  // namespace rangewell::bench
