#include "transfer/delay_window.h"

#include <algorithm>
#include <utility>

namespace rangewell::transfer {
namespace {

constexpr double kMostGrowthPerTrip = 2;
// This is longer than the busy spells of a loaded link, which a transfer should sit out.
constexpr Duration kSuspectJitterAfter = 500ms;
constexpr Duration kLearnJitterOver = 50ms;
// The allowance is no more than the delay itself calls for, nor than its scatter does. Another transfer's
// standing queue hardly scatters, so two windows do not bid each other up.
constexpr double kJitterPerQueue = 1.5;
constexpr double kJitterPerChange = 5;
constexpr double kMostTripsPaused = 3;
constexpr Duration kShortestPause = 1ms;  // Timers are no finer.
constexpr Duration kLongestPause = 10ms;  // The link may be free again by then.
constexpr int kCalmTripsInARow = 3;
constexpr double kTargetPerDistance = 0.25;
constexpr double kLeastChunksPerWindow = 3;

}  // namespace

DelayWindow::DelayWindow(Duration target, uint64_t least)
    : target_(target), least_(static_cast<double>(least)), size_(least_) {}

// The target grows with the distance, or a long path would need a great many small chunks.
Duration DelayWindow::AllowedTrip(Duration round_trip) const {
  return round_trip + FromSeconds(kTargetPerDistance * Seconds(round_trip)) + target_ +
         std::max(jitter_, slack_);
}

// A chunk's own length is part of its trip, so it must fit within the target.
uint64_t DelayWindow::ChunkSize(Duration round_trip) const {
  const double target_share = 1 - Seconds(round_trip) / Seconds(AllowedTrip(round_trip));
  return static_cast<uint64_t>(size_ * std::min(target_share, 1 / kLeastChunksPerWindow));
}

Duration DelayWindow::PauseBefore(uint64_t chunk_bytes) const {
  const double trips = std::min(static_cast<double>(chunk_bytes) / size_ - 1, kMostTripsPaused);
  const Duration pause = std::min(FromSeconds(trips * Seconds(last_trip_)), kLongestPause);
  return pause < kShortestPause ? 0s : pause;
}

void DelayWindow::Restart(double rate, Duration round_trip) {
  size_ = std::max(least_, rate * Seconds(AllowedTrip(round_trip) - std::max(jitter_, slack_)));
  last_trip_ = 0s;
}

void DelayWindow::Update(uint64_t bytes, Duration trip, Duration round_trip, bool using_it) {
  const double share_of_window = std::min(1.0, static_cast<double>(bytes) / size_);
  // One slow trip alone is more likely a lost packet than a queue.
  const Duration previous = std::exchange(last_trip_, trip);
  if (previous > 0s) {
    LearnJitter(FromSeconds(share_of_window * Seconds(trip)), trip - round_trip, abs(trip - previous));
    trip = std::min(trip, previous);
  }
  const double ratio = Seconds(AllowedTrip(round_trip)) / Seconds(trip + 1ns);
  if (ratio >= 1 && !using_it) return;
  const double factor = ratio < 1 ? ratio : std::min(ratio * ratio, kMostGrowthPerTrip);
  size_ = std::max(weight_ * least_, size_ * (1 + share_of_window * (factor - 1)));
}

// Jitter looks like a queue, except that it never drains. So delay that lasts for long although the window is
// at its least is allowed for, and the allowance is withdrawn when several trips in a row do without it.
void DelayWindow::LearnJitter(Duration passed, Duration queue, Duration change) {
  calm_trips_ = queue < std::max(target_, jitter_ / 4) ? calm_trips_ + 1 : 0;
  if (calm_trips_ >= kCalmTripsInARow) {
    jitter_ /= 2;
    stuck_for_ = 0s;
  }
  if (size_ >= 2 * least_) return;
  stuck_for_ += passed;
  usual_queue_ += (std::max<Duration>(queue, 0s) - usual_queue_) / 8;
  usual_change_ += (change - usual_change_) / 8;
  if (stuck_for_ < kSuspectJitterAfter) return;
  const double weight = std::min(0.25, Seconds(passed) / Seconds(kLearnJitterOver));
  jitter_ += FromSeconds(
      weight * (std::min(kJitterPerQueue * Seconds(usual_queue_), kJitterPerChange * Seconds(usual_change_)) -
                Seconds(jitter_)));
}

}  // namespace rangewell::transfer
