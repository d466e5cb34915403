// No page is written to, so these arenas take no memory.
#include <gtest/gtest.h>

#include <random>

#include "base/limits.h"
#include "storage/memory/paged_bytes.h"

namespace rangewell::storage {
namespace {

class FullArena : public testing::Test {
 protected:
  // Keeps 3% free, as a node does, by freeing objects at random.
  void Put(uint64_t size) {
    while (arena_->free_pages() < arena_->PagesFor(size) + arena_->page_count() * 3 / 100) {
      std::swap(objects_[random_() % objects_.size()], objects_.back());
      objects_.pop_back();
    }
    PageRuns runs;
    ASSERT_TRUE(arena_->Allocate("", arena_->PagesFor(size), runs));
    ASSERT_EQ(PagesIn(runs), arena_->PagesFor(size));
    objects_.push_back(std::make_unique<PagedBytes>(arena_, runs, size));
  }

  // Over the objects of at least that size.
  uint64_t MeanRunBytes(uint64_t from_size) const {
    uint64_t bytes = 0;
    size_t runs = 0;
    for (const auto& object : objects_) {
      if (object->size() < from_size) continue;
      bytes += object->size();
      runs += object->runs().size();
    }
    return bytes / runs;
  }

  void ExpectNoPageGivenTwiceOrLost() {
    std::vector<PageRun> runs;
    for (const auto& object : objects_) runs.insert(runs.end(), object->runs().begin(), object->runs().end());
    std::ranges::sort(runs, {}, &PageRun::first);
    for (size_t i = 1; i < runs.size(); ++i) ASSERT_LE(runs[i - 1].end(), runs[i].first);
    objects_.clear();
    PageRuns all;
    ASSERT_TRUE(arena_->Allocate("", arena_->page_count(), all));
    EXPECT_EQ(all.size(), arena_->slab_count());
  }

  std::shared_ptr<Arena> arena_;
  std::vector<std::unique_ptr<PagedBytes>> objects_;
  std::mt19937 random_{1};
};

TEST_F(FullArena, LargeObjectsStayInLongRunsAmongSmallOnes) {
  arena_ = std::move(*Arena::Reserve(8 * kGiB));
  EXPECT_EQ(arena_->PagesFor(300) * arena_->page_size(), 384U);
  for (int i = 0; i < 200'000; ++i)
    Put(i % 20 == 0 ? kMiB + random_() % (30 * kMiB) : 1 + random_() % (i % 2 == 0 ? kKiB : 100 * kKiB));
  EXPECT_GE(MeanRunBytes(kMiB), 2 * kMiB);
  ExpectNoPageGivenTwiceOrLost();
}

using RoomyArena = FullArena;

TEST_F(RoomyArena, EveryRunOfALargeObjectIsLong) {
  arena_ = std::move(*Arena::Reserve(8 * kGiB));
  EXPECT_EQ(arena_->PagesFor(4000) * arena_->page_size(), 4 * kKiB);
  objects_.resize(500);
  for (int i = 0; i < 20'000; ++i) {
    const uint64_t size = i % 4 == 0 ? kMiB + random_() % kMiB : 1 + random_() % (100 * kKiB);
    PageRuns runs;
    ASSERT_TRUE(arena_->Allocate("", arena_->PagesFor(size), runs));
    ASSERT_EQ(PagesIn(runs), arena_->PagesFor(size));
    objects_[random_() % objects_.size()] = std::make_unique<PagedBytes>(arena_, runs, size);
  }
  for (const auto& object : objects_) {
    object->ForEachBuffer(0, object->size() / kMiB * kMiB,
                          [](Buffer run) { EXPECT_GE(run.size(), 64 * kKiB); });
  }
  ExpectNoPageGivenTwiceOrLost();
}

TEST_F(FullArena, SmallObjectsAreSeldomSplit) {
  arena_ = std::move(*Arena::Reserve(32 * kMiB));
  for (int i = 0; i < 100'000; ++i) Put(1000 + random_() % 7000);
  EXPECT_GE(MeanRunBytes(0), 4000U);
  ExpectNoPageGivenTwiceOrLost();
}

TEST_F(FullArena, ALargeObjectTakesShortRunsIfThereAreNoOthers) {
  arena_ = std::move(*Arena::Reserve(2 * kGiB));
  PageRuns all, freed, taken;
  ASSERT_TRUE(arena_->Allocate("", arena_->page_count(), all));
  for (PageNumber page = 0; page < arena_->page_count(); page += 1000) freed.push_back({page, 1});
  arena_->Free(freed);
  ASSERT_TRUE(arena_->Allocate("", freed.size(), taken));
  std::ranges::sort(taken, {}, &PageRun::first);
  EXPECT_EQ(taken, freed);
  const PagedBytes bytes(arena_, taken, taken.size() * arena_->page_size());
  EXPECT_EQ(bytes.At(5 * 128 + 28, bytes.size()).data(), arena_->Address(5000) + 28);
  EXPECT_EQ(bytes.At(5 * 128 + 28, bytes.size()).size(), 100U);
}

}  // namespace
}  // namespace rangewell::storage
