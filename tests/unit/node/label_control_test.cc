#include "node/restart/label_control.h"

#include <gtest/gtest.h>

#include "storage/disk/format.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr uint64_t kEpoch = uint64_t{1} << 41;
constexpr Stamp kSynced{kEpoch, int64_t{1} << 50};

kept::Control ControlWith(int shards, int views) {
  kept::Shard shard;
  shard.set_epoch(kEpoch);
  shard.set_term(1);
  wire::SetStamp(shard.mutable_synced(), kSynced);
  wire::SetStamp(shard.mutable_last_lease(), kSynced);
  for (int i = 1; i <= views; ++i) {
    wire::View& view = *shard.mutable_mark()->add_views();
    view.mutable_id()->set_epoch(kEpoch);
    view.mutable_id()->set_term(1);
    view.mutable_id()->set_index(i);
    view.set_size(4);
    for (int server = 0; server < 2; ++server) view.add_servers()->set_address("meta-0.rangewell.svc:7400");
    *shard.mutable_mark()->mutable_position() = view.id();
  }
  kept::Control control;
  for (int i = 0; i < shards; ++i) *control.add_shards() = shard;
  return control;
}

TEST(LabelControl, FitsTheSmallestDriveHoweverManyShardsAndViewsThereAre) {
  const auto drive = storage::Geometry::For(storage::kMinDriveBytes, /*log_id=*/1);
  const std::string encoded = EncodeLabelControl(ControlWith(kMaxShards, 30));
  EXPECT_TRUE(storage::EncodeLabel(drive, {1, encoded, {}}));
  const kept::Shard last = *DecodeLabelControl(encoded).shards().rbegin();
  EXPECT_EQ(wire::StampOf(last.last_lease()), kSynced);
  EXPECT_EQ(last.mark().position().index(), 30U);
}

TEST(LabelControl, HasNoOrderToKeepSinceACopyCouldBeOfAnyAge) {
  kept::Control control = ControlWith(1, 1);
  control.mutable_shards(0)->set_kept_by_order(true);
  EXPECT_FALSE(DecodeLabelControl(EncodeLabelControl(control)).shards(0).kept_by_order());
}

TEST(LabelControl, OfAnEarlierReleaseIsDoubtedIfAnyShardWasHeld) {
  kept::Control control = ControlWith(2, 1);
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
