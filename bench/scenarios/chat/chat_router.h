// Chooses a host for each request of `chat --routed`, by where its state lies and by load.
#pragma once

#include <algorithm>
#include <cmath>
#include <mutex>
#include <numeric>
#include <vector>

namespace rangewell::bench {

// A host's load is the number of blocks that it has lately had to compute. Safe to use from many threads.
class ChatRouter {
 public:
  // Load fades while each host computes `fade_blocks`.
  ChatRouter(size_t hosts, double fade_blocks) : loads_(hosts), fade_blocks_(fade_blocks) {}

  // `held` says how many of the prompt's blocks each host holds, and `missing` more must be computed.
  uint32_t Choose(const std::vector<size_t>& held, size_t missing) {
    const std::lock_guard lock(mutex_);
    const double limit = kOverloadedFrom * std::reduce(loads_.begin(), loads_.end()) / loads_.size();
    const auto rank = [&](uint32_t host) {
      return std::pair(loads_[host] <= limit ? held[host] : 0, -loads_[host]);
    };
    uint32_t best = 0;
    for (uint32_t host = 1; host < loads_.size(); ++host) best = rank(host) > rank(best) ? host : best;
    for (double& load : loads_) load *= std::exp(-1.0 * missing / loads_.size() / fade_blocks_);
    loads_[best] += missing;
    return best;
  }

 private:
  static constexpr double kOverloadedFrom = 1.5;  // Times the mean load.

  std::mutex mutex_;
  std::vector<double> loads_;
  const double fade_blocks_;
};

}  // namespace rangewell::bench
