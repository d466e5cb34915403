#include "transport/caller_memory.h"

#include <gtest/gtest.h>

#include "manual_loop.h"

namespace rangewell::transport {
namespace {

struct Permission final : Revocable {
  void OnUnused() override {}
};

TEST(CallerMemory, YieldsOnlyAsTheDeadlineNears) {
  ManualLoop loop;
  Permission permission;
  EXPECT_FALSE(CallerMemory(loop, &permission, loop.now + 1s).PrepareStep());
  EXPECT_FALSE(
      CallerMemory(loop, nullptr, loop.now + 50ms).PrepareStep());  // No caller waits for a node's own copy.
  EXPECT_EQ(loop.yields, 0);
  EXPECT_FALSE(CallerMemory(loop, &permission, loop.now + 50ms).PrepareStep());
  EXPECT_EQ(loop.yields, 1);
}

TEST(CallerMemory, PaysForTheKernelsCopyOnlyIfARoundCouldMakeTheCallLate) {
  ManualLoop loop;
  Permission permission;
  io::KernelCopier copier;
  loop.own_copier = &copier;
  loop.round = 5ms;
  EXPECT_EQ(CallerMemory(loop, &permission, loop.now + 1ms).PrepareStep(), nullptr);
  loop.round = 100ms;
  EXPECT_EQ(CallerMemory(loop, &permission, loop.now + 100ms).PrepareStep(), &copier);
  EXPECT_EQ(CallerMemory(loop, &permission, loop.now + 1s).PrepareStep(), nullptr);
  EXPECT_EQ(CallerMemory(loop, nullptr, loop.now + 100ms).PrepareStep(), nullptr);
}

TEST(CallerMemory, OnABusyProcessorTheKernelCopiesInPlaceOfAYield) {
  ManualLoop loop;
  Permission permission;
  io::KernelCopier copier;
  loop.others_wait = true;
  const CallerMemory near(loop, &permission, loop.now + 190ms);
  EXPECT_EQ(near.PrepareStep(), nullptr);
  EXPECT_EQ(loop.yields, 1) << "without a copier, only a yield protects the call";
  loop.own_copier = &copier;
  EXPECT_EQ(near.PrepareStep(), &copier);
  EXPECT_EQ(CallerMemory(loop, &permission, loop.now + 1s).PrepareStep(), nullptr);
  EXPECT_EQ(loop.yields, 1);
  near.PrepareOwnStep();
  EXPECT_EQ(loop.yields, 2);
}

}  // namespace
}  // namespace rangewell::transport
