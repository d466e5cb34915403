// Closed-loop puts. Each writer stores the same buffer under new keys, so that making contents takes none of
// the time.
#pragma once

#include <atomic>
#include <vector>

#include "closed/driver.h"

namespace rangewell::bench {

class Writers {
 public:
  using Buffers = std::vector<std::vector<std::byte>>;
  static Buffers NewContents(size_t writers, const Shape& shape);

  // Objects are numbered from `first_object`.
  Writers(System& system, const Deployment& deployment, const Buffers& contents, uint32_t first_object = 0)
      : system_(system),
        shape_(deployment.shape),
        copies_(deployment.copies),
        contents_(contents),
        next_(first_object) {}

  // Goes on until `seconds` have passed and the system has taken `objects` in all.
  Run Measure(double seconds, uint32_t objects = 0);

  // Stores one more object from each writer in turn, and reads its prefixes back. Returns how many differ.
  int CountWrong();

  static Report Fields(const Run& run);

 private:
  System& system_;
  const Shape shape_;
  const int copies_;
  const Buffers& contents_;
  std::atomic<uint32_t> next_;
};

}  // namespace rangewell::bench
