#include "transfer/send_window.h"

#include <algorithm>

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

constexpr Duration kProbeFor = 5ms;
constexpr uint64_t kProbeGain = 2;
constexpr uint64_t kLeastProbeWindow = 64 * kKiB;
constexpr Duration kLongestTiming = 50ms;

}  // namespace

SendWindow::SendWindow(LinkGauge& gauge, Time now, uint64_t weight) : gauge_(gauge), weight_(weight) {
  ++gauge_.windows;
  Resize(now);
}

void SendWindow::Resize(Time now) {
  if (gauge_.BeginProbe(now)) probing_until_ = now + kProbeFor;
  size_ =
      std::max(weight_ * kLeastWindow,
               gauge_.BytesIn(std::max(held_, kQueued / std::clamp<int>(gauge_.windows, 1, kMostSharing))));
  if (now < probing_until_) size_ = std::max(kLeastProbeWindow, kProbeGain * size_);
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
    gauge_.SawRoundTrip(now - unreceived_.front().sent);
  }
  if (timing_since_.sent != kNever && received_ > timing_since_.begin) {
    gauge_.Saw(received_ - timing_since_.begin, now - timing_since_.sent);
    if (now - timing_since_.sent >= kLongestTiming) timing_since_.sent = kNever;
  }
  Resize(now);
}

}  // namespace rangewell::transfer
