// Small objects that one host asks to place in the same turn of the loop go to the same nodes.
//
// They then share every message of their puts, from the upload to the answer. Placed one by one, they would
// scatter, and the larger the pool, the fewer would share any.
#pragma once

#include <span>
#include <vector>

#include "meta/roster.h"

namespace rangewell::meta {

class Convoy {
 public:
  // Placement balances the nodes, and spreads the risk of their loss, in steps of at most this many objects.
  static constexpr size_t kMaxObjects = 16;

  explicit Convoy(io::Loop& loop) : loop_(loop), end_(loop.NewTimer()) {}

  // The nodes that this host's next small object should go to, if any.
  std::span<NodeInfo* const> NodesFor(const std::string& host) const {
    if (!end_->pending() || host != host_ || objects_ == kMaxObjects) return {};
    return nodes_;
  }

  void Placed(const std::string& host, const std::vector<NodeInfo*>& nodes) {
    objects_ = std::ranges::equal(NodesFor(host), nodes) ? objects_ + 1 : 1;
    host_ = host;
    nodes_ = nodes;
    if (!end_->pending()) end_->Set(loop_.Now(), [] {});
  }

 private:
  io::Loop& loop_;
  const std::unique_ptr<io::Timer> end_;
  std::string host_;
  std::vector<NodeInfo*> nodes_;
  size_t objects_ = 0;
};

}  // namespace rangewell::meta
