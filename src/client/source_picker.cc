#include "client/source_picker.h"

namespace rangewell::client {
namespace {

constexpr Duration kLeastPatience = 30ms;
constexpr Duration kAvoidFirstFor = 250ms;
constexpr int kMostDoublings = 5;

}  // namespace

size_t SourcePicker::Pick(io::Loop& loop, std::span<const std::string* const> nodes, uint64_t bytes) {
  Time now = loop.Now();
  size_t first = loop.Random() % nodes.size();
  std::lock_guard lock(mutex_);
  auto cost = [&](size_t index) {
    const Node& node = nodes_[*nodes[index]];
    return std::pair(now < node.avoid_until, node.bytes_in_flight);
  };
  size_t best = first;
  for (size_t i = 1; i < nodes.size(); ++i) {
    size_t index = (first + i) % nodes.size();
    if (cost(index) < cost(best)) best = index;
  }
  nodes_[*nodes[best]].bytes_in_flight += bytes;
  return best;
}

void SourcePicker::Finished(const std::string& address, uint64_t bytes, const transfer::FetchResult& result,
                            Time now) {
  using Outcome = transfer::FetchResult;
  std::lock_guard lock(mutex_);
  Node& node = nodes_[address];
  node.bytes_in_flight -= bytes;
  if (result.outcome == Outcome::kDone) {
    node.failures = 0;
    usual_silence_ += (result.longest_silence - usual_silence_) / 8;
  } else if (result.outcome == Outcome::kSilent || result.outcome == Outcome::kBroken) {
    node.avoid_until = now + kAvoidFirstFor * (1 << std::min(node.failures++, kMostDoublings));
  }
}

Duration SourcePicker::Patience() {
  std::lock_guard lock(mutex_);
  return std::max(kLeastPatience, 4 * usual_silence_);
}

}  // namespace rangewell::client
