#include "device/bf16_code.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <random>

namespace rangewell::device {
namespace {

using Bytes = std::vector<std::byte>;
constexpr auto kNoDeadline = std::chrono::steady_clock::time_point::max();

std::vector<Width> Widths() {
  std::vector widths = {Width::kPlain, Width::kNarrow, Width::kAvx2, Width::kAvx512};
  std::erase_if(widths, [](Width width) { return width > Widest(); });
  return widths;
}

void Set(Bytes& bytes, size_t index, uint16_t number) { std::memcpy(&bytes[2 * index], &number, 2); }

// Each page has normally distributed numbers, from its first byte on.
Bytes State(size_t page_bytes, size_t pages, std::mt19937& random) {
  std::normal_distribution<float> normal;
  Bytes bytes;
  for (size_t page = 0; page < pages; ++page) {
    Bytes own(page_bytes + 1);
    for (size_t i = 0; 2 * i < page_bytes; ++i) Set(own, i, std::bit_cast<uint32_t>(normal(random)) >> 16);
    bytes.insert(bytes.end(), own.begin(), own.end() - 1);
  }
  return bytes;
}

template <typename Span>
std::vector<Span> CutUp(Span whole, std::mt19937& random) {
  const size_t longest = 2 << random() % 14;
  std::vector<Span> pieces;
  for (; !whole.empty(); whole = whole.subspan(pieces.back().size()))
    pieces.push_back(whole.first(std::min(whole.size(), random() % longest)));
  return pieces;
}

// Every width must write the same slots, and get the pages back from them, however the buffers are cut.
std::pair<Coding, Bytes> RoundTrip(const Bytes& pages, size_t page_bytes, std::mt19937& random) {
  std::optional<std::pair<Coding, Bytes>> first;
  for (const Width width : Widths()) {
    Bytes slots(pages.size(), static_cast<std::byte>(random()));
    const Coding coding = Encode(CutUp(ConstBuffer(pages), random), page_bytes, slots, kNoDeadline, width);
    EXPECT_TRUE(coding.valid());
    slots.resize(coding.plain() ? 0 : coding.StoredBytes(pages.size()));
    if (!first) first = {coding, slots};
    EXPECT_TRUE(slots == first->second) << page_bytes << " at width " << static_cast<int>(width);
    if (coding.plain()) continue;
    Bytes back(pages.size());
    EXPECT_TRUE(Decode(CutUp(ConstBuffer(slots), random), coding, CutUp(Buffer(back), random), width));
    EXPECT_TRUE(back == pages) << page_bytes << " at width " << static_cast<int>(width);
  }
  return first.value_or(std::pair<Coding, Bytes>());
}

TEST(Bf16Code, PagesOfEverySizeComeBack) {
  std::mt19937 random(1);
  for (size_t page_bytes = 1; page_bytes < 1100; ++page_bytes) {
    const Coding coding = RoundTrip(State(page_bytes, 5, random), page_bytes, random).first;
    EXPECT_TRUE(page_bytes < 64 || !coding.plain()) << page_bytes;
  }
  for (const size_t page_bytes : {size_t{8192}, size_t{65536}, kMaxCodedPageBytes}) {
    EXPECT_LT(RoundTrip(State(page_bytes, 5, random), page_bytes, random).first.slot_bytes,
              0.76 * page_bytes);
  }
}

TEST(Bf16Code, EveryBitPatternComesBackAmongItsLikeAndAmongOrdinaryNumbers) {
  std::mt19937 random(2);
  Bytes in_order(2 << 16);
  for (size_t number = 0; number < 1 << 16; ++number) Set(in_order, number, number);
  EXPECT_FALSE(RoundTrip(in_order, 4096, random).first.plain());

  // A huge number or a NaN makes escapes of its whole group, so each group that has one lies among seven
  // others.
  const Bytes ordinary = State(4096, 1, random);
  for (size_t first = 0; first < 1 << 16; first += 1 << 14) {
    Bytes pages;
    for (size_t number = first; number < first + (1 << 14); number += 16) {
      pages.insert(pages.end(), ordinary.begin(), ordinary.end());
      for (size_t i = 0; i < 16; ++i)
        Set(pages, pages.size() / 2 - 256 + (number / 16 + 17 * i) % 256, number + i);
    }
    EXPECT_FALSE(RoundTrip(pages, 4096, random).first.plain());
  }
}

TEST(Bf16Code, TheWorstPageSetsTheSlotUntilThatSavesTooLittle) {
  std::mt19937 random(3);
  Bytes pages(8 * 4096);
  for (size_t i = 0; i < pages.size() / 2; ++i) Set(pages, i, 0x3f80);
  const auto with_zeros = [&](size_t count) {
    for (size_t i = 0; i < count; ++i) Set(pages, 7 * 2048 + 4 * i, 0);
    return RoundTrip(pages, 4096, random).first;
  };
  EXPECT_EQ(with_zeros(100).slot_bytes, 3072 + 8 + 100);
  EXPECT_EQ(with_zeros(504).slot_bytes, 4096 * 7 / 8);
  EXPECT_TRUE(with_zeros(505).plain());
}

TEST(Bf16Code, NoiseHugePagesAndLateCallsArePlain) {
  std::mt19937 random(4);
  Bytes noise(1 << 16);
  std::ranges::generate(noise, [&] { return static_cast<std::byte>(random()); });
  EXPECT_TRUE(RoundTrip(noise, 4096, random).first.plain());
  const Bytes pages = State(2 * kMaxCodedPageBytes, 1, random);
  EXPECT_TRUE(RoundTrip(pages, pages.size(), random).first.plain());
  Bytes room(pages.size());
  EXPECT_TRUE(Encode(std::vector{ConstBuffer(pages)}, 4096, room, std::chrono::steady_clock::now()).plain());
}

// Objects outlive releases, so this must never change.
TEST(Bf16Code, TheFormatIsAsItsHeaderSays) {
  std::mt19937 random(5);
  Bytes page(65);
  for (size_t i = 0; i < 32; ++i) Set(page, i, 0x4000);  // 2.0, whose exponent is 128.
  Set(page, 1, 0xbf81);                                  // a[1]: negative, exponent 127, mantissa 1.
  Set(page, 8, 0x0182);                                  // b[0]: exponent 3, mantissa 2.
  Set(page, 31, 0x397f);                                 // d[7]: exponent 114, mantissa 127.
  page[64] = std::byte{0xaa};
  std::vector<uint8_t> expected(48 + 1 + 1 + 2);
  expected[1] = 2 << 1, expected[2] = 1 << 1 | 1, expected[31] = 127 << 1;
  expected[32] = 15 << 4, expected[34] = 1, expected[47] = 14 << 4;
  expected[48] = 128, expected[49] = 0xaa, expected[50] = 3;
  const auto [coding, slot] = RoundTrip(page, page.size(), random);
  EXPECT_TRUE(std::ranges::equal(slot, std::as_bytes(std::span(expected))));

  for (const Width width : Widths()) {
    const std::vector short_slot = {ConstBuffer(slot).first(50)};
    EXPECT_FALSE(Decode(short_slot, {65, 50}, std::vector{Buffer(page)}, width));
  }
  EXPECT_FALSE((Coding{65, 49}.valid()));
}

}  // namespace
}  // namespace rangewell::device
