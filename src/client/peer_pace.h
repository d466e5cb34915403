// How fast a node has lately delivered reads, compared with all nodes together.
//
// One read says little, because it may have waited behind others on the reader's own link. That happens to
// reads from every node alike, so only a node that is several times slower than the rest is taken to be slow.
#pragma once

#include <cmath>
#include <utility>

#include "base/time.h"

namespace rangewell::client {

class PeerPace {
 public:
  // `took` is how long a request lasted, and `expected` how long the bytes that came would take on an idle
  // path.
  void Add(Duration took, Duration expected, Time now) {
    FadeTo(now);
    took_ += Seconds(took);
    expected_ += Seconds(expected);
    requests_ += 1;
  }

  // How many times slower this node is than `all`, or 1 if the difference may be chance. As its own samples
  // fade, the node is taken to be like the rest again, and so gets another try.
  double Slowdown(const PeerPace& all, Time now) {
    FadeTo(now);
    if (all.expected_ <= 0 || all.took_ <= 0) return 1;
    const double own = (took_ + all.took_ / all.requests_) / (expected_ + all.expected_ / all.requests_);
    const double slowdown = own / (all.took_ / all.expected_);
    return slowdown >= kLeastSlowdown ? slowdown : 1;
  }

 private:
  static constexpr double kLeastSlowdown = 3;
  static constexpr Duration kFadesOver = 3s;

  void FadeTo(Time now) {
    if (now <= as_of_) return;
    const double kept = std::exp(-Seconds(now - std::exchange(as_of_, now)) / Seconds(kFadesOver));
    took_ *= kept;
    expected_ *= kept;
    requests_ *= kept;
  }

  // Sums that fade with time.
  double took_ = 0;
  double expected_ = 0;
  double requests_ = 0;
  Time as_of_ = kLongAgo;
};

}  // namespace rangewell::client
