#include "transfer/circuit_breaker.h"

#include <algorithm>
#include <cmath>

namespace rangewell::transfer {
namespace {

constexpr Duration kFirstBackoff = 200ms;
constexpr double kBackoffFactor = 3;
constexpr Duration kLongestBackoff = 3s;
constexpr double kMostEpisodes = 5;
// A peer that loses packets passes most trials, so one success must not wipe its record.
constexpr double kDeliveriesPerEpisode = 8;

}  // namespace

Duration CircuitBreaker::Backoff() const {
  const double factor = std::pow(kBackoffFactor, std::max(0.0, episodes_ - 1));
  return std::min(kLongestBackoff, FromSeconds(Seconds(kFirstBackoff) * factor));
}

bool CircuitBreaker::Distrusted(Time now) const {
  return state_ != State::kHealthy && now < trial_due_ + Backoff();
}

void CircuitBreaker::OnRequest(Time now) {
  if (state_ != State::kHealthy && !Open(now)) trial_due_ = now + Backoff();
}

void CircuitBreaker::OnLate(Time sent, Duration lateness, bool silent, Time now) {
  // All the requests that were under way when the trouble was noticed belong to the same episode.
  if (sent >= episode_began_) {
    episodes_ = std::min(kMostEpisodes, episodes_ + 1);
    episode_began_ = now;
  }
  lateness_ = state_ == State::kHealthy ? lateness : std::max(lateness, lateness_);
  state_ = silent ? State::kDown : State::kSuspect;
  trial_due_ = now + Backoff();
}

void CircuitBreaker::OnAnswer() {
  if (state_ == State::kDown) state_ = State::kSuspect;
}

void CircuitBreaker::OnDeliveredInTime(Time sent) {
  if (sent < episode_began_) return;
  state_ = State::kHealthy;
  episodes_ = std::max(0.0, episodes_ - 1 / kDeliveriesPerEpisode);
}

}  // namespace rangewell::transfer
