// The least a server could do: one request per read, answered by gathered sends straight from its memory.
// It has no keys, no checksums, no eviction and no limits, and trusts its client.
#pragma once

#include <cstdint>
#include <string>

namespace rangewell::bench {

// `count` runs of the server's memory. A read is answered with their bytes and nothing else. A write is
// followed by their bytes, and answered with one byte.
struct FloorRequest {
  enum Verb : uint64_t { kRead, kReadWithoutCopy, kWrite } verb;
  uint64_t offset;
  uint64_t length;
  uint64_t stride;
  uint64_t count;
};

[[noreturn]] void ServeFloor(const std::string& host, uint16_t port, uint64_t memory_bytes, int threads);

}  // namespace rangewell::bench
