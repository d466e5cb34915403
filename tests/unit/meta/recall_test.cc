#include "meta/log/recall.h"

#include <gtest/gtest.h>

namespace rangewell::meta {
namespace {

LogState LogThatGoesOnIn(uint64_t epoch) {
  LogState log;
  log.BeginEpoch(1, /*term=*/1);
  log.BeginEpoch(epoch, /*term=*/epoch);
  return log;
}

// Gives the stamp with which a restored log takes over a remove that was made in the lost epoch.
Stamp Recalled(uint64_t lost_epoch, uint64_t restored_epoch) {
  LogState lost = LogThatGoesOnIn(lost_epoch), restored = LogThatGoesOnIn(restored_epoch);
  wire::SetStamp(lost.head.add_tombstones()->mutable_stamp(), {lost_epoch, 5});
  wire::Mark mark = lost.DescribePast();
  *mark.mutable_position() = lost.position();
  mark.set_bounds(DescribeBounds(lost));
  mark.set_recent(DescribeRecent(lost));
  const auto recalled = MakeUpForLostEntries(restored, std::array<const wire::Mark*, 1>{&mark}, /*epoch=*/10);
  return recalled.tombstones().empty() ? Stamp() : wire::StampOf(recalled.tombstones(0).stamp());
}

TEST(Recall, AForksRemoveEndsWhatWasPutBeforeIt) { EXPECT_EQ(Recalled(2, 3), (Stamp{2, 5})); }

TEST(Recall, ButNoPutThatTheRestoredLogHasTaken) { EXPECT_EQ(Recalled(4, 3), StampAt(3, kLongAgo)); }

}  // namespace
}  // namespace rangewell::meta
