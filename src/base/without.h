// For a trial only: switches off the scheduler's rules that RANGEWELL_WITHOUT lists, as in ",3,17,".
#pragma once

#include <bitset>
#include <cstdlib>
#include <string>

namespace rangewell {

inline bool Without(int rule) {
  static const std::bitset<128> off = [] {
    std::bitset<128> bits;
    const char* list = std::getenv("RANGEWELL_WITHOUT");
    for (int i = 0; i < 128 && list != nullptr; ++i)
      bits[i] = std::string(list).find("," + std::to_string(i) + ",") != std::string::npos;
    return bits;
  }();
  return off[rule];
}

}  // namespace rangewell
