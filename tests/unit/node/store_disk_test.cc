#include <filesystem>
#include <fstream>

#include "known/harm.h"
#include "node/restart/kept_memory.h"
#include "node/serve/short_requests.h"
#include "node/store/disk.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"
#include "node/store/use_reports.h"
#include "node/store_with_disk.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

TEST_F(StoreWithDisk, ASaveThatEndsAfterTheLastLabelDoesNotFreeItsMemory) {
  for (int steps = 1; steps <= 4; ++steps) {
    store_.reset();
    drives_.clear();
    Start(2 * kMiB, 16 * kMiB);
    for (int i = 0; i < 30; ++i) Put();
    PutAlone();
    for (int i = 0; i < steps && !drives_[0]->pending.empty(); ++i) drives_[0]->RunOne(0);
    store_->disk()->tier().logs()[0]->Close();
    Label();

    const std::set<uint64_t> relied_on = Saved();
    Restart();
    EXPECT_EQ(Saved(), relied_on) << steps;
  }
}

TEST_F(StoreWithDisk, KeepsWhatMemoryEvictsUntilTheLogComesRound) {
  Start(4 * kMiB, 16 * kMiB, /*drives=*/2);
  while (store_->stats().evictions == 0) Put(4096 + random_() % (2 * kSize));
  EXPECT_GT(store_->stats().object_bytes, 28 * kMiB);
  EXPECT_LT(store_->disk_counters()->bytes_written, store_->stats().disk_bytes * 112 / 100);
  while (puts_ < 1500) Put(4096 + random_() % (2 * kSize));
  std::set<Version> lost;
  for (const Loss& loss : store_->TakeLosses()) EXPECT_TRUE(loss.evicted && lost.insert(loss.version).second);
  for (uint64_t i = 0; i < puts_; ++i) {
    ASSERT_NE(Has(i), lost.contains(VersionFor(i)));
    ASSERT_TRUE(Has(i) || i < puts_ - 200) << i;
    ASSERT_TRUE(!Has(i) || store_->Peek(VersionFor(i)) || ReadFromDisk(i)) << i;
  }
  store_->Clear();
  EXPECT_EQ(store_->stats().used + store_->stats().disk_bytes + store_->stats().object_bytes, 0U);
}

TEST_F(StoreWithDisk, AnyRangesPassTheReadersCheckAndCostOnlyTheirBlocks) {
  Start(96 * kMiB, 320 * kMiB);
  const std::vector<uint64_t> sizes = {4096, 4097, 300'001, 8 * kMiB, 9 * kMiB + 5, 64 * kMiB + 4096 + 7};
  for (const uint64_t size : sizes) Put(size);
  while (!OnDisk(sizes.size() - 1)) Put(kMiB);
  for (uint64_t i = 0; i < sizes.size(); ++i) {
    ASSERT_TRUE(ReadFromDisk(i)) << i;
    for (int round = 0; round < 12; ++round) {
      std::vector<Extent> extents;
      const auto up_to = [&](uint64_t bits) { return 1 + random_() % (uint64_t{1} << random_() % bits); };
      uint64_t at = round % 2 == 0 ? 0 : sizes[i] - std::min(sizes[i], up_to(22));
      for (; at < sizes[i] && extents.size() < 2000; at += extents.back().length + up_to(8 + round))
        extents.push_back({at, std::min(sizes[i] - at, up_to(6 + round))});
      ASSERT_TRUE(ReadFromDisk(i, extents)) << i;
    }
  }
  const uint64_t before = store_->disk_counters()->bytes_read;
  ASSERT_TRUE(ReadFromDisk(5, {{5 * kMiB + 100, 10}, {6 * kMiB + 4090, 10}}));
  EXPECT_EQ(store_->disk_counters()->bytes_read - before, (3 + 1) * 4096U);
}

TEST_F(StoreWithDisk, ARottenBlockOrMarkIsNeverGivenOutAndCostsOnlyItsObject) {
  Start(32 * kMiB, 256 * kMiB);
  constexpr uint64_t kLarge = 8 * kMiB;
  for (int i = 0; i < 3; ++i) Put(kLarge);
  PushOut(2);
  drives_[0]->bytes[OffsetOf(0) + 5000] ^= std::byte{1};
  EXPECT_TRUE(ReadFromDisk(0, {{0, 4096}}));
  EXPECT_FALSE(ReadFromDisk(0, {{4096, 1}}));
  const storage::Fragment last = OnDisk(1)->fragments.back();
  drives_[0]->bytes[OnDisk(1)->log.geometry().OffsetOf(last.sequence, last.block + last.blocks - 2)] ^=
      std::byte{1};
  EXPECT_FALSE(ReadFromDisk(1, {{10, 1}}));
  EXPECT_TRUE(ReadFromDisk(2));
  const std::vector<Loss> losses = store_->TakeLosses();
  ASSERT_EQ(losses.size(), 2U);
  EXPECT_FALSE(losses[0].evicted || losses[1].evicted || Has(0) || Has(1));
}

// Objects of one size lie in the same places in each round, so the old blocks and marks agree with each
// other.
TEST_F(StoreWithDisk, ADriveThatLosesWritesGivesOutNoEarlierObjectsBytes) {
  Start(32 * kMiB, 64 * kMiB);
  Put(8 * kMiB);
  while (puts_ < 6) Put(8 * kMiB);
  ASSERT_TRUE(OnDisk(0) && OnDisk(1));
  const auto blocks_of = [&](uint64_t number) {
    std::vector<std::byte*> blocks;
    for (const auto& [sequence, first, count] : OnDisk(number)->fragments) {
      for (uint32_t i = 0; i < count; ++i)
        blocks.push_back(&drives_[0]->bytes[OnDisk(number)->log.geometry().OffsetOf(sequence, first + i)]);
    }
    return blocks;
  };
  const auto from = blocks_of(0), to = blocks_of(1);
  for (size_t i = 0; i < from.size(); ++i) std::copy_n(from[i], 4096, to[i]);
  EXPECT_FALSE(ReadFromDisk(1, {{10, 1}}));

  drives_[0]->loses_writes = true;
  const uint64_t lost = Put();
  PushOut(lost);
  EXPECT_FALSE(ReadFromDisk(lost));
  EXPECT_FALSE(Has(lost));
}

TEST_F(StoreWithDisk, AReadThatTheLogOvertakesFailsAndHoldsNothingUp) {
  Start(4 * kMiB, 16 * kMiB);
  PushOut(Put());
  const storage::DiskRef copy = OnDisk(0);
  DiskRead read(copy, {{0, kSize}});
  auto slow = std::move(drives_[0]->pending);
  drives_[0]->pending.clear();
  while (Has(0)) Put();
  drives_[0]->pending = std::move(slow);
  EXPECT_FALSE(Finish(read, 0, *copy->manifest, {{0, kSize}}));
  EXPECT_EQ(store_->disk_counters()->errors, 0U);
}

TEST_F(StoreWithDisk, AStalledDriveKeepsNoPutOutAndLeavesTheWorkToAnother) {
  Start(8 * kMiB, 64 * kMiB, /*drives=*/2);
  while (store_->stats().demotions == 0) Put();
  PutAlone();
  while (!drives_[0]->pending.empty() && drives_[0]->pending[0].first.empty()) drives_[0]->RunOne(0);
  stalled_ = drives_[0];
  while (puts_ < 400) Put();
  EXPECT_LE(store_->stats().evictions, 1U);
  PutAlone(8 * kMiB);
  stalled_ = nullptr;
  RunDrives();
  for (uint64_t i = 0; i < puts_ - 1; ++i) ASSERT_TRUE(!Has(i) || ReadFromDisk(i)) << i;
}

TEST_F(StoreWithDisk, AKeeperDoesNotVouchForADriveWhoseWritesHang) {
  Start(4 * kMiB, 64 * kMiB);
  PushOut(Put());
  const std::optional<Holding> holding = store_->Find(VersionFor(0));
  RW_CHECK(holding.has_value());
  const Spare spare{holding->version, holding->key_hash ^ StableHash(holding->digest)};
  Tick(20);
  EXPECT_TRUE(store_->spares().WillKeep(spare));
  while (drives_[0]->pending.empty()) PutAlone();
  while (drives_[0]->pending.at(0).first.empty()) drives_[0]->RunOne(0);
  stalled_ = drives_[0];
  Tick(20);
  EXPECT_FALSE(store_->spares().WillKeep(spare));
  stalled_ = nullptr;
  Tick(1);
  EXPECT_TRUE(store_->spares().WillKeep(spare));
}

TEST_F(StoreWithDisk, FailedWritesAndReadsCostOnlyHits) {
  Start(4 * kMiB, 64 * kMiB);
  PushOut(Put());
  drives_[0]->write_error = ENOSPC;
  const uint64_t unsaved = Put();
  PushOut(unsaved);
  EXPECT_FALSE(Has(unsaved));
  const uint64_t errors = store_->disk_counters()->errors;
  EXPECT_GT(errors, 0U);
  EXPECT_LE(errors, 16U);
  PushOut(Put());
  EXPECT_EQ(store_->disk_counters()->errors, errors);  // It rests.
  drives_[0]->write_error = 0;
  now_ += 1min;
  const uint64_t saved = Put();
  PushOut(saved);
  EXPECT_TRUE(ReadFromDisk(0) && ReadFromDisk(saved));
  drives_[0]->read_error = EIO;
  EXPECT_FALSE(ReadFromDisk(0));
  Tick(10 * storage::Rereads::kRoundsToGiveUp);
  drives_[0]->read_error = 0;
  Tick(1);
  EXPECT_TRUE(ReadFromDisk(0));
}

TEST_F(StoreWithDisk, AVersionThatIsDroppedAndPutAgainInMidSaveGetsNoneOfTheOldBytes) {
  Start(4 * kMiB, 64 * kMiB);
  while (drives_[0]->pending.empty()) PutAlone();
  drives_[0]->RunOne(0);  // It has copied object 0, and not yet written it.
  store_->Drop(KeyFor(0), VersionFor(0));
  const uint64_t next = std::exchange(puts_, 0);
  PutAlone(kSize / 2);
  puts_ = next;
  RunDrives();
  PushOut(0);
  ASSERT_EQ(OnDisk(0)->manifest->size(), kSize / 2);
  EXPECT_TRUE(ReadFromDisk(0));
  store_->Drop(KeyFor(0), VersionFor(0));
  EXPECT_FALSE(OnDisk(0));
}

TEST_F(StoreWithDisk, WritesKeepToTheBudgetAndObjectsThatWereReadGoFirst) {
  Start(4 * kMiB, 64 * kMiB, 1, /*writes_per_day=*/0.25);
  while (puts_ < 500) Put();
  EXPECT_NEAR(store_->disk_counters()->bytes_written, 12 * kMiB, 2 * kSize);
  const uint64_t read = Put(), unread = Put();
  store_->Use(VersionFor(read));
  PushOut(read), PushOut(unread);
  EXPECT_TRUE(Has(read) && !Has(unread));
  now_ += 6h;
  while (puts_ < 1000) Put();
  EXPECT_NEAR(store_->disk_counters()->bytes_written, 16 * kMiB, 2 * kSize);
}

TEST_F(StoreWithDisk, AnObjectThatIsReadAgainAndAgainReturnsToMemoryAndEvictsNothing) {
  Start(4 * kMiB, 64 * kMiB);
  PushOut(Put(kSize, "attributes"));
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(store_->Open(VersionFor(0), Store::kRead).on_disk);
    RunDrives();
  }
  const ObjectRef object = store_->Peek(VersionFor(0));
  ASSERT_TRUE(object && object->ManifestIntact());
  for (size_t part = 0; part < object->parts().count(); ++part) ASSERT_TRUE(object->Intact(part));
  EXPECT_EQ(object->manifest()->attributes(), "attributes");
  EXPECT_EQ(store_->stats().evictions, 0U);
}

TEST_F(StoreWithDisk, DamageInMemoryLeavesTheCopyOnADrive) {
  Start(4 * kMiB, 64 * kMiB);
  PushOut(Put());
  for (int i = 0; i < 3; ++i, RunDrives()) store_->Open(VersionFor(0), Store::kRead);
  ASSERT_TRUE(store_->Peek(VersionFor(0)));
  store_->Peek(VersionFor(0))->ForEachBuffer(0, 1, [](Buffer bytes) { bytes[0] ^= std::byte{1}; });
  Traffic traffic;
  wire::Recheck recheck;
  wire::SetVersion(recheck.mutable_version(), VersionFor(0));
  EXPECT_EQ(AnswerRecheck(*store_, traffic, recheck).response().answer(), wire::CORRUPT);
  EXPECT_FALSE(store_->Peek(VersionFor(0)));
  EXPECT_TRUE(store_->TakeLosses().empty());
  for (int i = 0; i < 3; ++i, RunDrives()) ASSERT_TRUE(store_->Open(VersionFor(0), Store::kRead));
  const ObjectRef again = store_->Peek(VersionFor(0));
  EXPECT_TRUE(again && again->Intact(0));
}

// Its disk may yet be refused, and a copy in memory would outlive that.
TEST_F(StoreWithDisk, NoObjectReturnsToMemoryWithoutALease) {
  Start(4 * kMiB, 64 * kMiB);
  PushOut(Put());
  store_->leases().SetEnd(kLongAgo);
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(store_->Open(VersionFor(0), Store::kRead).on_disk);
    RunDrives();
  }
  EXPECT_FALSE(store_->Peek(VersionFor(0)));
}

TEST_F(StoreWithDisk, AnObjectThatIsReadNowAndThenOutlivesTheLog) {
  Start(4 * kMiB, 32 * kMiB);
  for (Put(); puts_ < 2000; Put(), now_ += 1s) {
    if (puts_ % 60 == 0) store_->Open(VersionFor(0), Store::kRead);
  }
  EXPECT_TRUE(Has(0));
  EXPECT_FALSE(Has(1));
}

TEST_F(StoreWithDisk, SparesAreShedAndNotSavedAndTheDiskMayBeAKeeper) {
  Start(4 * kMiB, 64 * kMiB);
  const uint64_t kept = Put(), spare = Put();
  ASSERT_TRUE(store_->spares().MakeSpare(VersionFor(spare), "keeper"));
  PushOut(kept);
  const std::vector<Spare> offers = store_->spares().TakeOffers("keeper");
  ASSERT_EQ(offers.size(), 1U);
  store_->spares().Shed("keeper", {VersionFor(spare)}, kNever);
  EXPECT_FALSE(Has(spare));
  const Holding holding = *store_->Find(VersionFor(kept));
  EXPECT_TRUE(store_->spares().WillKeep({holding.version, holding.key_hash ^ StableHash(holding.digest)}));
}

TEST_F(StoreWithDisk, ObjectsOfAnySizeThatAreUsedInAnyWayOutliveTheLog) {
  Start(16 * kMiB, 64 * kMiB);
  const uint64_t touched = Put(), large = Put(5 * kMiB), read_elsewhere = Put(), unused = Put();
  PushOut(unused);
  for (; puts_ < 2000; Put()) {
    store_->Open(VersionFor(large), Store::kRead);
    store_->NoteUseElsewhere(VersionFor(touched), 0, 0);
    store_->NoteUseElsewhere(VersionFor(read_elsewhere), 1, std::nullopt);
  }
  EXPECT_FALSE(Has(unused));
  Label();
  Restart();
  EXPECT_TRUE(ReadFromDisk(touched) && ReadFromDisk(large) && ReadFromDisk(read_elsewhere));
}

TEST_F(StoreWithDisk, ReadingAFullDriveThroughEvictsNothingAndKeepsNoNewObjectOff) {
  Start(4 * kMiB, 32 * kMiB);
  while (puts_ < 500) Put();
  const uint64_t evictions = store_->stats().evictions;
  for (int pass = 0; pass < 4; ++pass, now_ += 1min) {
    for (uint64_t i = 0; i < puts_; ++i) store_->Open(VersionFor(i), Store::kRead), RunDrives();
  }
  EXPECT_EQ(store_->stats().evictions, evictions);
  while (puts_ < 700) Put();
  for (uint64_t i = 500; i < puts_; ++i) EXPECT_TRUE(Has(i)) << i;
}

TEST_F(StoreWithDisk, RepairsFillTheDriveAndEvictNothing) {
  Start(4 * kMiB, 64 * kMiB);
  while (puts_ < 100) Put();
  for (cause_ = Arrival::kRepair; store_->room_maker().room().free >= kSize + 4096;) Put();
  EXPECT_GT(store_->stats().object_bytes, 56 * kMiB);
  EXPECT_EQ(store_->stats().evictions, 0U);
}

TEST_F(StoreWithDisk, ARestartFindsJustWhatTheLastLabelNamed) {
  Start(8 * kMiB, 16 * kMiB, /*drives=*/2);
  for (int round = 0; round < 6; ++round) {
    for (int i = 0; i < 200; ++i)
      Put(4096 + random_() % (random_() % 10 == 0 ? 900'000 : kSize), std::to_string(puts_));
    for (uint64_t i = round; i < puts_; i += 7) store_->Drop(KeyFor(i), VersionFor(i));
    Label("round " + std::to_string(round));
    const std::set<uint64_t> saved = Saved();
    ASSERT_GT(saved.size(), 50U);
    EXPECT_EQ(store_->disk_counters()->unlabelled, 0U);
    EXPECT_EQ(Restart().at(1).control, "round " + std::to_string(round));
    ASSERT_EQ(Saved(), saved);
    ASSERT_TRUE(AllAreSound());
    EXPECT_EQ(OnDisk(*saved.begin())->manifest->attributes(), std::to_string(*saved.begin()));
  }
}

TEST_F(StoreWithDisk, ACrashAtAnyMomentLeavesNothingListedThatWasOverwrittenOrDroppedBeforeALabel) {
  Start(2 * kMiB, 16 * kMiB);
  std::set<uint64_t> dropped;
  for (int round = 0; round < 40; ++round) {
    for (int i = 0; i < 40; ++i) Put();
    const uint64_t victim = *dropped.insert(*Saved().rbegin()).first;
    store_->Drop(KeyFor(victim), VersionFor(victim));
    Label();
    const std::set<uint64_t> labelled = Saved();
    for (uint64_t left = random_() % 30; left > 0; --left) Put();
    PutAlone(), PutAlone();
    BeginLabels();
    for (uint64_t left = random_() % 12; left > 0 && !drives_[0]->pending.empty(); --left)
      drives_[0]->RunOne(random_() % drives_[0]->pending.size());
    const std::set<uint64_t> at_crash = Saved();
    Restart();
    ASSERT_TRUE(AllAreSound());
    for (const uint64_t number : labelled) ASSERT_TRUE(Has(number) || !at_crash.contains(number));
    for (const uint64_t number : dropped) ASSERT_FALSE(Has(number));
  }
}

TEST_F(StoreWithDisk, ATornLabelLeavesTheOneBeforeAndARottenSummaryCostsItsSegment) {
  Start(4 * kMiB, 16 * kMiB);
  while (puts_ < 100) Put();
  Label("first");
  std::set<uint64_t> expected = Saved();
  while (puts_ < 150) Put();
  Label("second");
  const storage::Geometry geometry = OnDisk(0)->log.geometry();
  drives_[0]->bytes[geometry.EndOfLabel(1) - 20] ^= std::byte{1};
  EXPECT_EQ(Restart().at(0).control, "first");
  EXPECT_EQ(Saved(), expected);

  ASSERT_GT(std::erase_if(expected, [&](uint64_t i) { return OnDisk(i)->fragments.back().sequence == 2; }),
            0U);
  drives_[0]->bytes[geometry.OffsetOf(2, geometry.segment_blocks) - 20] ^= std::byte{1};
  Restart();
  EXPECT_EQ(Saved(), expected);
  EXPECT_TRUE(AllAreSound());

  drives_[0]->bytes.resize(32 * kMiB);
  EXPECT_TRUE(Restart().empty());
  const uint64_t next = Put();
  PushOut(next);
  EXPECT_TRUE(ReadFromDisk(next));
}

// After each step of the drive, it looks at what a loss of power could leave, and then goes on.
class StoreWithTornWrites : public StoreWithDisk {
 protected:
  StoreWithTornWrites() { Start(4 * kMiB, 16 * kMiB); }

  void Step() {
    FakeDrive& drive = *drives_[0];
    const size_t next = random_() % drive.pending.size();
    for (const auto& [direction, offset, bytes] : drive.pending[next].first) {
      if (direction == FakeDrive::Transfer::kFlush) unflushed_.clear();
      if (direction != FakeDrive::Transfer::kWrite) continue;
      for (uint64_t at = offset; at < offset + bytes.size(); at += storage::kBlockBytes)
        unflushed_[at].emplace_back(&drive.bytes[at], &drive.bytes[at] + storage::kBlockBytes);
    }
    drive.RunOne(next);
    const uint64_t last_label = store_->disk()->tier().logs()[0]->labelled();
    for (int cut = 0; cut < 4 && last_label > 0; ++cut) {
      const std::set<Version> found = FoundAfterALossOfPower();
      for (const uint64_t number : named_by_.at(last_label))
        ASSERT_TRUE(found.contains(VersionFor(number))) << number << " of " << puts_;
    }
  }

  std::set<Version> FoundAfterALossOfPower() {
    FakeDrive torn(0);
    torn.bytes.swap(drives_[0]->bytes);
    std::vector<std::pair<uint64_t, Bytes*>> lost;
    for (auto& [offset, earlier] : unflushed_) {
      if (random_() % 2 == 0) lost.emplace_back(offset, &earlier[random_() % earlier.size()]);
    }
    std::vector<Bytes> noise(garbles_ ? lost.size() : 0, Bytes(storage::kBlockBytes, std::byte{0x5a}));
    for (size_t i = 0; i < noise.size(); ++i) lost[i].second = &noise[i];
    const auto swap_lost = [&] {
      for (const auto& [offset, block] : lost)
        std::swap_ranges(block->begin(), block->end(), &torn.bytes[offset]);
    };
    swap_lost();
    std::set<Version> found;
    storage::Rereads rereads(torn, [] {});
    storage::ScanDrive(
        torn, rereads, {}, [] {},
        [&](const storage::Scanned& scanned) {
          for (const storage::Listing& listing : scanned.listings) found.insert(listing.holding.version);
        });
    torn.Run();
    swap_lost();
    torn.bytes.swap(drives_[0]->bytes);
    return found;
  }

  // Labels, saves and the ends of segments overlap. The log does not come round, so nothing is evicted.
  void PutAmongLabels() {
    while (puts_ < 350 && !HasFatalFailure()) {
      PutAlone(30'000, std::string(700, 'a'));  // A summary grows by a block with every five.
      if (random_() % 4 == 0) {
        BeginLabels();
        named_by_[labels_] = Saved();
      }
      for (uint64_t left = random_() % 12; left > 0 && !drives_[0]->pending.empty() && !HasFatalFailure();
           --left)
        Step();
    }
  }

  bool garbles_ = false;
  std::map<uint64_t, std::vector<Bytes>> unflushed_;  // What each block held before, by offset.
  std::map<uint64_t, std::set<uint64_t>> named_by_;   // By label.
};

TEST_F(StoreWithTornWrites, WhatWasLabelledOutlivesALossOfPowerAtAnyMoment) {
  ASSERT_NO_FATAL_FAILURE(PutAmongLabels());
  const storage::DiskLog& log = *store_->disk()->tier().logs()[0];
  EXPECT_GT(log.segments_of_this_run(), 3U);
  EXPECT_GT(named_by_.at(log.labelled()).size(), 120U);
}

TEST_F(StoreWithTornWrites, SoItDoesIfTheBlocksThatWereBeingWrittenAreGarbled) {
  garbles_ = true;
  ASSERT_NO_FATAL_FAILURE(PutAmongLabels());
  EXPECT_GT(named_by_.at(store_->disk()->tier().logs()[0]->labelled()).size(), 120U);
}

// Its open segment has a labelled summary of several blocks. From then on no flush ends until RunDrives.
class StoreWithSlowFlushes : public StoreWithDisk {
 protected:
  StoreWithSlowFlushes() {
    Start(4 * kMiB, 16 * kMiB);
    while (puts_ < 200) PutSmall();
    Label();
  }

  void RunAllButFlushes() {
    auto& pending = drives_[0]->pending;
    for (size_t i = 0; i < pending.size();) {
      const bool flush =
          !pending[i].first.empty() && pending[i].first[0].direction == FakeDrive::Transfer::kFlush;
      flush ? void(++i) : drives_[0]->RunOne(i);
    }
  }

  void PutSmall() {
    PutAlone(30'000, std::string(700, 'a'));
    RunAllButFlushes();
  }

  // It is saved ahead of its eviction.
  void SaveOneMore() {
    for (const size_t before = Saved().size(); Saved().size() == before;) PutSmall();
  }

  // Fills the open segment. Its last summary is then the only thing that the drive has not done.
  auto TakeLastSummary() {
    FakeDrive& drive = *drives_[0];
    const auto& geometry = log().geometry();
    const uint64_t end = geometry.OffsetOf(log().segments_of_this_run() - 1, geometry.segment_blocks);
    const auto is_summary = [&](const std::vector<FakeDrive::Transfer>& transfers) {
      return !transfers.empty() && transfers.back().direction == FakeDrive::Transfer::kWrite &&
             end - transfers.back().offset <= 2 * storage::kBlockBytes;
    };
    while (drive.pending.empty() || !is_summary(drive.pending[0].first))
      drive.pending.empty() ? void(PutAlone(30'000, std::string(700, 'a'))) : drive.RunOne(0);
    auto summary = std::move(drive.pending[0]);
    drive.pending.pop_front();
    return summary;
  }

  const storage::DiskLog& log() { return *store_->disk()->tier().logs()[0]; }
};

TEST_F(StoreWithSlowFlushes, SavesGoOnWhileASummaryWaitsAndLabelsWaitForIt) {
  SaveOneMore();
  BeginLabels();
  const uint64_t segments = log().segments_of_this_run();
  while (puts_ < 400) PutSmall();
  EXPECT_GT(log().segments_of_this_run(), segments + 2);
  for (uint64_t i = 0; i < puts_; ++i) ASSERT_TRUE(Has(i)) << i;
  EXPECT_EQ(drives_[0]->pending.size(), 2U);  // The label's flush, and that of the segment's last summary.
  EXPECT_EQ(log().labelled(), labels_ - 1);

  const std::set<uint64_t> saved = Saved();
  Label();
  Restart();
  EXPECT_TRUE(std::ranges::includes(Saved(), saved));
  EXPECT_TRUE(AllAreSound());
}

TEST_F(StoreWithSlowFlushes, ASummaryIsNotWrittenUntilTheOneBeforeIsDurable) {
  FakeDrive& drive = *drives_[0];
  SaveOneMore();
  const uint64_t sequence = log().segments_begun() - 1;
  const Bytes before = drive.bytes;
  const auto places_written = [&] {
    return std::ranges::count_if(std::array{0, 1}, [&](int place) {
      const uint64_t at = log().geometry().EndOfSummary(sequence, place) - storage::kBlockBytes;
      return !std::equal(&before[at], &before[at + storage::kBlockBytes], &drive.bytes[at]);
    });
  };
  BeginLabels();
  drive.RunOne(0);
  auto summary = std::exchange(drive.pending, {});
  while (log().segments_begun() < sequence + 3) PutSmall();
  EXPECT_EQ(places_written(), 0);
  drive.pending = std::move(summary);
  RunAllButFlushes();
  EXPECT_EQ(places_written(), 1);
  RunDrives();
  EXPECT_EQ(places_written(), 2);
}

TEST_F(StoreWithSlowFlushes, ALabelWaitsForAFullSegmentsSummaryAndAHungFlushIsNoticed) {
  FakeDrive& drive = *drives_[0];
  auto summary = TakeLastSummary();
  BeginLabels();
  drive.RunOne(drive.pending.size() - 1);  // Before the next segment has anything to summarize.
  RunAllButFlushes();
  EXPECT_EQ(drive.pending.size(), 0U);  // Not the label's flush.
  drive.pending.push_back(std::move(summary));
  RunAllButFlushes();
  EXPECT_EQ(drive.pending.size(), 1U);
  for (int i = 0; i < 10; ++i) store_->disk()->tier().logs()[0]->CountStill();
  EXPECT_TRUE(log().failing());
  RunDrives();
  EXPECT_EQ(log().labelled(), labels_);
  EXPECT_FALSE(log().failing());
}

TEST_F(StoreWithSlowFlushes, ASegmentIsNotReusedWhileItsSummaryWaits) {
  const uint64_t segments = log().segments_of_this_run();
  auto summary = TakeLastSummary();
  while (puts_ < 1200) PutSmall(), RunDrives();
  EXPECT_EQ(log().segments_of_this_run(), segments + log().geometry().segment_count);

  drives_[0]->pending.push_back(std::move(summary));
  RunDrives();
  while (puts_ < 1400) PutSmall(), RunDrives();
  EXPECT_GT(log().segments_of_this_run(), segments + log().geometry().segment_count);
  Label();
  Restart();
  EXPECT_GT(Saved().size(), 200U);
  EXPECT_TRUE(AllAreSound());
}

// Two copies of a drive go their own ways, and put objects in the same places.
TEST_F(StoreWithDisk, ALabelNamesNothingThatAnotherCopyOfItsDriveWasGiven) {
  Start(4 * kMiB, 32 * kMiB);
  while (puts_ < 60) Put();
  Label();
  const std::set<uint64_t> common = Saved();
  const Bytes copy = drives_[0]->bytes;
  Restart();
  while (puts_ < 120) Put();
  Label();
  const Bytes labels(drives_[0]->bytes.begin(), drives_[0]->bytes.begin() + kMiB);
  drives_[0]->bytes = copy;
  Restart();
  while (puts_ < 180) Put();
  Label();
  std::ranges::copy(labels, drives_[0]->bytes.begin());
  Restart();
  EXPECT_EQ(Saved(), common);
}

TEST_F(StoreWithDisk, AVersionOnTwoDrivesIsTakenFromTheOneWithTheLaterStampInItsShard) {
  Start(4 * kMiB, 16 * kMiB);
  while (puts_ < 80) Put();
  Label("12");
  const auto clone = std::make_shared<FakeDrive>(16 * kMiB);
  clone->bytes = drives_[0]->bytes;
  Label("21");
  const std::set<uint64_t> saved = Saved();
  ASSERT_GT(saved.size(), 30U);
  drives_.push_back(clone);
  Restart();
  EXPECT_EQ(Saved(), saved);
  EXPECT_TRUE(AllAreSound());
  EXPECT_EQ(store_->disk()->tier().bytes(), saved.size() * kSize);
  for (const uint64_t i : saved) {
    EXPECT_EQ(store_->disk()->LogOf(VersionFor(i)),
              store_->disk()->tier().logs()[ShardOf(StableHash(KeyFor(i)), 2)]);
  }
}

TEST_F(StoreWithDisk, AnOldCopyDoesNotHideALaterPutThatWasGivenTheSameVersion) {
  Start(4 * kMiB, 16 * kMiB);
  PushOut(Put());
  Label("1");
  const auto clone = std::make_shared<FakeDrive>(16 * kMiB);
  clone->bytes = drives_[0]->bytes;
  store_->Clear();
  puts_ = 0;
  PushOut(Put(kSize + 1));
  Label("2");
  stalled_ = drives_[0];  // So that it is read last.
  drives_.push_back(clone);
  store_.reset();
  Start(4 * kMiB, 16 * kMiB);
  store_->disk()->Recover(StampsIn, [] {});
  RunDrives();
  ASSERT_EQ(OnDisk(0)->manifest->size(), kSize);
  stalled_.reset();
  RunDrives();
  EXPECT_EQ(OnDisk(0)->manifest->size(), kSize + 1);
  EXPECT_TRUE(AllAreSound());
}

TEST_F(StoreWithDisk, AReadOnlyDriveGoesOnServingWhatItHas) {
  Start(4 * kMiB, 16 * kMiB);
  while (puts_ < 300) Put();
  Label();
  drives_[0]->write_error = EROFS;
  const size_t found = Restart().at(0).replicas;
  for (; puts_ < 600; now_ += 1s) Put(), Label();
  EXPECT_GE(Saved().size(), found - 12);  // Those of the one segment that it has tried to begin.
  EXPECT_TRUE(AllAreSound());
  EXPECT_EQ(store_->disk()->tier().logs()[0]->labelled(), 0U);
}

// A client has up to six requests under way for each large read.
TEST_F(StoreWithDisk, ABusyDriveStopsReadingAheadAndThenRefusesNewReadsBeforeThoseThatHaveBegun) {
  Start(8 * kMiB, 32 * kMiB);
  PushOut(Put(2 * kMiB));
  const storage::DiskRef copy = OnDisk(0);
  const std::vector<Extent> whole{{0, 2 * kMiB}};
  std::deque<DiskRead> requests;
  while (!copy->log.overloaded(/*read_has_begun=*/false)) requests.emplace_back(copy, whole);
  const size_t begun = requests.size();
  EXPECT_GT(begun, 16 * 6U);
  while (!copy->log.overloaded(/*read_has_begun=*/true)) requests.emplace_back(copy, whole);
  EXPECT_GT(requests.size(), begun + 6);
  EXPECT_TRUE(Finish(requests.back(), 0, *copy->manifest, whole));
  EXPECT_TRUE(Finish(requests.front(), 0, *copy->manifest, whole));
  EXPECT_TRUE(copy->log.has_room_to_read_ahead());
}

TEST_F(StoreWithDisk, GivingUpOnAStalledDriveFailsItsReadsAndCostsNoObject) {
  Start(4 * kMiB, 16 * kMiB);
  Put(), PushOut(Put());
  storage::DiskLog& log = OnDisk(0)->log;
  EXPECT_EQ(log.CountStill(), 0);
  std::optional<DiskRead> read(std::in_place, OnDisk(0), std::vector<Extent>{{0, kSize}});
  EXPECT_EQ(log.CountStill() + log.CountStill(), 1 + 2);
  log.GiveUpReads();
  EXPECT_TRUE(read->failed() && log.stalled() && Has(0));
  read.reset();
  RunDrives();
  EXPECT_TRUE(!log.stalled() && log.CountStill() == 0 && ReadFromDisk(0));
}

TEST_F(StoreWithDisk, ADriveThatCannotBeReadAtTheStartIsNotTakenForBlank) {
  Start(4 * kMiB, 16 * kMiB);
  while (puts_ < 100) Put();
  Label();
  const std::set<uint64_t> saved = Saved();
  drives_[0]->read_error = EIO;
  BeginRestart();
  Tick(10 * storage::Rereads::kRoundsToGiveUp);
  EXPECT_TRUE(store_->disk()->tier().logs()[0]->resting());
  drives_[0]->read_error = 0;
  Tick(1);
  EXPECT_EQ(Saved(), saved);
}

TEST_F(StoreWithDisk, ABadBlockOfADriveThatOtherwiseReadsCostsOnlyWhatLiesInIt) {
  Start(4 * kMiB, 16 * kMiB);
  while (puts_ < 100) Put();
  Label(), Label();
  const std::set<uint64_t> saved = Saved();
  drives_[0]->bad_byte = OnDisk(0)->log.geometry().EndOfLabel(0) - 1;
  BeginRestart();
  Tick(storage::Rereads::kRoundsToGiveUp);
  EXPECT_EQ(Saved(), saved);

  drives_[0]->bad_byte = OffsetOf(0);
  EXPECT_FALSE(ReadFromDisk(0));
  Tick(storage::Rereads::kRoundsToGiveUp - 1);
  EXPECT_TRUE(Has(0) && ReadFromDisk(1));
  Tick(1);
  EXPECT_TRUE(!Has(0) && Saved().size() == saved.size() - 1);
}

TEST_F(StoreWithDisk, ADriveThatFailsReadsAtRandomLosesNoObject) {
  Start(16 * kMiB, 64 * kMiB);
  PushOut(Put(4 * kMiB));
  std::vector<Extent> ranges(80);
  for (size_t i = 0; i < ranges.size(); ++i) ranges[i] = {i * 50'000, 1000};
  drives_[0]->fails_read = [&](uint64_t offset) { return offset >= OffsetOf(0) && random_() % 2 == 0; };
  EXPECT_FALSE(ReadFromDisk(0, ranges));
  Tick(2 * storage::Rereads::kRoundsToGiveUp);
  drives_[0]->fails_read = {};
  EXPECT_TRUE(ReadFromDisk(0, ranges));
}

TEST_F(StoreWithDisk, WhenRecordsFillTheirAllowanceThoseOfUnusedObjectsGoFirst) {
  Start(4 * kMiB, 512 * kMiB);
  const std::string attributes(12'000, 'a');
  PushOut(Put(kSize, attributes));
  while (store_->stats().disk_evictions < 100) {
    if (Put(kSize, attributes) % 500 == 0) store_->Open(VersionFor(0), Store::kRead);
    now_ += 1s;
  }
  ASSERT_TRUE(ReadFromDisk(0));
  EXPECT_FALSE(storage::DiskTier::IsNearItsEnd(*OnDisk(0), 8));
  EXPECT_EQ(OnDisk(0)->fragments.front().sequence, 0);  // It was not moved.
}

// Every third of objects 30 to 119 has been read, and is about to be moved.
class StoreWithMovesDue : public StoreWithDisk {
 protected:
  StoreWithMovesDue() {
    Start(4 * kMiB, 32 * kMiB);
    while (puts_ < 280) Put();
    for (uint64_t i = 30; i < 120; i += 3) store_->Open(VersionFor(i), Store::kRead);
  }

  std::vector<uint64_t> LostWhenTheLogComesRound() {
    while (puts_ < 440) Put();
    EXPECT_FALSE(Has(61) || Has(121));
    EXPECT_EQ(store_->stats().evictions, store_->stats().disk_evictions);
    std::vector<uint64_t> lost;
    for (uint64_t i = 30; i < 120; i += 3) {
      if (!ReadFromDisk(i)) lost.push_back(i);
    }
    return lost;
  }
};

TEST_F(StoreWithMovesDue, ABadBlockCostsOnlyItsObject) {
  drives_[0]->bad_byte = OffsetOf(45);
  const uint64_t errors = store_->disk()->tier().counters().errors;
  while (store_->disk()->tier().counters().errors == errors) Put();
  drives_[0]->bad_byte = UINT64_MAX;  // A drive replaces a bad block when it is written.
  EXPECT_EQ(LostWhenTheLogComesRound(), std::vector<uint64_t>{45});
}

TEST_F(StoreWithMovesDue, SoDoSeveralApartOrInARow) {
  const std::vector<uint64_t> damaged = {33, 39, 45, 48, 51, 54};
  std::map<uint64_t, uint64_t> bad;  // By offset.
  for (const uint64_t number : damaged) bad[OffsetOf(number)] = number;
  drives_[0]->fails_read = [&](uint64_t offset) { return bad.contains(offset) && Has(bad[offset]); };
  EXPECT_EQ(LostWhenTheLogComesRound(), damaged);
}

TEST_F(StoreWithMovesDue, AReadThatFailsOnceCostsNothing) {
  bool failed = false;
  drives_[0]->fails_read = [&, bad = OffsetOf(45)](uint64_t offset) {
    return offset == bad && !std::exchange(failed, true);
  };
  EXPECT_EQ(LostWhenTheLogComesRound(), std::vector<uint64_t>{});
  EXPECT_TRUE(failed);
}

// Every other object of its full drive has been read, so they have to be moved.
class StoreWithUnreadableMoves : public StoreWithDisk {
 protected:
  void Fill() {
    store_.reset(), drives_.clear(), puts_ = 0;
    Start(4 * kMiB, 32 * kMiB);
    while (puts_ < 400) Put();
    saved_ = Saved();
    for (const uint64_t number : saved_) {
      if (number % 2 == 0) store_->Open(VersionFor(number), Store::kRead);
    }
  }

  void ExpectItToRestBeforeItOverwritesMuch() {
    for (int i = 0; i < 60; ++i) Put();
    EXPECT_TRUE(store_->disk()->tier().logs()[0]->resting());
    EXPECT_GT(std::ranges::count_if(saved_, [&](uint64_t number) { return Has(number); }),
              saved_.size() * 3 / 4);
  }

  std::set<uint64_t> saved_;
};

TEST_F(StoreWithUnreadableMoves, MovesWhoseReadsAllFailDoNotOverwriteTheDrive) {
  Fill();
  drives_[0]->read_error = EIO;
  ExpectItToRestBeforeItOverwritesMuch();
}

TEST_F(StoreWithUnreadableMoves, NorDoThoseOfADriveThatFailsMostReadsOrReadsOnlyItsLabels) {
  for (const bool only_labels : {false, true}) {
    Fill();
    const uint64_t labels_end = store_->disk()->tier().logs()[0]->geometry().EndOfLabel(1);
    drives_[0]->fails_read = [&](uint64_t offset) {
      return only_labels ? offset >= labels_end : random_() % 4 != 0;
    };
    ExpectItToRestBeforeItOverwritesMuch();
  }
}

TEST_F(StoreWithUnreadableMoves, NorDoThoseOfALongStretchThoughTheFarSideCanBeRead) {
  Fill();
  const storage::Geometry& geometry = store_->disk()->tier().logs()[0]->geometry();
  std::set<uint64_t> probed;
  for (uint64_t segment = 0; segment < geometry.segment_count; ++segment)
    probed.insert(geometry.OffsetOf(segment, 0));
  drives_[0]->fails_read = [probed](uint64_t offset) { return !probed.contains(offset); };
  ExpectItToRestBeforeItOverwritesMuch();
}

TEST_F(StoreWithDisk, OneDamagedCopyKeepsNoOtherInMemory) {
  Start(4 * kMiB, 32 * kMiB);
  Put(), PushOut(Put());
  for (int i = 0; i < 3; ++i) store_->Open(VersionFor(0), Store::kRead), RunDrives();
  ASSERT_TRUE(store_->Peek(VersionFor(0)));
  drives_[0]->bytes[OffsetOf(1)] ^= std::byte{1};
  ASSERT_FALSE(ReadFromDisk(1));
  now_ += 20s;
  while (store_->stats().evictions == 0) PutAlone();
  EXPECT_TRUE(OnDisk(0));
}

TEST_F(StoreWithDisk, AMoveWhoseWriteFailsIsMadeAgain) {
  Start(4 * kMiB, 32 * kMiB);
  while (puts_ < 280) Put();
  store_->Open(VersionFor(45), Store::kRead);
  bool failed = false;
  drives_[0]->fails_read = [&, from = OffsetOf(45)](uint64_t offset) {
    if (offset == from && !std::exchange(failed, true)) drives_[0]->write_error = EIO;
    return false;
  };
  const storage::DiskLog& log = OnDisk(45)->log;
  while (!log.resting()) drives_[0]->pending.empty() ? void(PutAlone()) : drives_[0]->RunOne(0);
  drives_[0]->write_error = 0;
  now_ += 1min;
  while (Has(61)) Put();
  EXPECT_TRUE(ReadFromDisk(45));
}

TEST_F(StoreWithDisk, SavesLeaveTheBudgetToAMoveThatIsDue) {
  Start(4 * kMiB, 16 * kMiB, 1, /*writes_per_day=*/1);
  PushOut(Put(kMiB));
  for (int i = 0; i < 2000; ++i, now_ += 4min) {
    store_->NoteUseElsewhere(VersionFor(0), /*reads=*/0, /*followers=*/0);
    store_->Open(VersionFor(Put()), Store::kRead);
  }
  ASSERT_TRUE(ReadFromDisk(0));
  EXPECT_GT(OnDisk(0)->fragments.front().sequence, 3 * OnDisk(0)->log.geometry().segment_count);
}

TEST_F(StoreWithDisk, AMoveThatNoDaysBudgetCoversHoldsNoSaveUp) {
  Start(8 * kMiB, 16 * kMiB);
  PushOut(Put(3 * kMiB));
  Label();
  store_.reset();
  Start(8 * kMiB, 16 * kMiB, 1, /*writes_per_day=*/0.1);
  store_->disk()->Recover(StampsIn, [] {});
  RunDrives();
  ASSERT_TRUE(Has(0));
  for (int i = 0; i < 400; ++i, now_ += 24h) store_->Open(VersionFor(0), Store::kRead), Put();
  EXPECT_EQ(store_->stats().evictions, store_->stats().disk_evictions);
}

TEST_F(StoreWithDisk, LargeObjectsGoToTheOtherDriveWhileOnesWritesHang) {
  Start(16 * kMiB, 64 * kMiB, /*drives=*/2);
  stalled_ = drives_[1];
  while (puts_ < 20) {
    Put(2 * kMiB);
    RunPostsOfStalled();
    Tick(12);
  }
  EXPECT_LE(store_->stats().evictions, 1);  // The one that hangs.
}

// A known issue.
TEST_F(StoreWithDisk, ButARepairStillFindsNoRoomBesideIt) {
  for (const bool hangs : {false, true}) {
    store_.reset(), drives_.clear(), puts_ = 0;
    Start(16 * kMiB, 64 * kMiB, /*drives=*/2);
    cause_ = Arrival::kPut;
    while (puts_ < 12) Put(4 * kMiB);
    const storage::DiskTier& tier = store_->disk()->tier();
    store_->Visit(VersionFor(*Saved().rbegin()), [&](const Replica& next_to_leave) {
      if (hangs) stalled_ = drives_[&tier.Open(next_to_leave)->log == tier.logs()[0] ? 0 : 1];
    });
    Label();
    now_ += 1min;  // For a while after large puts, copies have more saved, which gets them past it.
    cause_ = Arrival::kRepair;
    for (int tries = 0; tries < 300; ++tries, Tick(4)) {
      if (hangs) RunPostsOfStalled();
      if (tries < 10) continue;  // Until the node has noticed.
      const Version next = VersionFor(puts_);
      store_->room_maker().OfferForRepair(next, "space", kSize);
      ObjectRef trial = store_->Begin(KeyFor(puts_), next, kSize, cause_);
      const bool fits = trial && store_->Grow(next, *trial, kSize, cause_);
      if (trial) store_->Withdraw(next, std::exchange(trial, nullptr));
      if (fits && puts_ < 112) Put();
    }
    if (hangs) {
      KNOWN_ISSUE(puts_ == 112);
    } else {
      EXPECT_EQ(puts_, 112);
    }
  }
}

class StoreWithBadBlock : public StoreWithDisk {
 protected:
  StoreWithBadBlock() {
    Start(4 * kMiB, 16 * kMiB);
    PutAndLabel(300);
  }

  storage::Geometry geometry() { return store_->disk()->tier().logs()[0]->geometry(); }
  void SpoilBlockBefore(uint64_t end) { drives_[0]->unwritable = {end - storage::kBlockBytes, end}; }
  void PutAndLabel(int count) {
    for (; count > 0; --count, now_ += 1s) Put(), Label();
  }

  void ExpectTheLogToComeRoundAndOutliveARestart() {
    PutAndLabel(600);
    const std::set<uint64_t> saved = Saved();
    EXPECT_GT(*saved.begin(), puts_ - 300);
    Restart();
    EXPECT_TRUE(std::ranges::includes(saved, Saved()) && AllAreSound());
    EXPECT_GT(Saved().size(), 100U);
  }
};

TEST_F(StoreWithBadBlock, ASegmentWhoseStartCannotBeWrittenIsSkipped) {
  SpoilBlockBefore(geometry().OffsetOf(3, 1));
  ExpectTheLogToComeRoundAndOutliveARestart();
}

TEST_F(StoreWithBadBlock, OneWhoseSummaryCannotBeWrittenIsEnded) {
  SpoilBlockBefore(geometry().OffsetOf(3, geometry().segment_blocks));
  ExpectTheLogToComeRoundAndOutliveARestart();
}

TEST_F(StoreWithDisk, AFullSegmentsSummaryThatFailsOnceIsWrittenAgain) {
  Start(4 * kMiB, 16 * kMiB);
  const storage::DiskLog& log = *store_->disk()->tier().logs()[0];
  const uint64_t end = log.geometry().OffsetOf(1, log.geometry().segment_blocks);
  drives_[0]->unwritable = {end - 1, end};
  while (store_->disk_counters()->errors == 0) Put();
  EXPECT_FALSE(log.resting());
  Label();
  EXPECT_FALSE(log.resting());
  drives_[0]->unwritable = {};
  Label();
  const std::set<uint64_t> saved = Saved();
  Restart();
  EXPECT_EQ(Saved(), saved);
}

TEST_F(StoreWithBadBlock, ADriveThatTakesOnlyLabelsDoesNotGiveUpOneSegmentAfterAnother) {
  const size_t saved = Saved().size();
  drives_[0]->unwritable = {geometry().EndOfLabel(1), UINT64_MAX};
  PutAndLabel(1000);
  EXPECT_GE(Saved().size(), saved - size_t{2} * 12);
  EXPECT_TRUE(AllAreSound());
}

TEST_F(StoreWithBadBlock, ALabelThatCannotBeWrittenGoesElsewhere) {
  SpoilBlockBefore(geometry().EndOfLabel(0));
  ExpectTheLogToComeRoundAndOutliveARestart();
}

TEST_F(StoreWithBadBlock, AndIsFoundThereWhicheverLabelIsTheLast) {
  SpoilBlockBefore(geometry().EndOfLabel(1));
  for (const int puts : {40, 40, 41}) {
    PutAndLabel(puts);
    const uint64_t last = *Saved().rbegin();
    EXPECT_GT(last, puts_ - 60);
    Restart();
    EXPECT_TRUE(Has(last) && AllAreSound());
  }
}

TEST_F(StoreWithDisk, ADriveStaysStalledUntilItAnswersInTime) {
  Start(4 * kMiB, 16 * kMiB);
  Put(), PushOut(Put());
  storage::DiskLog& log = OnDisk(0)->log;
  const DiskRead read(OnDisk(0), {{0, kSize}});
  log.CountStill();
  log.GiveUpReads();
  for (int still = 2; still < 5; ++still) {
    now_ += 6s;
    drives_[0]->RunOne(0);
    ASSERT_TRUE(log.stalled());
    EXPECT_EQ(log.CountStill(), still);
  }
  RunDrives();
  EXPECT_TRUE(!log.stalled() && ReadFromDisk(0));
}

TEST_F(StoreWithDisk, OneSlowBlockDoesNotKeepItStalled) {
  Start(4 * kMiB, 16 * kMiB);
  while (puts_ < 100) Put();
  storage::DiskLog& log = OnDisk(0)->log;
  drives_[0]->fails_read = [&, slow = OffsetOf(0)](uint64_t offset) {
    if (offset <= slow) now_ += 7s;
    return false;
  };
  const DiskRead read(OnDisk(0), {{0, kSize}});
  log.CountStill();
  log.GiveUpReads();
  for (int i = 0; i < 50 && !drives_[0]->pending.empty(); ++i) drives_[0]->RunOne(0);
  EXPECT_TRUE(!log.stalled() && ReadFromDisk(1));
}

TEST_F(StoreWithDisk, NorDoesOneFastSegmentEndItsStall) {
  Start(4 * kMiB, 32 * kMiB);
  while (puts_ < 280) Put();
  storage::DiskLog& log = OnDisk(0)->log;
  drives_[0]->fails_read = [&](uint64_t offset) {
    if (offset >= log.geometry().OffsetOf(1, 0)) now_ += 7s;
    return false;
  };
  const DiskRead read(OnDisk(100), {{0, kSize}});
  log.CountStill();
  log.GiveUpReads();
  for (int i = 0; i < 200 && !drives_[0]->pending.empty(); ++i) drives_[0]->RunOne(0);
  EXPECT_TRUE(log.stalled());
}

// A patient reader still gets its objects.
TEST_F(StoreWithDisk, ButOneThatTakesFourSecondsForEachReadIsNotGivenUp) {
  Start(4 * kMiB, 16 * kMiB);
  Put(), PushOut(Put());
  storage::DiskLog& log = OnDisk(0)->log;
  for (int reads = 0; reads < 10; ++reads) {
    const DiskRead read(OnDisk(0), {{0, kSize}});
    for (int ticks = 1; ticks <= 16; ++ticks, now_ += 250ms) ASSERT_EQ(log.CountStill(), ticks);
    RunDrives();
  }
}

TEST_F(StoreWithDisk, ReadsThatWereAbandonedDoNotKeepADriveBusy) {
  Start(8 * kMiB, 32 * kMiB);
  PushOut(Put(2 * kMiB));
  const storage::DiskRef copy = OnDisk(0);
  for (int i = 0; i < 200; ++i) const DiskRead abandoned(copy, {{0, 2 * kMiB}});
  EXPECT_TRUE(copy->log.has_room_to_read_ahead());
  const std::vector<Extent> whole{{0, 2 * kMiB}};
  DiskRead awaited(copy, whole);
  EXPECT_TRUE(Finish(awaited, 0, *copy->manifest, whole));
  EXPECT_LT(store_->disk_counters()->bytes_read, 20 * kMiB);
  EXPECT_EQ(copy->log.CountStill(), 0);
}

// A known issue.
TEST_F(StoreWithDisk, AScanWhoseReadsTakeEightSecondsStillCountsAsGettingOn) {
  Start(4 * kMiB, 16 * kMiB);
  Label();
  stalled_ = drives_[0];
  BeginRestart();
  storage::DiskLog& log = *store_->disk()->tier().logs()[0];
  for (int reads = 0; reads < 5; ++reads, drives_[0]->RunOne(0)) {
    while (drives_[0]->pending.front().first.empty()) drives_[0]->RunOne(0);
    for (int ticks = 1; ticks <= 32; ++ticks, now_ += 250ms) ASSERT_EQ(log.CountStill(), ticks);
  }
  KNOWN_ISSUE(!log.recovering());
}

TEST_F(StoreWithDisk, TakingInWhatAScanHasFoundIsNoStall) {
  Start(4 * kMiB, 16 * kMiB);
  PushOut(Put()), Label();
  store_.reset();
  Start(4 * kMiB, /*drive_bytes=*/0, /*drives=*/0);
  storage::DiskLog& log = *store_->disk()->tier().logs()[0];
  int still = 0;
  const auto scanned_slowly = [&](const std::string& control) {
    while (still < 100) still = log.CountStill();
    return StampsIn(control);
  };
  store_->disk()->Recover(scanned_slowly, [&] { still = log.CountStill(); });
  RunDrives();
  EXPECT_EQ(still, 1);
}

TEST_F(StoreWithDisk, OfTwoLabelsThatReachTheDriveInReverseTheLaterStays) {
  Start(4 * kMiB, 16 * kMiB);
  BeginLabels("first"), BeginLabels("second");
  drives_[0]->RunOne(1);
  RunDrives();
  EXPECT_EQ(store_->disk()->tier().logs()[0]->label_tried(), 2U);
  EXPECT_EQ(store_->disk()->tier().logs()[0]->labelled(), 2U);
}

TEST_F(StoreWithDisk, ACrashLosesNoLabelledObjectThatHasSinceBeenCarriedOn) {
  Start(2 * kMiB, 16 * kMiB);
  PushOut(Put());
  Label();
  // Some rounds end with just one pass of the drive, and some with more than a listing remembers.
  for (const int puts : {100, 150, 200, 2000}) {
    for (int i = 0; i < puts; ++i, now_ += 1min) store_->Open(VersionFor(0), Store::kRead), Put();
    Restart();
    ASSERT_TRUE(ReadFromDisk(0)) << puts;
  }
  store_->Drop(KeyFor(0), VersionFor(0));
  Label();
  Restart();
  EXPECT_FALSE(Has(0));
}

TEST_F(StoreWithDisk, AnObjectThatIsReadInMemoryKeepsItsPlaceOnTheDrive) {
  Start(4 * kMiB, 16 * kMiB);
  PushOut(Put());
  for (int i = 0; i < 3; ++i) store_->Open(VersionFor(0), Store::kRead), RunDrives();
  for (int i = 0; i < 1000; ++i, now_ += 1min) {
    ASSERT_FALSE(store_->Open(VersionFor(0), Store::kRead).on_disk);
    store_->uses().TakeUsage();
    Put();
  }
  Label();
  Restart();
  EXPECT_TRUE(Has(0) && ReadFromDisk(0));
}

TEST_F(StoreWithDisk, ManyNeighboursThatWereReadAreAllCarriedOnEvenAfterARestart) {
  for (const bool restart : {false, true}) {
    store_.reset(), drives_.clear(), puts_ = 0;
    Start(4 * kMiB, 32 * kMiB);
    while (puts_ < 280) Put();
    for (uint64_t i = 30; i < 130; ++i) store_->Open(VersionFor(i), Store::kRead);
    if (restart) Label(), Restart();
    while (puts_ < 440) Put();
    EXPECT_FALSE(Has(131));
    for (uint64_t i = 30; i < 130; ++i) ASSERT_TRUE(Has(i)) << i << ' ' << restart;
  }
}

TEST_F(StoreWithDisk, KeptMemoryHasTheAgesOfWhatIsOnlyOnADrive) {
  Start(4 * kMiB, 32 * kMiB);
  for (; puts_ < 100; now_ += 1s) Put();
  Label();
  const Duration age = store_->AgeOf(VersionFor(5)).unused_for;
  kept::Control control;
  control.add_shards();
  KeptMemory memory = std::move(*SaveMemory(*store_, *arena_, "address", control));
  store_.reset();
  Start(4 * kMiB, 32 * kMiB);
  ASSERT_TRUE(RestoreMemory(std::move(memory), *store_, arena_, "address", nullptr).ok());
  store_->disk()->Recover(StampsIn, [] {});
  RunDrives();
  EXPECT_TRUE(OnDisk(5) && store_->AgeOf(VersionFor(5)).unused_for == age);
}

TEST_F(StoreWithDisk, ASmallDriveTakesEachObjectOnceAndNeverRewritesItselfForEver) {
  Start(160 * kMiB, 16 * kMiB, 1, /*writes_per_day=*/30);
  while (puts_ < 170) Put(kMiB);
  EXPECT_EQ(store_->stats().evictions, store_->stats().disk_evictions);
  EXPECT_GT(store_->stats().demotions, 0U);
  EXPECT_LT(store_->disk_counters()->bytes_written, 32 * kMiB);
  Put(12 * kMiB);  // Twice as much is then saved ahead.
  EXPECT_LT(store_->disk_counters()->bytes_written, 128 * kMiB);
}

TEST_F(StoreWithDisk, ARestartDoesNotRenewTheBudget) {
  Start(4 * kMiB, 64 * kMiB, 1, /*writes_per_day=*/0.25);
  while (puts_ < 200) Put();
  Label();
  store_.reset();
  Start(4 * kMiB, 64 * kMiB, 1, /*writes_per_day=*/0.25);
  store_->disk()->Recover(StampsIn, [] {});
  RunDrives();
  while (puts_ < 400) Put();
  EXPECT_LT(store_->disk_counters()->bytes_written, 2 * kSize);
  now_ += 6h;
  while (puts_ < 600) Put();
  EXPECT_NEAR(store_->disk_counters()->bytes_written, 4 * kMiB, 2 * kSize);
}

TEST_F(StoreWithDisk, AKeptLabelStandsInForOneThatFailedButNotForAnotherCopysOfTheSameNumber) {
  Start(4 * kMiB, 16 * kMiB);
  while (puts_ < 60) Put();
  Label("written");
  const uint64_t id = store_->disk()->tier().logs()[0]->id();
  store_->Drop(KeyFor(0), VersionFor(0));
  drives_[0]->write_error = ENOSPC;
  Label("failed");
  drives_[0]->write_error = 0;
  const auto resume = [&, kept = store_->disk()->LabelsToKeep()] {
    store_.reset();
    Start(4 * kMiB, 16 * kMiB);
    store_->disk()->ExpectLabels(kept);
    store_->disk()->Recover(StampsIn, [] {});
    RunDrives();
    EXPECT_EQ(store_->disk()->tier().logs()[0]->id(), id);
    return store_->disk()->EndRecovery().at(0);
  };
  const Store::Disk::Recovered as_left = resume();
  EXPECT_TRUE(as_left.kept && as_left.control == "failed" && !Has(0) && ReadFromDisk(1));
  labels_ = 1;
  Label("elsewhere");
  const Store::Disk::Recovered other = resume();
  EXPECT_TRUE(!other.kept && other.number == 2 && other.control == "elsewhere");
}

// Never write the sample again. A new version gets a new one. It has each block that is not all zeros, after
// its offset. One run saved objects 0 to 2, and dropped 1, and the next saved 3.
TEST_F(StoreWithDisk, TheSampleOfVersion1Opens) {
  Start(4 * kMiB, 48 * kMiB);
  std::ifstream file(std::filesystem::path(RANGEWELL_SAMPLES) / "disk-1", std::ios::binary);
  for (uint64_t offset = 0; file.read(reinterpret_cast<char*>(&offset), sizeof offset);)
    file.read(reinterpret_cast<char*>(&drives_[0]->bytes.at(offset)), storage::kBlockBytes);
  kept::Control control;
  ASSERT_TRUE(control.ParseFromString(Restart().at(0).control));
  EXPECT_EQ(control.pool().id(), 77U);
  EXPECT_EQ(control.shards(0).term(), 5U);
  EXPECT_EQ(control.shards(0).last_lease().time(), 1000);
  EXPECT_EQ(control.shards(0).mark().position().index(), 12U);

  puts_ = 4;
  ASSERT_EQ(Saved(), (std::set<uint64_t>{0, 2, 3}));
  EXPECT_TRUE(AllAreSound() && ReadFromDisk(2, {{5 * kMiB + 1, 10}}));
  EXPECT_EQ(OnDisk(0)->manifest->attributes(), "attributes");
  const Holding last = *store_->Find(VersionFor(3));
  EXPECT_TRUE(last.key == KeyFor(3) && last.replica_set == ReplicaSet{3});
  EXPECT_TRUE(last.origin.stamp == (Stamp{3, -4}) && last.origin.replicas == 2 && last.origin.may_shed);
  EXPECT_EQ(last.origin.expires_ms, 4'102'444'800'000U);
}

TEST(DiskFormat, ALabelThatIsTooLongLeavesOutItsOldestObjects) {
  const storage::Geometry geometry = storage::Geometry::For(16 * kMiB, 1);
  storage::Label label{1, "", storage::LiveSet({{1, 0, "\xff"}, {2, 0, std::string(kMiB, '\xff')}})};
  const storage::LiveSet read =
      DecodeLabel(EncodeLabel(geometry, label).value().bytes(), geometry).value().live;
  EXPECT_FALSE(read.Contains({1, 0}) || read.Contains({2, 4 * kMiB}) || read.Contains({2, 8 * kMiB}));
  EXPECT_TRUE(read.Contains({2, 5 * kMiB}) && read.Contains({2, 8 * kMiB - 1}));
  label.control.resize(kMiB);
  EXPECT_FALSE(EncodeLabel(geometry, label));
}

// The labels are looked for where the drive's size says.
TEST(DiskFormat, DrivesOfVersion1KeepTheirGeometry) {
  const auto of = [](uint64_t bytes) {
    const storage::Geometry geometry = storage::Geometry::For(bytes, 0);
    return std::array{geometry.label_blocks, geometry.segment_blocks, geometry.segment_count};
  };
  EXPECT_EQ(of(kGiB), (std::array<uint64_t, 3>{256, 4088, 64}));
  EXPECT_EQ(of(8'000'000'000'000), (std::array<uint64_t, 3>{4096, 65536, 29802}));
}

}  // namespace
}  // namespace rangewell::node
