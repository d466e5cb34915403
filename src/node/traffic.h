// What a node's threads count together.
#pragma once

#include <atomic>
#include <cstdint>

namespace rangewell::node {

struct Traffic {
  std::atomic<uint64_t> reads = 0;
  std::atomic<uint64_t> refusals = 0;
  std::atomic<uint64_t> turned_away = 0;  // Connections.
  std::atomic<uint64_t> bytes_read = 0;
  std::atomic<uint64_t> bytes_written = 0;
  std::atomic<uint64_t> repairs = 0;
};

}  // namespace rangewell::node
