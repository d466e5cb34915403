// How namespaces share a node's memory, with quotas and without.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "node/store.h"
#include "node/store/quota_account.h"
#include "node/store/use_reports.h"

namespace rangewell::node {
namespace {

constexpr uint64_t kSize = 16 * kKiB;
constexpr int kRoomFor = 248;  // Beside the relays' reserve.

class NamespacesTest : public testing::Test {
 protected:
  // Each put takes `pace_`.
  std::vector<Version> Put(const std::string& name_space, int count, std::optional<Age> copy = {}) {
    std::vector<Version> versions;
    const Manifest::Ptr manifest = Manifest::Make(kSize, std::vector<uint32_t>(Parts(kSize).count()), "");
    for (int i = 0; i < count; ++i, now_ += pace_) {
      const std::string key = fmt::format("{}/{}", name_space, ++puts_);
      const Version version = versions.emplace_back(NewVersion(key, {0, puts_}));
      const ObjectRef object = store_.Begin(key, version, kSize);
      EXPECT_TRUE(object && store_.Grow(version, *object, kSize) && store_.Seal(version, *object, manifest) &&
                  store_.Publish(key, version, manifest->Digest(), {}, {}, copy));
    }
    return versions;
  }

  // A put that has all its bytes, and no commit yet. Null if it was refused.
  ObjectRef Fill(const std::string& name_space, uint64_t size) {
    const std::string key = fmt::format("{}/{}", name_space, ++puts_);
    const Version version = NewVersion(key, {0, puts_});
    ObjectRef object = store_.Begin(key, version, size);
    for (uint64_t bytes = kSize; object && bytes <= size; bytes += kSize) {
      if (!store_.Grow(version, *object, bytes)) store_.Withdraw(version, std::exchange(object, nullptr));
    }
    return object;
  }

  int Read(const std::vector<Version>& versions) {
    return static_cast<int>(std::ranges::count_if(
        versions, [&](const Version& version) { return store_.Use(version) != nullptr; }));
  }

  NamespaceStatus Of(const std::string& name) {
    const std::vector<NamespaceStatus> all = store_.ListNamespaces();
    const auto found = std::ranges::find(all, name, &NamespaceStatus::name);
    return found != all.end() ? *found : NamespaceStatus();
  }

  Time now_;
  Duration pace_ = 1ms;
  uint64_t puts_ = 0;
  int alarms_ = 0;
  Store store_{std::move(*Arena::Reserve(4 * kMiB)),
               {.on_loss = [] {},
                .on_wanted = [](const Version&) {},
                .now = [this] { return now_; },
                .on_quota_step = [this](uint64_t) { ++alarms_; }}};
};

TEST_F(NamespacesTest, AFloodLeavesSmallerNamespacesWhatTheyUseAndTakesTheRest) {
  const std::vector<Version> used = Put("small", 20), also_used = Put("medium", 60);
  Put("small", 10);
  Put("idle", 10);
  pace_ = 20ms;
  for (int turnover = 0; turnover < 12; ++turnover) {
    Put("flood", kRoomFor);
    ASSERT_EQ(Read(used) + Read(also_used), 80);
  }
  EXPECT_EQ(Of("small").replicas, 20U);
  EXPECT_EQ(Of("idle").replicas, 0U);
}

TEST_F(NamespacesTest, ALargerNamespaceGivesUpHalfAtOnceAndTheRestWhenItIsIdle) {
  Put("first", kRoomFor);
  Put("second", 3 * kRoomFor);
  EXPECT_NEAR(Of("first").replicas, kRoomFor / 2.0, 2);
  now_ += 30s;
  Put("second", kRoomFor + 2);
  EXPECT_EQ(Of("first").replicas, 0U);
}

TEST_F(NamespacesTest, InASlowPoolASmallNamespaceKeepsAnUnusedReplicaEightTimesAsLong) {
  pace_ = 1s;
  Put("small", 5);
  Put("large", 7 * kRoomFor);
  EXPECT_EQ(Of("small").replicas, 5U);
  Put("large", 2 * kRoomFor);
  EXPECT_EQ(Of("small").replicas, 0U);
}

TEST_F(NamespacesTest, AFloodTakesNothingThatALargerNamespaceIsReadingAllTheTime) {
  const std::vector<Version> hot = Put("large", 180);
  Put("small", 5);
  for (int i = 0; i < 20; ++i) {
    ASSERT_EQ(Read(hot) + Read(hot), 360);
    Put("flood", 100);
  }
  EXPECT_EQ(Of("small").replicas, 5U);
}

TEST_F(NamespacesTest, PutsUnderWayCountAsTheirNamespacesAndTakeNothingThatASmallerOneUses) {
  const std::vector<Version> used = Put("small", 40);
  std::vector<ObjectRef> flood;
  while (const ObjectRef object = Fill("flood", 16 * kSize)) flood.push_back(object);
  EXPECT_EQ(flood.size(), 13U);
  EXPECT_EQ(Read(used), 40);

  // Nor do they keep its puts out, or make those evict its own.
  EXPECT_FALSE(Fill("small", 16 * kSize));
  std::erase_if(flood, [](const ObjectRef& object) { return object->preemptions() > 0; });
  Put("small", 16);
  EXPECT_EQ(Read(used), 40);
}

TEST_F(NamespacesTest, NorWhatItIsSending) {
  const std::vector<Version> used = Put("small", 40);
  std::vector<ObjectRef> refs;
  std::ranges::transform(used, std::back_inserter(refs), std::bind_front(&Store::Use, &store_));
  while (const ObjectRef object = Fill("flood", 16 * kSize)) refs.push_back(object);
  EXPECT_EQ(Read(used), 40);
}

TEST_F(NamespacesTest, ANodeWithoutDisksCountsItsCopiesAgainstALoweredQuota) {
  store_.quotas().NoteDisksInPool();
  Put("ours", 4, /*copy=*/Age{});
  store_.quotas().NoteQuota(MarkOfNamespace("ours"), kSize, /*lowered=*/1);
  EXPECT_EQ(store_.quotas().Trim(MarkOfNamespace("ours"), 0, 1).value_or(QuotaUse()).bytes, 4 * kSize);
}

TEST_F(NamespacesTest, ALonePutOfMostOfTheNodeIsStillTaken) {
  Put("small", 100);
  EXPECT_TRUE(Fill("large", 200 * kSize));
  EXPECT_LT(Of("small").replicas, 100U);
}

TEST_F(NamespacesTest, ANewObjectStillGoesFirstIfAllOthersAreBeingRead) {
  const std::vector<Version> hot = Put("ours", kRoomFor - 1);
  for (int i = 0; i < 5; ++i) Read(hot);
  const std::vector<Version> fresh = Put("ours", 1);
  Put("ours", 1);
  EXPECT_EQ(Read(fresh), 0);
  EXPECT_EQ(Read(hot), kRoomFor - 1);
}

TEST_F(NamespacesTest, ATrimEvictsTheLeastRecentlyUsedAndNeverMoreThanItWasTold) {
  Put("other", 10);
  const std::vector<Version> read = Put("ours", 2), unread = Put("ours", 6), last = Put("ours", 2);
  Read(read);
  const auto use =
      store_.quotas().Trim(MarkOfNamespace("ours"), 7 * kSize - 1, 2 * kSize).value_or(QuotaUse());
  EXPECT_EQ(use.bytes, 4 * kSize);
  EXPECT_EQ(use.next.value_or(QuotaUse::Victim()).unused_for, 2 * pace_);
  EXPECT_EQ(Read(read) + Read(last), 4);
  EXPECT_EQ(Of("other").replicas, 10U);

  Put("ours", 1);
  Put("other", 5);
  EXPECT_EQ(alarms_, 0);
  Put("ours", 5);
  EXPECT_EQ(alarms_, 1);
}

TEST_F(NamespacesTest, HitsCountThoughTheirReplicaGoesBeforeTheyAreReported) {
  const std::vector<Version> versions = Put("ours", 3);
  Read(versions);
  store_.uses().TakeUsage();
  Read(versions);
  while (!store_.quotas().Trim(MarkOfNamespace("ours"), 3 * kSize, 1)) {
  }
  store_.uses().TakeUsage();
  EXPECT_EQ(Of("ours").hits, 6U);
  EXPECT_EQ(Of("ours").evictions, 3U);
  EXPECT_EQ(Of("ours").bytes + Of("ours").memory_bytes, 0U);
  EXPECT_EQ(store_.stats().memory_hits, 6U);
}

}  // namespace
}  // namespace rangewell::node
