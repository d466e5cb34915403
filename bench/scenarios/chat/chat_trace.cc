#include "scenarios/chat/chat_trace.h"

#include <algorithm>
#include <list>
#include <random>
#include <span>
#include <unordered_map>
#include <unordered_set>

#include "workload/lines.h"

namespace rangewell::bench {
namespace {

constexpr double kMaxShift = 0.02;  // Of the trace's length.
constexpr int kCopyShift = 48;      // The number of a copy goes above a block's id in the file.

ChatTrace ReadOneCopy(const std::filesystem::path& file, uint64_t max_blocks) {
  ChatTrace trace;
  std::unordered_set<uint64_t> seen;
  const auto add = [&](const nlohmann::json& line) {
    if (seen.size() >= max_blocks) return;
    const ChatRequest& request = trace.requests.emplace_back(line.at("timestamp"), line.at("hash_ids"));
    seen.insert(request.blocks.begin(), request.blocks.end());
    trace.total_blocks += request.blocks.size();
  };
  ForEachLine(file, add, add);
  if (seen.empty()) throw std::invalid_argument(file.string() + " has no blocks");
  trace.distinct_blocks = seen.size();
  const auto [first, last] = std::ranges::minmax(trace.requests, {}, &ChatRequest::at);
  for (ChatRequest& request : trace.requests)
    request.at = (request.at - first.at) / std::max(last.at - first.at, 1.0);
  return trace;
}

}  // namespace

ChatTrace ReadChatTrace(const std::filesystem::path& file, uint64_t distinct_blocks, uint64_t seed) {
  const ChatTrace one = ReadOneCopy(file, distinct_blocks);
  const uint64_t copies = std::max<int64_t>(1, std::llround(1.0 * distinct_blocks / one.distinct_blocks));
  ChatTrace all{.distinct_blocks = copies * one.distinct_blocks, .total_blocks = copies * one.total_blocks};
  std::mt19937_64 random(seed);
  for (uint64_t copy = 0; copy < copies; ++copy) {
    const double shift = std::uniform_real_distribution(0.0, kMaxShift)(random);
    for (ChatRequest request : one.requests) {
      request.at = (request.at + shift) / (1 + kMaxShift);
      for (uint64_t& block : request.blocks) block ^= copy << kCopyShift;
      all.requests.push_back(std::move(request));
    }
  }
  std::ranges::stable_sort(all.requests, {}, &ChatRequest::at);
  return all;
}

double IdealLruHitRate(const ChatTrace& trace, uint64_t capacity) {
  using Blocks = std::span<const uint64_t>;
  std::list<Blocks> oldest_first;
  std::unordered_map<uint64_t, std::list<Blocks>::iterator> by_first_block;
  uint64_t used = 0, hits = 0;
  for (const ChatRequest& request : trace.requests) {
    bool hitting = true;
    for (Blocks rest = request.blocks; !rest.empty();) {
      auto [found, is_new] = by_first_block.try_emplace(rest.front());
      if (is_new) {
        hitting = false;
        found->second =
            oldest_first.insert(oldest_first.end(), rest.first(std::min(rest.size(), kMaxBlocksPerObject)));
        used += found->second->size();
      }
      const size_t shared = std::ranges::mismatch(rest, *found->second).in1 - rest.begin();
      oldest_first.splice(oldest_first.end(), oldest_first, found->second);
      hits += hitting ? shared : 0;
      rest = rest.subspan(shared);
    }
    for (; used > capacity; oldest_first.pop_front()) {
      used -= oldest_first.front().size();
      by_first_block.erase(oldest_first.front().front());
    }
  }
  return 1.0 * hits / trace.total_blocks;
}

}  // namespace rangewell::bench
