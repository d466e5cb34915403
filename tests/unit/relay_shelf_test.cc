#include "node/relay_shelf.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace rangewell::node {
namespace {

// A node that is full but for its reserve, all of which one relay has taken.
class FullShelf : public testing::Test {
 protected:
  static constexpr Time kLastUsed{1h};

  void SetUp() override {
    ASSERT_TRUE(arena_->Allocate("", arena_->page_count() - shelf_.reserve(), replicas_));
    const uint64_t size = shelf_.reserve() * arena_->page_size();
    const auto manifest = Manifest::Make(size, std::vector<uint32_t>(Parts(size).count()), "");
    const Extent whole{0, size};
    ASSERT_EQ(shelf_.Open({.manifest = manifest}, kLastUsed, kNever)
                  ->Want({&whole, 1}, kNever)
                  .value()
                  .bytes_to_come,
              size);
  }

  std::shared_ptr<Arena> arena_ = std::move(*Arena::Reserve(16 * kMiB));
  RelayShelf shelf_{arena_, {.wanted = [](const Version&) {}, .lost = [](const Relay&) {}}};
  std::vector<PageNumber> replicas_;
};

TEST_F(FullShelf, KeepsARelayThatIsInUse) {
  EXPECT_FALSE(shelf_.MakeRoomToStay(1, kLastUsed - 1s));
  EXPECT_EQ(shelf_.List().size(), 1U);
}

TEST_F(FullShelf, GivesUpARelayThatIsIdle) {
  EXPECT_TRUE(shelf_.MakeRoomToStay(1, kLastUsed + 1s));
  EXPECT_TRUE(shelf_.List().empty());
}

TEST_F(FullShelf, KeepsThoseInUseWhenThereAreTooManyToCount) {
  const auto open = [&](uint64_t number, Time idle_since) {
    return shelf_.Open({.version = {number, 1}, .manifest = shelf_.Peek({})->terms().manifest},
                       kLastUsed - 1ms, idle_since);
  };
  uint64_t number = 0;
  while (number < 10'000 && open(number, kLastUsed - 1s)) ++number;
  EXPECT_EQ(shelf_.List().size(), number + 1);
  EXPECT_TRUE(open(number, kLastUsed));
}

TEST_F(FullShelf, GivesUpNothingOnceMemoryIsFree) {
  arena_->Free(replicas_);
  EXPECT_TRUE(shelf_.MakeRoomToStay(shelf_.reserve(), kLastUsed + 1s));
  EXPECT_EQ(shelf_.List().size(), 1U);
}

}  // namespace
}  // namespace rangewell::node
