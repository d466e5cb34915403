#include "transfer/link_gauge.h"

#include <algorithm>
#include <utility>

namespace rangewell::transfer {
namespace {

// A shaped link that has been idle lets about this much of its time through at once.
constexpr Duration kBurst = 2ms;
constexpr Duration kProbeInterval = 2s;

}  // namespace

Duration LinkGauge::TimeFor(uint64_t bytes) const {
  std::lock_guard lock(mutex_);
  return FromSeconds(static_cast<double>(bytes) / rate_);
}

uint64_t LinkGauge::BytesIn(Duration more) const {
  std::lock_guard lock(mutex_);
  return static_cast<uint64_t>(rate_ * Seconds(2 * round_trip_ + more));
}

void LinkGauge::Saw(uint64_t bytes, Duration time) {
  double rate = static_cast<double>(bytes) / Seconds(time + kBurst);
  std::lock_guard lock(mutex_);
  rate_ = std::max(rate_, rate);
  rate_since_probe_ = std::max(rate_since_probe_, rate);
}

void LinkGauge::SawRoundTrip(Duration time) {
  std::lock_guard lock(mutex_);
  if (round_trip_ == 0s || time < round_trip_) round_trip_ = time;
}

bool LinkGauge::ProbeDue(Time now) const {
  std::lock_guard lock(mutex_);
  return now - last_probe_ >= kProbeInterval;
}

bool LinkGauge::BeginProbe(Time now) {
  std::lock_guard lock(mutex_);
  if (now - last_probe_ < kProbeInterval) return false;
  // After an idle spell, even the latest rates are old.
  if (now - std::exchange(last_probe_, now) > 2 * kProbeInterval) rate_since_probe_ = kLeastRate;
  rate_ = std::exchange(rate_since_probe_, kLeastRate);
  return true;
}

}  // namespace rangewell::transfer
