#include "node/relay/relay_cache.h"

#include <gtest/gtest.h>

#include "base/limits.h"
#include "node/store.h"

namespace rangewell::node {
namespace {

// A node that is full but for its reserve, all of which one relay has taken.
class FullCache : public testing::Test {
 protected:
  static constexpr Time kLastUsed{1h};

  void SetUp() override {
    ASSERT_TRUE(arena_->Allocate("", arena_->page_count() - cache_.reserve(), replicas_));
    const uint64_t size = cache_.reserve() * arena_->page_size();
    const auto manifest = Manifest::Make(size, std::vector<uint32_t>(Parts(size).count()), "");
    const Extent whole{0, size};
    ASSERT_EQ(cache_.Open({.manifest = manifest}, kLastUsed, kNever)
                  ->Want({&whole, 1}, kNever)
                  .value()
                  .bytes_to_come,
              size);
  }

  std::shared_ptr<Arena> arena_ = std::move(*Arena::Reserve(16 * kMiB));
  Store store_{arena_, {.on_loss = [] {}, .on_wanted = [](const Version&) {}}};
  RelayCache& cache_ = store_.relays();
  PageRuns replicas_;
};

TEST_F(FullCache, KeepsARelayThatIsInUse) {
  EXPECT_FALSE(cache_.MakeRoomToStay(1, kLastUsed - 1s));
  EXPECT_EQ(cache_.List().size(), 1U);
}

TEST_F(FullCache, GivesUpARelayThatIsIdle) {
  EXPECT_TRUE(cache_.MakeRoomToStay(1, kLastUsed + 1s));
  EXPECT_TRUE(cache_.List().empty());
}

TEST_F(FullCache, KeepsThoseInUseWhenThereAreTooManyToCount) {
  const auto open = [&](uint64_t number, Time idle_since) {
    return cache_.Open({.version = {number, 1}, .manifest = cache_.Peek({})->options().manifest},
                       kLastUsed - 1ms, idle_since);
  };
  uint64_t number = 0;
  while (number < 10'000 && open(number, kLastUsed - 1s)) ++number;
  EXPECT_EQ(cache_.List().size(), number + 1);
  EXPECT_TRUE(open(number, kLastUsed));
}

TEST_F(FullCache, GivesUpNothingOnceMemoryIsFree) {
  arena_->Free(replicas_);
  EXPECT_TRUE(cache_.MakeRoomToStay(cache_.reserve(), kLastUsed + 1s));
  EXPECT_EQ(cache_.List().size(), 1U);
}

}  // namespace
}  // namespace rangewell::node
