#include "base/budget.h"

#include <gtest/gtest.h>

namespace rangewell {
namespace {

uint64_t TakeAll(Budget::Reservation& reservation) {
  while (reservation.Grow(1)) {
  }
  return reservation.amount();
}

TEST(Budget, AGreedyTenantLeavesRoomForOthers) {
  const Budget budget(1000);
  Budget::Reservation greedy(budget, 1);
  Budget::Reservation same_tenant(budget, 1);
  Budget::Reservation other(budget, 2);
  EXPECT_EQ(TakeAll(greedy), 500);
  EXPECT_EQ(TakeAll(same_tenant), 0);
  EXPECT_EQ(TakeAll(other), 250);
  EXPECT_FALSE(Budget::Reservation(budget, 3).Grow(UINT64_MAX));

  greedy = {};
  other.Release();
  EXPECT_EQ(TakeAll(same_tenant), 500);
}

}  // namespace
}  // namespace rangewell
