#include "transfer/schedule/rate_estimator.h"

#include <algorithm>
#include <cmath>

namespace rangewell::transfer {
namespace {

// A small chunk can arrive in a single burst, and so in no time at all. Charging it this much means that it
// can justify only chunks a few times its own size.
constexpr Duration kShortestArrival = 250us;
constexpr Duration kMemory = 32ms;  // Of time in which the path is busy.
// A chunk that sat out a retransmission timeout says little about the rate, so its time is capped.
constexpr double kMaxSlowdown = 4;
// But several such chunks in a row show that the path has changed.
constexpr double kFarSlower = 32;
constexpr int kSlowInARowToForget = 4;

}  // namespace

RateEstimator::RateEstimator(double first_guess)
    : bytes_(first_guess * Seconds(kShortestArrival)), seconds_(Seconds(kShortestArrival)) {}

void RateEstimator::Add(uint64_t bytes, Time begin, Time end) {
  const double expected = static_cast<double>(bytes) / rate();
  // Such a sample is only a lower bound on the rate.
  if (end - begin < kShortestArrival && expected < Seconds(kShortestArrival)) return;
  slow_in_a_row_ = Seconds(end - begin) > kFarSlower * expected ? slow_in_a_row_ + 1 : 0;
  begin = std::max(std::min(begin, end - kShortestArrival), counted_until_);
  counted_until_ = std::max(counted_until_, end);
  const double taken =
      std::clamp(Seconds(end - begin), 0.0, std::max(kMaxSlowdown * expected, Seconds(kMemory) / 4));
  double kept = std::max(0.5, std::exp(-std::max(taken, expected) / Seconds(kMemory)));
  if (slow_in_a_row_ >= kSlowInARowToForget && taken > 0) kept /= 8;
  bytes_ = bytes_ * kept + static_cast<double>(bytes);
  seconds_ = seconds_ * kept + taken;
}

}  // namespace rangewell::transfer
