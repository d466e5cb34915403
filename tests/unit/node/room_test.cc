// What a copy, a promotion or a relay may cost a Store: never another object.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "node/store/disk.h"
#include "node/store/expirer.h"
#include "node/store/quota_account.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"
#include "storage/fake_drive.h"

namespace rangewell::node {
namespace {

class RoomTest : public testing::Test {
 protected:
  static constexpr uint64_t kSize = 100'000;
  static constexpr uint64_t kMany = 1100;  // More than a search looks at under one lock.

  void Start(uint64_t memory, const std::vector<uint64_t>& drive_sizes) {
    store_.emplace(std::move(*Arena::Reserve(memory)),
                   Store::Hooks{.on_loss = [] {},
                                .on_wanted = [](const Version&) {},
                                .on_preempted = [this] { read_.reset(); },
                                .now = [this] { return now_; },
                                .on_earlier_expiry = [this] { sweep_due_ = true; }});
    for (const uint64_t size : drive_sizes) drives_.push_back(std::make_shared<storage::FakeDrive>(size));
    if (!drives_.empty()) store_->AddDrives({{drives_.begin(), drives_.end()}, 1e9}, /*log_id=*/1);
  }

  std::string KeyFor(uint64_t number) const { return fmt::format("{}/{}", name_space_, number); }
  Version VersionFor(uint64_t number) const { return NewVersion(KeyFor(number), {0, Scramble(number)}); }

  void RunDrives() {
    while (std::ranges::any_of(drives_, [](const auto& drive) { return !drive->pending.empty(); })) {
      for (const auto& drive : drives_) drive->Run();
    }
  }

  // The drives get on only while a put waits for them.
  void WaitAMoment() {
    now_ += 1ms, waited_ += 1ms;
    if (now_ < next_step_) return;
    next_step_ = now_ + each_step_;
    for (const auto& drive : drives_) {
      if (!drive->pending.empty()) drive->RunOne(0);
    }
  }

  void Write(Arrival::Cause cause, std::optional<Age> copy = {}) {
    const uint64_t number = written_++;
    const Version version = VersionFor(number);
    const ObjectRef object = store_->Begin(KeyFor(number), version, size_, cause);
    RW_CHECK(object != nullptr);
    Store::Awaited awaited{.may_await_keepers = cause == Arrival::kPut,
                           .may_await_saves_until = now_ + patience_};
    while (!store_->Grow(version, *object, size_, cause, &awaited)) {
      RW_CHECK(awaited.keepers || awaited.saves);
      awaited.may_await_keepers = false;
      if (awaited.saves) WaitAMoment();
    }
    object->ForEachBuffer(0, size_, [](Buffer room) { std::ranges::fill(room, std::byte{1}); });
    std::vector<uint32_t> checksums(object->parts().count());
    for (size_t part = 0; part < checksums.size(); ++part) checksums[part] = object->Mark(part);
    const Manifest::Ptr manifest = Manifest::Make(size_, checksums, attributes_);
    RW_CHECK(store_->Seal(version, *object, manifest) &&
             store_->Publish(KeyFor(number), version, manifest->Digest(), {}, origin_, copy));
  }

  void Put(int count) {
    for (; count > 0; --count, RunDrives()) Write(Arrival::kPut);
  }

  // As a Repairer makes them, until there is no room. Gives how many it made.
  int Copy() {
    for (int made = 0;; ++made, RunDrives()) {
      for (int waits = 0;
           waits < 10 && store_->room_maker().OfferForRepair(VersionFor(written_), name_space_, size_);
           ++waits)
        RunDrives();
      if (store_->room_maker().room().free < size_ || evictions() > 0) return made;
      Write(Arrival::kRepair);
    }
  }

  void Read(uint64_t number, int times) {
    for (; times > 0; --times, RunDrives()) store_->Open(VersionFor(number), Store::kRead);
  }

  // The oldest last. None is being read afterwards.
  void ReadAllBelow(uint64_t end) {
    for (; end-- > 0; now_ += 1ms) Read(end, 1);
    now_ += 10s;
  }

  void CopyManyTinyObjects() {
    size_ = 100;
    while (written_ < kMany) Write(Arrival::kRepair, Age());
    size_ = kSize;
    now_ += 1s;
  }

  // The first, and until the node has noticed.
  void FailDrive() {
    drives_[0]->write_error = EIO;
    while (!store_->disk()->tier().logs()[0]->resting()) Put(1);
  }

  bool WillKeep(uint64_t number) {
    const std::optional<Holding> holding = store_->Find(VersionFor(number));
    return holding &&
           store_->spares().WillKeep({holding->version, holding->key_hash ^ StableHash(holding->digest)});
  }

  // Object 0 is saved, and is then kept in memory by reads while its copy ages by so many puts.
  void StartWithOneInUse(int puts) {
    store_.reset();
    drives_.clear();
    written_ = 0;
    Start(4 * kMiB, {16 * kMiB});
    while (store_->stats().disk_bytes == 0) Put(1);
    for (; puts > 0; --puts, now_ += 10s) Read(0, 1), Put(1);
  }

  size_t HeapOfThoseOnlyOnDisk() {
    const storage::DiskTier& tier = store_->disk()->tier();
    const auto only_on_disk = std::ranges::count_if(
        store_->List(), [&](const Holding& holding) { return !store_->Peek(holding.version); });
    return tier.heap_bytes() / tier.copies() * only_on_disk;
  }

  uint64_t evictions() const { return store_->stats().evictions; }

  Time now_;
  Duration patience_{};  // Each put's, for saves.
  Duration waited_{};
  Duration each_step_{};  // Of a drive, meanwhile.
  Time next_step_;
  std::string name_space_ = "space";
  uint64_t size_ = kSize;
  std::string attributes_;
  Origin origin_;
  bool sweep_due_ = false;
  uint64_t written_ = 0;
  std::vector<std::shared_ptr<storage::FakeDrive>> drives_;
  std::optional<Store> store_;
  std::shared_ptr<Relay> read_;  // As a reader holds it, until it is cut off.
};

// The owners are too busy for any news of a sweep.
TEST_F(RoomTest, WhatHasExpiredTakesNoRoomAndItsNewsKeepsUpWithPuts) {
  size_ = 4 * kKiB;
  Start(8 * kMiB, {});
  store_->SetShardCount(1);
  store_->expirer().SetClocks(std::array{0U}, {.unix_ms = 0, .asked = now_, .heard = now_});
  Put(1);
  size_t reported = 0;
  for (uint64_t round = 0; round < 10; ++round) {
    origin_.expires_ms = 2000 * round + 1000;
    Put(1000);
    now_ += 2s;
    for (sweep_due_ = true; std::exchange(sweep_due_, false);) store_->expirer().SweepExpired(0);
    reported += store_->TakeLosses().size();
  }
  EXPECT_EQ(evictions(), 0U);
  EXPECT_EQ(store_->stats().replicas, 1U);
  EXPECT_EQ(reported, 9000U);
  EXPECT_LE(store_->expirer().SweepExpired(999), now_);
  EXPECT_EQ(store_->expirer().SweepExpired(1), kNever);
}

TEST_F(RoomTest, CopiesFillDrivesOfAnySizesAndOverwriteNothing) {
  Start(4 * kMiB, {16 * kMiB, 16 * kMiB, 96 * kMiB});
  Put(100);
  Copy();
  EXPECT_GT(store_->stats().disk_bytes, 105 * kMiB);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, NorDoPutsWhileADriveHasRoom) {
  Start(4 * kMiB, {16 * kMiB, 16 * kMiB, 96 * kMiB});
  Put(1100);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, NorDoCopiesThatTakeThreeBlocksForJustOverOne) {
  size_ = 4097;
  Start(16 * kMiB, {16 * kMiB});
  EXPECT_GT(Copy(), 4000);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, CopiesStopWhenTheAllowanceForTheDrivesRecordsIsFull) {
  size_ = 256 * kKiB;
  attributes_.resize(31 * kKiB);
  Start(4 * kMiB, {384 * kMiB});
  Put(50);
  EXPECT_NEAR(Copy(), 975, 25);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, TheNamespaceThatFillsThatAllowanceLosesOnlyItsOwn) {
  Start(4 * kMiB, {448 * kMiB});
  Put(100);
  name_space_ = "flood";
  size_ = 256 * kKiB;
  attributes_.resize(31 * kKiB);
  Put(1300);
  EXPECT_GT(evictions(), 0U);
  name_space_ = "space";
  for (uint64_t number = 0; number < 100; ++number) ASSERT_TRUE(store_->Find(VersionFor(number))) << number;
}

TEST_F(RoomTest, CopiesGoOnThoughNoDriveTakesTheOldestQuarterOfMemory) {
  Start(4 * kMiB, {64 * kMiB});
  size_ = 3000;
  Put(700);
  size_ = kSize;
  Put(18);
  Copy();
  EXPECT_GT(store_->stats().disk_bytes, 50 * kMiB);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, CopiesLeaveSavedReplicasForTheNextPuts) {
  Start(16 * kMiB, {64 * kMiB});
  Put(200);
  while (store_->room_maker().room().free >= size_) Write(Arrival::kRepair);  // The drive lags.
  for (int i = 0; i < 4; ++i) Write(Arrival::kPut);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, ABurstOfATwelfthOfMemoryEvictsNothingWithOrWithoutThem) {
  for (const bool copies : {false, true}) {
    store_.reset(), drives_.clear(), written_ = 0;
    Start(16 * kMiB, {64 * kMiB});
    Put(200);
    if (copies) {
      store_->room_maker().OfferForRepair(VersionFor(written_), name_space_, size_), RunDrives();
      while (store_->room_maker().room().free >= size_)
        Write(Arrival::kRepair);  // The drive lags from now on.
      ASSERT_GT(written_, 200U);
    }
    for (uint64_t bytes = size_; bytes < store_->capacity() / 12; bytes += size_) Write(Arrival::kPut);
    EXPECT_EQ(evictions(), 0U) << copies;
  }
}

TEST_F(RoomTest, ALargePutWaitsForSavesWithOrWithoutCopiesWhichThenGoOn) {
  patience_ = 5s;
  for (const bool copies : {false, true}) {
    for (const uint64_t size : {768 * kKiB, 1536 * kKiB, 3 * kMiB, 12 * kMiB}) {
      store_.reset(), drives_.clear(), written_ = 0, size_ = kSize;
      Start(16 * kMiB, {96 * kMiB});
      Put(200);
      while (copies && store_->room_maker().room().free >= size_) Write(Arrival::kRepair);  // The drive lags.
      size_ = size;
      Put(1);
      EXPECT_EQ(evictions(), 0U) << size;
      size_ = std::min(size, 3 * kMiB);
      EXPECT_GE(Copy() * size_, 2 * store_->capacity()) << size;
      EXPECT_EQ(evictions(), 0U) << size;
    }
  }
}

TEST_F(RoomTest, SoDoesABurstAfterPromotionsHaveTakenWhatWasSaved) {
  patience_ = 5s;
  Start(16 * kMiB, {32 * kMiB});
  Put(600);
  for (uint64_t number = 300; number < 340; ++number) Read(number, 4);
  ASSERT_GT(store_->stats().promotions, 5U);
  for (int i = 0; i < 40; ++i) Write(Arrival::kPut);
  EXPECT_EQ(evictions(), store_->stats().disk_evictions);
}

TEST_F(RoomTest, AndAPutThatFindsAllThatIsSavedBeingSent) {
  patience_ = 5s;
  Start(16 * kMiB, {64 * kMiB});
  Put(200);
  std::vector<ObjectRef> being_sent;
  for (const Holding& holding : store_->List()) {
    if (store_->disk()->LogOf(holding.version) != nullptr)
      being_sent.push_back(store_->Peek(holding.version));
  }
  Put(20);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, AndOneThatLacksAllowance) {
  patience_ = 5s;
  size_ = 256 * kKiB;
  attributes_.resize(31 * kKiB);
  Start(512 * kMiB, {96 * kMiB});
  while (store_->stats().demotions < 20 && evictions() == 0) Write(Arrival::kPut);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, PutsStopWaitingForADriveThatStaysBehindUntilItHasCaughtUp) {
  patience_ = 5s, each_step_ = 100ms;
  Start(16 * kMiB, {256 * kMiB});
  Put(200);
  for (int round = 0; round < 3; ++round, waited_ = {}, RunDrives()) {
    const uint64_t before = evictions();
    while (evictions() == before) Write(Arrival::kPut);
    EXPECT_GE(waited_, 2s);
    for (int i = 0; i < 200; ++i) Write(Arrival::kPut), now_ += 1s;
    EXPECT_LT(waited_, 2100ms);
  }
}

TEST_F(RoomTest, NoPutWaitsPastItsOwnLimit) {
  patience_ = 30ms, each_step_ = 1h;
  Start(16 * kMiB, {64 * kMiB});
  Put(200);
  while (evictions() == 0) Write(Arrival::kPut);
  EXPECT_EQ(waited_, patience_);
}

TEST_F(RoomTest, NorForADriveThatHasFailedOrForWhatNoDriveTakes) {
  for (const bool failed : {false, true}) {
    store_.reset(), drives_.clear(), written_ = 0, patience_ = {};
    size_ = failed ? kSize : 3000;
    Start(4 * kMiB, {64 * kMiB});
    if (failed) FailDrive();
    patience_ = 5s;
    while (evictions() < 100) Put(1);
    EXPECT_EQ(waited_, 0s) << failed;
  }
}

TEST_F(RoomTest, CopiesUseWhatWasSavedForThemBeforeTheDriveIsFull) {
  for (const bool large_put : {false, true}) {
    store_.reset(), drives_.clear(), written_ = 0;
    Start(64 * kMiB, {48 * kMiB});
    if (large_put) {
      size_ = 15 * kMiB;
      Put(1);
      store_->Drop(KeyFor(0), VersionFor(0));
      size_ = kSize;
    }
    Put(600);
    Copy();
    now_ += 1min;
    Copy();
    const uint64_t in_both_tiers = store_->disk()->tier().saved().count * kSize;
    EXPECT_LT(in_both_tiers, store_->capacity() / 8) << large_put;
    EXPECT_GT(store_->stats().disk_bytes, 40 * kMiB) << large_put;
    EXPECT_EQ(evictions(), 0U) << large_put;
  }
}

TEST_F(RoomTest, APutAfterEverythingWasReadTakesWhatADriveHasAlready) {
  Start(16 * kMiB, {64 * kMiB});
  Put(200);
  for (uint64_t number = 200; number-- > 0; now_ += 1ms) Read(number, 1);
  now_ += 3s;
  size_ = 4 * kSize;
  Put(1);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, SoItDoesBesideManyOlderCopiesThatNoDriveTakes) {
  Start(16 * kMiB, {64 * kMiB});
  CopyManyTinyObjects();
  for (int i = 0; i < 20; ++i) ReadAllBelow(kMany), Put(10);
  ReadAllBelow(written_);
  size_ = 4 * kSize;
  Put(1);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, AndBesideManyOlderObjectsThatAreBeingRead) {
  size_ = 8 * kKiB;
  Start(128 * kMiB, {256 * kMiB});
  while (store_->stats().demotions == 0) Put(1), now_ += 1ms;
  ASSERT_GT(store_->stats().disk_replicas, kMany + 100);
  const uint64_t saved = store_->stats().disk_replicas;
  for (uint64_t number = 0; number < saved; ++number, now_ += 1ms) Read(number, 1);
  now_ += 10s;
  for (uint64_t number = 0; number < kMany; ++number) Read(number, store_->Peek(VersionFor(number)) ? 4 : 0);
  size_ = 4 * kSize;
  Put(1);
  EXPECT_EQ(evictions(), 0U);
  EXPECT_TRUE(store_->Peek(VersionFor(100)));
}

TEST_F(RoomTest, CopiesYieldToAQuotaBehindManyThatAreTinyOrBeingRead) {
  Start(16 * kMiB, {64 * kMiB});
  CopyManyTinyObjects();
  for (int i = 0; i < 80; ++i, now_ += 1ms) Write(Arrival::kRepair, Age());
  for (uint64_t number = kMany; number < kMany + 40; ++number) Read(number, 4);
  Put(60);
  std::optional<QuotaUse> use;
  for (; !use; RunDrives())
    use = store_->quotas().Trim(MarkOf(VersionFor(0)), 60 * kSize, kMiB, {.for_puts = true});
  EXPECT_GE(use->gone, 59 * kSize);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, ReadsTakeNothingOffAFullDrive) {
  Start(4 * kMiB, {16 * kMiB});
  Put(300);
  const uint64_t before = store_->stats().disk_replicas;
  for (uint64_t number = 0; number < 300; ++number, now_ += 10s) Read(number, 3);
  EXPECT_EQ(store_->stats().disk_replicas, before);
  while (!store_->quotas().Trim(MarkOf(VersionFor(0)), UINT64_MAX, kMiB, {.only_yielding = true}))
    RunDrives();
  EXPECT_EQ(store_->stats().disk_replicas, before);
}

TEST_F(RoomTest, ObjectsThatFillTheAllowanceBeforeThePagesAreSavedToo) {
  size_ = 256 * kKiB;
  attributes_.resize(31 * kKiB);
  Start(512 * kMiB, {96 * kMiB});
  while (store_->stats().demotions < 20 && evictions() == 0) Put(1);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, TheRecordsOfObjectsThatAreInBothTiersCountOnce) {
  size_ = 32 * kKiB;
  attributes_.resize(4000);
  Start(512 * kMiB, {512 * kMiB});
  while (evictions() == 0) Put(1);
  const size_t base = storage::Allowance::BaseFor(store_->capacity());
  const size_t theirs = HeapOfThoseOnlyOnDisk();
  EXPECT_GT(theirs, base - base / 16);
  EXPECT_LT(theirs, base + base / 256);
}

// Reads keep objects in memory that have been saved, beside the eighth that is saved ahead.
TEST_F(RoomTest, ButPastAnEighthOfTheAllowanceTheyCountTwice) {
  size_ = 32 * kKiB;
  attributes_.resize(4000);
  Start(512 * kMiB, {512 * kMiB});
  const size_t base = storage::Allowance::BaseFor(store_->capacity());
  const storage::DiskTier& tier = store_->disk()->tier();
  while (tier.heap_bytes() < base / 2) Put(1), now_ += 1ms;
  for (const uint64_t saved = tier.copies(); evictions() == 0; now_ += 10s, Put(100)) {
    for (uint64_t number = saved - 1000; number < saved; ++number) Read(number, 1);
  }
  ASSERT_GT(tier.shared_heap_bytes(), base / 8 + base / 32);
  EXPECT_LT(HeapOfThoseOnlyOnDisk(), base - base / 32);
  EXPECT_LT(store_->stats().disk_bytes, tier.capacity() * 3 / 4);
}

TEST_F(RoomTest, PromotionsGoOnBesideAFullDriveAndEvictNothing) {
  Start(4 * kMiB, {16 * kMiB});
  Put(300);
  const uint64_t before = evictions();
  for (uint64_t number = 200; number < 250; ++number, now_ += 10s) Read(number, 3);
  EXPECT_EQ(store_->stats().promotions, 50U);
  EXPECT_EQ(evictions(), before);
}

TEST_F(RoomTest, AnObjectInUseThatADriveHasLeavesMemoryFirstForAQuota) {
  StartWithOneInUse(5);
  ASSERT_TRUE(store_->Peek(VersionFor(0)));
  while (!store_->quotas().Trim(MarkOf(VersionFor(0)), UINT64_MAX, kMiB, {.only_yielding = true}))
    RunDrives();
  EXPECT_FALSE(store_->Peek(VersionFor(0)));
  EXPECT_TRUE(store_->Peek(VersionFor(written_ - 10)));
}

TEST_F(RoomTest, ALoweringOutlastsTheServerThatToldOfIt) {
  Start(4 * kMiB, {});
  store_->quotas().NoteDisksInPool();
  Write(Arrival::kRepair, Age());
  const uint64_t mark = MarkOf(VersionFor(0));
  ASSERT_EQ(store_->quotas().Trim(mark, UINT64_MAX, kMiB).value_or(QuotaUse()).waived_bytes, kSize);
  store_->quotas().NoteQuota(mark, kMiB, /*lowered=*/1);
  store_->quotas().ForgetQuota(mark);
  store_->quotas().NoteQuota(mark, kMiB, /*lowered=*/1);
  EXPECT_EQ(store_->quotas().Trim(mark, 0, kMiB).value_or(QuotaUse()).bytes, kSize);
}

TEST_F(RoomTest, ASurplusReplicaThatRejoinsItsSetYieldsAsACopyDoes) {
  Start(4 * kMiB, {});
  store_->SetIncarnation(1);
  store_->quotas().NoteDisksInPool();
  Put(1);
  const Holding held = store_->List().at(0);
  ASSERT_TRUE(store_->Confirm(held.key, held.version, held.digest, {2, 3}));
  ASSERT_TRUE(store_->Confirm(held.key, held.version, held.digest, {1, 3}));
  EXPECT_EQ(store_->quotas().Trim(MarkOf(held.version), UINT64_MAX, kMiB).value_or(QuotaUse()).waived_bytes,
            kSize);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, AWaivedCopyLeavesMemoryOnceADriveHasRoom) {
  Start(4 * kMiB, {16 * kMiB});
  Put(300);
  for (uint64_t number = 290; number < 300; ++number) store_->Drop(KeyFor(number), VersionFor(number));
  name_space_ = "copied";
  Write(Arrival::kRepair, Age());
  const Version copy = VersionFor(300);
  while (!store_->quotas().Trim(MarkOf(copy), UINT64_MAX, kMiB, {.only_yielding = true})) RunDrives();
  RunDrives();
  ASSERT_TRUE(store_->Peek(copy));
  name_space_ = "space";
  for (uint64_t number = 0; number < 290; ++number) store_->Drop(KeyFor(number), VersionFor(number));
  ASSERT_TRUE(store_->quotas().SaveWaived(MarkOf(copy)));
  RunDrives();
  EXPECT_FALSE(store_->Peek(copy));
  EXPECT_TRUE(store_->Find(copy));
}

TEST_F(RoomTest, AnObjectInUseThatYieldsToAQuotaIsNotOverwrittenAsUnread) {
  for (int age = 140; age < 170; age += 2) {
    StartWithOneInUse(age);
    while (!store_->quotas().Trim(MarkOf(VersionFor(0)), UINT64_MAX, kMiB, {.only_yielding = true}))
      RunDrives();
    Put(60);
    EXPECT_TRUE(store_->Find(VersionFor(0))) << age;
  }
}

TEST_F(RoomTest, NorIsOneThatMakesWayForAPromotion) {
  for (int age = 140; age < 170; age += 2) {
    StartWithOneInUse(age);
    for (uint64_t number = 60; number < 100; ++number, now_ += 10s) Read(number, 3);
    EXPECT_GT(store_->stats().promotions, 0U);
    Put(60);
    EXPECT_TRUE(store_->Find(VersionFor(0))) << age;
  }
}

TEST_F(RoomTest, NoPutSendsAnObjectInUseToADriveThatHasFailed) {
  StartWithOneInUse(5);
  FailDrive();
  for (int i = 0; i < 12; ++i, now_ += 500ms) Put(1);
  ASSERT_GT(evictions(), 0U);
  EXPECT_TRUE(store_->Peek(VersionFor(0)));
}

TEST_F(RoomTest, NorDoesAQuota) {
  StartWithOneInUse(5);
  FailDrive();
  const uint64_t demotions = store_->stats().demotions;
  while (!store_->quotas().Trim(MarkOf(VersionFor(0)), UINT64_MAX, kMiB, {.only_yielding = true}))
    RunDrives();
  ASSERT_TRUE(store_->quotas().SaveWaived(MarkOf(VersionFor(0))));
  EXPECT_EQ(store_->stats().demotions, demotions);
  EXPECT_EQ(evictions(), 0U);
}

TEST_F(RoomTest, NorDoesAPromotionTakeTheMemoryOfWhatThatDriveHasSaved) {
  Start(16 * kMiB, {64 * kMiB});
  Put(200);
  FailDrive();
  const uint64_t demotions = store_->stats().demotions;
  for (uint64_t number = 0; number < 5; ++number) Read(number, 3);
  EXPECT_EQ(store_->stats().demotions, demotions);
}

TEST_F(RoomTest, NorDoCopiesWhichGoOnWithAnotherDrive) {
  Start(16 * kMiB, {64 * kMiB, 64 * kMiB});
  Put(200);
  FailDrive();
  const auto only_on_it = [&] {
    return std::ranges::count_if(store_->List(), [&](const Holding& holding) {
      return !store_->Peek(holding.version) &&
             store_->disk()->LogOf(holding.version) == store_->disk()->tier().logs()[0];
    });
  };
  const auto before = only_on_it();
  EXPECT_GT(Copy(), 100);
  EXPECT_EQ(only_on_it(), before);
}

TEST_F(RoomTest, AKeeperDoesNotVouchForADriveThatHasFailedAWrite) {
  Start(4 * kMiB, {64 * kMiB});
  Put(60);
  EXPECT_TRUE(WillKeep(5));
  drives_[0]->write_error = EIO;
  Put(1);
  EXPECT_FALSE(WillKeep(5));
  EXPECT_TRUE(WillKeep(50));  // It is in memory.
}

TEST_F(RoomTest, NorForOneThatHasFailedARead) {
  Start(4 * kMiB, {64 * kMiB});
  Put(60);
  drives_[0]->read_error = EIO;
  Read(4, 3);
  EXPECT_FALSE(WillKeep(5));
}

TEST_F(RoomTest, NorForAMinuteAfterItHasGivenWrongBytes) {
  Start(4 * kMiB, {64 * kMiB});
  Put(60);
  std::ranges::fill(drives_[0]->bytes, std::byte{});
  Read(4, 3);
  EXPECT_FALSE(WillKeep(5));
  now_ += 2min;
  EXPECT_TRUE(WillKeep(5));
}

TEST_F(RoomTest, ARelayThatIsBeingReadGoesBeforeAnyReplica) {
  Start(16 * kMiB, {});
  const Extent whole{0, 3 * kMiB};
  const auto manifest = Manifest::Make(whole.length, std::vector<uint32_t>(Parts(whole.length).count()), "");
  read_ = store_->relays().Open({.key = "space/hot", .manifest = manifest}, now_, kNever);
  ASSERT_TRUE(read_->Want({&whole, 1}, kNever));
  Put(155);
  EXPECT_EQ(evictions(), 0U);
  EXPECT_EQ(store_->stats().relay_bytes, 0U);
}

}  // namespace
}  // namespace rangewell::node
