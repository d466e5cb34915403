#include "client/runtime/admission.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/limits.h"

namespace rangewell::client {
namespace {

// A client whose reads of a mebibyte are served in order, one a millisecond.
struct Queue {
  void Offer(int reads, Duration timeout) {
    for (int i = 0; i < reads; ++i) {
      auto ticket = admission.Admit(kMiB, timeout, now);
      ticket ? waiting.push_back(*ticket) : void(++refused);
    }
  }

  void Run(int milliseconds, int offered_each, Duration timeout) {
    for (int i = 0; i < milliseconds; ++i) {
      Offer(offered_each, timeout);
      now += 1ms;
      if (waiting.empty()) continue;
      longest_wait = std::max(longest_wait, now - waiting.front().issued);
      admission.Finished(waiting.front(), /*served=*/true, now);
      waiting.pop_front();
      ++served;
    }
  }

  Admission admission;
  Time now;
  std::deque<Admission::Ticket> waiting;
  int served = 0;
  int refused = 0;
  Duration longest_wait{};
};

TEST(Admission, AnOverloadIsShedAndTheRestServedInTime) {
  Queue queue;
  queue.Run(3000, 3, 400ms);
  EXPECT_EQ(queue.served, 3000);
  queue.longest_wait = {};
  queue.Run(3000, 3, 400ms);
  EXPECT_EQ(queue.served, 6000);
  EXPECT_LT(queue.longest_wait, 100ms);
}

TEST(Admission, CallsThatTimedOutSecondsAgoRefuseNoBurst) {
  Queue queue;
  queue.Offer(50, 20s);
  queue.now += 20s;
  for (const Admission::Ticket& ticket : queue.waiting)
    queue.admission.Finished(ticket, /*served=*/false, queue.now);
  queue.now += 5s;
  queue.Offer(50, 20s);
  EXPECT_EQ(queue.refused, 0);
}

TEST(Admission, NothingIsRefusedOnceTheOverloadEnds) {
  Queue queue;
  queue.Run(3000, 3, 400ms);
  queue.Run(500, 0, 400ms);
  queue.refused = 0;
  queue.Offer(150, 400ms);
  queue.Run(3000, 1, 400ms);
  EXPECT_EQ(queue.refused, 0);
}

// Offers a put each millisecond for two seconds, beside the reads. Each ends at once, so puts have no queue.
int PutsAdmitted(Queue& queue, int reads_each) {
  int admitted = 0;
  for (int ms = 0; ms < 2000; ++ms) {
    queue.Run(1, reads_each, 400ms);
    const auto ticket = queue.admission.AdmitPut(kMiB, 10s, queue.now);
    if (ticket) queue.admission.Finished(*ticket, /*served=*/true, queue.now);
    admitted += ticket ? 1 : 0;
  }
  return admitted;
}

TEST(Admission, PutsGiveWayToAnOverloadOfReadsButKeepTheirShare) {
  for (const int overload : {2, 4, 8}) {
    Queue queue;
    EXPECT_EQ(PutsAdmitted(queue, 1), 2000);
    queue.Run(3000, overload, 400ms);
    EXPECT_NEAR(PutsAdmitted(queue, overload) * overload, 1200, 150) << overload;
    queue.Run(1000, 0, 400ms);
    EXPECT_EQ(PutsAdmitted(queue, 1), 2000);
  }
}

TEST(Admission, AFloodOfRefusedReadsShutsOutNeitherPutsNorBatches) {
  Queue queue;
  queue.Run(3000, 500, 400ms);
  EXPECT_NEAR(PutsAdmitted(queue, 500), 125, 1);
  int batches = 0;
  for (int i = 0; i < 160; ++i) batches += queue.admission.AdmitBatch(queue.now) ? 1 : 0;
  EXPECT_EQ(batches, 10);
}

TEST(Admission, OneImpatientReadCostsNoPut) {
  Queue queue;
  queue.Offer(100, 400ms);
  queue.Run(500, 1, 400ms);
  EXPECT_FALSE(queue.admission.Admit(kMiB, 20ms, queue.now));
  EXPECT_EQ(PutsAdmitted(queue, 1), 2000);
}

// Beside so short a timeout, an ordinary lag passes for a shortage of processors.
TEST(Admission, ATrickleOfImpatientReadsCostsNoPutEvenIfThreadsLag) {
  Queue queue;
  queue.Offer(20, 400ms);
  for (int i = 0; i < 20; ++i) queue.admission.Started({queue.now - 200us}, queue.now);
  for (int i = 0; i < 200; ++i) {
    queue.Run(9, 1, 400ms);
    queue.Offer(1, 5ms);
    ASSERT_TRUE(queue.admission.AdmitBatch(queue.now)) << i;
  }
  EXPECT_GT(queue.refused, 190);
}

TEST(Admission, NorDoManyImpatientReadsWhileAllOthersAreServed) {
  Queue queue;
  queue.Offer(20, 400ms);
  for (int i = 0; i < 1000; ++i) {
    queue.Run(1, 1, 400ms);
    queue.Offer(1, 5ms);
    ASSERT_TRUE(queue.admission.AdmitBatch(queue.now)) << i;
  }
  EXPECT_GT(queue.refused, 900);
}

TEST(Admission, AFullLinkIsNoShortageOfProcessors) {
  Queue queue;
  queue.Run(3000, 3, 400ms);
  EXPECT_FALSE(queue.admission.ShortOfProcessors(queue.now));
  for (int i = 0; i < 20; ++i) queue.admission.Started({queue.now - 5ms}, queue.now);
  EXPECT_TRUE(queue.admission.ShortOfProcessors(queue.now));
  EXPECT_FALSE(queue.admission.ShortOfProcessors(queue.now + 1s));
}

TEST(Admission, ALongQueueIsFineForPatientReadsAndForSmallOnes) {
  Queue queue;
  queue.Offer(1000, 5s);
  queue.Run(3000, 1, 5s);
  EXPECT_TRUE(queue.admission.Admit(kKiB, 200ms, queue.now));
  EXPECT_FALSE(queue.admission.Admit(kMiB, 200ms, queue.now));
  queue.Run(1000, 1, 5s);
  EXPECT_EQ(queue.refused, 0);
}

TEST(Admission, AQueueIsCutShortSoonerWhenReadsThatWereAdmittedGoUnserved) {
  for (const bool served : {true, false}) {
    Queue queue;
    queue.Offer(120, 400ms);
    queue.Run(500, 1, 400ms);
    for (int i = 0; i < 20; ++i, queue.waiting.pop_front())
      queue.admission.Finished(queue.waiting.front(), served, queue.now += 1ms);
    EXPECT_EQ(queue.refused, 0);
    EXPECT_EQ(queue.admission.Admit(kMiB, 400ms, queue.now).has_value(), served);
  }
}

// Its reads have only a millisecond left when it makes them, and threads take five to wake.
TEST(Admission, ACallerThatHasFallenBehindIsRefusedAtOnceAndItsPutsGiveWay) {
  Admission admission;
  Time now;
  const auto read = [&](Duration lag) {
    const auto ticket = admission.Admit(kKiB, 1ms, now);
    now += 1ms;
    if (!ticket) return 0;
    admission.Started(*ticket, ticket->issued + lag);
    admission.Finished(*ticket, /*served=*/lag < 1ms, now);
    return 1;
  };
  int reads = 0, puts = 0;
  for (int i = 0; i < 200; ++i) read(5ms);
  for (int i = 0; i < 1600; ++i) reads += read(5ms), puts += admission.AdmitBatch(now) ? 1 : 0;
  EXPECT_LT(reads, 160);
  EXPECT_NEAR(puts, 100, 5);

  for (int i = 0; i < 100; ++i) read(100us);
  for (int i = 0; i < 100; ++i) ASSERT_EQ(read(100us), 1);
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(admission.AdmitBatch(now));
}

TEST(Admission, AnOverloadOfImpatientReadsMakesPutsGiveWayToo) {
  Queue queue;
  queue.Run(3000, 4, 40ms);
  int puts = 0;
  for (int i = 0; i < 1000; ++i) queue.Run(1, 4, 40ms), puts += queue.admission.AdmitBatch(queue.now) ? 1 : 0;
  EXPECT_NEAR(puts, 150, 30);
}

TEST(Admission, LargeReadsGoOneAtATimeOnceSomeTimeOut) {
  for (const bool all_served : {true, false}) {
    Admission admission;
    Time now;
    for (int i = 0; i < 30; ++i) {
      const auto alone = admission.Admit(50 * kMiB, 250ms, now);
      ASSERT_TRUE(alone);
      admission.Finished(*alone, /*served=*/all_served || i % 5 != 4, now += 100ms);
    }
    EXPECT_TRUE(admission.Admit(50 * kMiB, 250ms, now));
    EXPECT_EQ(admission.Admit(50 * kMiB, 250ms, now).has_value(), all_served);
  }
}

TEST(Admission, LookupsThatAllTimeOutGetNoPlacedReadRefused) {
  Queue queue;
  std::deque<Admission::Ticket> lookups;
  int refused_lookups = 0;
  queue.Offer(5, 250ms);
  for (int ms = 0; ms < 3000; ++ms) {
    for (int i = 0; i < 2; ++i) {
      const auto ticket = queue.admission.Admit(kMiB, 250ms, queue.now, /*placed=*/false);
      ticket ? lookups.push_back(*ticket) : void(++refused_lookups);
    }
    queue.Run(1, 1, 250ms);
    for (; !lookups.empty() && queue.now >= lookups.front().issued + 250ms; lookups.pop_front())
      queue.admission.Finished(lookups.front(), /*served=*/false, queue.now);
  }
  EXPECT_GT(refused_lookups, 3000);
  EXPECT_EQ(queue.refused, 0);
}

TEST(Admission, ReadsThatAStallReleasesTogetherGetNoOtherRefused) {
  Queue queue;
  queue.Run(500, 1, 200ms);
  queue.Offer(100, 200ms);
  queue.now += 90ms;
  for (; !queue.waiting.empty(); queue.waiting.pop_front()) {
    queue.admission.Finished(queue.waiting.front(), /*served=*/true, queue.now += 20us);
    const auto other = queue.admission.Admit(kMiB, 200ms, queue.now);
    ASSERT_TRUE(other) << queue.waiting.size();
    queue.admission.Withdraw(*other, queue.now);
  }
}

TEST(Admission, AFewStalledReadsRefuseNoOthers) {
  Queue queue;
  queue.Offer(31, 10s);
  EXPECT_TRUE(queue.admission.Admit(kMiB, 10ms, queue.now + 5s));
}

// Each read takes as long as there are reads in the whole pool, as when all hosts are short of processors.
TEST(Admission, AClientWithFewReadsInFlightStillShedsItsShareOfAnOverload) {
  Admission admission;
  Time now;
  std::deque<Admission::Ticket> waiting;
  Duration longest_wait{};
  for (int ms = 0; ms < 10'000; ++ms, now += 1ms) {
    if (auto ticket = ms % 12 == 0 ? admission.Admit(40 * kKiB, 250ms, now) : std::nullopt)
      waiting.push_back(*ticket);
    if (ms % 18 != 0 || waiting.empty()) continue;
    if (ms > 2000) longest_wait = std::max(longest_wait, now - waiting.front().issued);
    admission.Finished(waiting.front(), /*served=*/true, now);
    waiting.pop_front();
  }
  EXPECT_LT(longest_wait, 60ms);
}

// By their waits alone, these reads could be those of a distant pool.
TEST(Admission, OneReadAtATimeJoinsTheQueuesOfOverloadedMetaServers) {
  Admission admission;
  Time now;
  std::deque<Admission::Ticket> waiting;
  size_t most_waiting = 0;
  int served = 0, refused_afterwards = 0;
  for (int ms = 0; ms < 10'000; ++ms, now += 1ms) {
    const bool overloaded = ms < 7000;
    while (!waiting.empty() && now - waiting.front().issued >= (overloaded ? 200ms : 30ms)) {
      admission.Finished(waiting.front(), /*served=*/true, now);
      waiting.pop_front();
      served += overloaded ? 1 : 0;
    }
    if (ms % 20 != 0) continue;
    const auto ticket = admission.Admit(40 * kKiB, 250ms, now, /*placed=*/false, overloaded);
    if (ticket) waiting.push_back(*ticket);
    if (!ticket && ms > 8000) ++refused_afterwards;
    if (overloaded && ms > 4000) most_waiting = std::max(most_waiting, waiting.size());
  }
  EXPECT_EQ(most_waiting, 1u);
  EXPECT_GE(served, 30);
  EXPECT_EQ(refused_afterwards, 0);
}

// Reads of a distant pool take a good part of their timeout, however few or many there are.
TEST(Admission, ADistantPoolIsUsedFullyAgainAfterAStall) {
  Admission admission;
  Time now;
  std::deque<Admission::Ticket> waiting;
  int refused = 0;
  for (int ms = 0; ms < 8000; ++ms, now += 1ms) {
    if (ms == 3000) {
      EXPECT_GT(refused, 100);
    }
    if (ms == 5000) refused = 0;
    const auto ticket = admission.Admit(kMiB, 100ms, now);
    ticket ? waiting.push_back(*ticket) : void(++refused);
    const bool stalled = ms >= 1000 && ms < 2000;
    while (!waiting.empty() && now - waiting.front().issued >= (stalled ? 100ms : 20ms)) {
      admission.Finished(waiting.front(), /*served=*/!stalled, now);
      waiting.pop_front();
    }
  }
  EXPECT_EQ(refused, 0);
}

}  // namespace
}  // namespace rangewell::client
