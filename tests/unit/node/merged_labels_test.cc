#include "node/restart/merged_labels.h"

#include <gtest/gtest.h>

namespace rangewell::node {
namespace {

kept::Shard ShardAt(uint64_t accepted_epoch, uint64_t index_of_mark) {
  kept::Shard shard;
  shard.set_epoch(accepted_epoch);
  shard.mutable_mark()->mutable_position()->set_epoch(5);
  shard.mutable_mark()->mutable_position()->set_index(index_of_mark);
  return shard;
}

TEST(MergedLabels, KeepTheLatestEpochAndTheLatestMarkWhicheverHasEach) {
  for (const bool swapped : {false, true}) {
    kept::Shard shard = ShardAt(6, 10), label = ShardAt(5, 20);
    if (swapped) shard.Swap(&label);
    Merge(shard, label);
    EXPECT_EQ(shard.epoch(), 6U);
    EXPECT_EQ(shard.mark().position().index(), 20U);
  }
}

}  // namespace
}  // namespace rangewell::node
