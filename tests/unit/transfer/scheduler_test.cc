#include "transfer/scheduler_script.h"

namespace rangewell::transfer {
namespace {

using Chunks = SchedulerScript;
using Choice = SchedulerScript;
using Credits = SchedulerScript;
using Recovery = SchedulerScript;

const std::vector<Provider> kTwo = {{"a"}, {"b"}};
// A read with no time to spare is in the foreground, however long it is.
const JobSpec kUrgent{.deadline = Time(1h)};

TEST_F(Chunks, ASmallReadIsOneRequest) {
  Submit("read", 20 * kKiB, kTwo);
  Drain();
  EXPECT_EQ(requests, 1);
  EXPECT_TRUE(Complete("read"));
}

TEST_F(Chunks, ALargeReadIsSharedByEqualSourcesAndMovesEachByteOnce) {
  WarmUp(kTwo);
  Submit("read", 4 * kMiB, kTwo);
  Drain();
  EXPECT_EQ(bytes_from["a"] + bytes_from["b"], 4 * kMiB);
  EXPECT_GT(std::min(bytes_from["a"], bytes_from["b"]), 1 * kMiB);
}

TEST_F(Chunks, TheSameReadIsOneRequestOnALinkAThousandTimesFaster) {
  paths["a"] = paths["b"] = {.rate = 12.5e9};
  WarmUp(kTwo, 4 * kMiB);
  Submit("read", 4 * kMiB, kTwo);
  Drain();
  EXPECT_EQ(requests, 1);
}

// Whatever the rate, the distance and the class, and starting from no knowledge at all.
TEST_F(Credits, AnIdleLinkIsKeptFull) {
  int run = 0;
  for (const JobSpec& spec : {kUrgent, JobSpec{}, JobSpec{.kind = JobKind::kRepair}}) {
    for (const double rate : {12.5e6, 1.25e9, 12.5e9, 12.5e6}) {
      for (const Duration round_trip : {Duration(100us), Duration(4ms), Duration(40ms)}) {
        const std::string node = "node " + std::to_string(++run);
        paths[node] = {rate, round_trip};
        const Duration ideal = 1s + 100 * round_trip;
        Submit(node, static_cast<uint64_t>(rate * Seconds(ideal)), {{node}}, spec);
        EXPECT_LT(Seconds(Drain()), 1.25 * Seconds(ideal))
            << rate << " bytes/s, " << Seconds(round_trip) << " s";
        now += 1s;
      }
    }
  }
}

TEST_F(Credits, ABusyProcessorIsNotTakenForASlowLink) {
  const JobSpec upload{.kind = JobKind::kUpload};
  paths["a"] = {.rate = 10e9, .round_trip = 50us};
  Submit("first", 100 * kMiB, {{"a"}}, upload);
  Drain();
  paths["a"].held = 3ms;
  Submit("second", 1 * kGiB, {{"a"}}, upload);
  EXPECT_LT(Drain(), 1s);
}

TEST_F(Credits, AQueueIsNotTakenForDistanceEvenAtANewPeer) {
  const JobSpec upload{.kind = JobKind::kUpload};
  paths["a"] = paths["new"] = {.rate = 1.25e9};
  WarmUp({{"a"}}, 4 * kMiB);
  for (const auto& [node, lasting] : {std::pair("a", 400ms), std::pair("new", 50ms)}) {
    paths[node].queue = 5ms;
    Submit(node, 1 * kGiB, {{node}}, upload);
    for (const Time end = now + lasting; now < end;) DeliverNext();
    EXPECT_LT(bytes_from[node], 0.05 * paths[node].rate * Seconds(lasting)) << node;  // Its floor is 4%.
    Cancel(node);
  }
}

TEST_F(Credits, CancellingAJobFreesOnlyTheCreditThatItHad) {
  WarmUp(kTwo);
  for (int i = 0; i < 20; ++i, now += 1us) Submit(std::to_string(i), 40 * kKiB, kTwo);
  const int before = requests;
  Cancel(std::to_string(before));
  EXPECT_EQ(requests, before);
  Cancel("0");
  EXPECT_EQ(requests, before + 1);
  EXPECT_EQ(in_flight.back().job, std::to_string(before + 1));
}

TEST_F(Credits, ABurstAsksForOnlyALittleOfTheLinkAndGoesInOrder) {
  WarmUp(kTwo);
  for (int i = 100; i < 200; ++i, now += 1us) Submit(std::to_string(i), 40 * kKiB, kTwo);
  EXPECT_LT(in_flight.size(), 10u);
  for (int i = 100; i < 200; ++i, DeliverNext()) ASSERT_EQ(in_flight.front().job, std::to_string(i));
}

TEST_F(Credits, ABacklogFillsTheLinkThoughItsSourcesHaveQueuesButNeverFloodsIt) {
  WarmUp(kTwo);
  paths["a"].queue = paths["b"].queue = 25ms;
  for (int i = 0; i < 300; ++i, now += 1us) Submit(std::to_string(i), 40 * kKiB, kTwo);
  const Time began = now;
  for (; !in_flight.empty(); DeliverNext()) ASSERT_LT(in_flight.size(), 13u);
  EXPECT_LT(Seconds(now - began), 1.15 * 300 * 40 * kKiB / paths["a"].rate);
}

TEST_F(Credits, AShortReadPassesALongOne) {
  WarmUp(kTwo);
  Submit("long", 4 * kMiB, kTwo);
  Submit("other long", 4 * kMiB, kTwo);
  Submit("short", 20 * kKiB, kTwo);
  const Time submitted = now;
  while (!Complete("short")) DeliverNext();
  EXPECT_LT(now - submitted, 25ms);
}

TEST_F(Credits, AShortReadPassesACallOfManyShortObjects) {
  WarmUp(kTwo);
  for (int i = 0; i < 32; ++i) Submit(std::to_string(i), 100 * kKiB, kTwo, {.call = Call{now, 3200 * kKiB}});
  Submit("short", 20 * kKiB, kTwo);
  const Time submitted = now;
  while (!Complete("short")) DeliverNext();
  EXPECT_LT(now - submitted, 5ms);
}

TEST_F(Credits, AReadFromThisHostDoesNotWaitForTheLink) {
  for (int i = 0; i < 100; ++i) Submit(std::to_string(i), 40 * kKiB, kTwo);
  Submit("local", 40 * kKiB, {{.address = "own", .local = true}});
  EXPECT_EQ(RequestsTo("own"), 1);
}

TEST_F(Credits, AFloodAtASilentNodeNeitherOpensEverMoreConnectionsNorBlocksOthers) {
  WarmUp(kTwo);
  for (int i = 0; i < 5000; ++i) Submit(std::to_string(i), 40 * kKiB, {{"a"}});
  for (auto request = in_flight.begin(); request != in_flight.end(); ++request)
    EXPECT_FALSE(Tick(request).abort);
  EXPECT_LE(RequestsTo("a"), 32);
  Submit("other", 40 * kKiB, {{"b"}});
  EXPECT_EQ(RequestsTo("b"), 1);
  Drain();
  EXPECT_TRUE(Complete("4999"));
}

TEST_F(Choice, TheNearSourceIsPreferred) {
  paths["b"].round_trip = 4ms;
  WarmUp(kTwo);
  for (int i = 0; i < 50; ++i, now += 50ms) {
    Submit(std::to_string(i), 40 * kKiB, kTwo);
    Drain();
  }
  EXPECT_EQ(bytes_from["b"], 0u);
}

TEST_F(Choice, ALongReadStaysNearUnlessTheNearSourceIsSlow) {
  paths["b"].round_trip = 4ms;
  WarmUp(kTwo);
  Submit("healthy", 4 * kMiB, kTwo);
  Drain();
  EXPECT_EQ(bytes_from["b"], 0u);
  paths["a"].queue = 10ms;
  Submit("slow", 4 * kMiB, kTwo);
  Drain();
  EXPECT_GT(bytes_from["b"], 3 * kMiB);
}

TEST_F(Choice, ASourceFirstMetBehindAQueueGetsAnotherChance) {
  WarmUp({{"a"}});
  paths["b"].round_trip = 2ms;
  Submit("first", 20 * kKiB, {{"b"}});
  Drain();
  paths["b"] = {};
  bytes_from.clear();
  for (int i = 0; i < 200; ++i, now += 50ms) {
    Submit(std::to_string(i), 20 * kKiB, kTwo);
    Drain();
  }
  EXPECT_GT(bytes_from["b"], bytes_from["a"] / 2);
}

TEST_F(Choice, AReadThatASlowSourceWouldMakeLateAsksAFarOneToo) {
  paths["a"].rate = 10e6;
  paths["b"] = {.rate = 1e9, .round_trip = 20ms};
  for (int i = 0; i < 5; ++i) WarmUp(kTwo);
  for (int i = 0; i < 5; ++i) WarmUp({{"a"}});
  Submit("long", 100 * kMiB, kTwo, {.deadline = now + 5s});
  EXPECT_GT(RequestsTo("b"), 0);
}

TEST_F(Choice, EqualSourcesAreChosenByTheirWeights) {
  WarmUp(kTwo);
  for (int i = 0; i < 1000; ++i, now += 50ms) {
    Submit(std::to_string(i), 4 * kKiB, {{.address = "a", .weight = 3}, {"b"}});
    Drain();
  }
  EXPECT_NEAR(static_cast<double>(bytes_from["a"]) / static_cast<double>(bytes_from["b"]), 3, 0.6);
}

TEST_F(Choice, AChunkThatIsDeclinedGoesToTheOtherSourceWhichMayNotDecline) {
  WarmUp(kTwo);
  Submit("read", 20 * kKiB, kTwo);
  const Permit first = in_flight.front().permit;
  EXPECT_GT(first.max_delay, 0s);
  End(in_flight.begin(), {.outcome = Reply::kDeclined});
  EXPECT_NE(in_flight.front().permit.node, first.node);
  EXPECT_EQ(in_flight.front().permit.max_delay, 0s);
}

TEST_F(Recovery, OnlyTheUnverifiedRestOfAnOverdueChunkIsAskedForAgain) {
  WarmUp(kTwo);
  Submit("read", 32 * kKiB, kTwo);
  const std::string slow = in_flight.front().permit.node;
  EXPECT_TRUE(Tick(in_flight.begin(), {.bytes = 9 * kKiB}).abort);
  EXPECT_EQ(in_flight.size(), 1u) << "nothing else may write those bytes until the first request has ended";
  End(in_flight.begin(), {.outcome = Reply::kAborted, .good_to = 8 * kKiB});
  ASSERT_EQ(in_flight.size(), 1u);
  EXPECT_NE(in_flight.front().permit.node, slow);
  EXPECT_EQ(in_flight.front().permit.chunk.begin, 8 * kKiB);
  EXPECT_EQ(in_flight.front().permit.chunk.bytes, 24 * kKiB);
}

TEST_F(Recovery, AChunkWaitsLongerForABusyDriveEachTime) {
  WarmUp(kTwo);
  Submit("read", 32 * kKiB, {{"a"}});
  for (const Duration least : {200ms, 400ms, 800ms}) {
    const Time sent = now;
    while (!Tick(in_flight.begin(), {.filling = true}).abort) continue;
    EXPECT_GE(now - sent, least);
    EXPECT_LT(now - sent, 2 * least);
    End(in_flight.begin(), {.outcome = Reply::kAborted, .filling = true});
    ASSERT_EQ(in_flight.size(), 1u);
  }
}

TEST_F(Recovery, AChunkIsKeptIfThisProcessWasTheSlowOne) {
  WarmUp(kTwo);
  Submit("read", 32 * kKiB, kTwo);
  now += 100ms;
  EXPECT_FALSE(Tick(in_flight.begin(), {.excused = 120ms}).abort);
}

TEST_F(Recovery, AChunkWithNowhereToGoWaitsAndThenTriesANewConnection) {
  WarmUp(kTwo);
  Submit("read", 32 * kKiB, {{"a"}});
  const Time sent = now;
  Decision decision = Tick(in_flight.begin());
  EXPECT_TRUE(decision.stalled);
  while (!decision.abort) decision = Tick(in_flight.begin());
  EXPECT_GE(now - sent, 500ms);
  EXPECT_LT(now - sent, 1s);
}

TEST_F(Recovery, AnEpisodeCountsOnceHoweverManyChunksItCaught) {
  WarmUp(kTwo);
  Submit("caught", 100 * kKiB, {{"a"}});
  ASSERT_GE(RequestsTo("a"), 3);
  for (auto request = in_flight.begin(); request != in_flight.end(); ++request) Tick(request);
  Drain();
  Submit("at once", 100 * kKiB, kTwo);
  EXPECT_EQ(RequestsTo("a"), 0);
  EXPECT_EQ(scheduler.peers().Distrusted(8, now), std::vector<std::string>{"a"});
  Drain();

  now += 250ms;
  Submit("trial", 100 * kKiB, kTwo);
  EXPECT_EQ(RequestsTo("a"), 1);
  Drain();
  EXPECT_TRUE(scheduler.peers().Distrusted(8, now).empty());
}

TEST_F(Recovery, ANodeThatStaysSickIsTriedEverMoreRarely) {
  WarmUp(kTwo);
  int trials = 0;
  for (int i = 0; i < 1000; ++i, now += 20ms) {
    Submit(std::to_string(i), 20 * kKiB, kTwo);
    if (RequestsTo("a") > 0) {
      ++trials;
      ASSERT_TRUE(Tick(RequestTo("a")).abort);
      End(RequestTo("a"), {});
    }
    Drain();
  }
  EXPECT_GE(trials, 4);
  EXPECT_LE(trials, 10);
}

TEST_F(Recovery, AChainLeavesASilentNodeInGoodTimeEvenInASlowPool) {
  WarmUp(kTwo);
  paths["a"].held = paths["b"].held = 25ms;
  for (int i = 0; i < 5; ++i) WarmUp(kTwo, 20 * kKiB);
  const Time began = now;
  Submit("link", 20 * kKiB, kTwo, {.call = Call{now, 200 * kKiB}, .deadline = now + 250ms});
  EXPECT_TRUE(Tick(in_flight.begin()).abort);
  EXPECT_GT(now - began, 35ms);
  EXPECT_LT(now - began, 70ms);
}

TEST_F(Recovery, APoolThatIsSlowAllOverIsNotAskedForEverythingTwice) {
  WarmUp(kTwo);
  int aborts = 0;
  for (int i = 0; i < 100; ++i) {
    Submit(std::to_string(i), 20 * kKiB, kTwo);
    while (in_flight.front().permit.check_at < in_flight.front().sent + 50ms) {
      if (!Tick(in_flight.begin()).abort) continue;
      ++aborts;
      End(in_flight.begin(), {});
    }
    now = std::max(now, in_flight.front().sent + 50ms);
    Drain();
  }
  EXPECT_LT(aborts, 10);
}

TEST_F(Recovery, AChunkIsKeptIfItsRestIsArrivingButNotIfItCrawls) {
  WarmUp(kTwo);
  for (const uint64_t arrived : {24 * kKiB, 4 * kKiB}) {
    Submit(std::to_string(arrived), 32 * kKiB, kTwo);
    const Time due = in_flight.front().permit.check_at;
    EXPECT_EQ(Tick(in_flight.begin(), {.bytes = arrived, .last_byte = due}).abort, arrived == 4 * kKiB);
    EXPECT_EQ(scheduler.peers().Distrusted(8, now).empty(), arrived == 24 * kKiB);
    Drain();
  }
}

// One chunk in ten is 60 ms late, each at another node. That is too rare to lengthen the timeout enough.
TEST_F(Recovery, ChunksAreGivenUpOnlyAsOftenAsDeliveriesPayFor) {
  int aborts = 0;
  for (int i = 0; i < 4000; ++i) {
    const std::string node = std::to_string(i);
    Submit(node, 20 * kKiB, {{node}, {.address = "spare", .rank = 1}});
    const Time ends = now + (i % 10 == 0 ? 60ms : 0ms);
    while (in_flight.front().permit.node == node && in_flight.front().permit.check_at < ends) {
      if (Tick(in_flight.begin()).abort) ++aborts, End(in_flight.begin(), {});
    }
    Drain();
  }
  EXPECT_GT(aborts, 100);
  EXPECT_LE(aborts, 4000 / 20 + 8);
}

TEST_F(Recovery, AllChunksLeaveASilentNodeForThePriceOfOne) {
  WarmUp(kTwo);
  for (int i = 0; i < 30; ++i) Submit(std::to_string(i), 1 * kKiB, {{"a"}, {.address = "b", .rank = 1}});
  ASSERT_EQ(RequestsTo("a"), 30);
  for (auto request = in_flight.begin(); request != in_flight.end(); ++request)
    EXPECT_TRUE(Tick(request).abort);
}

TEST_F(Recovery, AChunkLeavesASilentNodeEvenWithNoHedgeToSpare) {
  Duration waited{};
  for (int i = 0; i < 20; ++i) {
    const std::string node = std::to_string(i);
    const Time began = now;
    Submit(node, 20 * kKiB, {{node}, {.address = "spare", .rank = 1}});
    while (!Tick(in_flight.begin()).abort) continue;
    waited = now - began;
    Cancel(node);
  }
  EXPECT_GE(waited, 100ms);
  EXPECT_LT(waited, 120ms);
}

TEST_F(Recovery, OneChunkThatSatOutACutDoesNotLengthenTheNextTimeout) {
  WarmUp(kTwo);
  Submit("cut", 20 * kKiB, {{"c"}});
  now += 12s;
  Drain();
  Submit("next", 20 * kKiB, kTwo);
  EXPECT_LT(in_flight.front().permit.check_at - now, 50ms);
}

TEST_F(Recovery, ATimeoutIsBoundedHoweverSlowThePoolHasBeen) {
  WarmUp(kTwo);
  for (int i = 0; i < 1000; ++i) {
    Submit(std::to_string(i), 20 * kKiB, {{"c"}});
    now += 12s;
    Drain();
  }
  Submit("next", 20 * kKiB, kTwo);
  EXPECT_LT(in_flight.front().permit.check_at - now, 510ms);
}

TEST_F(Recovery, ASourceThatRefusesIsNotAskedAgain) {
  Submit("read", 20 * kKiB, kTwo);
  End(in_flight.begin(), {.outcome = Reply::kRefused});
  End(in_flight.begin(), {.outcome = Reply::kUnreachable});
  EXPECT_TRUE(in_flight.empty());
  EXPECT_FALSE(Complete("read"));
}

TEST_F(Recovery, AnUploadThatCrawlsIsGivenUpButOneThatIsNearlyDoneIsNot) {
  const JobSpec upload{.kind = JobKind::kUpload};
  Submit("usual", 400 * kKiB, {{"a"}}, upload);
  Drain();
  Submit("crawling", 400 * kKiB, {{"b"}}, upload);
  now += 300ms;
  EXPECT_TRUE(Tick(in_flight.begin(), {.bytes = 1 * kKiB, .last_byte = now}).abort);
  Drain();

  Submit("nearly done", 400 * kKiB, {{"c"}}, upload);
  while (bytes_from["c"] < 380 * kKiB) DeliverNext();
  now += 300ms;
  EXPECT_FALSE(Tick(in_flight.begin(), {.last_byte = now}).abort);
}

}  // namespace
}  // namespace rangewell::transfer
