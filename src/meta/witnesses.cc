#include "meta/witnesses.h"

namespace rangewell::meta {
namespace {

// The first answer is enough. The others are for when that node fails with this server.
constexpr size_t kNodesAtOnce = 3;
constexpr Duration kTellOthersAfter = 50ms;

}  // namespace

void Witnesses::WhenHeard(io::Callback done) {
  const uint64_t groups = membership_.progress().groups();
  const bool told = !waiting_.empty() && waiting_.back().first == groups;
  waiting_.emplace_back(groups, std::move(done));
  if (!told) Tell();
}

void Witnesses::Tell() {
  wire::Order order;
  order.set_kind(wire::Order::WITNESS);
  *order.mutable_progress() = membership_.progress();
  const uint64_t groups = order.progress().groups();
  auto& nodes = roster_.nodes();
  size_t told = 0;
  for (size_t left = nodes.size(); left > 0 && told < kNodesAtOnce; --left) {
    NodeInfo& node = nodes[next_node_++ % nodes.size()];
    if (!node.up()) continue;
    ++told;
    roster_.Send(node, order, lifetime_.Guard([this, groups](wire::Verdict* verdict) {
      if (verdict != nullptr) Heard(groups);
    }));
  }
  if (told == 0) return Heard(groups);
  timer_->Set(loop_.Now() + kTellOthersAfter, [this] {
    if (!waiting_.empty()) Tell();
  });
}

void Witnesses::Heard(uint64_t groups) {
  while (!waiting_.empty() && waiting_.front().first <= groups) {
    const io::Callback done = std::move(waiting_.front().second);
    waiting_.pop_front();
    done();
  }
}

}  // namespace rangewell::meta
