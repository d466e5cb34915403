// Small objects must be able to fill a large node. No page is written to, so none takes
// memory.
#include <gtest/gtest.h>

#include "base/limits.h"
#include "node/store.h"
#include "node/store/room_maker.h"
#include "storage/disk/drive.h"

namespace rangewell::node {
namespace {

class Loans : public testing::Test {
 protected:
  static constexpr uint64_t kMemory = kGiB;
  static constexpr uint64_t kBeyondTheAllowance = 180'000;

  void Put(uint64_t size, std::string_view attributes = "") {
    const Version version = NewVersion(key_, {0, ++puts_});
    const ObjectRef object = store_.Begin(key_, version, size);
    ASSERT_TRUE(object && store_.Grow(version, *object, size));
    const Manifest::Ptr manifest =
        Manifest::Make(size, std::vector<uint32_t>(object->parts().count()), attributes);
    ASSERT_TRUE(store_.Seal(version, *object, manifest) &&
                store_.Publish(key_, version, manifest->Digest(), {}));
  }

  const std::string key_ = "space/key";
  size_t heap_ = 0;
  Time now_;
  uint64_t puts_ = 0;
  std::shared_ptr<Arena> arena_ = std::move(*Arena::Reserve(kMemory));
  Store store_{arena_,
               {.on_loss = [] {},
                .on_wanted = [](const Version&) {},
                .now = [this] { return now_; },
                .trim_heap = [this] { return heap_ + storage::BlockBuffer::PooledBytes(); }}};
};

TEST_F(Loans, SmallObjectsOutgrowTheAllowanceAndGiveTheMemoryBack) {
  while (puts_ < kBeyondTheAllowance) Put(4000);
  EXPECT_EQ(store_.stats().replicas, kBeyondTheAllowance);
  EXPECT_EQ(arena_->free_pages() * arena_->page_size(),
            kMemory - arena_->slab_bytes() - kBeyondTheAllowance * 4 * kKiB);
  PageRuns pages;
  EXPECT_FALSE(arena_->Allocate("space", arena_->free_pages() + 1, pages));
  store_.Clear();
  EXPECT_EQ(store_.room_maker().room().free, kMemory);
  EXPECT_EQ(store_.stats().used, 0U);
  Put(kMemory);
}

TEST_F(Loans, MemoryThatTheHeapKeepsIsNotGivenBack) {
  while (puts_ < kBeyondTheAllowance) Put(4000);
  heap_ = storage::Allowance::BaseFor(kMemory) + kMiB;
  for (uint64_t i = 1; i <= kBeyondTheAllowance * 9 / 10; ++i) store_.Drop(key_, NewVersion(key_, {0, i}));
  Put(1);
  EXPECT_EQ(arena_->lent_bytes(), arena_->slab_bytes());
  heap_ = 0;
  now_ += 10s;
  store_.Clear();
  Put(kMemory);
}

TEST_F(Loans, TheDrivesBuffersAreNotTakenForRecords) {
  while (puts_ < kBeyondTheAllowance) Put(4000);
  ASSERT_GT(arena_->lent_bytes(), 0U);
  for (std::vector<storage::BlockBuffer> buffers; buffers.size() < 160;)
    std::ranges::fill(buffers.emplace_back(storage::BlocksFor(512 * kKiB)).bytes(), std::byte{1});
  ASSERT_GE(storage::BlockBuffer::PooledBytes(), 80 * kMiB);
  now_ += 10s;
  store_.Clear();
  EXPECT_EQ(store_.room_maker().room().free, kMemory);
}

TEST_F(Loans, AttributesDoNotGetWhatTheHeapKeepsForSmallObjects) {
  while (puts_ < kBeyondTheAllowance) Put(4000);
  const size_t granted = storage::Allowance::BaseFor(kMemory) + arena_->lent_bytes();
  const std::string attributes(256 * kKiB, 'a');
  const auto large_kept_of = [&](uint64_t count) {
    for (uint64_t i = 0; i < count; ++i) Put(1, attributes);
    return store_.stats().replicas * attributes.size();
  };
  const uint64_t many = 2 * granted / attributes.size();
  heap_ = 2 * granted;
  store_.Clear();
  EXPECT_LE(large_kept_of(many), storage::Allowance::BaseFor(kMemory) + kMiB);
  heap_ = granted;
  EXPECT_GT(large_kept_of(many), granted - kMiB);
}

TEST_F(Loans, AttributesBorrowNothing) {
  while (store_.stats().evictions == 0) ASSERT_NO_FATAL_FAILURE(Put(1, std::string(256 * kKiB, 'a')));
  EXPECT_EQ(arena_->lent_bytes(), 0U);
}

}  // namespace
}  // namespace rangewell::node
