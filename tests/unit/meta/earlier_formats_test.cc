#include "meta/log/earlier_formats.h"

#include <gtest/gtest.h>

namespace rangewell::meta {
namespace {

constexpr NodeId kMember = 1, kAbsent = 2, kForgotten = 3, kStranger = 4;
constexpr Stamp kBase{2, 0}, kOldSync{5, 0}, kNewSync{9, 0};
constexpr uint64_t kConvertedIn = 8;

LogState ConvertedHead() {
  LogState log;
  const auto list = [&](NodeId node) {
    return log.Keep(std::make_shared<NodeList>(NodeList{node, {{node}}}));
  };
  log.RaiseBase(kBase);
  log.head.add_views()->set_members(list(kMember));
  log.head.add_absences()->set_nodes(list(kAbsent));
  log.head.add_absences()->set_nodes(list(kForgotten));
  log.head.mutable_absences(1)->set_forgotten(true);
  Convert(log, kConvertedIn);
  return log;
}

TEST(OldHeads, ANodeThatOneHadStruckOffIsBehindThoughThePoolStillNamesIt) {
  const LogState log = ConvertedHead();
  EXPECT_EQ(BaseFor(log, kMember, kOldSync), kBase);
  EXPECT_EQ(BaseFor(log, kAbsent, kOldSync), kBase);
  for (const NodeId node : {kForgotten, kStranger}) {
    EXPECT_GT(BaseFor(log, node, kOldSync), kOldSync);
    EXPECT_EQ(BaseFor(log, node, kNewSync), kBase);
  }
}

TEST(OldHeads, TheNamelessIncludeOnlyThoseSyncedSinceTheLastWasStruckOff) {
  LogState log = ConvertedHead();
  log.head.add_absences();
  wire::SetStamp(log.head.mutable_unnamed_from(), kOldSync);
  EXPECT_EQ(BaseFor(log, kStranger, kOldSync), kBase);
  EXPECT_GT(BaseFor(log, kStranger, Stamp{4, 0}), kOldSync);
}

TEST(OldHeads, ARosterStaysThroughLaterEpochsUntilTheBaseHasPassedAllThatItJudges) {
  LogState log = ConvertedHead();
  Convert(log, kConvertedIn + 1);
  log.RaiseBase({kConvertedIn - 1, INT64_MAX});
  EXPECT_FALSE(HasNeedlessRoster(log));
  log.RaiseBase({kConvertedIn, 0});
  ASSERT_TRUE(HasNeedlessRoster(log));
  DropRoster(log);
  log.ForgetUnusedLists();
  Convert(log, kConvertedIn + 2);
  EXPECT_TRUE(log.lists.empty());
  EXPECT_EQ(log.head.converted_in(), 0);
}

}  // namespace
}  // namespace rangewell::meta
