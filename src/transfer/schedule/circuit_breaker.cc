#include "transfer/schedule/circuit_breaker.h"

#include <algorithm>
#include <cmath>

namespace rangewell::transfer {
namespace {

constexpr Duration kFirstBackoff = 200ms;
constexpr double kBackoffFactor = 3;
constexpr Duration kLongestBackoff = 3s;
constexpr double kMaxEpisodes = 5;
// A peer that loses packets passes most trials, so one success must not wipe its record.
constexpr double kDeliveriesPerEpisode = 8;

}  // namespace

Duration CircuitBreaker::Backoff() const {
  const double factor = std::pow(kBackoffFactor, std::max(0.0, episodes_ - 1));
  return std::min(kLongestBackoff, FromSeconds(Seconds(kFirstBackoff) * factor));
}

void CircuitBreaker::OnRequest(Time now) {
  if (suspect_ && !Open(now)) trial_due_ = now + Backoff();
}

void CircuitBreaker::OnLate(Time sent, Time now) {
  // All the requests that were under way when the trouble was noticed belong to the same episode.
  if (sent >= episode_began_) {
    episodes_ = std::min(kMaxEpisodes, episodes_ + 1);
    episode_began_ = now;
  }
  if (!suspect_) OnHeard(now);
  suspect_ = true;
  trial_due_ = now + Backoff();
}

void CircuitBreaker::OnDelivered(Time sent) {
  if (sent < episode_began_) return;
  suspect_ = false;
  episodes_ = std::max(0.0, episodes_ - 1 / kDeliveriesPerEpisode);
}

}  // namespace rangewell::transfer
