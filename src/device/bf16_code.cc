#include "device/bf16_code.h"

#include <array>
#include <utility>
#include <vector>

#include "device/bf16_group.h"
#include "device/cursors.h"

// A sanitizer would not see the stores that bypass the cache.
#if defined(__x86_64__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
#include <emmintrin.h>
#define RANGEWELL_BYPASS_CACHE
#endif

namespace rangewell::device {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kGroupBytes = 512;
constexpr size_t kLine = 64;
constexpr size_t kBypassCacheFrom = 256 << 10;
constexpr size_t kFetchAhead = 4096;  // The processor's own prefetching stops at every 4 KiB.
constexpr size_t kBytesBetweenClocks = 1 << 20;
constexpr uint16_t kExponentBits = 0x7f80;

size_t GroupedBytes(size_t page_bytes) { return page_bytes / 8 * 8; }
size_t CodedGroupBytes(size_t size) { return size / 4 * 3 + 1; }

size_t BytesBeforeEscapes(size_t page_bytes) {
  const size_t grouped = GroupedBytes(page_bytes);
  return grouped / 4 * 3 + (grouped + kGroupBytes - 1) / kGroupBytes + page_bytes % 8;
}

[[gnu::always_inline]] inline void FetchAhead(const std::byte* at, size_t size) {
  const uintptr_t ahead = reinterpret_cast<uintptr_t>(at) + kFetchAhead;
  for (size_t i = 0; i < size; i += kLine) __builtin_prefetch(reinterpret_cast<const void*>(ahead + i), 0, 2);
}

// Hands out the bytes of a list of buffers, in order.
class Source {
 public:
  explicit Source(std::span<const ConstBuffer> buffers) : next_(buffers.begin()) {}

  // They are good until the next call.
  const std::byte* Take(size_t size) {
    while (rest_.empty() && size > 0) rest_ = *next_++;
    if (size > rest_.size()) return Gather(size);
    return std::exchange(rest_, rest_.subspan(size)).data();
  }

 private:
  const std::byte* Gather(size_t size) {
    gathered_.clear();
    while (gathered_.size() < size) {
      if (rest_.empty()) rest_ = *next_++;
      const ConstBuffer some = rest_.first(std::min(rest_.size(), size - gathered_.size()));
      gathered_.insert(gathered_.end(), some.begin(), some.end());
      rest_ = rest_.subspan(some.size());
    }
    return gathered_.data();
  }

  std::span<const ConstBuffer>::iterator next_;
  ConstBuffer rest_;
  std::vector<std::byte> gathered_;
};

// Fills a list of buffers, in order.
class Sink {
 public:
  Sink(std::span<const Buffer> buffers, bool bypass_cache) : next_(buffers.begin()), bypass_(bypass_cache) {}

  [[gnu::always_inline]] void Write(const std::byte* from, size_t size) {
    while (size > 0) {
      if (rest_.empty()) rest_ = *next_++;
      const size_t some = std::min(size, rest_.size());
      if (some > 0) Copy(from, some, rest_.data());
      rest_ = rest_.subspan(some);
      from += some;
      size -= some;
    }
  }

  void Finish() const {
#ifdef RANGEWELL_BYPASS_CACHE
    if (bypass_) _mm_sfence();
#endif
  }

 private:
  [[gnu::always_inline]] void Copy(const std::byte* from, size_t size, std::byte* to) const {
#ifdef RANGEWELL_BYPASS_CACHE
    if (bypass_ && (reinterpret_cast<uintptr_t>(to) | size) % sizeof(__m128i) == 0) {
#pragma GCC unroll 4
      for (size_t at = 0; at < size; at += sizeof(__m128i)) {
        _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                         _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
      }
      return;
    }
#endif
    std::memcpy(to, from, size);
  }

  std::span<const Buffer>::iterator next_;
  Buffer rest_;
  [[maybe_unused]] const bool bypass_;
};

// Returns the size of the slot that the page needs. If `slot` is smaller, what it holds is of no use.
template <size_t kBytes>
[[gnu::always_inline]] inline size_t EncodePage(Source& page, size_t page_bytes, Buffer slot) {
  size_t needed = BytesBeforeEscapes(page_bytes);
  std::byte* group = slot.data();
  for (size_t left = GroupedBytes(page_bytes), size = 0; left > 0; left -= size) {
    size = std::min(left, kGroupBytes);
    const std::byte* const numbers = page.Take(size);
    FetchAhead(numbers, size);
    if (size == kGroupBytes ? bf16::EncodeGroup<kBytes>(numbers, kGroupBytes, group)
                            : bf16::EncodeGroup<kBytes>(numbers, size, group)) {
      bf16::ForEachEscape(group, size, [&](size_t index) {
        uint16_t number = 0;
        bf16::Load(number, numbers + 2 * index);
        if (needed < slot.size()) slot[needed] = static_cast<std::byte>(number >> 7);
        ++needed;
      });
    }
    group += CodedGroupBytes(size);
  }
  std::copy_n(page.Take(page_bytes % 8), page_bytes % 8, group);
  std::ranges::fill(slot.subspan(std::min(needed, slot.size())), std::byte{0});
  return needed;
}

template <size_t kBytes>
[[gnu::always_inline]] inline bool DecodePage(ConstBuffer slot, size_t page_bytes, Sink& page) {
  size_t escape = BytesBeforeEscapes(page_bytes);
  const std::byte* group = slot.data();
  alignas(kLine) std::array<std::byte, kGroupBytes> numbers;
  for (size_t left = GroupedBytes(page_bytes), size = 0; left > 0; left -= size) {
    size = std::min(left, kGroupBytes);
    FetchAhead(group, CodedGroupBytes(size));
    if (size == kGroupBytes ? bf16::DecodeGroup<kBytes>(group, kGroupBytes, numbers.data())
                            : bf16::DecodeGroup<kBytes>(group, size, numbers.data())) {
      bf16::ForEachEscape(group, size, [&](size_t index) {
        uint16_t number = 0;
        bf16::Load(number, &numbers[2 * index]);
        if (escape < slot.size()) number = (number & ~kExponentBits) | static_cast<int>(slot[escape]) << 7;
        bf16::Store(&numbers[2 * index], number);
        ++escape;
      });
    }
    page.Write(numbers.data(), size);
    group += CodedGroupBytes(size);
  }
  page.Write(group, page_bytes % 8);
  return escape <= slot.size();
}

struct Coder {
  size_t (*encode)(Source& page, size_t page_bytes, Buffer slot);
  bool (*decode)(ConstBuffer slot, size_t page_bytes, Sink& page);
};

#if defined(__x86_64__)
[[gnu::target("avx2")]] size_t EncodeWithAvx2(Source& page, size_t page_bytes, Buffer slot) {
  return EncodePage<32>(page, page_bytes, slot);
}
[[gnu::target("avx2")]] bool DecodeWithAvx2(ConstBuffer slot, size_t page_bytes, Sink& page) {
  return DecodePage<32>(slot, page_bytes, page);
}
[[gnu::target("avx512bw,avx512vl")]] size_t EncodeWithAvx512(Source& page, size_t page_bytes, Buffer slot) {
  return EncodePage<64>(page, page_bytes, slot);
}
[[gnu::target("avx512bw,avx512vl")]] bool DecodeWithAvx512(ConstBuffer slot, size_t page_bytes, Sink& page) {
  return DecodePage<64>(slot, page_bytes, page);
}
#endif

Coder CoderFor(Width width) {
#if defined(__x86_64__)
  if (width == Width::kAvx512) return {EncodeWithAvx512, DecodeWithAvx512};
  if (width == Width::kAvx2) return {EncodeWithAvx2, DecodeWithAvx2};
#endif
  return width == Width::kPlain ? Coder{EncodePage<2>, DecodePage<2>} : Coder{EncodePage<16>, DecodePage<16>};
}

}  // namespace

bool Coding::valid() const {
  if (page_bytes == 0 || slot_bytes > page_bytes) return false;
  return plain() || (page_bytes <= kMaxCodedPageBytes && slot_bytes >= BytesBeforeEscapes(page_bytes));
}

Width Widest() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) return Width::kAvx512;
  if (__builtin_cpu_supports("avx2")) return Width::kAvx2;
#endif
  return Width::kNarrow;
}

Coding Encode(std::span<const ConstBuffer> pages, size_t page_bytes, Buffer room, Clock::time_point deadline,
              Width width) {
  const Coding plain{page_bytes, page_bytes};
  if (page_bytes > kMaxCodedPageBytes) return plain;
  const Coder coder = CoderFor(width);
  const size_t count = TotalSize(pages) / page_bytes;
  const size_t pages_between_clocks = kBytesBetweenClocks / page_bytes;
  const size_t most = page_bytes * 7 / 8;
  // Real state nearly always has fewer escapes than this leaves room for. If not, a second pass knows enough.
  size_t needed = BytesBeforeEscapes(page_bytes) + 2 + page_bytes / 512;
  for (size_t slot_bytes = needed; needed <= most; slot_bytes = needed) {
    Source source(pages);
    for (size_t page = 0; page < count && needed <= most; ++page) {
      if (page % pages_between_clocks == 0 && Clock::now() >= deadline) return plain;
      const Buffer slot = room.subspan(page * slot_bytes, slot_bytes);
      needed = std::max(needed, coder.encode(source, page_bytes, slot));
    }
    if (needed == slot_bytes) return {page_bytes, slot_bytes};
  }
  return plain;
}

bool Decode(std::span<const ConstBuffer> slots, Coding coding, std::span<const Buffer> pages, Width width) {
  const Coder coder = CoderFor(width);
  const uint64_t size = TotalSize(pages);
  Source source(slots);
  Sink sink(pages, size >= kBypassCacheFrom);
  bool whole = true;
  for (uint64_t page = 0; page < size / coding.page_bytes && whole; ++page) {
    whole = coder.decode({source.Take(coding.slot_bytes), coding.slot_bytes}, coding.page_bytes, sink);
  }
  sink.Finish();
  return whole;
}

}  // namespace rangewell::device
