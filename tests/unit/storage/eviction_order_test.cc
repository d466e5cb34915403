#include "storage/eviction/eviction_order.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace rangewell::storage {
namespace {

constexpr uint64_t kCapacity = 100;

// A node of kCapacity pages, whose objects take a page each and are numbered as they are written.
class EvictionOrderTest : public testing::Test {
 protected:
  // With `spares`, every other object is one.
  void Write(uint64_t count, bool spares = false) {
    for (; count > 0; --count, ++written_) {
      ASSERT_TRUE(held_.size() < kCapacity || Evict());
      order_.Add(held_[written_], group_, {.low = written_}, 1, now_);
      order_.SetSpare(held_[written_], spares && written_ % 2 == 1);
    }
  }

  bool Read(uint64_t object) {
    if (!held_.contains(object)) return false;
    order_.Read(held_[object], 1, now_);
    return true;
  }

  bool Evict() {
    const auto pinned = [&](const Version& version) { return pinned_.contains(version.low); };
    auto victim = order_.ChooseSpare(pinned, now_);
    if (!victim) victim = order_.ChooseLeastRecent(pinned, now_);
    if (!victim) return false;
    order_.Remove(held_.at(victim->low));
    held_.erase(victim->low);
    return true;
  }

  EvictionOrder order_{kCapacity};
  EvictionOrder::Group group_;
  std::map<uint64_t, EvictionOrder::Entry> held_;
  std::set<uint64_t> pinned_;
  uint64_t written_ = 0;
  Time now_ = {};
};

TEST_F(EvictionOrderTest, WhatIsBeingReadOutlivesAnyFloodOfWritesUntilItsReadsStop) {
  Write(10);
  for (int i = 0; i < 10; ++i, now_ += 100ms) Read(3);
  for (int i = 0; i < 10; ++i, now_ += 100ms) {
    Write(10 * kCapacity);
    Read(written_ - 1);
    ASSERT_TRUE(Read(3));
  }
  now_ += 60s;
  Write(kCapacity + 1);
  EXPECT_FALSE(Read(3));
}

TEST_F(EvictionOrderTest, TwoReadsASecondAreEnoughAtEveryMoment) {
  Write(1);
  Read(0);
  now_ += 500ms;
  for (int i = 0; i < 40; ++i) {
    ASSERT_TRUE(Read(0)) << i;
    now_ += 500ms;
    Write(2 * kCapacity);
  }
}

TEST_F(EvictionOrderTest, ALongReadKeepsItsObjectBetweenItsRequests) {
  Write(1);
  Read(0);
  for (int request = 0; request < 100; ++request) {
    ASSERT_TRUE(held_.contains(0)) << request;
    order_.Read(held_[0], 0, now_);
    now_ += 100ms;
    Write(2 * kCapacity);
  }
}

TEST_F(EvictionOrderTest, AFirstReadMayComeLateHoweverMuchElseIsRead) {
  constexpr uint64_t kDelay = kCapacity / 2;
  Write(kDelay);
  while (written_ < 10 * kCapacity) {
    ASSERT_TRUE(Read(written_ - kDelay)) << written_;
    Write(1);
  }
}

TEST_F(EvictionOrderTest, WhatIsStillReadOutlivesWhatWasOnlyOnce) {
  Write(1);
  while (written_ < 10 * kCapacity) {
    ASSERT_TRUE(Read(0)) << written_;
    Write(1);
    Read(written_ - 1);
  }
  EXPECT_FALSE(Read(1));
}

TEST_F(EvictionOrderTest, GivesUpEverythingButWhatIsPinned) {
  Write(kCapacity, /*spares=*/true);
  for (uint64_t read = 0; read < 5 * kCapacity; ++read) Read(read % kCapacity);
  pinned_ = {0, kCapacity - 1};
  while (Evict()) {
  }
  EXPECT_EQ(order_.size(), 2);
  EXPECT_TRUE(Read(0) && Read(kCapacity - 1));
}

TEST_F(EvictionOrderTest, OldSparesGoFirstButNotYoungOnesOrThoseBeingRead) {
  Write(2, /*spares=*/true);
  for (int i = 0; i < 10; ++i) Read(1);
  Write(kCapacity * 17 / 10, /*spares=*/true);
  for (uint64_t object = 0; object < written_; object += 2) EXPECT_TRUE(held_.contains(object)) << object;
  EXPECT_FALSE(held_.contains(3));
  EXPECT_TRUE(held_.contains(1));
  Write(kCapacity, /*spares=*/true);
  EXPECT_TRUE(held_.contains(written_ - 5));
}

TEST_F(EvictionOrderTest, SparesStayWhileTheirObjectsAreReadAndOlderOnesAreNot) {
  constexpr uint64_t kDelay = kCapacity * 4 / 10;
  Write(kDelay, /*spares=*/true);
  for (; written_ < 10 * kCapacity; Write(1, /*spares=*/true)) {
    if (written_ % 10 == 1) {
      ASSERT_TRUE(Read(written_ - kDelay)) << written_;
    }
  }
  for (; written_ < 11 * kCapacity; Write(1, /*spares=*/true)) {
    if (written_ % 10 == 0) Read(held_.lower_bound(written_ - kCapacity * 12 / 10)->first);
  }
  EXPECT_FALSE(held_.contains(written_ - kDelay + 1));
}

TEST_F(EvictionOrderTest, AChainGoesFromItsEnd) {
  constexpr uint32_t kLength = 8;
  Write(kLength);
  for (uint32_t i = 0; i < kLength; ++i) order_.Touch(held_[i], kLength - 1 - i, now_);
  for (uint32_t i = 0; i < kLength; ++i) Read(i);
  for (; held_.contains(0); Write(1)) {
    for (uint32_t i = 1; i < kLength; ++i) ASSERT_TRUE(held_.contains(i - 1) || !held_.contains(i));
  }
  EXPECT_GE(held_.begin()->first, kLength);
}

TEST_F(EvictionOrderTest, ACopyKeepsItsObjectsAgeAndLead) {
  constexpr uint64_t kChild = 1000, kParent = 1001;
  for (int i = 0; i < 90; ++i, now_ += 1s) Write(1);
  order_.Add(held_[kParent], group_, {.low = kParent}, 1, now_, Age{.unused_for = 49500ms, .followers = 1});
  order_.Add(held_[kChild], group_, {.low = kChild}, 1, now_, Age{.unused_for = 49500ms});
  while (held_.contains(kChild)) Evict();
  EXPECT_EQ(held_.begin()->first, 41);
  while (held_.contains(kParent)) Evict();
  EXPECT_EQ(held_.begin()->first, 50);
}

TEST_F(EvictionOrderTest, AChoiceWithinAGroupFindsItsOldestEvenIfThatCameLast) {
  EvictionOrder::Group other;
  const auto unpinned = [](const Version&) { return false; };
  for (int i = 0; i < 30; ++i, now_ += 1s) Write(1, /*spares=*/true);
  for (const uint64_t age : {20, 25}) {
    const Version version = {.low = 1000 + age};
    order_.Add(held_[version.low], other, version, 1, now_, Age{.unused_for = std::chrono::seconds(age)});
    order_.SetSpare(held_[version.low], true);
    EXPECT_EQ(order_.ChooseSpare(unpinned, now_, &other), version);
    EXPECT_EQ(order_.ChooseLeastRecent(unpinned, now_, &other), version);
  }
}

TEST_F(EvictionOrderTest, NoLeadCostsAYoungObjectItsPlace) {
  Write(kCapacity);
  for (auto& [object, entry] : held_) order_.Touch(entry, 255, now_);
  while (written_ < 3 * kCapacity) {
    Write(1);
    for (uint64_t age = 1; age <= kCapacity / 10; ++age)
      ASSERT_TRUE(held_.contains(written_ - age)) << written_;
  }
}

TEST_F(EvictionOrderTest, IfAllAreYoungTheLeastRecentGoAndAChainFromItsEnd) {
  Write(kCapacity);
  for (auto& [object, entry] : held_) order_.Touch(entry, kCapacity - object, now_);
  for (uint64_t object = 0; object < kCapacity; ++object) Read(object);
  now_ += 60s;
  Write(5);
  for (uint64_t object = kCapacity; object < written_; ++object)
    EXPECT_TRUE(held_.contains(object)) << object;
  for (uint64_t object = 0; object < kCapacity / 2; ++object) EXPECT_TRUE(held_.contains(object)) << object;
}

}  // namespace
}  // namespace rangewell::storage
