#include "transfer/send_window.h"

#include <algorithm>
#include <cmath>

#include "base/limits.h"

namespace rangewell::transfer {
namespace {

// What the windows of one process may keep queued between them. Each also has twice what the round trip
// needs, so that if the link is faster than the gauge says, the gauge finds out.
constexpr Duration kQueued = 250us;
constexpr int kMostSharing = 4;  // Some of the others may be stalled.
constexpr uint64_t kLeastWindow = 4 * kKiB;

// A window also covers the time for which its round trips wait for processors. Otherwise a busy host would
// look like a slow link, and get smaller windows, more receipts, and so less processor still.
constexpr Duration kMostHeld = 10ms;

constexpr int kSteepness = 4;

constexpr Duration kProbeFor = 5ms;
constexpr uint64_t kProbeGain = 2;
constexpr uint64_t kLeastProbeWindow = 64 * kKiB;
constexpr Duration kLongestTiming = 50ms;

}  // namespace

SendWindow::SendWindow(LinkGauge& gauge, Time now, uint64_t weight) : gauge_(gauge), weight_(weight) {
  ++gauge_.windows;
  Resize(now);
}

// The further away the peers are, the larger a window must be to fill an idle link, and the more it would
// take of a busy one. So that part of it goes when round trips take longer than its own queue, or its own
// peer's distance, explains. A weightier transfer keeps it.
double SendWindow::ShareKept(uint64_t whole, Duration slack) const {
  if (weight_ > 1 || trip_ <= 0s) return 1;
  const Duration explained = std::max(gauge_.TimeFor(whole), least_trip_ + slack);
  return std::pow(std::min(1.0, Seconds(explained) / Seconds(trip_)), kSteepness);
}

void SendWindow::Resize(Time now) {
  if (gauge_.BeginProbe(now)) probing_until_ = now + kProbeFor;
  const Duration slack = std::max(held_, kQueued / std::clamp<int>(gauge_.windows, 1, kMostSharing));
  const uint64_t whole = gauge_.BytesIn(slack);
  const uint64_t for_distance = std::min(whole, gauge_.BytesIn(0s));
  const auto given_up =
      static_cast<uint64_t>(static_cast<double>(for_distance) * (1 - ShareKept(whole, slack)));
  size_ = std::max(weight_ * kLeastWindow, whole - given_up);
  if (now < probing_until_) size_ = std::max(kLeastProbeWindow, kProbeGain * std::max(size_, whole));
}

size_t SendWindow::Room() const {
  uint64_t room = size_ - std::min(size_, sent_ - received_);
  return room >= size_ / 2 ? room : 0;  // Or it would end up sending in crumbs.
}

void SendWindow::Sent(size_t bytes, Time now) {
  if (bytes == 0) return;
  unreceived_.push_back({sent_, now});
  if (timing_since_.sent == kNever) timing_since_ = unreceived_.back();
  sent_ += bytes;
}

void SendWindow::Received(uint64_t total, Duration held, Time now) {
  held_ += (std::min(held, kMostHeld) - held_) / 2;
  received_ = std::clamp(total, received_, sent_);
  for (; !unreceived_.empty() && unreceived_.front().begin < received_; unreceived_.pop_front()) {
    const Duration trip = now - unreceived_.front().sent;
    gauge_.SawRoundTrip(trip);
    least_trip_ = std::min(least_trip_, trip);
    trip_ += (trip - held - trip_) / 2;
  }
  if (timing_since_.sent != kNever && received_ > timing_since_.begin) {
    gauge_.Saw(received_ - timing_since_.begin, now - timing_since_.sent);
    if (now - timing_since_.sent >= kLongestTiming) timing_since_.sent = kNever;
  }
  Resize(now);
}

}  // namespace rangewell::transfer
