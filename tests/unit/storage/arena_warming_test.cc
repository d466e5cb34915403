#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "base/limits.h"
#include "storage/memory/arena.h"

namespace rangewell::storage {
namespace {

class ArenaWarming : public testing::Test {
 protected:
  static constexpr size_t kMemory = 64 * kMiB + 12 * kKiB;  // The last slab is short.

  void Warm() {
    while (arena_->WarmSome()) continue;
  }

  size_t ResidentBytes() const {
    size_t pages = 0;
    const auto page = static_cast<size_t>(getpagesize());
    std::vector<unsigned char> present((kMemory + page - 1) / page);
    EXPECT_EQ(mincore(arena_->Address(0), kMemory, present.data()), 0);
    for (const unsigned char each : present) pages += each & 1;
    return std::min(pages * page, kMemory);
  }

  Buffer Take(size_t bytes) {
    PageRuns runs;
    EXPECT_TRUE(arena_->Allocate("", arena_->PagesFor(bytes), runs));
    return {arena_->Address(runs[0].first), runs[0].count * arena_->page_size()};
  }

  const std::unique_ptr<Arena> arena_ = std::move(*Arena::Reserve(kMemory));
};

TEST_F(ArenaWarming, GivesObjectsMemoryThatIsThereAlready) {
  EXPECT_EQ(ResidentBytes(), 0U);
  Warm();
  EXPECT_EQ(ResidentBytes(), kMemory);
  EXPECT_EQ(arena_->free_pages(), arena_->page_count());
  Take(64 * kMiB);
  EXPECT_EQ(ResidentBytes(), kMemory);
}

TEST_F(ArenaWarming, ShowsAndKeepsNoSlabThatHasNoObject) {
  Warm();
  EXPECT_TRUE(arena_->SlabsReadableWith(access::Grant::Everything()).empty());
  Take(kKiB);
  EXPECT_EQ(arena_->SlabsReadableWith(access::Grant::Everything()).size(), 1U);
  EXPECT_EQ(arena_->TakeSlabsInUse().size(), 1U);
}

TEST_F(ArenaWarming, LeavesLentSlabsWithoutMemory) {
  arena_->LendSlab();
  Warm();
  EXPECT_EQ(ResidentBytes(), kMemory - arena_->slab_bytes());
  arena_->LendSlab();
  EXPECT_EQ(ResidentBytes(), kMemory - 2 * arena_->slab_bytes());
}

TEST_F(ArenaWarming, ChangesNoByteThatIsWrittenMeanwhile) {
  std::vector<Buffer> objects;
  {
    const std::jthread warmer([this] { Warm(); });
    for (int i = 1; i <= 200; ++i) {
      const Buffer object = objects.emplace_back(Take(200 * kKiB));
      std::memset(object.data(), i, object.size());
      if (i % 50 == 0) arena_->LendSlab();
    }
  }
  for (size_t i = 0; i < objects.size(); ++i)
    EXPECT_EQ(std::ranges::count(objects[i], std::byte(i + 1)), objects[i].size());
  EXPECT_EQ(ResidentBytes(), kMemory - arena_->lent_bytes());
}

}  // namespace
}  // namespace rangewell::storage
