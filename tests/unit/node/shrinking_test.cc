// What a shrink gives up, and what it leaves for the next put.
#include "node/small_store.h"
#include "node/store/disk.h"
#include "node/store/resizer.h"
#include "node/store/room_maker.h"

namespace rangewell::node {
namespace {

class Shrinking : public SmallStore {
 protected:
  static constexpr uint64_t kSize = 256 * kKiB;

  // The oldest replicas move, as far as the node asks. Gives how many did.
  size_t ShrinkByMoving(uint64_t memory) {
    size_t moved = 0;
    const std::vector<Holding> held = store_->List();
    for (int steps = 0; !store_->resizer().HasMemory(memory); ++steps) {
      const Result<uint64_t> to_leave = store_->resizer().StepTowards(memory);
      RW_CHECK(to_leave.ok() && steps < 10'000);
      for (uint64_t bytes = 0, most = moved + 256; bytes < *to_leave && moved < most; ++moved) {
        store_->Drop(held.at(moved).key, held.at(moved).version);
        bytes += held.at(moved).size;
      }
    }
    now_ += 10s;
    return moved;
  }

  // No other node has room. False if it gets no further.
  bool ShrinkByEvicting(uint64_t memory) {
    for (const Holding& holding : store_->List()) store_->resizer().NoteNamedToMove({&holding.version, 1});
    for (int steps = 0; steps < 2000; ++steps, LetOthersAct()) {
      now_ += 100ms;
      store_->resizer().NotePassesBegun();
      Store::Resizer::Evicted evicted;
      if (!store_->resizer().StepTowards(memory, &evicted).ok()) return false;
      if (store_->resizer().HasMemory(memory)) return true;
    }
    return false;
  }
};

TEST_F(Shrinking, ManyNamespacesLoseNothingBesideAFreeDrive) {
  StartWithSecret(256 * kMiB);
  AddDrive(256 * kMiB);
  for (int i = 0; i < 16 * 40; ++i) Put(kSize, fmt::format("tenant{}", i % 16));
  ASSERT_TRUE(ShrinkByEvicting(24 * kMiB));
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(Shrinking, ItWaitsOutItsDrivesHiccupAndSoDoOthers) {
  Start(32 * kMiB);
  AddDrive(128 * kMiB);
  for (int i = 0; i < 200; ++i) Put(kSize);
  drive_->write_error = EIO;
  storage::DiskLog& log = *store_->disk()->tier().logs()[0];
  for (uint64_t label = 1; !log.resting(); ++label, LetOthersAct()) {
    ASSERT_LT(label, 10U);
    store_->disk()->WriteLabel(log, label, "");
  }
  drive_->write_error = 0;
  EXPECT_GT(store_->room_maker().room().with_spares, 16 * kMiB);
  ASSERT_TRUE(ShrinkByEvicting(16 * kMiB));
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(Shrinking, ButNotForADriveThatStaysFull) {
  Start(32 * kMiB);
  AddDrive(128 * kMiB);
  drive_->write_error = ENOSPC;
  for (int i = 0; i < 200; ++i) Put(kSize);
  for (int seconds = 0; seconds < 20; ++seconds, now_ += 1s, Put(kSize)) store_->room_maker().room();
  EXPECT_LT(store_->room_maker().room().with_spares, 4 * kMiB);
  EXPECT_TRUE(ShrinkByEvicting(16 * kMiB));
}

TEST_F(Shrinking, ItOffersNoRoomThatItNeedsAndTakesNoPutThere) {
  Start(32 * kMiB);
  std::vector<Version> all;
  for (int i = 0; i < 100; ++i) all.push_back(Put(kSize));
  for (const Version& version : all) MakeSpare(version);
  ASSERT_GT(store_->room_maker().room().free, kSize);
  ASSERT_TRUE(store_->resizer().StepTowards(16 * kMiB).ok());
  EXPECT_EQ(store_->room_maker().room().with_spares, 0U);
  EXPECT_FALSE(Write("space", kSize));
  now_ += 10s;  // Its caller has given up.
  EXPECT_GT(store_->room_maker().room().free, kSize);
  EXPECT_TRUE(Write("space", kSize));
}

TEST_F(Shrinking, ButItOffersWhatItWillNotNeed) {
  Start(32 * kMiB);
  Put(4 * kMiB);
  ASSERT_TRUE(store_->resizer().StepTowards(16 * kMiB).ok());
  EXPECT_EQ(store_->room_maker().room().free, 10 * kMiB);
  EXPECT_TRUE(Write("space", kSize));
}

TEST_F(Shrinking, TheNextPutEvictsNothingForRecordsThatCouldBorrowMemory) {
  Start(512 * kMiB);
  for (int i = 0; i < 110'000; ++i) Put(100);
  EXPECT_EQ(ShrinkByMoving(32 * kMiB), 0U);
  Put(1);
  EXPECT_EQ(stats().evictions, 0U);
  EXPECT_GT(arena_->lent_bytes(), 0U);
}

TEST_F(Shrinking, RecordsThatHaveBorrowedMoreThanItsNewSizeLeaveOnlyAsFarAsTheyMust) {
  attributes_.resize(900);
  const auto fill = [&](uint64_t memory) {
    Start(memory);
    while (stats().evictions == 0) Put(10);
    return stats().replicas;
  };
  const uint64_t in_a_new_node = fill(32 * kMiB);
  fill(128 * kMiB);
  ASSERT_GE(arena_->lent_bytes(), 32 * kMiB);
  ASSERT_TRUE(ShrinkByEvicting(32 * kMiB));
  EXPECT_GT(stats().replicas, in_a_new_node * 9 / 10);
  EXPECT_LE(arena_->lent_bytes(), 16 * kMiB);
}

TEST_F(Shrinking, TheNextPutEvictsNothingForAttributesWhichCannotBorrow) {
  Start(512 * kMiB);
  attributes_.resize(64 * kKiB);
  for (int i = 0; i < 700; ++i) Put(4 * kKiB);
  EXPECT_NEAR(ShrinkByMoving(64 * kMiB), 225, 25);
  Put(1);
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(Shrinking, LargeObjectsDoNotPayForAnotherNamespacesAttributes) {
  for (const bool has_drive : {false, true}) {
    Start(512 * kMiB);
    if (has_drive) AddDrive(64 * kMiB);
    attributes_.clear();
    std::vector<Version> large;
    while (large.size() < 160) large.push_back(Put(kSize, "large"));
    attributes_.resize(64 * kKiB);
    for (int i = 0; i < 700; ++i) Put(4 * kKiB);
    ASSERT_TRUE(ShrinkByEvicting(64 * kMiB));
    EXPECT_TRUE(
        std::ranges::all_of(large, [&](const Version& version) { return store_->Peek(version) != nullptr; }));
    EXPECT_NEAR(stats().evictions, 175, 10);
  }
}

TEST_F(Shrinking, APutEvictsNothingAfterOneThatWasGivenUpHalfway) {
  Start(512 * kMiB);
  attributes_.resize(64 * kKiB);
  for (int i = 0; i < 700; ++i) Put(4 * kKiB);
  while (store_->capacity() > 64 * kMiB) ASSERT_TRUE(store_->resizer().StepTowards(64 * kMiB).ok());
  now_ += 10s;
  Put(1);
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(Shrinking, AnotherNamespacesByteCostsNoPinAndFewObjects) {
  Start(512 * kMiB);  // Its slabs have 32 MiB.
  for (int i = 0; i < 24; ++i) Pin(Put(kSize, "first"), 1h);
  ASSERT_EQ(ShrinkByMoving(32 * kMiB), 0U);
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(store_->Peek(Put(kSize, "first"))->BeginLoanToKernel());
  const uint64_t before = stats().evictions;
  Put(1, "second");
  EXPECT_EQ(stats().broken_pins, 0U);
  EXPECT_LE((stats().evictions - before) * kSize, store_->capacity() / 8);
}

TEST_F(Shrinking, ItEndsThoughItsPinsNeedMoreThanOneOfItsFirstSlabs) {
  Start(256 * kMiB);  // Its slabs have 16 MiB.
  for (int i = 0; i < 70; ++i) Pin(Put(kSize), 1h);
  for (int i = 0; i < 20; ++i) Put(kSize);
  ASSERT_TRUE(ShrinkByEvicting(25 * kMiB));
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(Shrinking, ItIsRefusedIfThePinsOfManyNamespacesCannotFit) {
  StartWithSecret(256 * kMiB);
  for (int i = 0; i < 16; ++i) Pin(Put(1000, fmt::format("tenant{}", i)), 1h), Put(kSize, "tenant0");
  EXPECT_EQ(store_->resizer().StepTowards(24 * kMiB).status().code(), Code::kBusy);
  EXPECT_EQ(store_->capacity(), 256 * kMiB);
}

TEST_F(Shrinking, AViewKeepsItsOwnSlabAndHoldsNoOtherUp) {
  Start(64 * kMiB);
  const ObjectRef viewed = store_->Peek(Put(1000));
  ++viewed->views;
  for (int i = 0; i < 200; ++i) Put(kSize);
  EXPECT_TRUE(ShrinkByEvicting(16 * kMiB));
  EXPECT_GT(stats().object_bytes, 12 * kMiB);
}

TEST_F(Shrinking, WhileViewsHoldMoreThanItsNewSizeItDropsNothing) {
  Start(64 * kMiB);
  std::vector<ObjectRef> viewed;
  for (int i = 0; i < 240; ++i) {
    const Version version = Put(kSize);
    if (i % 32 == 0) ++viewed.emplace_back(store_->Peek(version))->views;
  }
  EXPECT_FALSE(ShrinkByEvicting(16 * kMiB));
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(Shrinking, ReadsThatOverlapHoldNoSlabUpAndGoOn) {
  Start(256 * kMiB);
  const Version hot = Put(kSize);
  ObjectRef read = store_->Use(hot);
  for (int steps = 0; !store_->resizer().HasMemory(16 * kMiB); ++steps) {
    ASSERT_TRUE(steps < 100 && store_->resizer().StepTowards(16 * kMiB).ok());
    ASSERT_EQ(read->preemptions(), 0U);
    read = store_->Use(hot);
  }
  EXPECT_TRUE(read->Intact(0));
  EXPECT_LE(arena_->longest_slab() * arena_->page_size(), 4 * kMiB);
}

TEST_F(Shrinking, ItGrowsAgainInSlabsThatSuitItsSize) {
  Start(512 * kMiB);
  ShrinkByMoving(32 * kMiB);
  ASSERT_TRUE(store_->resizer().StepTowards(64 * kMiB).ok());
  EXPECT_TRUE(store_->resizer().HasMemory(64 * kMiB));
  EXPECT_LE(arena_->longest_slab() * arena_->page_size(), 8 * kMiB);
}

}  // namespace
}  // namespace rangewell::node
