#include "node/restart/label_control.h"

#include <gtest/gtest.h>

#include "storage/disk/format.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr uint64_t kEpoch = uint64_t{1} << 41;
constexpr Stamp kSynced{kEpoch, int64_t{1} << 50};

kept::Control ControlWith(int shards) {
  kept::Shard shard;
  shard.set_epoch(kEpoch);
  shard.set_term(1);
  wire::SetStamp(shard.mutable_synced(), kSynced);
  wire::SetStamp(shard.mutable_last_lease(), kSynced);
  wire::Position& position = *shard.mutable_mark()->mutable_position();
  position.set_epoch(kEpoch);
  position.set_term(1);
  position.set_index(30);
  shard.mutable_mark()->set_history(std::string(400, 'h'));
  shard.set_current(true);
  kept::Control control;
  for (int i = 0; i < shards; ++i) *control.add_shards() = shard;
  return control;
}

TEST(LabelControl, FitsTheSmallestDriveHoweverManyShardsThereAre) {
  const auto drive = storage::Geometry::For(storage::kMinDriveBytes, /*log_id=*/1);
  const std::string encoded = EncodeLabelControl(ControlWith(kMaxShards));
  EXPECT_TRUE(storage::EncodeLabel(drive, {1, encoded, {}}));
  const kept::Shard last = *DecodeLabelControl(encoded).shards().rbegin();
  EXPECT_EQ(wire::StampOf(last.last_lease()), kSynced);
  EXPECT_EQ(last.mark().position().index(), 30U);
}

TEST(LabelControl, HasNoOrderToKeepSinceACopyCouldBeOfAnyAge) {
  kept::Control control = ControlWith(1);
  control.mutable_shards(0)->set_kept_by_order(true);
  EXPECT_FALSE(DecodeLabelControl(EncodeLabelControl(control)).shards(0).kept_by_order());
}

// The process that wrote it may still be running.
TEST(LabelControl, WitnessesThePoolsMarkButMakesNobodyAMember) {
  kept::Control control = ControlWith(1);
  control.set_stay(5);
  control.set_leased_under(6);
  control.mutable_mark()->mutable_position()->set_index(7);
  control.mutable_mark()->set_has_this_node(true);
  const kept::Control read = DecodeLabelControl(EncodeLabelControl(control));
  EXPECT_EQ(read.mark().position().index(), 7U);
  EXPECT_FALSE(read.mark().has_this_node());
  EXPECT_EQ(read.stay(), 0U);
  EXPECT_EQ(read.leased_under(), 0U);
  EXPECT_FALSE(read.shards(0).current());
}

// A server would refuse a report that had them.
TEST(LabelControl, OfAnEarlierReleaseLosesItsMarksFloorsAndViews) {
  kept::Control control = ControlWith(1);
  const std::string mark = control.shards(0).mark().SerializeAsString();
  ASSERT_TRUE(
      control.mutable_shards(0)->mutable_mark()->ParseFromString(mark + "\x12\x02\x08\x01\x1a\x02\x18\x04"));
  EXPECT_EQ(DecodeLabelControl(control.SerializeAsString()).shards(0).mark().SerializeAsString(), mark);
}

TEST(LabelControl, OfAnEarlierReleaseIsDoubtedIfAnyShardWasHeld) {
  kept::Control control = ControlWith(2);
  EXPECT_FALSE(DecodeLabelControl(control.SerializeAsString()).doubted());
  kept::Shard& held = *control.mutable_shards(1);
  held.set_allocated_hidden_last_lease(held.release_last_lease());
  const kept::Control read = DecodeLabelControl(control.SerializeAsString());
  EXPECT_TRUE(read.doubted());
  EXPECT_EQ(wire::StampOf(read.shards(1).last_lease()), kSynced);
  EXPECT_TRUE(DecodeLabelControl(EncodeLabelControl(read)).doubted());
}

}  // namespace
}  // namespace rangewell::node
