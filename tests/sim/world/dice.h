// The simulator's only source of chance. The standard distributions differ between libraries, and a seed
// must mean the same run everywhere, so only the engine is taken from there.
#pragma once

#include <cmath>
#include <cstdint>
#include <random>
#include <utility>
#include <vector>

#include "base/time.h"

namespace rangewell::sim {

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}

  uint64_t Next() { return engine_(); }
  uint64_t Below(uint64_t limit) { return Next() % limit; }
  bool Percent(uint64_t chance) { return Below(100) < chance; }

  // Both ends are included.
  uint64_t Between(uint64_t low, uint64_t high) { return low + Below(high - low + 1); }
  Duration Between(Duration low, Duration high) { return Duration(Between(low.count(), high.count())); }

  // Every doubling between the ends is about as likely as every other. `low` is at least 1.
  uint64_t Magnitude(uint64_t low, uint64_t high) {
    const uint64_t ceiling = std::max(low, high >> Below(std::bit_width(high / low)));
    return Between(std::max(low, ceiling / 2), ceiling);
  }
  Duration Magnitude(Duration low, Duration high) { return Duration(Magnitude(low.count(), high.count())); }

  template <typename Container>
  auto& Pick(Container& choices) {
    return *std::next(std::begin(choices), Below(std::size(choices)));
  }

  template <typename T>
  void Shuffle(std::vector<T>& items) {
    for (size_t i = items.size(); i > 1; --i) std::swap(items[i - 1], items[Below(i)]);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace rangewell::sim
