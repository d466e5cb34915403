#include <gtest/gtest.h>

#include "ledger/guard/rule.h"

namespace rangewell::guard {
namespace {

constexpr Sighting kSilent{Sighting::kSilent};
constexpr Sighting kRunning{Sighting::kRunning};
constexpr Position kOwn{5, 100};
constexpr Sighting kCurrent{Sighting::kCurrent, kOwn};

Sighting HeldBack(uint64_t term, uint64_t index, bool wins_ties = false) {
  return {Sighting::kHeldBack, {term, index}, wins_ties};
}

TEST(GuardRule, AMajorityThatHasEverythingLetsAMemberStart) {
  EXPECT_TRUE(MayStart(kOwn, {kCurrent, kCurrent}));
  EXPECT_TRUE(MayStart(kOwn, {kCurrent, kCurrent, kCurrent, kSilent}));
  EXPECT_FALSE(MayStart(kOwn, {kCurrent, kRunning}));
  EXPECT_FALSE(MayStart(kOwn, {kRunning, kRunning}));
}

TEST(GuardRule, ALogThatIsAheadOfAServingMajorityIsOfAnotherCluster) {
  EXPECT_FALSE(MayStart({6, 1}, {kCurrent, kCurrent}));
  EXPECT_FALSE(MayStart({5, 101}, {kCurrent, kCurrent}));
  EXPECT_TRUE(MayStart({5, 101}, {kCurrent, {Sighting::kCurrent, {5, 101}}}));
  EXPECT_TRUE(MayStart({4, 900}, {kCurrent, kCurrent}));  // A leader's last entries, which nobody took.
}

TEST(GuardRule, ASilentMemberMayHaveTheOnlyCopyOfAWrite) {
  EXPECT_FALSE(MayStart(kOwn, {kRunning, kSilent}));
  EXPECT_FALSE(MayStart(kOwn, {HeldBack(1, 1), kSilent}));
}

TEST(GuardRule, TheLatestLogGoesFirst) {
  EXPECT_TRUE(MayStart(kOwn, {HeldBack(5, 99), HeldBack(4, 200)}));
  EXPECT_FALSE(MayStart(kOwn, {kRunning, HeldBack(5, 101)}));
  EXPECT_FALSE(MayStart(kOwn, {kRunning, HeldBack(6, 1)}));
  EXPECT_TRUE(MayStart(kOwn, {kRunning, HeldBack(5, 100)}));
  EXPECT_FALSE(MayStart(kOwn, {kRunning, HeldBack(5, 100, /*wins_ties=*/true)}));
}

TEST(GuardRule, AMemberThatEveryQuorumNeedsStarts) {
  EXPECT_TRUE(MayStart(kOwn, {}));
  EXPECT_TRUE(MayStart(kOwn, {kRunning}));
}

}  // namespace
}  // namespace rangewell::guard
