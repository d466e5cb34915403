// What the fuzz targets share. Each *_fuzz.cc is one target, and defines Fuzz.
#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/check.h"

namespace rangewell::fuzz {

// Deals the fuzzer's bytes out as values. Once they run out, every value is the lowest.
class Input {
 public:
  explicit Input(std::string_view bytes) : bytes_(bytes) {}

  bool empty() const { return bytes_.empty(); }

  std::string_view Take(size_t count) {
    const std::string_view taken = bytes_.substr(0, count);
    bytes_.remove_prefix(taken.size());
    return taken;
  }
  std::string_view Rest() { return Take(bytes_.size()); }

  uint64_t UpTo(uint64_t most) {
    uint64_t value = 0;
    Take((std::bit_width(most) + 7) / 8).copy(reinterpret_cast<char*>(&value), sizeof value);
    return most == UINT64_MAX ? value : value % (most + 1);
  }

 private:
  std::string_view bytes_;
};

void Fuzz(Input input);

}  // namespace rangewell::fuzz
