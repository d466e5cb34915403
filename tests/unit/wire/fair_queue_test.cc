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

TEST(FairQueue, AStepThatQueuesTheNextOneStillYieldsAfterASlice) {
  ManualLoop loop;
  FairQueue queue(loop, /*slice=*/200us);
  int steps = 0;
  const std::function<void()> step = [&] {
    loop.now += 100us;
    if (++steps < 50) queue.Run(0, step);
  };
  queue.Run(0, step);
  EXPECT_LE(steps, 2);
  loop.RunFor(1s);
  EXPECT_EQ(steps, 50);
}

TEST(FairQueue, TenantsKeepTheirShareThoughEveryTurnOfTheLoopIsLong) {
  ManualLoop loop;
  FairQueue queue(loop);
  int steps = 0;
  int turns = 0;
  const auto timer = loop.NewTimer();
  const std::function<void()> others = [&] {
    ++turns;
    loop.now += 200ms;
    if (steps < 2000) timer->Set(loop.now, others);
  };
  timer->Set(loop.now, others);
  for (int i = 0; i < 2000; ++i) queue.Run(0, [&] { ++steps, loop.now += 1ms; });
  loop.RunFor(1min);
  EXPECT_EQ(steps, 2000);
  EXPECT_LE(turns, 2000 / 200 + 3);
}

TEST(FairQueue, TenantsGetAsMuchOfABusyLoopAsItsOtherWorkDoes) {
  for (const auto& [others, slices] : {std::pair(10ms, 6), std::pair(5000ms, 11)}) {
    ManualLoop loop;
    FairQueue queue(loop);
    std::string order;
    for (int i = 0; i < 100; ++i) {
      queue.Run(i % 2, [&, i] {
        order += "ab"[i % 2];
        loop.now += FairQueue::kSlice;
      });
    }
    loop.now += others;
    loop.RunFor(1s);
    EXPECT_TRUE(order.starts_with("ab" + std::string(slices, 'a') + std::string(slices, 'b') + "abab"))
        << order;
  }
}

}  // namespace
}  // namespace rangewell::wire
