#include "wire/fair_queue.h"

#include <gtest/gtest.h>

#include "manual_loop.h"

namespace rangewell::wire {
namespace {

TEST(FairQueue, ATenantWithMuchWorkDelaysAnotherByOneSlice) {
  ManualLoop loop;
  FairQueue queue(loop);
  std::string order;
  const auto submit = [&](char tenant, int count) {
    while (count-- > 0) {
      queue.Run(tenant, [&, tenant] {
        order += tenant;
        loop.now += FairQueue::kSlice / 2;
      });
    }
  };
  submit('a', 8);
  submit('b', 3);
  EXPECT_EQ(order, "aabb");
  loop.RunFor(1s);
  EXPECT_EQ(order, "aabbaabaaaa");
  submit('b', 1);
  EXPECT_EQ(order.back(), 'b');
}

}  // namespace
}  // namespace rangewell::wire
