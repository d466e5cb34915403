#include "base/crc.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

// A sanitizer would not see the stores that bypass the cache.
#if defined(__x86_64__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
#define RANGEWELL_WIDE_CRC __attribute__((target("avx512f,avx512vl,avx512bw,vpclmulqdq,pclmul,sse4.2")))
#endif

namespace rangewell::crc {
namespace {

// States are polynomials with the bits reversed: the top bit is the constant term.
constexpr uint32_t kPolynomial = 0x82f63b78;
constexpr uint32_t kOne = 0x80000000;

constexpr uint32_t MultiplyPortably(uint32_t a, uint32_t b) {
  uint32_t product = 0;
  for (; a != 0; a <<= 1) {
    if ((a & kOne) != 0) product ^= b;
    b = (b >> 1) ^ ((b & 1) != 0 ? kPolynomial : 0);
  }
  return product;
}

// Appending n zero bytes multiplies the state by x^(8n), which is low[n % 256] * high[n / 256].
struct Powers {
  std::array<uint32_t, 257> low{kOne};
  std::array<uint32_t, 257> high{kOne};

  constexpr Powers() {
    for (size_t i = 1; i < low.size(); ++i) low[i] = MultiplyPortably(low[i - 1], kOne >> 8);
    for (size_t i = 1; i < high.size(); ++i) high[i] = MultiplyPortably(high[i - 1], low[256]);
  }
};
constexpr Powers kPowers;

#if defined(__x86_64__)
__attribute__((target("pclmul,sse4.2"))) inline uint32_t Multiply(uint32_t a, uint32_t b) {
  __m128i wide =
      _mm_clmulepi64_si128(_mm_cvtsi32_si128(static_cast<int>(a)), _mm_cvtsi32_si128(static_cast<int>(b)), 0);
  uint64_t product = static_cast<uint64_t>(_mm_cvtsi128_si64(wide)) << 1;
  return _mm_crc32_u32(0, static_cast<uint32_t>(product)) ^ static_cast<uint32_t>(product >> 32);
}

__attribute__((target("pclmul,sse4.2"))) uint32_t SkipQuickly(uint32_t state, uint32_t zeros) {
  return Multiply(state, Multiply(kPowers.low[zeros % 256], kPowers.high[zeros / 256]));
}

// ISA-L takes longer to begin and end than this takes in all. A small read's residues are hundreds of such
// runs, of lengths that no branch predicts. So the odd bytes go first, as one word behind zeros, which change
// no state of 0. The real state is added afterwards.
constexpr size_t kShortRun = 256;
__attribute__((target("pclmul,sse4.2"))) uint32_t ExtendShort(uint32_t state, ConstBuffer bytes) {
  constexpr size_t kWord = sizeof(uint64_t);
  if (bytes.size() < kWord) {
    for (const std::byte byte : bytes) state = _mm_crc32_u8(state, static_cast<uint8_t>(byte));
    return state;
  }
  const auto word_at = [&](size_t at) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[at], kWord);
    return word;
  };
  const size_t odd = bytes.size() % kWord;
  uint64_t own = _mm_crc32_u64(0, word_at(0) << 1 << (63 - 8 * odd));
  for (size_t at = odd; at < bytes.size(); at += kWord) own = _mm_crc32_u64(own, word_at(at));
  return static_cast<uint32_t>(own) ^ Multiply(state, kPowers.low[bytes.size()]);
}

bool HasCrcInstructions() { return __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2"); }

__attribute__((target("avx"))) void ClearWideRegisters() { _mm256_zeroupper(); }
#endif

#ifdef RANGEWELL_WIDE_CRC

constexpr size_t kLine = 64;
constexpr size_t kBlock = 4 * kLine;  // Four sums at once hide the latency of a multiplication.

// Modulo the CRC's polynomial, with the bits reversed.
constexpr uint32_t PowerOfX(int exponent) {
  uint32_t value = kOne;
  while (exponent-- > 0) value = (value >> 1) ^ ((value & 1) != 0 ? kPolynomial : 0);
  return value;
}

// A sum is 64 bytes that have the same CRC as all the bytes folded into it. This moves one on by kBytes, and
// adds the line that lies there.
template <int kBytes>
RANGEWELL_WIDE_CRC inline __m512i Fold(__m512i sum, __m512i line) {
  constexpr uint32_t kLow = PowerOfX(8 * kBytes + 31);
  constexpr uint32_t kHigh = PowerOfX(8 * kBytes - 33);
  constexpr int kXorOfThree = 0x96;
  const __m512i factors = _mm512_set4_epi64(kHigh, kLow, kHigh, kLow);
  return _mm512_ternarylogic_epi64(_mm512_clmulepi64_epi128(sum, factors, 0x00),
                                   _mm512_clmulepi64_epi128(sum, factors, 0x11), line, kXorOfThree);
}

template <Stores kStores>
RANGEWELL_WIDE_CRC inline __m512i CopyLine(const std::byte* from, std::byte* into, size_t at) {
  const __m512i line = _mm512_loadu_si512(from + at);
  if constexpr (kStores == Stores::kBypassCache) {
    _mm512_stream_si512(reinterpret_cast<__m512i*>(into + at), line);
  } else {
    _mm512_storeu_si512(into + at, line);
  }
  return line;
}

RANGEWELL_WIDE_CRC inline uint32_t CopyWords(uint32_t state, ConstBuffer bytes, std::byte* into) {
  size_t at = 0;
  for (uint64_t word = 0; at + sizeof word <= bytes.size(); at += sizeof word) {
    std::memcpy(&word, &bytes[at], sizeof word);
    std::memcpy(into + at, &word, sizeof word);
    state = static_cast<uint32_t>(_mm_crc32_u64(state, word));
  }
  for (; at < bytes.size(); ++at) state = _mm_crc32_u8(state, static_cast<uint8_t>(into[at] = bytes[at]));
  return state;
}

template <Stores kStores>
RANGEWELL_WIDE_CRC uint32_t CopyLines(uint32_t state, ConstBuffer bytes, std::byte* into) {
  // Only an aligned store can bypass the cache.
  size_t at = kStores == Stores::kBypassCache ? -reinterpret_cast<uintptr_t>(into) % kLine : 0;
  if (bytes.size() < at + kBlock) return CopyWords(state, bytes, into);
  state = CopyWords(state, bytes.first(at), into);

  const std::byte* const from = bytes.data();
  __m512i a = CopyLine<kStores>(from, into, at) ^ _mm512_maskz_set1_epi32(1, static_cast<int>(state));
  __m512i b = CopyLine<kStores>(from, into, at + kLine);
  __m512i c = CopyLine<kStores>(from, into, at + 2 * kLine);
  __m512i d = CopyLine<kStores>(from, into, at + 3 * kLine);
  for (at += kBlock; at + kBlock <= bytes.size(); at += kBlock) {
    a = Fold<kBlock>(a, CopyLine<kStores>(from, into, at));
    b = Fold<kBlock>(b, CopyLine<kStores>(from, into, at + kLine));
    c = Fold<kBlock>(c, CopyLine<kStores>(from, into, at + 2 * kLine));
    d = Fold<kBlock>(d, CopyLine<kStores>(from, into, at + 3 * kLine));
  }
  __m512i sum = Fold<2 * kLine>(Fold<kLine>(a, b), Fold<kLine>(c, d));
  for (; at + kLine <= bytes.size(); at += kLine) sum = Fold<kLine>(sum, CopyLine<kStores>(from, into, at));

  std::array<uint64_t, kLine / sizeof(uint64_t)> words{};
  _mm512_storeu_si512(words.data(), sum);
  state = 0;
  for (const uint64_t word : words) state = static_cast<uint32_t>(_mm_crc32_u64(state, word));
  return CopyWords(state, bytes.subspan(at), into + at);
}

bool HasWideInstructions() {
  static const bool has = __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") &&
                          __builtin_cpu_supports("vpclmulqdq");
  return has;
}

#endif

}  // namespace

// It checksums each piece of the copy while that is in the nearest cache.
uint32_t CopyAndExtendPortably(uint32_t state, ConstBuffer bytes, std::byte* into) {
  constexpr size_t kPiece = size_t{16} << 10;
  for (size_t at = 0; at < bytes.size(); at += kPiece) {
    const size_t length = std::min(kPiece, bytes.size() - at);
    std::memcpy(into + at, &bytes[at], length);
    state = Extend(state, {into + at, length});
  }
  return state;
}

uint32_t CopyAndExtend(uint32_t state, ConstBuffer bytes, std::byte* into, [[maybe_unused]] Stores stores) {
#ifdef RANGEWELL_WIDE_CRC
  if (HasWideInstructions()) {
    return stores == Stores::kBypassCache ? CopyLines<Stores::kBypassCache>(state, bytes, into)
                                          : CopyLines<Stores::kCached>(state, bytes, into);
  }
#endif
  return CopyAndExtendPortably(state, bytes, into);
}

void FinishStores() {
#ifdef RANGEWELL_WIDE_CRC
  _mm_sfence();
#endif
}

uint32_t Extend(uint32_t state, ConstBuffer bytes) {
  if (bytes.empty()) return state;
#if defined(__x86_64__)
  if (bytes.size() <= kShortRun && HasCrcInstructions()) return ExtendShort(state, bytes);
#endif
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  state = crc32_iscsi(data, static_cast<int>(bytes.size()), state);
#if defined(__x86_64__)
  // ISA-L 2.30 leaves the wide registers dirty, which slows every SSE instruction that follows.
  if (__builtin_cpu_supports("avx")) ClearWideRegisters();
#endif
  return state;
}

uint32_t SkipPortably(uint32_t state, uint32_t zeros) {
  return MultiplyPortably(state, MultiplyPortably(kPowers.low[zeros % 256], kPowers.high[zeros / 256]));
}

uint32_t Skip(uint32_t state, uint32_t zeros) {
  if (zeros == 0 || state == 0) return state;
#if defined(__x86_64__)
  if (HasCrcInstructions()) return SkipQuickly(state, zeros);
#endif
  return SkipPortably(state, zeros);
}

}  // namespace rangewell::crc
