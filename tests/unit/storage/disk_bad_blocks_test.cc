// A drive goes on past blocks that it cannot write, and says that it has some.
#include "node/store_with_disk.h"

namespace rangewell::node {
namespace {

class UnwritableBlocks : public StoreWithDisk {
 protected:
  UnwritableBlocks() {
    Start(4 * kMiB, 32 * kMiB);
    drives_[0]->fails_write = [this](uint64_t offset, uint64_t bytes) {
      const auto next = bad_.lower_bound(offset);
      return next != bad_.end() && *next < offset + bytes;
    };
  }

  storage::Geometry geometry() { return store_->disk()->tier().logs()[0]->geometry(); }
  const storage::DiskCounters& counters() { return *store_->disk_counters(); }

  // No time passes, so a drive that rests never works again.
  void ExpectNoObjectToBeLostBeforeItsTurn() {
    while (puts_ < 700) {
      if (Put() % 3 == 0) Label();
    }
    Label();
    EXPECT_EQ(store_->stats().evictions, store_->stats().disk_evictions);
    EXPECT_EQ(counters().unwritable_drives, 0U);
    const std::set<uint64_t> saved = Saved();
    EXPECT_GT(saved.size(), 180U);
    bad_segments_ = counters().bad_segments;
    Restart();
    EXPECT_EQ(Saved(), saved);
    EXPECT_TRUE(AllAreSound());
  }

  std::set<uint64_t> bad_;
  uint64_t bad_segments_ = 0;
};

TEST_F(UnwritableBlocks, AtTheStartsOfTwoSegmentsInARowCostOnlyThoseSegments) {
  bad_ = {geometry().OffsetOf(2, 0), geometry().OffsetOf(3, 0)};
  ExpectNoObjectToBeLostBeforeItsTurn();
  EXPECT_EQ(bad_segments_, 2U);
}

TEST_F(UnwritableBlocks, InALongStretchCostOnlyItsRoom) {
  for (uint64_t at = geometry().OffsetOf(2, 100); at < geometry().OffsetOf(9, 0); at += storage::kBlockBytes)
    bad_.insert(at);
  bad_.erase(bad_.lower_bound(geometry().OffsetOf(2, 250)), bad_.lower_bound(geometry().OffsetOf(3, 0)));
  ExpectNoObjectToBeLostBeforeItsTurn();
}

TEST_F(UnwritableBlocks, UnderObjectsCostNoneOfThem) {
  for (const uint64_t segment : {2, 3, 10}) bad_.insert(geometry().OffsetOf(segment, 100));
  ExpectNoObjectToBeLostBeforeItsTurn();
  EXPECT_GE(bad_segments_, 2U);
}

TEST_F(UnwritableBlocks, UnderEveryLargeObjectRestTheDriveBeforeItHasGivenUpAll) {
  store_.reset();
  Start(16 * kMiB, 32 * kMiB);
  while (puts_ < 500) Put();
  for (uint64_t segment = 0; segment < geometry().segment_count; segment += 2)
    bad_.insert(geometry().OffsetOf(segment, 100));
  for (int i = 0; i < 15; ++i) Put(3 * kMiB);
  EXPECT_EQ(counters().unwritable_drives, 1U);
  EXPECT_GT(Saved().size(), 50U);
}

TEST_F(UnwritableBlocks, InBothPlacesOfOneLabelCostNothing) {
  bad_ = {geometry().EndOfLabel(0) - 1, geometry().MiddleOfLabel(0) - 1};
  ExpectNoObjectToBeLostBeforeItsTurn();
}

TEST_F(UnwritableBlocks, NeverMakeALabelGoOverTheLast) {
  bad_ = {geometry().EndOfLabel(0) - 1, geometry().MiddleOfLabel(0) - 1, geometry().EndOfLabel(1) - 1};
  Label("only");
  Label("next");
  EXPECT_EQ(counters().unwritable_drives, 1U);
  EXPECT_EQ(Restart().at(0).control, "only");
  Label("next");
  EXPECT_EQ(Restart().at(0).control, "only");
}

TEST_F(UnwritableBlocks, EverywhereAreReportedUntilTheDriveWorksAgain) {
  while (puts_ < 400) Put();
  const size_t saved = Saved().size();
  drives_[0]->write_error = EIO;
  for (int i = 0; i < 100; ++i, now_ += 1s) Put(), Label();
  EXPECT_EQ(counters().unwritable_drives, 1U);
  EXPECT_GE(Saved().size(), saved - 12);  // Those of one segment.
  drives_[0]->write_error = 0;
  for (int i = 0; i < 400; ++i, now_ += 1s) Put(), Label();
  EXPECT_EQ(counters().unwritable_drives + counters().bad_segments, 0U);
}

}  // namespace
}  // namespace rangewell::node
