#include "client/source_picker.h"

#include <gtest/gtest.h>

#include "manual_loop.h"

namespace rangewell::client {
namespace {

// The patience after `count` reads that succeeded in the end, each after such a silence.
Duration PatienceAfter(int count, Duration silence) {
  ManualLoop loop;
  SourcePicker picker;
  const Source source{.address = "node"};
  const Source* const sources[] = {&source};
  const transfer::FetchResult result{
      .outcome = transfer::FetchResult::kDone, .header = wire::ReadHeader{}, .longest_silence = silence};
  for (int i = 0; i < count; ++i) picker.Finished(picker.Pick(loop, sources, 1).address, 1, result, loop.now);
  return picker.Patience(source.address, {&source, 1}, loop.now);
}

TEST(Patience, FollowsAPoolThatIsSlowAllOver) { EXPECT_GT(PatienceAfter(50, 50ms), 150ms); }

TEST(Patience, IsNotSpoiledByReadsThatSatOutACut) {
  EXPECT_LT(PatienceAfter(1, 12s), 50ms);
  EXPECT_LE(PatienceAfter(1000, 12s), 500ms);
}

class SourceChoice : public testing::Test {
 protected:
  static constexpr uint64_t kBytes = 20'000;

  void Read(const Source& source, Duration round_trip, Duration took) {
    const Source* const only[] = {&source};
    picker_.Pick(loop_, only, kBytes);
    picker_.Finished(source.address, kBytes,
                     {.outcome = transfer::FetchResult::kDone,
                      .bytes_received = kBytes,
                      .header = wire::ReadHeader{.flags = wire::ReadHeader::kCrossesLink},
                      .took = took,
                      .round_trip = round_trip},
                     loop_.now);
  }

  // Which of the two is chosen while `b_` has this much to send already.
  std::string Choice(uint64_t queued_at_b) {
    const Source* const only_b[] = {&b_};
    const Source* const both[] = {&a_, &b_};
    picker_.Pick(loop_, only_b, queued_at_b);
    const std::string chosen = picker_.Pick(loop_, both, kBytes).address;
    picker_.Finished(chosen, kBytes, {}, loop_.now);
    picker_.Finished(b_.address, queued_at_b, {}, loop_.now);
    return chosen;
  }

  ManualLoop loop_;
  SourcePicker picker_;
  const Source a_{.address = "a"}, b_{.address = "b"};
};

TEST_F(SourceChoice, PrefersTheNearNodeUntilItsQueueOutweighsTheDistance) {
  for (int i = 0; i < 5; ++i) Read(a_, 4ms, 6ms), Read(b_, 200us, 2ms);
  EXPECT_EQ(Choice(1000), "b");
  EXPECT_EQ(Choice(1'000'000), "a");
}

TEST_F(SourceChoice, PassesOverASlowNodeAndLaterTriesItAgain) {
  for (int i = 0; i < 100; ++i) Read(b_, 200us, 2ms);
  Read(a_, 200us, 40ms);
  EXPECT_EQ(Choice(1000), "b");
  loop_.now += 20s;
  EXPECT_EQ(Choice(1000), "a");
}

}  // namespace
}  // namespace rangewell::client
