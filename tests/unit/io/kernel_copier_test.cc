#include "io/memory/kernel_copier.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace rangewell::io {
namespace {

struct Permission final : Revocable {
  void OnUnused() override {}
};

TEST(KernelCopier, ScattersExactlyHoweverManyBytesAndPlacesThereAre) {
  KernelCopier copier;
  Permission permission;
  for (const auto& [count, length] :
       {std::pair<size_t, size_t>{1, 1}, {1, 700'001}, {1023, 3}, {1024, 3}, {2500, 131}}) {
    std::vector<std::byte> ours(count * length + 1), theirs(count * (length + 1)), expected = theirs;
    for (size_t i = 0; i < ours.size(); ++i) ours[i] = static_cast<std::byte>(1 + i % 251);
    std::vector<iovec> places;
    for (size_t i = 0; i < count; ++i) {
      places.push_back({&theirs[i * (length + 1)], length});
      std::copy_n(&ours[1 + i * length], length, &expected[i * (length + 1)]);
    }
    EXPECT_TRUE(copier.Scatter(ConstBuffer(ours).subspan(1), places, permission));
    EXPECT_TRUE(theirs == expected) << count << " places of " << length;
  }
}

TEST(KernelCopier, BytesForACallThatHasEndedReachNeitherItNorTheNext) {
  KernelCopier copier;
  Permission ended, next;
  ended.Revoke();
  const std::vector first(100, std::byte{1}), second(100, std::byte{2});
  std::vector<std::byte> theirs(100);
  const iovec place{theirs.data(), theirs.size()};
  EXPECT_FALSE(copier.Scatter(first, {&place, 1}, ended));
  EXPECT_EQ(std::ranges::count(theirs, std::byte{0}), 100);
  EXPECT_TRUE(copier.Scatter(second, {&place, 1}, next));
  EXPECT_EQ(theirs, second);
}

}  // namespace
}  // namespace rangewell::io
