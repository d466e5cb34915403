// What a full drive keeps, and what that costs in writes.
#include "node/store_with_disk.h"

namespace rangewell::node {
namespace {

class FullDrive : public StoreWithDisk {
 protected:
  // One read in a second never counts as being read.
  void Read(uint64_t number) {
    now_ += 1s;
    store_->Open(VersionFor(number), Store::kRead);
  }

  void PutUpTo(uint64_t count) {
    for (; puts_ < count; now_ += 1s) Put();
  }

  // A save is always waiting, though the drive writes about three times as fast as the puts.
  void PutWithoutAPause(uint64_t count) {
    FakeDrive& drive = *drives_[0];
    for (uint64_t allowed = written(); puts_ < count; now_ += 1s) {
      PutAlone();
      for (allowed += 3 * kSize; written() < allowed && !drive.pending.empty();) drive.RunOne(0);
      allowed = std::min(allowed, written());
    }
    RunDrives();
  }

  uint64_t written() { return store_->disk_counters()->bytes_written; }
};

TEST_F(FullDrive, ALongStretchThatWasReadIsKeptWithoutWritesAndHoldsNoSaveUp) {
  Start(16 * kMiB, 64 * kMiB);
  PutUpTo(700);
  for (uint64_t i = 0; i < 320; ++i) Read(i);
  const uint64_t before = written();
  PutWithoutAPause(950);
  EXPECT_FALSE(Has(340));
  EXPECT_EQ(store_->stats().evictions, store_->stats().disk_evictions);
  EXPECT_LT(written() - before, 250 * kSize * 11 / 10);
  Label();
  Restart();
  for (uint64_t i = 0; i < 320; ++i) ASSERT_TRUE(ReadFromDisk(i)) << i;
  EXPECT_TRUE(AllAreSound());
}

TEST_F(FullDrive, SavesNeverOvertakeMoves) {
  Start(16 * kMiB, 64 * kMiB);
  PutUpTo(700);
  for (uint64_t i = 0; i < 450; ++i) {
    if (i % 3 != 0) Read(i);
  }
  while (Has(240)) {
    for (int i = 0; i < 8; ++i) PutAlone(), now_ += 1s;
    for (int steps = 0; steps < 12 && !drives_[0]->pending.empty(); ++steps) drives_[0]->RunOne(0);
  }
  RunDrives();
  for (uint64_t i = 0; i < 450; ++i) ASSERT_TRUE(i % 3 == 0 || ReadFromDisk(i)) << i;
}

TEST_F(FullDrive, WhatWasReadOnlySoonAfterItsSaveIsNotMoved) {
  Start(4 * kMiB, 64 * kMiB);
  for (PutUpTo(80); puts_ < 2000; PutUpTo(puts_ + 1)) Read(puts_ - 80);
  EXPECT_GT(store_->stats().disk_evictions, 1000U);
  EXPECT_LT(written(), 2000 * kSize * 105 / 100);
}

TEST_F(FullDrive, AStretchThatIsNoLongerReadGoesInTheEnd) {
  Start(4 * kMiB, 64 * kMiB);
  PutUpTo(500);
  for (uint64_t i = 0; i < 400; ++i) Read(i);
  PutUpTo(1700);
  EXPECT_GT(*Saved().begin(), 1000U);
  EXPECT_GT(Saved().size(), 580U);
}

TEST_F(FullDrive, NewObjectsDoNotReplaceThoseBeingReadButAreSavedOnceTheReadsStop) {
  Start(2 * kMiB, 16 * kMiB);
  constexpr uint64_t kTooLargeToPromote = 150'000;
  while (store_->stats().disk_bytes < 13 * kMiB) Put(kTooLargeToPromote);
  const uint64_t hot = puts_ - 10;
  for (int round = 0; round < 300; ++round, now_ += 300ms) {
    for (uint64_t i = 0; i < hot; ++i) ASSERT_TRUE(store_->Open(VersionFor(i), Store::kRead)) << i;
    if (round > 3) Put(kTooLargeToPromote);
  }
  now_ += 1min;
  PutUpTo(puts_ + 400);
  EXPECT_GT(*Saved().begin(), hot);
}

TEST_F(FullDrive, ACrashDoesNotUndoMovesThatWereDurable) {
  Start(2 * kMiB, 32 * kMiB);
  PutUpTo(200);
  Read(5);
  Label();
  while (OnDisk(5)->fragments[0].sequence == 0) Put();
  const storage::DiskLog& log = OnDisk(5)->log;
  const std::vector<storage::Fragment> moved = OnDisk(5)->fragments;
  while (log.segments_of_this_run() <= moved.back().sequence + 1) Put();
  ASSERT_TRUE(Has(6));  // So its old place is whole too.
  Restart();
  EXPECT_EQ(OnDisk(5)->fragments, moved);
  PutUpTo(puts_ + 100);
  EXPECT_TRUE(ReadFromDisk(5));
}

TEST_F(FullDrive, NorDoesItRelyOnOneThatMayBeTorn) {
  Start(2 * kMiB, 32 * kMiB);
  PutUpTo(200);
  Read(5);
  Label();
  while (OnDisk(5)->fragments[0].sequence == 0) Put();
  const uint64_t moved_to = OffsetOf(5);
  BeginLabels();
  while (drives_[0]->pending.at(0).first.empty() ||
         drives_[0]->pending[0].first[0].direction != FakeDrive::Transfer::kFlush)
    drives_[0]->RunOne(0);  // Its summary has landed.
  drives_[0]->bytes[moved_to] ^= std::byte{1};
  Restart();
  EXPECT_TRUE(ReadFromDisk(5));
}

TEST_F(FullDrive, ACrashDoesNotForgetWhichWereReadLast) {
  Start(4 * kMiB, 64 * kMiB);
  PutUpTo(600);
  for (uint64_t i = 550; i > 50; --i) Read(i);
  Label();
  Restart();
  PutUpTo(850);
  EXPECT_FALSE(Has(500));
  for (uint64_t i = 51; i < 200; ++i) ASSERT_TRUE(Has(i)) << i;
}

// The model knows only what was put and read.
class BesideAnLru : public FullDrive, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint64_t kLruBytes = 36 * kMiB;  // Three quarters, less what fills blocks and memory.

  void Use(uint64_t number) {
    std::erase(lru_, number);
    lru_.push_front(number);
    uint64_t bytes = 0;
    std::erase_if(lru_, [&](uint64_t each) { return (bytes += sizes_[each]) > kLruBytes; });
  }

  void ReadSome() {
    const bool stretch = random_() % 40 == 0;
    const std::deque<uint64_t> held = lru_;
    const size_t first = random_() % held.size();
    for (size_t i = first; i < std::min(held.size(), first + (stretch ? 60 : 1)); ++i) {
      if (!Has(held[i]) || !OnDisk(held[i]) || OnDisk(held[i])->log.SegmentsLeftFor(*OnDisk(held[i])) <= 3)
        continue;
      Read(held[i]), Use(held[i]);
      read_.insert(held[i]);
    }
  }

  std::deque<uint64_t> lru_;
  std::vector<uint64_t> sizes_;
  std::set<uint64_t> read_;
};

TEST_P(BesideAnLru, ADriveKeepsWhatWasReadFromItThoughItsNodeCrashes) {
  random_.seed(GetParam());
  Start(4 * kMiB, 64 * kMiB);
  const bool crashes = GetParam() % 2 == 0;
  for (; puts_ < 1500; now_ += 1s) {
    sizes_.push_back(random_() % 100 == 0 ? 1'300'000 : 20'000 + random_() % 200'000);
    Use(Put(sizes_.back()));
    if (random_() % 3 == 0) ReadSome();
    if (crashes && random_() % 100 == 0) {
      Label();
      for (uint64_t left = random_() % 10; left > 0; --left) sizes_.push_back(kSize), Use(PutAlone());
      for (uint64_t left = random_() % 30; left > 0 && !drives_[0]->pending.empty(); --left)
        drives_[0]->RunOne(0);
      Restart();
    }
    for (const uint64_t number : lru_) ASSERT_TRUE(!read_.contains(number) || Has(number)) << number;
  }
  EXPECT_GT(read_.size(), 150U);
  Label();
  Restart();
  EXPECT_TRUE(AllAreSound());
}

INSTANTIATE_TEST_SUITE_P(, BesideAnLru, testing::Range(1, 9));

TEST(LiveSet, OneOldListingDoesNotCostABitForEachLaterOne) {
  storage::LiveSet live;
  for (uint64_t serial = 0; serial < 1'000'000; ++serial) {
    live.Add({7, serial});
    if (serial > 1000) live.Remove({7, serial - 1000});
  }
  live.Trim();
  size_t bytes = 0;
  for (const storage::LiveSet::Run& run : live.runs()) bytes += run.bits.size();
  EXPECT_LT(bytes, 200U);
  live.Add({7, 500'000});
  for (uint64_t serial = 0; serial < 1'100'000; ++serial)
    ASSERT_EQ(live.Contains({7, serial}), serial == 0 || serial == 500'000 || serial / 1000 == 999) << serial;
}

}  // namespace
}  // namespace rangewell::node
