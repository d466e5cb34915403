// One seed: a random pool, random calls and random faults, and then the checks that it recovers.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace rangewell::sim {

inline constexpr int kMinCalls = 200;
inline constexpr int kMinFaults = 3;

struct RunResult {
  std::string violation;  // Empty if every promise held.
  uint64_t trace = 0;
  std::map<std::string, uint64_t> counts;  // What the run reached.
};

// With `narrate`, the story is printed as it happens.
RunResult RunSeed(uint64_t seed, bool narrate = false);

}  // namespace rangewell::sim
