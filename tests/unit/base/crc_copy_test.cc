#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "base/crc.h"

namespace rangewell::crc {
namespace {

TEST(CopyAndExtend, CopiesJustItsBytesAndAgreesWithExtendAtEveryLengthAndAlignment) {
  constexpr std::byte kUntouched{0xee};
  std::mt19937 random(1);
  std::vector<std::byte> source(70'000);
  std::ranges::generate(source, [&] { return static_cast<std::byte>(random()); });
  std::vector<size_t> lengths = {4096, 16'385, 65'536};
  for (size_t length = 0; length < 900; ++length) lengths.push_back(length);

  for (const size_t length : lengths) {
    for (size_t shift = 0; shift < 64; ++shift) {
      const ConstBuffer bytes = ConstBuffer(source).subspan(random() % 64, length);
      const auto state = static_cast<uint32_t>(random());
      std::vector<std::byte> expected(length + 128, kUntouched);
      std::ranges::copy(bytes, &expected[shift]);
      const auto check = [&](auto copy) {
        std::vector<std::byte> into(expected.size(), kUntouched);
        EXPECT_EQ(copy(&into[shift]), Extend(state, bytes)) << length << " bytes at " << shift;
        FinishStores();
        EXPECT_TRUE(into == expected) << length << " bytes at " << shift;
      };
      check([&](std::byte* into) { return CopyAndExtend(state, bytes, into, Stores::kCached); });
      check([&](std::byte* into) { return CopyAndExtend(state, bytes, into, Stores::kBypassCache); });
      check([&](std::byte* into) { return CopyAndExtendPortably(state, bytes, into); });
      if (HasFailure()) return;
    }
  }
}

TEST(Extend, AgreesWithTheDefinitionAtEveryShortLength) {
  std::mt19937 random(2);
  std::vector<std::byte> bytes;
  const auto start = static_cast<uint32_t>(random());
  for (uint32_t state = start; bytes.size() < 600;) {
    ASSERT_EQ(Extend(start, bytes), state) << bytes.size() << " bytes";
    state ^= static_cast<uint8_t>(bytes.emplace_back(static_cast<std::byte>(random())));
    for (int bit = 0; bit < 8; ++bit) state = (state >> 1) ^ ((state & 1) != 0 ? 0x82f63b78 : 0);
  }
}

}  // namespace
}  // namespace rangewell::crc
