#include "transfer/schedule/delay_window.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace rangewell::transfer {
namespace {

// One transfer on a path, where others may add to each trip.
struct Path {
  // Gives the share of the path's rate that the transfer got in the second half of `duration`.
  double Run(
      Duration duration, const std::function<Duration()>& added = [] { return 0s; }) {
    double bytes = 0;
    for (Duration passed{}; passed < duration;) {
      const uint64_t chunk = window.ChunkSize();
      const Duration alone = std::max(round_trip + TimeFor(chunk), TimeFor(window.size()));
      const Duration trip = alone + added();
      passed += FromSeconds(Seconds(trip) * static_cast<double>(chunk) / static_cast<double>(window.size()));
      if (passed > duration / 2) bytes += static_cast<double>(chunk);
      window.Update(chunk, trip, round_trip, /*using_it=*/true, rate);
    }
    return bytes / (rate * Seconds(duration) / 2);
  }

  Duration TimeFor(uint64_t bytes) const { return FromSeconds(static_cast<double>(bytes) / rate); }

  double rate;
  Duration round_trip;
  DelayWindow window{};
};

TEST(DelayWindow, FillsAnIdlePathAndKeepsOnlyAShortQueue) {
  for (const double rate : {12.5e6, 12.5e9}) {
    for (const Duration round_trip : {Duration(50us), Duration(4ms)}) {
      Path path{rate, round_trip};
      EXPECT_GT(path.Run(1s), 0.9);
      EXPECT_LT(path.TimeFor(path.window.size()), 2 * round_trip + 400us);
    }
  }
}

TEST(DelayWindow, GivesWayToAQueueAndThenComesBack) {
  for (const auto& [round_trip, floor] : {std::pair{Duration(50us), 0.03}, {2ms, 0.15}}) {
    Path path{1.25e9, round_trip};
    path.Run(1s);
    EXPECT_LT(path.Run(200ms, [] { return 6ms; }), floor);
    EXPECT_GT(path.Run(200ms), 0.9);
  }
}

TEST(DelayWindow, FollowsALinkThatIsCapped) {
  Path path{12.5e9, 50us};
  path.Run(1s);
  path.rate = 12.5e6;
  path.Run(2s);
  EXPECT_LT(path.window.size(), 8000u);
}

TEST(DelayWindow, FillsAPathWhoseJitterIsAsLargeAsItsDistance) {
  std::mt19937 random(1);
  Path path{1.25e9, 4ms};
  EXPECT_GT(path.Run(2s, [&] { return Duration(random() % 4'000'000); }), 0.6);
}

TEST(DelayWindow, IsNotStarvedByJitterThatDwarfsItsDistance) {
  std::mt19937 random(1);
  Path path{1.25e9, 1ms};
  EXPECT_GT(path.Run(6s, [&] { return 1ms + Duration(random() % 4'000'000); }), 0.15);
}

TEST(DelayWindow, KeepsItsFloorAndNoMoreBehindAStandingQueue) {
  Path path{1.25e9, 1ms};
  EXPECT_NEAR(path.Run(6s, [] { return 3ms; }), 1.3 / 2 / 4, 0.01);
}

}  // namespace
}  // namespace rangewell::transfer
