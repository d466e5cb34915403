// A Store with drives. The drives do nothing until a test runs them, so each test decides how far they lag.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/part_checker.h"
#include "node/store/disk.h"
#include "storage/fake_drive.h"

namespace rangewell::node {

using storage::DiskRead;
using storage::FakeDrive;
using Bytes = std::vector<std::byte>;

class StoreWithDisk : public testing::Test {
 protected:
  static constexpr uint64_t kSize = 100'000;
  static constexpr uint64_t kSizeOfZeros = 9'000'001;  // Such an object takes no room in the sample.

  void Start(uint64_t memory, uint64_t drive_bytes, int drives = 1, double writes_per_day = 1e9) {
    arena_ = std::move(*Arena::Reserve(memory));
    store_.emplace(arena_,
                   Store::Hooks{.on_loss = [] {}, .now = [this] { return now_; }, .on_offer = [](auto&) {}});
    while (std::ssize(drives_) < drives) drives_.push_back(std::make_shared<FakeDrive>(drive_bytes));
    store_->AddDrives({{drives_.begin(), drives_.end()}, writes_per_day}, /*log_id=*/100 * ++runs_);
  }

  void BeginLabels(const std::string& control = "") {
    ++labels_;
    for (auto* log : store_->disk()->tier().logs()) store_->disk()->WriteLabel(*log, labels_, control);
  }

  void Label(const std::string& control = "") {
    BeginLabels(control);
    RunDrives();
  }

  // A label's control has a character for each shard, which is its epoch.
  static std::vector<Stamp> StampsIn(const std::string& control) {
    std::vector<Stamp> stamps;
    for (const unsigned char epoch : control) stamps.push_back({epoch});
    return stamps;
  }

  // As after a crash.
  std::vector<Store::Disk::Recovered> Restart() {
    BeginRestart();
    return store_->disk()->EndRecovery();
  }

  std::set<uint64_t> Saved() {
    std::set<uint64_t> saved;
    for (uint64_t i = 0; i < puts_; ++i) {
      store_->Visit(VersionFor(i), [&](const Replica& replica) {
        if (store_->disk()->tier().Open(replica)) saved.insert(i);
      });
    }
    return saved;
  }

  bool AllAreSound() {
    return std::ranges::all_of(Saved(), [&](uint64_t number) { return ReadFromDisk(number); });
  }

  static std::string KeyFor(uint64_t number) { return fmt::format("space/{}", number); }
  static Version VersionFor(uint64_t number) { return NewVersion(KeyFor(number), {0, Scramble(number)}); }
  static Bytes DataFor(uint64_t number, uint64_t size) {
    std::vector<uint64_t> words(size / 8 + 1);
    for (size_t i = 0; i < words.size() && size != kSizeOfZeros; ++i) words[i] = Scramble(number << 32 | i);
    const ConstBuffer bytes = std::as_bytes(std::span(words)).first(size);
    return {bytes.begin(), bytes.end()};
  }

  uint64_t PutAlone(uint64_t size = kSize, const std::string& attributes = "") {
    const uint64_t number = puts_++;
    RW_CHECK(number < 10'000);  // What a test is waiting for will not happen.
    const Version version = VersionFor(number);
    const ObjectRef object = store_->Begin(KeyFor(number), version, size, cause_);
    RW_CHECK(object && store_->Grow(version, *object, size, cause_));
    const Bytes data = DataFor(number, size);
    const std::byte* next = data.data();
    object->ForEachBuffer(0, size, [&](Buffer room) {
      std::copy_n(std::exchange(next, next + room.size()), room.size(), room.data());
    });
    std::vector<uint32_t> checksums;
    for (size_t part = 0; part < object->parts().count(); ++part) checksums.push_back(object->Mark(part));
    const Manifest::Ptr manifest = Manifest::Make(size, checksums, attributes);
    RW_CHECK(store_->Seal(version, *object, manifest) &&
             store_->Publish(KeyFor(number), version, manifest->Digest(), {number}, origin_));
    return number;
  }

  // With drives that keep up.
  uint64_t Put(uint64_t size = kSize, const std::string& attributes = "") {
    const uint64_t number = PutAlone(size, attributes);
    RunDrives();
    return number;
  }

  void RunDrives() {
    for (bool busy = true; std::exchange(busy, false);) {
      for (const auto& drive : drives_) {
        if (drive->pending.empty() || drive == stalled_) continue;
        drive->RunOne(random_() % drive->pending.size());
        busy = true;
      }
    }
  }

  void RunPostsOfStalled() {
    for (size_t i = 0; i < stalled_->pending.size(); ++i) {
      if (stalled_->pending[i].first.empty()) stalled_->RunOne(i);
    }
  }

  // As DiskLabels does, four times a second.
  void Tick(int times) {
    for (; times > 0; --times, RunDrives()) {
      for (auto* log : store_->disk()->tier().logs()) log->CountStill();
    }
  }

  // As Restart, but its scan may take further ticks.
  void BeginRestart() {
    const uint64_t memory = store_->capacity();
    store_.reset();
    Start(memory, /*drive_bytes=*/0, /*drives=*/0);
    store_->disk()->Recover(StampsIn, [] {});
    RunDrives();
  }

  void PushOut(uint64_t number, uint64_t size = kSize) {
    while (store_->Peek(VersionFor(number))) Put(size);
  }
  storage::DiskRef OnDisk(uint64_t number) { return store_->Open(VersionFor(number), Store::kNoUse).on_disk; }
  bool Has(uint64_t number) { return store_->Find(VersionFor(number)).has_value(); }

  // Checks the answer as a reader would, and against what was put. False if the read failed.
  bool Finish(DiskRead& read, uint64_t number, const Manifest& manifest, const std::vector<Extent>& extents) {
    const Bytes data = DataFor(number, manifest.size());
    PartChecker checker(manifest);
    for (SpanWalk<Extent> walk(manifest.parts(), extents); !walk.done();) {
      if (!read.ready()) read.Release(), RunDrives();
      if (read.failed()) return false;
      const Span span = walk.Next();
      const auto [bytes, residue] = read.Next();
      RW_CHECK(std::ranges::equal(bytes, ConstBuffer(data).subspan(span.offset, span.length)));
      RW_CHECK(checker.Check(span, bytes.data(), residue));
    }
    return true;
  }

  bool ReadFromDisk(uint64_t number, std::vector<Extent> extents = {}) {
    const storage::DiskRef copy = OnDisk(number);
    if (!copy) return false;
    if (extents.empty()) extents = {{0, copy->manifest->size()}};
    DiskRead read(copy, extents);
    return Finish(read, number, *copy->manifest, extents);
  }

  uint64_t OffsetOf(uint64_t number) {
    const storage::Fragment first = OnDisk(number)->fragments[0];
    return OnDisk(number)->log.geometry().OffsetOf(first.sequence, first.block);
  }

  Time now_;
  std::mt19937 random_{1};
  uint64_t puts_ = 0;
  Arrival::Cause cause_ = Arrival::kPut;
  uint64_t runs_ = 0;
  uint64_t labels_ = 0;
  Origin origin_{{1, 2}, 1, true};
  std::vector<std::shared_ptr<FakeDrive>> drives_;
  std::shared_ptr<FakeDrive> stalled_;
  std::shared_ptr<Arena> arena_;
  std::optional<Store> store_;
};

}  // namespace rangewell::node
