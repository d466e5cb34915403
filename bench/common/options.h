// What the command line can say. Each scenario takes the common options and those that it names in main.cc.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace rangewell::bench {

struct Options {
  bool json = false;
  double scale = 1;
  std::optional<double> seconds;  // How long to measure, if not as long as the scenario prescribes.
  uint64_t seed = 1;              // Chooses sizes, keys and times. Contents are new in every run regardless.
  std::vector<std::string> against;
  bool tokens = false;
  bool tls = false;

  // `full` times the scale, and at least `least`.
  uint64_t Scaled(uint64_t full, uint64_t least = 1) const {
    return std::max<uint64_t>(least, std::llround(full * scale));
  }
};

}  // namespace rangewell::bench
