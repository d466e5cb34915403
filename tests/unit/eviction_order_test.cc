#include "node/eviction_order.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace rangewell::node {
namespace {

constexpr uint64_t kCapacity = 90;

// A node of kCapacity pages, whose objects take a page each and are numbered as they are written.
class EvictionOrderTest : public testing::Test {
 protected:
  void Write(uint64_t count) {
    for (; count > 0; --count, ++written_) {
      ASSERT_TRUE(held_.size() < kCapacity || Evict());
      held_[written_] = order_.Add({.low = written_}, 1);
    }
  }

  bool Read(uint64_t object) {
    if (!held_.contains(object)) return false;
    order_.Use(held_[object]);
    return true;
  }

  bool Evict() {
    auto victim = order_.Choose([&](const Version& version) { return pinned_.contains(version.low); });
    if (victim) order_.Remove(held_.extract(victim->low).mapped());
    return victim.has_value();
  }

  EvictionOrder order_{kCapacity};
  std::map<uint64_t, EvictionOrder::Place> held_;
  std::set<uint64_t> pinned_;
  uint64_t written_ = 0;
};

TEST_F(EvictionOrderTest, WhatWasReadOutlivesAFloodOfUnreadWrites) {
  Write(10);
  Read(3);
  Write(10 * kCapacity);
  EXPECT_TRUE(Read(3));
  EXPECT_FALSE(Read(4));
}

TEST_F(EvictionOrderTest, AFirstReadMayComeLateHoweverMuchElseIsRead) {
  constexpr uint64_t kDelay = kCapacity * 6 / 10;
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
  Write(kCapacity);
  for (uint64_t read = 0; read < 5 * kCapacity; ++read) Read(read % kCapacity);
  pinned_ = {0, kCapacity - 1};
  while (Evict()) {
  }
  EXPECT_EQ(order_.size(), 2);
  EXPECT_TRUE(Read(0) && Read(kCapacity - 1));
}

}  // namespace
}  // namespace rangewell::node
