// The requests of the `chat` scenario, and the hit rate that an ideal cache gets on them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace rangewell::bench {

// An object holds at most this many blocks, so a long prefix lies in many objects.
inline constexpr size_t kMaxBlocksPerObject = 20;

struct ChatRequest {
  double at = 0;                 // As a share of the whole trace's length.
  std::vector<uint64_t> blocks;  // An id names its block and all that came before it.
};

struct ChatTrace {
  std::vector<ChatRequest> requests;  // In order of time.
  uint64_t distinct_blocks = 0;
  uint64_t total_blocks = 0;
};

// Interleaves copies of a trace until they have about `distinct_blocks` between them. The copies share no
// blocks, and each is shifted a little in time. If one copy has too many, only its beginning is used.
ChatTrace ReadChatTrace(const std::filesystem::path& file, uint64_t distinct_blocks, uint64_t seed);

// The share of all blocks that are hits in one LRU list of objects, with room for `capacity` blocks, no
// overhead and no delay. It finds prefixes as rangewell.kv does.
double IdealLruHitRate(const ChatTrace& trace, uint64_t capacity);

}  // namespace rangewell::bench
