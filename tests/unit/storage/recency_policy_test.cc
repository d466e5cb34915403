#include "storage/eviction/recency_policy.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace rangewell::storage {
namespace {

constexpr uint64_t kCapacity = 100;
constexpr uint64_t kLongRead = 7;

// A node of kCapacity pages, whose objects take a page each and are numbered as they are written.
class RecencyPolicyTest : public testing::Test {
 protected:
  // With `spares`, every other object is one.
  void Write(uint64_t count, bool spares = false) {
    for (; count > 0; --count, ++written_) {
      ASSERT_TRUE(held_.size() < kCapacity || Evict());
      Add({.low = written_});
      order_.SetSpare(*held_[written_], spares && written_ % 2 == 1);
    }
  }

  Replica& Add(const Version& version, Age age = {}) {
    Replica& replica = *(held_[version.low] = Replica::Make("", version));
    replica.pages = 1;
    replica.last_used = now_ - age.unused_for;
    replica.NoteFollowers(age.followers);
    order_.Add(replica, now_);
    return replica;
  }

  bool Read(uint64_t object, uint32_t reads = 1, uint64_t long_read = 0) {
    if (!held_.contains(object)) return false;
    held_[object]->NoteReads(reads, now_, long_read);
    order_.Read(*held_[object], now_);
    return true;
  }

  void Touch(uint64_t object, uint32_t followers) {
    held_[object]->NoteFollowers(followers);
    held_[object]->last_used = now_;
    order_.Touch(*held_[object], now_);
  }

  bool Evict() {
    const auto referenced = [&](const Replica& replica) { return referenced_.contains(replica.version.low); };
    Replica* victim = order_.ChooseSpare({referenced, now_}).replica;
    if (victim == nullptr) victim = order_.ChooseVictim({referenced, now_}).replica;
    if (victim == nullptr) return false;
    order_.Remove(*victim);
    held_.erase(uint64_t{victim->version.low});
    return true;
  }

  std::map<uint64_t, Replica::Ptr> held_;
  RecencyPolicy order_{kCapacity};
  std::set<uint64_t> referenced_;
  uint64_t written_ = 0;
  Time now_ = {};
};

TEST_F(RecencyPolicyTest, WhatIsBeingReadOutlivesAnyFloodOfWritesUntilItsReadsStop) {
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

TEST_F(RecencyPolicyTest, TwoReadsASecondAreEnoughAtEveryMoment) {
  Write(1);
  Read(0);
  now_ += 500ms;
  for (int i = 0; i < 40; ++i) {
    ASSERT_TRUE(Read(0)) << i;
    now_ += 500ms;
    Write(2 * kCapacity);
  }
}

TEST_F(RecencyPolicyTest, ALongReadKeepsItsObjectBetweenItsRequests) {
  Write(1);
  Read(0);
  for (int request = 0; request < 100; ++request) {
    ASSERT_TRUE(held_.contains(0)) << request;
    Read(0, /*reads=*/0, kLongRead);
    now_ += 100ms;
    Write(2 * kCapacity);
  }
}

TEST_F(RecencyPolicyTest, ANewObjectOutlivesOlderOnesWhoseOneReadHasEnded) {
  constexpr uint64_t kUnread = kCapacity / 4;
  for (int i = 0; i < 1000; ++i, now_ += 2ms) {
    Write(1);
    if (written_ <= kUnread) continue;
    const uint64_t object = written_ - kUnread - 1;
    ASSERT_TRUE(Read(object, /*reads=*/1, kLongRead)) << i;
    Read(object, /*reads=*/0, kLongRead);
    held_[object]->EndLongRead(kLongRead);
  }
}

TEST_F(RecencyPolicyTest, AndThoseThatWereMuchReadSecondsAgo) {
  Write(kCapacity - 1);
  for (uint64_t object = 0; object < written_; ++object) Read(object, 100);
  now_ += 3s;
  Write(5);
  for (uint64_t object = kCapacity - 1; object < written_; ++object)
    EXPECT_TRUE(held_.contains(object)) << object;
}

TEST_F(RecencyPolicyTest, AndThoseThatWerePassedOverDuringTheirReads) {
  Write(1);
  Read(0, /*reads=*/1, kLongRead);
  now_ += 100ms;
  Write(2);
  Evict();
  held_.at(0)->EndLongRead(kLongRead);
  Evict();
  EXPECT_TRUE(held_.contains(2));
}

TEST_F(RecencyPolicyTest, ButNotThoseWhoseReadsAreStillMakingRequests) {
  Write(4);
  for (uint64_t object = 0; object < 4; ++object) Read(object, /*reads=*/1, kLongRead);
  now_ += 4s;
  Write(1);
  Evict();
  EXPECT_FALSE(held_.contains(4));
}

TEST_F(RecencyPolicyTest, TheEndOfOneLongReadIsNotThatOfAnother) {
  for (const uint64_t ended : {kLongRead, kLongRead + 1}) {
    Replica& replica = Add({.low = ended});
    Read(ended, /*reads=*/0, kLongRead), Read(ended, /*reads=*/0, kLongRead + 1);
    replica.EndLongRead(ended);
    EXPECT_TRUE(replica.BeingRead(now_ + 4s));
    EXPECT_FALSE(replica.BeingRead(now_ + 5s));
  }
}

TEST_F(RecencyPolicyTest, ButAFloodOfThemDoesNotEndALongReadThatFillsMostOfTheNode) {
  Write(3);
  Read(0);
  for (int request = 0; request < 20; ++request) {
    Read(0, /*reads=*/0, kLongRead);
    for (int i = 0; i < 10; ++i, ++written_) {
      now_ += 90ms;
      Evict();
      Add({.low = written_});
    }
    ASSERT_TRUE(held_.contains(0)) << request;
  }
}

TEST_F(RecencyPolicyTest, ATouchIsAUseWhetherOrNotItsObjectIsYoung) {
  for (int i = 0; i < 15; ++i, now_ += 1s) Write(1);
  Touch(0, 0), Touch(10, 0);
  while (held_.size() > 2) Evict();
  EXPECT_TRUE(held_.contains(0) && held_.contains(10));
}

TEST_F(RecencyPolicyTest, AFirstReadMayComeLateHoweverMuchElseIsRead) {
  constexpr uint64_t kDelay = kCapacity / 2;
  Write(kDelay);
  while (written_ < 10 * kCapacity) {
    ASSERT_TRUE(Read(written_ - kDelay)) << written_;
    Write(1);
  }
}

TEST_F(RecencyPolicyTest, WhatIsStillReadOutlivesWhatWasOnlyOnce) {
  Write(1);
  while (written_ < 10 * kCapacity) {
    ASSERT_TRUE(Read(0)) << written_;
    Write(1);
    Read(written_ - 1);
  }
  EXPECT_FALSE(Read(1));
}

TEST_F(RecencyPolicyTest, GivesUpEverythingButWhatIsPinned) {
  Write(kCapacity, /*spares=*/true);
  for (uint64_t read = 0; read < 5 * kCapacity; ++read) Read(read % kCapacity);
  referenced_ = {0, kCapacity - 1};
  while (Evict()) {
  }
  EXPECT_EQ(held_.size(), 2);
  EXPECT_TRUE(Read(0) && Read(kCapacity - 1));
}

TEST_F(RecencyPolicyTest, OldSparesGoFirstButNotYoungOnesOrThoseBeingRead) {
  Write(2, /*spares=*/true);
  for (int i = 0; i < 10; ++i) Read(1);
  Write(kCapacity * 17 / 10, /*spares=*/true);
  for (uint64_t object = 0; object < written_; object += 2) EXPECT_TRUE(held_.contains(object)) << object;
  EXPECT_FALSE(held_.contains(3));
  EXPECT_TRUE(held_.contains(1));
  Write(kCapacity, /*spares=*/true);
  EXPECT_TRUE(held_.contains(written_ - 5));
}

TEST_F(RecencyPolicyTest, SparesStayWhileTheirObjectsAreReadAndOlderOnesAreNot) {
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

TEST_F(RecencyPolicyTest, AChainGoesFromItsEnd) {
  constexpr uint32_t kLength = 8;
  Write(kLength);
  for (uint32_t i = 0; i < kLength; ++i) Touch(i, kLength - 1 - i);
  for (uint32_t i = 0; i < kLength; ++i) Read(i);
  for (; held_.contains(0); Write(1)) {
    for (uint32_t i = 1; i < kLength; ++i) ASSERT_TRUE(held_.contains(i - 1) || !held_.contains(i));
  }
  EXPECT_GE(held_.begin()->first, kLength);
}

TEST_F(RecencyPolicyTest, ACopyKeepsItsObjectsAgeAndLead) {
  constexpr uint64_t kChild = 1000, kParent = 1001;
  for (int i = 0; i < 90; ++i, now_ += 1s) Write(1);
  Add({.low = kParent}, Age{.unused_for = 49500ms, .followers = 1});
  Add({.low = kChild}, Age{.unused_for = 49500ms});
  while (held_.contains(kChild)) Evict();
  EXPECT_EQ(held_.begin()->first, 41);
  while (held_.contains(kParent)) Evict();
  EXPECT_EQ(held_.begin()->first, 50);
}

TEST_F(RecencyPolicyTest, AChoiceWithinAGroupFindsItsOldestEvenIfThatCameLast) {
  const auto unreferenced = [](const Replica&) { return false; };
  for (int i = 0; i < 30; ++i, now_ += 1s) Write(1, /*spares=*/true);
  for (const uint64_t age : {20, 25}) {
    Replica& added = Add({.high = 1 << 8, .low = 1000 + age}, Age{.unused_for = std::chrono::seconds(age)});
    order_.SetSpare(added, true);
    EXPECT_EQ(order_.ChooseSpare({unreferenced, now_, added.mark()}).replica, &added);
    EXPECT_EQ(order_.ChooseVictim({unreferenced, now_, added.mark()}).replica, &added);
  }
}

TEST_F(RecencyPolicyTest, ALongSearchWithinAGroupIsMadeInSteps) {
  const auto unreferenced = [](const Replica&) { return false; };
  Replica& gone = Add({.high = 1 << 8, .low = UINT32_MAX});  // The search begins where this was.
  order_.SetSpare(gone, true);
  for (uint64_t i = 0; i < 10'000; ++i) order_.SetSpare(Add({.low = i}), true);
  Replica& wanted = Add({.high = 1 << 8, .low = 10'000});
  order_.SetSpare(wanted, true);
  order_.Remove(gone);
  for (uint64_t i = 1; i < kCapacity; ++i) Add({.low = 10'000 + i});
  for (const auto choose : {&RecencyPolicy::ChooseSpare, &RecencyPolicy::ChooseVictim}) {
    int calls = 0;
    EvictionPolicy::Choice choice;
    while ((choice = (order_.*choose)({unreferenced, now_, wanted.mark()})).unfinished)
      ASSERT_LT(++calls, 20);
    EXPECT_GT(calls, 5);
    EXPECT_EQ(choice.replica, &wanted);
  }
}

TEST_F(RecencyPolicyTest, TheCountOfOldSparesCatchesUpInBothDirections) {
  const auto settled = [&] {
    for (int i = 0; i < 20; ++i) order_.PagesOfOldSpares();
    return order_.PagesOfOldSpares();
  };
  for (uint64_t i = 0; i < 10'000; ++i) order_.SetSpare(Add({.low = i}), true);
  EXPECT_LT(order_.PagesOfOldSpares(), 2000U);
  EXPECT_EQ(settled(), 10'000 - kCapacity / 10 - 1);
  Read(4999);  // So those written since, and a tenth more, are young again.
  EXPECT_EQ(settled(), 4499U);
}

TEST_F(RecencyPolicyTest, NoLeadCostsAYoungObjectItsPlace) {
  Write(kCapacity);
  for (auto& [object, entry] : held_) Touch(object, 255);
  while (written_ < 3 * kCapacity) {
    Write(1);
    for (uint64_t age = 1; age <= kCapacity / 10; ++age)
      ASSERT_TRUE(held_.contains(written_ - age)) << written_;
  }
}

TEST_F(RecencyPolicyTest, IfAllAreYoungTheLeastRecentGoAndAChainFromItsEnd) {
  Write(kCapacity);
  for (auto& [object, entry] : held_) Touch(object, kCapacity - object);
  for (uint64_t object = 0; object < kCapacity; ++object) Read(object);
  now_ += 60s;
  Write(5);
  for (uint64_t object = kCapacity; object < written_; ++object)
    EXPECT_TRUE(held_.contains(object)) << object;
  for (uint64_t object = 0; object < kCapacity / 2; ++object) EXPECT_TRUE(held_.contains(object)) << object;
}

}  // namespace
}  // namespace rangewell::storage
