#include "node/restart/label_control.h"

#include <gtest/gtest.h>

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

kept::Shard AsTheSmallestDriveHasIt(const kept::Control& control) {
  const auto drive = storage::Geometry::For(storage::kMinDriveBytes, /*log_id=*/1);
  const std::string encoded = EncodeLabelControl(control, drive);
  EXPECT_TRUE(storage::EncodeLabel(drive, {1, encoded, {}}));
  const kept::Shard last = *DecodeLabelControl(encoded).shards().rbegin();
  EXPECT_EQ(wire::StampOf(last.last_lease()), kSynced);
  EXPECT_EQ(last.mark().position().index(), control.shards(0).mark().position().index());
  return last;
}

TEST(LabelControl, IsWholeIfItFits) {
  const kept::Shard shard = AsTheSmallestDriveHasIt(ControlWith(256, 8));
  EXPECT_EQ(shard.mark().views_size(), 8);
  EXPECT_EQ(shard.mark().views(0).servers_size(), 2);
}

TEST(LabelControl, FitsHoweverManyViewsARollingRestartLeaves) {
  const kept::Shard shard = AsTheSmallestDriveHasIt(ControlWith(1024, 30));
  ASSERT_EQ(shard.mark().views_size(), 2);
  EXPECT_EQ(shard.mark().views(1).id().index(), 30U);
}

TEST(LabelControl, HasTombstonesOnlyInRoomThatNothingElseNeeds) {
  for (const int shards : {1, 256, 1024}) {
    for (const int views : {1, 8}) {
      kept::Control plain = ControlWith(shards, views);
      for (kept::Shard& shard : *plain.mutable_shards()) shard.mutable_past()->set_bounds("bounds");
      kept::Control full = plain;
      for (kept::Shard& shard : *full.mutable_shards()) shard.mutable_past()->mutable_recent()->resize(2800);
      for (const uint64_t bytes : {uint64_t{storage::kMinDriveBytes}, uint64_t{1} << 40}) {
        const auto drive = storage::Geometry::For(bytes, /*log_id=*/1);
        const std::string without = EncodeLabelControl(plain, drive), with = EncodeLabelControl(full, drive);
        EXPECT_LE(with.size(), without.size() + 128 * kKiB);
        EXPECT_LE(with.size(), std::max(without.size(), drive.label_blocks * storage::kBlockBytes / 4));
        kept::Control stored = DecodeLabelControl(with);
        EXPECT_TRUE(shards > 1 || stored.shards(0).past().recent() == full.shards(0).past().recent());
        for (kept::Shard& shard : *stored.mutable_shards()) shard.mutable_past()->clear_recent();
        EXPECT_TRUE(stored.SerializeAsString() == without);
      }
    }
  }
}

TEST(LabelControl, ThatHasNoRoomForWitnessesVouchesForNone) {
  const kept::Shard shard = AsTheSmallestDriveHasIt(ControlWith(kMaxShards, 30));
  ASSERT_EQ(shard.mark().views_size(), 1);
  EXPECT_EQ(shard.mark().views(0).size(), 0U);
}

}  // namespace
}  // namespace rangewell::node
