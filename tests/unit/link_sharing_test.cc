// How a process judges its link, and how much of it a bulk transfer may take.
#include <gtest/gtest.h>

#include <deque>

#include "client/intake.h"
#include "manual_loop.h"
#include "node/outflow.h"
#include "transfer/send_window.h"

namespace rangewell {
namespace {

using node::Outflow;
using transfer::LinkGauge;
using transfer::SendWindow;

// Sends a window at a time for `duration` over an otherwise idle link, and gives the size of the last.
size_t LastWindow(LinkGauge& gauge, Time& now, Duration duration, double rate, Duration round_trip,
                  Duration held = 0s) {
  SendWindow window(gauge, now);
  uint64_t total = 0;
  size_t room = 0;
  for (Time end = now + duration; now < end;) {
    room = window.Room();
    window.Sent(room, now);
    window.Received(total + 1, held, now + round_trip + held);
    now += round_trip + held + FromSeconds(static_cast<double>(room) / rate);
    window.Received(total += room, held, now);
  }
  return room;
}

TEST(SendWindow, GrowsToSuitAFastLinkAndShrinksWhenTheLinkIsCapped) {
  LinkGauge gauge;
  Time now{1h};
  EXPECT_GT(LastWindow(gauge, now, 1s, 10e9, 50us), 2'000'000);
  EXPECT_LT(LastWindow(gauge, now, 6s, 12e6, 50us), 8'000);
}

TEST(SendWindow, DoesNotTakeABusyProcessorForASlowLink) {
  LinkGauge gauge;
  Time now{1h};
  LastWindow(gauge, now, 1s, 10e9, 50us);
  EXPECT_GT(LastWindow(gauge, now, 30s, 10e9, 50us, /*held=*/3ms), 2'000'000);
}

TEST(SendWindow, DoesNotTakeAQueueForDistance) {
  LinkGauge gauge;
  Time now{1h};
  size_t idle = LastWindow(gauge, now, 500ms, 12e6, 50us);
  EXPECT_LE(LastWindow(gauge, now, 500ms, 12e6, 20ms), idle);
}

TEST(SendWindow, OnALongLinkGivesWayToAQueueAndThenComesBack) {
  LinkGauge gauge;
  Time now{1h};
  LastWindow(gauge, now, 200ms, 12e6, 2ms);
  SendWindow window(gauge, now);
  uint64_t total = 0;
  const auto after_trips_of = [&](Duration trip) {
    for (int i = 0; i < 10; ++i) {
      const size_t room = window.Room();
      window.Sent(room, now);
      window.Received(total += room, 0s, now += trip);
    }
    return window.Room();
  };
  const size_t idle = after_trips_of(4ms);
  EXPECT_GT(idle, 20'000);
  EXPECT_LT(after_trips_of(12ms), idle / 4);
  EXPECT_GT(after_trips_of(4ms), idle * 3 / 4);
}

TEST(SendWindow, DoesNotTakeAFarPeerForAQueue) {
  LinkGauge gauge;
  Time now{1h};
  const size_t near = LastWindow(gauge, now, 200ms, 12e6, 2ms);
  EXPECT_GT(LastWindow(gauge, now, 200ms, 12e6, 20ms), near * 3 / 4);
}

TEST(Intake, LongReadsTakeTurnsInOrderAndShortOnesPassThem) {
  ManualLoop loop;
  client::Intake intake;
  std::vector<int> came;
  std::deque<std::optional<client::Intake::Turn>> turns(6);
  for (int i = 0; i < 6; ++i) {
    turns[i].emplace(intake, client::Intake::kInFlight / 3, loop, [&came, i] { came.push_back(i); });
    EXPECT_EQ(turns[i]->came_at_once(), i < 3);
  }
  EXPECT_TRUE(client::Intake::Turn(intake, 100us, loop, [] {}).came_at_once());

  turns[3].reset();  // It gives up while waiting, which frees nothing.
  EXPECT_TRUE(loop.posted.empty());
  turns[1].reset();
  turns[0].reset();
  for (const io::Callback& callback : loop.posted) callback();
  EXPECT_EQ(came, (std::vector{4, 5}));
}

TEST(Intake, ReadsMayFillTheLimitExactly) {
  ManualLoop loop;
  client::Intake intake;
  std::deque<std::optional<client::Intake::Turn>> turns(6);
  for (int i = 0; i < 6; ++i) {
    turns[i].emplace(intake, client::Intake::kInFlight / 4, loop, [] {});
    EXPECT_EQ(turns[i]->came_at_once(), i < 4);
  }
  turns[0].reset();
  EXPECT_EQ(loop.posted.size(), 1u);
}

class OutflowTest : public testing::Test {
 protected:
  // Each takes 10 ms, and they come `every` so long.
  void Deliver(int reads, Version version, Duration every) {
    for (int i = 0; i < reads; ++i) {
      {
        Outflow::Transfer transfer(outflow, version, kBytes);
        clock.now += 10ms;
        transfer.Delivered(0s);
      }
      clock.now += every - 10ms;
    }
  }

  Outflow::Outlook Outlook(Version version) { return Outflow::Transfer(outflow, version, kBytes).outlook(); }

  static constexpr uint64_t kBytes = 100'000;
  ManualLoop clock;
  Outflow outflow{clock};
};

TEST_F(OutflowTest, StalledReadersDoNotMakeTheNodeLookBusy) {
  Deliver(50, {1, 1}, 10ms);
  std::deque<Outflow::Transfer> readers;
  for (int i = 0; i < 100; ++i) readers.emplace_back(outflow, Version{2, 2}, 100 * kBytes);
  EXPECT_NEAR(Seconds(Outlook({3, 3}).delay), 1.0, 0.01);
  clock.now += 300ms;
  readers.front().Sent(clock.now);
  EXPECT_NEAR(Seconds(Outlook({3, 3}).delay), 0.01, 0.001);
}

TEST_F(OutflowTest, HeatFollowsAVersionsShareOfTheLink) {
  Deliver(20, {1, 1}, 500ms);
  EXPECT_FALSE(Outlook({1, 1}).hot);
  Deliver(20, {1, 1}, 50ms);
  EXPECT_TRUE(Outlook({1, 1}).hot);
  EXPECT_FALSE(Outlook({2, 2}).hot);
  clock.now += 3s;
  EXPECT_FALSE(Outlook({1, 1}).hot);
}

}  // namespace
}  // namespace rangewell
