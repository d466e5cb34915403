#include "meta/feed.h"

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
  Feed feed(loop, {.keys = [](uint32_t) { return std::vector<std::string>(3900, "key"); },
                   .describe = [](auto&&...) {},
                   .confirmed = [] { return true; }});
  wire::Sync sync;
  sync.set_member(kHeir);
  for (uint32_t shard = 0; shard < kShards; ++shard) sync.add_shards(shard);

  std::set<uint32_t> usable;
  for (uint32_t call = 0; call <= 2 * kShards; ++call) {
    feed.Changed(0, "key", /*urgent=*/false);  // Puts go on meanwhile.
    feed.Sync(1, sync, [&](const wire::Message& answer) {
      usable.insert(answer.changes().current().begin(), answer.changes().current().end());
    });
    for (uint32_t shard = 0; shard < kShards; ++shard)
      ASSERT_EQ(feed.ReadyToInherit(shard, kHeir, 0), usable.contains(shard)) << shard;
    loop.RunFor(1ms);
  }
  EXPECT_EQ(usable.size(), kShards);
}

}  // namespace
}  // namespace rangewell::meta
