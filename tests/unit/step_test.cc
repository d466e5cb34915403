#include "transfer/step.h"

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

}  // namespace
}  // namespace rangewell::transfer
