#include "client/admission.h"

#include <gtest/gtest.h>

#include <deque>

namespace rangewell::client {
namespace {

// A client whose reads are served in order, one a millisecond.
struct Queue {
  void Offer(int reads, Duration timeout) {
    for (int i = 0; i < reads; ++i) {
      auto ticket = admission.Admit(timeout, now);
      ticket ? waiting.push_back(*ticket) : void(++refused);
    }
  }

  void Run(int milliseconds, int offered_each, Duration timeout) {
    for (int i = 0; i < milliseconds; ++i) {
      Offer(offered_each, timeout);
      now += 1ms;
      if (waiting.empty()) continue;
      longest_wait = std::max(longest_wait, now - waiting.front().issued);
      admission.Leave(waiting.front(), now);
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

TEST(Admission, NothingIsRefusedOnceTheOverloadEnds) {
  Queue queue;
  queue.Run(3000, 3, 400ms);
  queue.Run(500, 0, 400ms);
  queue.refused = 0;
  queue.Offer(150, 400ms);
  queue.Run(3000, 1, 400ms);
  EXPECT_EQ(queue.refused, 0);
}

TEST(Admission, ALongQueueIsFineForPatientReadsAndForThoseThatPassThem) {
  Queue queue;
  queue.Offer(1000, 5s);
  queue.Run(3000, 1, 5s);
  EXPECT_TRUE(queue.admission.Admit(200ms, queue.now));
  queue.Run(1000, 1, 5s);
  EXPECT_EQ(queue.refused, 0);
}

TEST(Admission, AnOverloadRefusesNoCallThatIsFarMorePatient) {
  Queue queue;
  queue.Run(3000, 3, 400ms);
  queue.Offer(1000, 400ms);
  EXPECT_FALSE(queue.admission.Admit(400ms, queue.now));
  EXPECT_TRUE(queue.admission.Admit(5s, queue.now));
}

TEST(Admission, PromptReadsFromThisHostDoNotHideAnOverloadedLink) {
  Queue queue;
  for (int ms = 0; ms < 6000; ++ms) {
    if (ms == 3000) queue.longest_wait = {};
    if (const auto local = ms % 2 == 0 ? queue.admission.Admit(400ms, queue.now) : std::nullopt)
      queue.admission.Leave(*local, queue.now);
    queue.Run(1, 3, 400ms);
  }
  EXPECT_EQ(queue.served, 6000);
  EXPECT_LT(queue.longest_wait, 100ms);
}

TEST(Admission, ReadsThatTakeMuchOfTheirTimeoutWithoutAQueueAreNotRefused) {
  Admission admission;
  std::deque<Admission::Ticket> waiting;
  for (Time now; now < Time(3s); now += 1ms) {
    const auto ticket = admission.Admit(100ms, now);
    ASSERT_TRUE(ticket);
    for (waiting.push_back(*ticket); now - waiting.front().issued >= 60ms; waiting.pop_front())
      admission.Leave(waiting.front(), now);
  }
}

TEST(Admission, AFewStalledReadsRefuseNoOthers) {
  Queue queue;
  queue.Offer(31, 10s);
  EXPECT_TRUE(queue.admission.Admit(10ms, queue.now + 5s));
}

// Each read takes as long as there are reads in the whole pool, as when all hosts are short of processors.
TEST(Admission, AClientWithFewReadsInFlightStillShedsItsShareOfAnOverload) {
  Admission admission;
  Time now;
  std::deque<Admission::Ticket> waiting;
  Duration longest_wait{};
  for (int ms = 0; ms < 10'000; ++ms, now += 1ms) {
    if (auto ticket = ms % 12 == 0 ? admission.Admit(250ms, now) : std::nullopt) waiting.push_back(*ticket);
    if (ms % 18 != 0 || waiting.empty()) continue;
    if (ms > 2000) longest_wait = std::max(longest_wait, now - waiting.front().issued);
    admission.Leave(waiting.front(), now);
    waiting.pop_front();
  }
  EXPECT_LT(longest_wait, 60ms);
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
    const auto ticket = admission.Admit(100ms, now);
    ticket ? waiting.push_back(*ticket) : void(++refused);
    const bool stalled = ms >= 1000 && ms < 2000;
    while (!waiting.empty() && now - waiting.front().issued >= (stalled ? 100ms : 20ms)) {
      admission.Leave(waiting.front(), now);
      waiting.pop_front();
    }
  }
  EXPECT_EQ(refused, 0);
}

}  // namespace
}  // namespace rangewell::client
