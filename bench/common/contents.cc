#include "common/contents.h"

#include <algorithm>
#include <array>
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

// Four bf16 numbers take their exponents from a table, which every object enters at its own place.
constexpr uint64_t kSignsAndMantissas = 0x807f'807f'807f'807f;
constexpr size_t kTableWords = 16384;
std::vector<uint64_t> exponent_table;

template <bool kBf16>
[[gnu::always_inline]] inline uint64_t Word(uint64_t counter, uint64_t mask, const uint64_t* exponents,
                                            size_t i) {
  if constexpr (kBf16) return (Word(counter, mask) & kSignsAndMantissas) | exponents[i];
  return Word(counter, mask);
}

template <bool kBf16>
[[gnu::always_inline]] inline void FillAs(uint64_t counter, uint64_t mask, const uint64_t* exponents,
                                          std::byte* out, size_t words) {
  for (size_t i = 0; i < words; ++i, counter += kStep) {
    const uint64_t word = Word<kBf16>(counter, mask, exponents, i);
    std::memcpy(out + 8 * i, &word, 8);
  }
}

template <bool kBf16>
[[gnu::always_inline]] inline bool MatchAs(uint64_t counter, uint64_t mask, const uint64_t* exponents,
                                           const std::byte* bytes, size_t words) {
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
      difference |= word ^ Word<kBf16>(counter, mask, exponents, i);
    }
  }
  return difference == 0;
}

WIDEST_VECTORS void FillWords(uint64_t counter, uint64_t mask, const uint64_t* exponents, std::byte* out,
                              size_t words) {
  exponents != nullptr ? FillAs<true>(counter, mask, exponents, out, words)
                       : FillAs<false>(counter, mask, exponents, out, words);
}

WIDEST_VECTORS bool WordsMatch(uint64_t counter, uint64_t mask, const uint64_t* exponents,
                               const std::byte* bytes, size_t words) {
  return exponents != nullptr ? MatchAs<true>(counter, mask, exponents, bytes, words)
                              : MatchAs<false>(counter, mask, exponents, bytes, words);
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

void Contents::UseBf16() {
  // How far below the largest of 1,024 neighbours an exponent is, in SmolLM2-360M's state. Past these, each
  // distance is half as common as the one before.
  std::vector<double> weights = {137, 774, 2063, 2574, 1973, 1180, 637, 329, 167, 84, 42, 21, 10, 5};
  while (weights.size() < 32) weights.push_back(weights.back() / 2);
  std::discrete_distribution<uint64_t> distance(weights.begin(), weights.end());
  std::mt19937_64 random(NewNonce());
  constexpr uint64_t kLargest = 130;
  exponent_table.resize(kTableWords);
  for (uint64_t& word : exponent_table) {
    for (int i = 0; i < 4; ++i) word = word << 16 | (kLargest - distance(random)) << 7;
  }
}

// Whole words, or else a part of one.
struct Contents::Run {
  uint64_t counter;
  const uint64_t* exponents;
  size_t words;
  size_t size;
  std::array<std::byte, 8> part;
};

Contents::Run Contents::RunAt(uint64_t offset, size_t size) const {
  const size_t place = (mask_ % kTableWords + offset / 8) % kTableWords;
  Run run{start_ + offset / 8 * kStep, exponent_table.empty() ? nullptr : &exponent_table[place]};
  run.words = offset % 8 == 0 ? std::min(size / 8, kTableWords - place) : 0;
  run.size = run.words > 0 ? 8 * run.words : std::min<size_t>(8 - offset % 8, size);
  if (run.words == 0) FillWords(run.counter, mask_, run.exponents, run.part.data(), 1);
  return run;
}

void Contents::Fill(uint64_t offset, Buffer out) const {
  while (!out.empty()) {
    const Run run = RunAt(offset, out.size());
    FillWords(run.counter, mask_, run.exponents, out.data(), run.words);
    if (run.words == 0) std::memcpy(out.data(), &run.part[offset % 8], run.size);
    offset += run.size;
    out = out.subspan(run.size);
  }
}

bool Contents::Matches(uint64_t offset, ConstBuffer bytes) const {
  while (!bytes.empty()) {
    const Run run = RunAt(offset, bytes.size());
    if (run.words > 0 ? !WordsMatch(run.counter, mask_, run.exponents, bytes.data(), run.words)
                      : std::memcmp(bytes.data(), &run.part[offset % 8], run.size) != 0)
      return false;
    offset += run.size;
    bytes = bytes.subspan(run.size);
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
