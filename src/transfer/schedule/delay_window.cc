#include "transfer/schedule/delay_window.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"
#include "base/knob.h"

namespace rangewell::transfer {
namespace {

// A few packets. A smaller chunk would cost more processor time than it spared the link.
#define kMinWindow (KNOB(MIN_WINDOW, 4) * kKiB)
constexpr double kChunksPerWindow = 4;
constexpr double kMaxGrowthPerTrip = 2;
constexpr Duration kTargetQueue = 300us;

// A longer path is a noisier one, and its noise must not pass for a queue.
Duration AllowedTrip(Duration round_trip) { return 2 * round_trip + kTargetQueue; }

}  // namespace

DelayWindow::DelayWindow() : size_(kMinWindow) {}

uint64_t DelayWindow::ChunkSize() const {
  return static_cast<uint64_t>(std::max(kMinWindow, size_ / kChunksPerWindow));
}

void DelayWindow::Restart(double rate, Duration round_trip) {
  size_ = std::max(kMinWindow, rate * Seconds(AllowedTrip(round_trip)));
  last_trip_ = 0s;
}

void DelayWindow::Update(uint64_t bytes, Duration trip, Duration round_trip, bool using_it,
                         double link_rate) {
  const double share_of_window = std::min(1.0, static_cast<double>(bytes) / size_);
  // One slow trip alone is more likely a lost packet than a queue.
  if (const Duration previous = std::exchange(last_trip_, trip); previous > 0s)
    trip = std::min(trip, previous);
  const double ratio = Seconds(AllowedTrip(round_trip)) / Seconds(trip + 1ns);
  if (ratio >= 1 && !using_it) return;
  const double factor = ratio < 1 ? ratio : std::min(ratio * ratio, kMaxGrowthPerTrip);
  // The floor. Noise cannot be told from a queue, and giving way to it for ever would help nobody.
  const double least = std::max(kMinWindow, link_rate * Seconds(round_trip + kTargetQueue) / 2);
  size_ = std::max(least, size_ * (1 + share_of_window * (factor - 1)));
}

}  // namespace rangewell::transfer
