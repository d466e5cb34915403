// Sends something to many peers, a few in each turn of the loop, so that lookups pass in between.
#pragma once

#include <deque>
#include <functional>
#include <unordered_set>

#include "io/loop.h"

namespace rangewell::meta {

class Fanout {
 public:
  Fanout(io::Loop& loop, std::function<void(uint64_t peer)> send) : loop_(loop), send_(std::move(send)) {}

  // Does nothing if it is waiting already.
  void Add(uint64_t peer) {
    if (waiting_.insert(peer).second) order_.push_back(peer);
    if (!timer_->pending()) timer_->Set(loop_.Now(), [this] { Turn(); });
  }

 private:
  // The peers' answers come at the same pace, and with them this takes about a third of the loop's time.
  static constexpr int kPeersPerTurn = 8;
  static constexpr Duration kBetweenTurns = 1ms;

  void Turn() {
    for (int left = kPeersPerTurn; left > 0 && !order_.empty(); --left) {
      const uint64_t peer = order_.front();
      order_.pop_front();
      waiting_.erase(peer);
      send_(peer);
    }
    if (!order_.empty()) timer_->Set(loop_.Now() + kBetweenTurns, [this] { Turn(); });
  }

  io::Loop& loop_;
  const std::function<void(uint64_t)> send_;
  std::deque<uint64_t> order_;
  std::unordered_set<uint64_t> waiting_;
  std::unique_ptr<io::Timer> timer_ = loop_.NewTimer();
};

}  // namespace rangewell::meta
