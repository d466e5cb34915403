// Buffers lent to the library for one call, arranged so that any stray use of them shows.
#pragma once

#include <string>
#include <vector>

#include "rangewell/types.h"
#include "world/dice.h"

namespace rangewell::sim {

class CallerMemory {
 public:
  // `bytes`, cut at random into buffers with guarded gaps between them.
  CallerMemory(size_t bytes, Dice& dice);

  const std::vector<Buffer>& buffers() const { return buffers_; }
  void Fill(std::string_view bytes);
  std::string Contents(size_t limit = SIZE_MAX) const;
  bool Contains(const void* address) const;

  // The call has returned, so the caller uses the buffers for something else.
  void TakeBack();
  // After TakeBack: nobody has written to the gaps, ever, or to the buffers since.
  bool Untouched() const;

 private:
  std::vector<std::byte> storage_;
  std::vector<Buffer> buffers_;
};

}  // namespace rangewell::sim
