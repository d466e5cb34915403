#include "node/serve/egress_tracker.h"

#include <gtest/gtest.h>

#include <deque>

#include "manual_loop.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

class EgressTrackerTest : public testing::Test {
 protected:
  wire::Read NewRead(Version version, uint64_t read_bytes = kBytes) {
    wire::Read read;
    wire::SetVersion(read.mutable_version(), version);
    read.set_read_id(++last_id * 0x1'0000'0001);  // Each is from another reader.
    read.set_read_bytes(read_bytes);
    return read;
  }

  // Each takes 10 ms, and they come `every` so long.
  void Deliver(int requests, const std::function<wire::Read()>& next, Duration every) {
    for (int i = 0; i < requests; ++i) {
      {
        wire::Read read = next();
        read.set_insist(true);
        EgressTracker::Transfer transfer(egress, read, kBytes);
        clock.now += 10ms;
        transfer.Delivered(0s);
      }
      clock.now += every - 10ms;
    }
  }
  void Deliver(int reads, Version version, Duration every) {
    Deliver(
        reads, [&] { return NewRead(version); }, every);
  }

  wire::Answer AnswerTo(const wire::Read& read) {
    return EgressTracker::Transfer(egress, read, kBytes).answer();
  }
  bool Hot(Version version) {
    wire::Read read = NewRead(version);
    read.set_insist(true);
    return EgressTracker::Transfer(egress, read, kBytes).hot();
  }

  static constexpr uint64_t kBytes = 100'000;
  uint64_t last_id = 0;
  ManualLoop clock;
  EgressTracker egress{clock};
};

TEST_F(EgressTrackerTest, StalledReadersDoNotMakeTheNodeLookBusy) {
  Deliver(50, {1, 1}, 10ms);
  std::deque<EgressTracker::Transfer> readers;
  for (uint64_t i = 0; i < 100; ++i) readers.emplace_back(egress, NewRead({2, i}), 100 * kBytes);
  auto declines = [&, version = uint64_t{0}](Duration delay) mutable {
    wire::Read read = NewRead({3, ++version});
    read.set_max_delay_us(wire::ToMicros(delay));
    return AnswerTo(read) == wire::QUEUED;
  };
  EXPECT_TRUE(declines(990ms));
  EXPECT_FALSE(declines(1010ms));
  clock.now += 300ms;
  readers.front().Sent(clock.now);
  EXPECT_TRUE(declines(9ms));
  EXPECT_FALSE(declines(11ms));
}

TEST_F(EgressTrackerTest, HeatFollowsAVersionsShareOfTheLink) {
  Deliver(20, {1, 1}, 500ms);
  EXPECT_FALSE(Hot({1, 1}));
  Deliver(20, {1, 1}, 50ms);
  EXPECT_TRUE(Hot({1, 1}));
  EXPECT_FALSE(Hot({2, 2}));
  clock.now += 3s;
  EXPECT_FALSE(Hot({1, 1}));
}

TEST_F(EgressTrackerTest, OneReaderIsNeitherACrowdNorHeatButASecondReaderIsTurnedAway) {
  wire::Read long_read = NewRead({1, 1}, 100 * kBytes);
  for (int i = 0; i < 50; ++i, clock.now += 10ms) {
    if (i % 5 == 0) long_read.set_read_id(long_read.read_id() + 1000);
    long_read.clear_patterns();
    long_read.add_patterns(i * kBytes);
    const EgressTracker::Transfer transfer(egress, long_read, kBytes);
    EXPECT_EQ(transfer.answer(), wire::OK);
    EXPECT_FALSE(transfer.hot());
  }
  EXPECT_EQ(AnswerTo(NewRead({1, 1})), wire::CROWDED);
  EXPECT_EQ(AnswerTo(NewRead({2, 2})), wire::OK);
}

TEST_F(EgressTrackerTest, EmptyReadsSayNothingOfTheLink) {
  const auto read_nothing = [&] {
    EgressTracker::Transfer transfer(egress, NewRead({1, 1}, 0), 0);
    clock.now += 1ms;
    transfer.Delivered(0s);
  };
  for (int i = 0; i < 30'000; ++i) read_nothing();
  const EgressTracker::Transfer first(egress, NewRead({2, 2}, 100), 100);
  EXPECT_EQ(AnswerTo(NewRead({2, 2})), wire::OK);
}

}  // namespace
}  // namespace rangewell::node
