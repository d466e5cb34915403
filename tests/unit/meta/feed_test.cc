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
  for (uint32_t call = 0; call <= 2 * kShards; ++call) {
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

}  // namespace
}  // namespace rangewell::meta
