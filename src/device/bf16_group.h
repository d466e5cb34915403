// The arithmetic of bf16_code.h for one group, written once for every width of vector. No step moves a value
// to another lane, so the widths agree. Each function is inlined into one that is compiled for its width.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace rangewell::device::bf16 {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint16_t kEscape = 15;
inline constexpr uint16_t kLowBitOfEachDistance = 0x1111;

template <size_t kBytes>
struct Lanes {
  typedef uint16_t Type __attribute__((vector_size(kBytes)));  // NOLINT(modernize-use-using)
};

// Vectors are passed only by reference, since by value the convention would depend on the instruction set.
template <typename Vector>
[[gnu::always_inline]] inline void Load(Vector& vector, const std::byte* from) {
  std::memcpy(&vector, from, sizeof vector);
}

template <typename Vector>
[[gnu::always_inline]] inline void Store(std::byte* to, const Vector& vector) {
  std::memcpy(to, &vector, sizeof vector);
}

// A group's size is a multiple of 8. Its last vector overlaps the one before, if the size is no multiple of
// theirs. A group that is too short for one vector takes narrower ones.
template <size_t kBytes>
inline constexpr size_t kNarrower = kBytes > 8 ? kBytes / 2 : 2;

template <size_t kBytes>
[[gnu::always_inline]] inline uint16_t Largest(const typename Lanes<kBytes>::Type& vector) {
  if constexpr (kBytes == 2) {
    return vector[0];
  } else {
    typename Lanes<kBytes / 2>::Type low, high;
    Load(low, reinterpret_cast<const std::byte*>(&vector));
    Load(high, reinterpret_cast<const std::byte*>(&vector) + kBytes / 2);
    low = low > high ? low : high;
    return Largest<kBytes / 2>(low);
  }
}

// Writes all but the escapes, and returns whether there are any.
template <size_t kBytes>
[[gnu::always_inline]] inline bool EncodeGroup(const std::byte* numbers, size_t size, std::byte* group) {
  const size_t quarter = size / 4;
  if constexpr (kBytes > 2) {
    if (quarter < kBytes) return EncodeGroup<kNarrower<kBytes>>(numbers, size, group);
  }
  using Vector = typename Lanes<kBytes>::Type;
  Vector largest{}, escapes{}, number;
  for (size_t next = 0; next < size; next += kBytes) {
    Load(number, numbers + std::min(next, size - kBytes));
    number <<= 1;
    largest = largest > number ? largest : number;
  }
  const uint16_t top = Largest<kBytes>(largest) >> 8;
  for (size_t next = 0; next < quarter; next += kBytes) {
    const size_t at = std::min(next, quarter - kBytes);
    Vector rests[2] = {}, distances{};
#pragma GCC unroll 4
    for (int part = 0; part < 4; ++part) {
      Load(number, numbers + part * quarter + at);
      number = number << 1 | number >> 15;
      const Vector distance = top - (number >> 8);
      distances |= (distance < kEscape ? distance : Vector{} + kEscape) << (4 * part);
      rests[part / 2] |= part % 2 == 0 ? number & 0xff : number << 8;
    }
    Store(group + at, rests[0]);
    Store(group + quarter + at, rests[1]);
    Store(group + 2 * quarter + at, distances);
    distances &= distances >> 2;
    escapes |= distances & distances >> 1 & kLowBitOfEachDistance;
  }
  group[3 * quarter] = static_cast<std::byte>(top);
  return Largest<kBytes>(escapes) != 0;
}

// Returns whether there are escapes, whose exponents are then still wrong.
template <size_t kBytes>
[[gnu::always_inline]] inline bool DecodeGroup(const std::byte* group, size_t size, std::byte* numbers) {
  const size_t quarter = size / 4;
  if constexpr (kBytes > 2) {
    if (quarter < kBytes) return DecodeGroup<kNarrower<kBytes>>(group, size, numbers);
  }
  using Vector = typename Lanes<kBytes>::Type;
  const auto top = static_cast<uint16_t>(group[3 * quarter]);
  Vector escapes{};
  for (size_t next = 0; next < quarter; next += kBytes) {
    const size_t at = std::min(next, quarter - kBytes);
    Vector rests[2], distances;
    Load(rests[0], group + at);
    Load(rests[1], group + quarter + at);
    Load(distances, group + 2 * quarter + at);
#pragma GCC unroll 4
    for (int part = 0; part < 4; ++part) {
      const Vector rest = part % 2 == 0 ? rests[part / 2] & 0xff : rests[part / 2] >> 8;
      Vector number = (top - (distances >> (4 * part) & kEscape)) << 8 | rest;
      number = number >> 1 | number << 15;
      Store(numbers + part * quarter + at, number);
    }
    distances &= distances >> 2;
    escapes |= distances & distances >> 1 & kLowBitOfEachDistance;
  }
  return Largest<kBytes>(escapes) != 0;
}

// Calls `visit` with the index of each number that has an escape, in the order of their distances.
template <typename Visit>
[[gnu::always_inline]] inline void ForEachEscape(const std::byte* group, size_t size, Visit visit) {
  const size_t quarter = size / 4;
  for (size_t at = 0; at < quarter; at += sizeof(uint64_t)) {
    uint64_t distances = 0;
    if (quarter - at >= sizeof distances) {
      Load(distances, group + 2 * quarter + at);
    } else {
      std::memcpy(&distances, group + 2 * quarter + at, quarter - at);
    }
    distances &= distances >> 2;
    for (uint64_t left = distances & distances >> 1 & 0x1111'1111'1111'1111; left != 0; left &= left - 1) {
      const size_t place = 2 * at + std::countr_zero(left) / 4;
      visit(place % 4 * (quarter / 2) + place / 4);
    }
  }
}

}  // namespace rangewell::device::bf16
