// What a client has learned about each node, and the choice of which to read from. Safe on any thread.
#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <unordered_map>

#include "client/placement_cache.h"
#include "client/retry_budget.h"
#include "transfer/fetch.h"
#include "transfer/link_gauge.h"

namespace rangewell::client {

class SourcePicker {
 public:
  // The best of `sources`, which is then counted as having `bytes` to send until Finished.
  const Source& Pick(io::Loop& loop, std::span<const Source* const> sources, uint64_t bytes);
  // Whether so many requests are waiting for a node that does not answer that one more would be in vain. Now
  // and then it says no all the same, so that the node's return is noticed.
  bool Jammed(const std::string& address, Time now);
  // Whether the node has answered nobody since before a request gave up on it. Otherwise it is only slow.
  bool Mute(const std::string& address);
  // Whether the node has failed so lately that any other source comes first.
  bool Avoided(const std::string& address, Time now);
  // The requests to nodes that have answered none for a while.
  uint64_t CountStuck(Time now);
  void Finished(const std::string& address, uint64_t bytes, const transfer::FetchResult& result, Time now);

  // How long a node may be silent before another is asked. It follows the silences that have been usual,
  // so that a pool that is slow all over is not asked for everything twice. With the retry budget spent,
  // it is longer than a short read's deadline, unless the node seems dead and another of `sources` does not.
  Duration Patience(const std::string& address, std::span<const Source> sources, Time now);

  // How long these bytes take to arrive over this host's link when it is idle.
  Duration LinkTime(uint64_t bytes) const { return inbound_.TimeFor(bytes); }

  // Whether a node has lately said busy. A read that needs two nodes to say yes then wastes the first's work.
  bool Overloaded(Time now) const { return now < overloaded_until_.load(std::memory_order_relaxed); }

 private:
  struct Node {
    uint64_t bytes_in_flight = 0;
    Time avoid_until = kLongAgo;
    int failures = 0;  // Since it last answered.
    int requests = 0;
    Time silent_since;  // While it has requests.
    Time last_answered = kLongAgo;
    bool mute = false;  // It answered nobody while a request waited in vain, nor has since.
    bool jammed = false;
    Time last_asked = kLongAgo;
  };

  transfer::LinkGauge inbound_;
  std::atomic<Time> overloaded_until_ = kLongAgo;
  std::atomic<int> requests_ = 0;  // To all nodes. With few, none can be jammed.
  std::atomic<int> jammed_nodes_ = 0;
  std::mutex mutex_;
  std::unordered_map<std::string, Node> nodes_;
  Duration usual_silence_{};
  RetryBudget retries_;
};

}  // namespace rangewell::client
