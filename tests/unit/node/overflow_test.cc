// What a restart with less memory does with the replicas that do not fit.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "io/epoll_loop.h"
#include "node/restart/disk_labels.h"
#include "node/restart/kept_memory.h"
#include "node/store_with_disk.h"
#include "storage/disk/disk_read.h"
#include "storage/fake_drive.h"

namespace rangewell::node {
namespace {

class OverflowTest : public testing::Test {
 protected:
  static constexpr uint64_t kSize = 100'000;

  void Start(uint64_t memory) {
    store_.reset();
    arena_ = std::move(*Arena::Reserve(memory));
    const auto observer = [this](const ReplicaEvent& event) {
      EXPECT_TRUE(event.kind != ReplicaEvent::kEvicted || evicted_.insert(event.version).second);
    };
    store_ = std::make_unique<Store>(
        arena_, Store::Hooks{.on_loss = [] {}, .observer = observer, .now = [this] { return now_; }});
    if (drive_) store_->AddDrives({{drive_}, 1e9}, /*log_id=*/++runs_);
  }

  void RunDrive() {
    while (drive_ && !drive_->pending.empty()) drive_->Run();
  }

  static std::string KeyFor(uint64_t number) { return fmt::format("space/{}", number); }
  static Version VersionFor(uint64_t number) { return NewVersion(KeyFor(number), {0, Scramble(number)}); }

  void Put(const ReplicaSet& replica_set = {1}) {
    const uint64_t number = puts_++;
    const Version version = VersionFor(number);
    now_ += 1s;
    const ObjectRef object = store_->Begin(KeyFor(number), version, kSize);
    Store::Awaited awaited{.may_await_saves_until = kNever};
    for (; !store_->Grow(version, *object, kSize, Arrival::kPut, &awaited); RunDrive())
      RW_CHECK(awaited.saves);
    object->ForEachBuffer(0, kSize,
                          [&](Buffer room) { std::ranges::fill(room, static_cast<std::byte>(number)); });
    std::vector<uint32_t> checksums(object->parts().count());
    for (size_t part = 0; part < checksums.size(); ++part) checksums[part] = object->Mark(part);
    const Manifest::Ptr manifest = Manifest::Make(kSize, checksums, "");
    RW_CHECK(store_->Seal(version, *object, manifest) &&
             store_->Publish(KeyFor(number), version, manifest->Digest(), replica_set, {{1, 2}, 2, true}));
    RunDrive();
  }

  Restored RestartWith(uint64_t memory, bool keep_labels = true) {
    if (drive_) store_->disk()->WriteLabel(*store_->disk()->tier().logs()[0], runs_, "");
    RunDrive();
    kept::Control control;
    control.add_shards();
    KeptMemory kept = std::move(*SaveMemory(*store_, *arena_, "address", control));
    Start(memory);
    const auto recover = [&] {
      if (!keep_labels) store_->disk()->ExpectLabels({});
      store_->disk()->Recover([](const std::string&) { return std::vector<Stamp>(); }, [] {});
    };
    const auto pause = [this] {
      if (!writes_hang_ || store_->disk()->tier().logs()[0]->recovering()) RunDrive();
    };
    return std::move(*RestoreMemory(std::move(kept), *store_, arena_, "address", nullptr, {recover, pause}));
  }

  // It checks the bytes.
  bool Has(uint64_t number) {
    const Store::Opened opened = store_->Open(VersionFor(number), Store::kNoUse);
    for (size_t part = 0; opened.in_memory && part < opened.in_memory->parts().count(); ++part)
      EXPECT_TRUE(opened.in_memory->Intact(part)) << number;
    if (opened.on_disk) {
      storage::DiskRead read(opened.on_disk, {{0, kSize}});
      RunDrive();
      EXPECT_TRUE(read.ready() && read.Next().bytes.back() == static_cast<std::byte>(number)) << number;
    }
    return static_cast<bool>(opened);
  }

  void ExpectEachLossToBeCounted(const Restored& restored) {
    for (uint64_t number = 0; number < puts_; ++number)
      EXPECT_NE(Has(number), evicted_.contains(VersionFor(number))) << number;
    EXPECT_EQ(restored.evicted, evicted_.size());
    EXPECT_EQ(store_->stats().evictions, evicted_.size());
    EXPECT_EQ(store_->ListNamespaces().at(0).evictions, evicted_.size());
  }

  Time now_;
  uint64_t puts_ = 0;
  uint64_t runs_ = 0;
  bool writes_hang_ = false;
  std::set<Version> evicted_;
  std::shared_ptr<storage::FakeDrive> drive_;
  std::shared_ptr<Arena> arena_;
  std::unique_ptr<Store> store_;
};

TEST_F(OverflowTest, WithoutADriveSparesGoBeforeLastCopiesButForTheYoung) {
  Start(16 * kMiB);
  while (puts_ < 140) Put(puts_ < 60 ? ReplicaSet{1} : ReplicaSet{1, 2});
  const Restored restored = RestartWith(8 * kMiB);
  EXPECT_GT(restored.evicted, 50U);
  for (uint64_t number = 0; number < 60; ++number) EXPECT_TRUE(Has(number)) << number;
  ExpectEachLossToBeCounted(restored);

  RestartWith(4 * kMiB);
  EXPECT_TRUE(!Has(0) && Has(59) && Has(139));
}

TEST_F(OverflowTest, ADriveTakesAllThatDoesNotFitAndKeepsWhatItHad) {
  drive_ = std::make_shared<storage::FakeDrive>(64 * kMiB);
  Start(16 * kMiB);
  while (puts_ < 250) Put(puts_ % 3 == 0 ? ReplicaSet{1, 2} : ReplicaSet{1});
  const Restored restored = RestartWith(4 * kMiB);
  EXPECT_EQ(restored.evicted, 0U);
  ExpectEachLossToBeCounted(restored);
  EXPECT_TRUE(store_->Peek(VersionFor(249)));
  EXPECT_EQ(store_->AgeOf(VersionFor(150)).unused_for, 99s);
  while (puts_ < 350) Put();
  ExpectEachLossToBeCounted(restored);
}

TEST_F(OverflowTest, WhatIsInBothTiersStaysInBoth) {
  drive_ = std::make_shared<storage::FakeDrive>(64 * kMiB);
  Start(16 * kMiB);
  while (store_->disk()->LogOf(VersionFor(0)) == nullptr) Put();
  now_ += 1s;
  store_->Use(VersionFor(0));
  RestartWith(8 * kMiB);
  EXPECT_TRUE(store_->Peek(VersionFor(0)) && Has(0));
  EXPECT_NE(store_->disk()->LogOf(VersionFor(0)), nullptr);
  store_->Clear();
  EXPECT_EQ(store_->stats().used + store_->stats().disk_bytes + store_->stats().object_bytes, 0U);
}

TEST_F(OverflowTest, NoSpareOverwritesALastCopy) {
  drive_ = std::make_shared<storage::FakeDrive>(16 * kMiB);
  Start(32 * kMiB);
  while (puts_ < 280) Put(puts_ % 4 == 0 ? ReplicaSet{1} : ReplicaSet{1, 2});
  const Restored restored = RestartWith(4 * kMiB);
  EXPECT_GT(restored.evicted, 0U);
  for (uint64_t number = 0; number < puts_; number += 4) EXPECT_TRUE(Has(number)) << number;
  ExpectEachLossToBeCounted(restored);
}

TEST_F(OverflowTest, ADriveWhoseWritesHangDoesNotKeepTheNodeDown) {
  drive_ = std::make_shared<storage::FakeDrive>(64 * kMiB);
  Start(16 * kMiB);
  while (puts_ < 100) Put();
  writes_hang_ = true;
  const Restored restored = RestartWith(4 * kMiB);
  EXPECT_TRUE(!Has(0) && Has(99));
  ExpectEachLossToBeCounted(restored);
}

TEST_F(OverflowTest, NothingIsSavedBesideReplicasThatMayBeAnotherPools) {
  drive_ = std::make_shared<storage::FakeDrive>(64 * kMiB);
  Start(16 * kMiB);
  while (puts_ < 200) Put();
  const Restored restored = RestartWith(4 * kMiB, /*keep_labels=*/false);
  EXPECT_EQ(store_->disk_counters()->bytes_written, 0U);
  ExpectEachLossToBeCounted(restored);
}

using OverflowBesideAStalledScan = StoreWithDisk;

// No label is written before that, so a stop would lose all that has just been saved.
TEST_F(OverflowBesideAStalledScan, TheRecoveryEndsBeforeTheLoopCanTakeAStop) {
  Start(4 * kMiB, 64 * kMiB, /*drives=*/2);
  stalled_ = drives_[1];
  io::EpollLoop loop;
  DiskLabels labels(loop, *store_->disk(), /*pool_id=*/1, {});
  labels.Recover();
  Tick(120);  // As Overflow has waited.
  bool ended = false;
  labels.WhenRecovered([&] { ended = true; });
  EXPECT_TRUE(ended);
}

}  // namespace
}  // namespace rangewell::node
