#include "transfer/jobs/step.h"

#include <gtest/gtest.h>

#include "manual_loop.h"

namespace rangewell::transfer {
namespace {

struct Permission final : Revocable {
  void OnUnused() override {}
};

TEST(Step, YieldsOnlyAsTheDeadlineNears) {
  ManualLoop loop;
  Permission permission;
  EXPECT_FALSE(PrepareStep(loop, &permission, loop.now + 1s));
  EXPECT_FALSE(PrepareStep(loop, nullptr, loop.now + 50ms));  // No caller waits for a node's own copy.
  EXPECT_EQ(loop.yields, 0);
  EXPECT_FALSE(PrepareStep(loop, &permission, loop.now + 50ms));
  EXPECT_EQ(loop.yields, 1);
}

TEST(Step, PaysForTheKernelsCopyOnlyIfARoundCouldMakeTheCallLate) {
  ManualLoop loop;
  Permission permission;
  io::KernelCopier copier;
  loop.own_copier = &copier;
  loop.round = 5ms;
  EXPECT_EQ(PrepareStep(loop, &permission, loop.now + 1ms), nullptr);
  loop.round = 100ms;
  EXPECT_EQ(PrepareStep(loop, &permission, loop.now + 100ms), &copier);
  EXPECT_EQ(PrepareStep(loop, &permission, loop.now + 1s), nullptr);
  EXPECT_EQ(PrepareStep(loop, nullptr, loop.now + 100ms), nullptr);
}

}  // namespace
}  // namespace rangewell::transfer
