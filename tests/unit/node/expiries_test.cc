#include "node/control/expiries.h"

#include <gtest/gtest.h>

namespace rangewell::node {
namespace {

constexpr uint64_t kDateMs = 1'800'000'000'000;

// The node's clock is 5% fast. Both of these take the true time since the test began.
Time NodeTime(Duration elapsed) { return Time(1h + elapsed + elapsed / 20); }
uint64_t OwnerDate(Duration elapsed) { return kDateMs + elapsed / 1ms; }

void Hear(Expiries& expiries, Duration asked, Duration answered) {
  expiries.SetClock(0, {OwnerDate(answered), NodeTime(asked), NodeTime(answered + 1ms)});
}

TEST(Expiries, WhatAClockGainedInALongSilenceMakesNothingExpireEarly) {
  Expiries expiries;
  Hear(expiries, 0s, 1ms);
  Hear(expiries, 1s, 14s);
  const Time expires = expiries.TimeOf("k", OwnerDate(14100ms));
  EXPECT_GE(expires, NodeTime(14100ms));
  EXPECT_LE(expires, NodeTime(14500ms));
}

TEST(Expiries, NorDoesALinkThatHoldsUpEveryQuestion) {
  Expiries expiries;
  for (Duration asked = 0s; asked <= 60s; asked += 1s) Hear(expiries, asked, asked + 2s);
  EXPECT_GE(expiries.TimeOf("k", OwnerDate(62100ms)), NodeTime(62100ms));
}

TEST(Expiries, AnAnswerThatWasHeldUpDelaysThemOnlyByWhatTheClockMayHaveGained) {
  Expiries expiries;
  Hear(expiries, 0s, 1ms);
  expiries.SetClock(0, {OwnerDate(1s), NodeTime(1s), NodeTime(9s)});
  EXPECT_LE(expiries.TimeOf("k", OwnerDate(9100ms)), NodeTime(10100ms));
}

TEST(Expiries, BehindALinkThatHoldsUpEveryAnswerACopyIsKeptButNotServedLate) {
  Expiries expiries;
  Hear(expiries, 0s, 1ms);
  for (Duration asked = 1s; asked <= 60s; asked += 1s)
    expiries.SetClock(0, {OwnerDate(asked), NodeTime(asked), NodeTime(asked + 2500ms)});
  EXPECT_GE(expiries.EndOfService("k", OwnerDate(61s)), NodeTime(61s));
  EXPECT_LT(expiries.EndOfService("k", OwnerDate(61s)), NodeTime(62800ms));
}

}  // namespace
}  // namespace rangewell::node
