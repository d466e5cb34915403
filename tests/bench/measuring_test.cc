// The parts of the benchmarks on which their figures rest.
#include <gtest/gtest.h>

#include <map>

#include "common/contents.h"
#include "common/report.h"
#include "replay/buffer_arena.h"
#include "scenarios/chat/prefix_cache.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

TEST(Contents, EveryStretchMatchesOnlyItsOwnPlaceAndObject) {
  const Contents contents(7, 1);
  std::vector<std::byte> whole(200'000);
  contents.Fill(0, whole);
  for (const size_t offset : {0, 1, 7, 8, 4099}) {
    for (const size_t length : {8, 9, 15, 64, 1001, 150'000}) {
      std::vector<std::byte> part(length);
      contents.Fill(offset, part);
      EXPECT_TRUE(std::ranges::equal(part, std::span(whole).subspan(offset, length)));
      EXPECT_TRUE(contents.Matches(offset, part));
      EXPECT_FALSE(contents.Matches(offset + 8, part));
      EXPECT_FALSE(Contents(7, 2).Matches(offset, part));
      EXPECT_FALSE(Contents(8, 1).Matches(offset, part));
      for (const size_t flipped : {size_t{0}, length / 2, length - 1}) {
        part[flipped] ^= std::byte{4};
        EXPECT_FALSE(contents.Matches(offset, part));
        part[flipped] ^= std::byte{4};
      }
    }
  }
}

TEST(Contents, RangesAreLaidEndToEndInTheOrderGiven) {
  const Contents contents(7, 1);
  const std::vector<Range> ranges = {{500, 10}, {3, 0}, {20, 5, 100, 2}};
  std::vector<std::byte> bytes(TotalBytes(ranges));
  ASSERT_EQ(bytes.size(), 20);
  contents.Fill(500, std::span(bytes).first(10));
  contents.Fill(20, std::span(bytes).subspan(10, 5));
  EXPECT_FALSE(contents.Matches(ranges, bytes));
  contents.Fill(120, std::span(bytes).last(5));
  EXPECT_TRUE(contents.Matches(ranges, bytes));
}

TEST(BufferArena, GivesBackWipedMemoryAndJoinsItsGaps) {
  BufferArena arena(3 * 1024);
  std::vector<Buffer> buffers;
  for (int i = 0; i < 3; ++i) Contents(7, i).Fill(0, buffers.emplace_back(arena.Take(1000).value()));
  EXPECT_FALSE(arena.Take(1));
  arena.Give(buffers[0]);
  arena.Give(buffers[2]);
  EXPECT_FALSE(arena.Take(2000));
  EXPECT_TRUE(Contents(7, 1).Matches(0, buffers[1]));
  arena.Give(buffers[1]);
  EXPECT_EQ(std::ranges::count(arena.Take(3 * 1024).value(), std::byte{0}), 3 * 1024);
}

TEST(Summarize, LeavesOutFairMissesAndCountsAFailureAsItsDeadline) {
  std::vector<Sample> samples(98, {.wait = 0.002, .deadline = 0.25, .bytes = 100});
  samples.insert(samples.end(), 2,
                 {.wait = 0.001, .deadline = 0.25, .bytes = 100, .verdict = Verdict::kFailure});
  samples.insert(samples.end(), 900, {.at = 1.5, .wait = 0.0001, .bytes = 100, .verdict = Verdict::kMiss});
  const Report report = Summarize(samples, {.seconds = 2, .wire_bytes = 19'600, .lookups = 500});
  EXPECT_EQ(report["p50_ms"], 2);
  EXPECT_EQ(report["p99_ms"], 250);
  EXPECT_EQ(report["byte_hit_rate"], 0.098);
  EXPECT_EQ(report["wire_ratio"], 2);
  EXPECT_EQ(report["lookups_per_read"], 0.5);
  EXPECT_EQ(report["by_second"][1]["misses"], 900);
}

TEST(Traffic, ReadsTheNewestObjectsUnevenlyAndTheHotSetMoves) {
  Traffic traffic{.reads_per_s = 5000, .puts_per_s = 100, .stored_bytes = 400'000'000};
  traffic.read_bytes = 1000.5 * traffic.MeanSize();
  Workload workload{.end = 20};
  Random random(1);
  const uint32_t hottest = AddTraffic(traffic, random, workload, 15);
  workload.Sort();

  uint32_t newest = 0;
  std::map<uint32_t, uint64_t> sizes;
  double reads = 0, share = 0, of_hottest = 0;
  for (const Op& op : workload.ops) {
    if (op.kind == Kind::kPut) sizes[newest = op.key] = op.bytes;
    if (op.kind != Kind::kRead) continue;
    ASSERT_LE(Reach(workload.RangesOf(op)), sizes.at(op.key));
    ASSERT_LT(newest - op.key, 1000 + 150);  // A second's puts are not yet readable.
    ++reads, share += 1.0 * op.bytes / sizes[op.key], of_hottest += op.key == hottest;
  }
  EXPECT_GE(hottest, workload.SetUpCount());
  EXPECT_NEAR(reads, 100'000, 2000);
  EXPECT_NEAR(share / reads, 0.3, 0.001);
  // The first of 1,000 ranks draws 9.5% of the reads, and has one object for 4 to 10 of the 20 seconds.
  EXPECT_NEAR(of_hottest / reads, 0.035, 0.017);
}

TEST(PrefixCache, CountsOnlyTheUnbrokenPrefixOnAnIdealLru) {
  IdealLru lru(6);
  PrefixCache cache(lru);
  const auto serve = [&](std::vector<uint64_t> blocks) { cache.Serve(blocks); };
  serve({1, 2, 3});
  serve({1, 2, 4, 5});  // Finds 2 of 2.
  serve({6, 7});        // Evicts the first object, and so strands the second.
  serve({1, 2, 4, 5});  // Finds 0 of 4.
  serve({1, 2, 4});     // Finds 3 of 3.
  EXPECT_DOUBLE_EQ(cache.HitRate(), 5.0 / 9);
}

}  // namespace
}  // namespace rangewell::bench
