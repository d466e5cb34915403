// What planning does about deadlines and limits. tests/fuzz/plan_fuzz.cc checks the plans themselves.
#include "client/operations/plan.h"

#include <gtest/gtest.h>

#include "base/ids.h"
#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr size_t kMany = 4 * Cutoff::kStepsPerLook;

struct Planned {
  Code code;
  size_t looks;  // At the clock.
};

Planned PlanWith(const std::vector<ObjectRead>& objects, size_t late_from_look = SIZE_MAX) {
  size_t looks = 0;
  Cutoff cutoff([&] { return ++looks >= late_from_look; });
  Code code = PlanRead("n", objects, cutoff).status().code();
  return {code, looks};
}

TEST(Plan, AnOrdinaryReadNeverLooksAtTheClock) {
  std::vector<std::byte> memory(8000);
  Planned planned = PlanWith({{"k", {{0, 100, 1000, 80}}, {memory}}}, 1);
  EXPECT_EQ(planned.code, Code::kOk);
  EXPECT_EQ(planned.looks, 0u);
}

TEST(Plan, StopsAtOnceWhereverTheDeadlineFalls) {
  std::vector<std::byte> memory(kMany);
  std::vector<Range> shuffled;
  std::vector<Buffer> scattered;
  for (size_t i = 0; i < kMany; ++i) {
    shuffled.push_back({Scramble(i) % kMany, 1});
    scattered.emplace_back(&memory[i * 40503 % kMany], 1);
  }
  struct Case {
    std::vector<ObjectRead> objects;
    size_t passes;  // The least that it takes over kMany things. A sort is more than ten.
  };
  for (const auto& [objects, passes] :
       std::vector<Case>{{{{"k", {{0, 1, 2, kMany}}, {memory}}}, 1},
                         {{{"k", shuffled, {memory}}}, 15},
                         {{{"k", {{0, kMany}}, scattered}}, 15},
                         {std::vector<ObjectRead>(kMany / 32, {"k", {}, {}}), 1}}) {
    Planned whole = PlanWith(objects);
    EXPECT_EQ(whole.code, Code::kOk);
    EXPECT_GE(whole.looks, passes * kMany / Cutoff::kStepsPerLook);
    for (size_t look = 1; look <= whole.looks; ++look) {
      Planned cut = PlanWith(objects, look);
      EXPECT_EQ(cut.code, Code::kTimeout);
      EXPECT_EQ(cut.looks, look);
    }
  }
}

TEST(Plan, TheLimitsAreOfTheWholeRead) {
  EXPECT_EQ(PlanWith(std::vector<ObjectRead>(kMaxKeysPerCall, {"k", {}, {}})).code, Code::kOk);
  EXPECT_EQ(PlanWith(std::vector<ObjectRead>(kMaxKeysPerCall + 1, {"k", {}, {}})).code, Code::kInvalid);
  for (const ObjectRead& half : {ObjectRead{"k", std::vector<Range>(kMaxRangesPerRead / 2), {}},
                                 ObjectRead{"k", {}, std::vector<Buffer>(kMaxBuffersPerCall / 2)}}) {
    std::vector<ObjectRead> objects(2, half);
    EXPECT_EQ(PlanWith(objects).code, Code::kOk);
    objects.push_back({"k", {Range()}, {Buffer()}});
    EXPECT_EQ(PlanWith(objects).code, Code::kInvalid);
  }
}

}  // namespace
}  // namespace rangewell::client
