// One read's wait, divided among its phases. Plain data, since processes share it.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/read_trace.h"

namespace rangewell::bench {

// Two phases come before the library's first mark, and then there is one for each ReadPhase.
inline constexpr size_t kGeneratorPhase = 0;  // The read is due, and the benchmark has not made it yet.
inline constexpr size_t kAdmissionPhase = 1;
constexpr size_t PlaceOf(ReadPhase phase) { return kAdmissionPhase + 1 + static_cast<size_t>(phase); }

inline constexpr auto kPhaseNames =
    std::to_array<std::string_view>({"generator", "admission", "thread", "lookup", "turn", "sending",
                                     "connecting", "node", "link", "unnoticed", "checking", "returning"});
static_assert(kPhaseNames.size() == PlaceOf(ReadPhase::kReturning) + 1);

// A read is in one phase at a time, so its phases add up to its wait. With several requests under way, the
// latest mark of any of them counts.
class ReadTimes {
 public:
  std::array<float, kPhaseNames.size()> seconds = {};
  uint16_t requests = 0;

  void Begin(double due) { since_ = due, phase_ = kGeneratorPhase; }

  // A mark that is dated before the last one takes effect from that one.
  void Enter(size_t phase, double at) {
    if (phase_ == kOver) return;
    at = std::max(at, since_);
    seconds[phase_] += static_cast<float>(at - since_);
    since_ = at, phase_ = static_cast<uint8_t>(phase);
    if (phase == PlaceOf(ReadPhase::kSending)) ++requests;
  }

  void End(double at) { Enter(kOver, at); }

  size_t Longest() const { return std::ranges::max_element(seconds) - seconds.begin(); }

 private:
  static constexpr uint8_t kOver = kPhaseNames.size();

  uint8_t phase_ = kOver;
  double since_ = 0;
};

}  // namespace rangewell::bench
