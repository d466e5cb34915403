#include "base/crc.h"

#include <isa-l/crc.h>

#include <array>

#if defined(__x86_64__)
#include <immintrin.h>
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

__attribute__((target("avx"))) void ClearWideRegisters() { _mm256_zeroupper(); }
#endif

}  // namespace

uint32_t Extend(uint32_t state, ConstBuffer bytes) {
  if (bytes.empty()) return state;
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
  if (__builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2")) return SkipQuickly(state, zeros);
#endif
  return SkipPortably(state, zeros);
}

}  // namespace rangewell::crc
