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

// What objects hold, and how Rangewell stores them. Other systems never code them.
enum class ContentsKind { kRandom, kBf16, kBf16Plain };

struct Options {
  bool json = false;  // Only chooses what is printed.
  double scale = 1;
  std::optional<double> seconds;  // How long to measure, if not as long as the scenario prescribes.
  uint64_t seed = 1;              // Chooses sizes, keys and times. Contents are new in every run regardless.
  std::vector<std::string> against;
  // These measure a pool with a secret, or with TLS. They are off because the recorded results are of open
  // pools. Turn them on if yours is not: tokens cost too little to measure, and TLS took three times the
  // processor time when it was added (journal/access.md).
  bool tokens = false;
  bool tls = false;
  ContentsKind contents = ContentsKind::kRandom;

  bool bf16() const { return contents != ContentsKind::kRandom; }
  bool coded() const { return contents == ContentsKind::kBf16; }

  // `full` times the scale, and at least `least`.
  uint64_t Scaled(uint64_t full, uint64_t least = 1) const {
    return std::max<uint64_t>(least, std::llround(full * scale));
  }
};

}  // namespace rangewell::bench
