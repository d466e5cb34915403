#include "meta/index/feed.h"

#include <gtest/gtest.h>

#include <set>

#include "manual_loop.h"

namespace rangewell::meta {
namespace {

// Each shard is too large for one answer, as in a pool of a million objects.
TEST(Feed, AnHeirIsReadyForAShardOnlyOnceItMayAnswerFromItsMirror) {
  constexpr uint32_t kShards = 8;
  constexpr uint64_t kHeir = 7;
  ManualLoop loop;
  Roster roster(loop);
  Feed feed(loop, roster, [](uint32_t) {});
  const auto index = std::make_shared<Index>();
  for (int i = 0; i < 3900; ++i) index->Add(std::to_string(i));
  for (uint32_t shard = 0; shard < kShards; ++shard) feed.Offer(shard, index, /*term=*/1);
  wire::Sync sync;
  sync.set_member(kHeir);
  for (uint32_t shard = 0; shard < kShards; ++shard) sync.add_shards(shard);

  std::set<uint32_t> usable;
  for (uint32_t call = 0; call <= 20 * kShards; ++call) {
    feed.Changed(0, "key", /*urgent=*/false);  // Puts go on meanwhile.
    feed.Sync(1, sync, [&](const wire::Message& answer) {
      sync.mutable_following()->MergeFrom(answer.changes().restarted());
      usable.insert(answer.changes().whole().begin(), answer.changes().whole().end());
    });
    for (uint32_t shard = 0; shard < kShards; ++shard)
      ASSERT_EQ(feed.WaitFor(shard, kHeir), usable.contains(shard)) << shard;
    loop.RunFor(1ms);
  }
  EXPECT_EQ(usable.size(), kShards);
}

TEST(Feed, AChangeDoesNotWaitForTheCopyOfAnotherShard) {
  constexpr uint64_t kStandby = 7;
  ManualLoop loop;
  Roster roster(loop);
  Feed feed(loop, roster, [](uint32_t) {});
  const auto large = std::make_shared<Index>();
  for (int i = 0; i < 50'000; ++i) large->Add(std::to_string(i));
  feed.Offer(0, large, /*term=*/1);
  feed.Offer(1, std::make_shared<Index>(), /*term=*/1);
  wire::Sync sync;
  sync.set_member(kStandby);
  const auto call = [&] {
    feed.Sync(1, sync, [&](const wire::Message& answer) {
      sync.mutable_following()->MergeFrom(answer.changes().restarted());
      std::ranges::sort(*sync.mutable_following());
    });
  };
  sync.add_shards(1);
  call();
  loop.RunFor(1ms);
  sync.add_shards(0);
  call();
  ASSERT_TRUE(feed.WaitFor(1, kStandby));

  bool mirrored = false;
  feed.Changed(1, "key", /*urgent=*/true);
  feed.WhenMirrored(1, [&] { mirrored = true; });
  loop.RunFor(1ms);
  call();
  EXPECT_TRUE(mirrored);
  EXPECT_FALSE(feed.WaitFor(0, kStandby));
}

}  // namespace
}  // namespace rangewell::meta
