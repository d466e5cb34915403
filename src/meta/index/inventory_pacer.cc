#include "meta/index/inventory_pacer.h"

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr size_t kMaxSending = 2;  // One is on its way while the server takes the other.
// After so many ticks, a slow node no longer holds up the others. A late tick counts only once, since a busy
// server would otherwise take every node for slow, and let them all send.
constexpr int kPatience = 10;
constexpr Duration kTick = 1ms;

}  // namespace

void InventoryPacer::Answer(const NodeInfo& node, const wire::Inventory& taken) {
  std::erase_if(sending_, [&](const Sending& each) { return each.node == node.id; });
  if (taken.more()) waiting_.push_back({node.id, node.stream});
  AnswerNext();
}

void InventoryPacer::AnswerNext() {
  for (; !waiting_.empty() && sending_.size() < kMaxSending; waiting_.pop_front()) {
    const NodeInfo& node = roster_[waiting_.front().node];
    if (!node.up() || node.stream != waiting_.front().stream) continue;
    node.channel->Send(wire::ResponseMessage(wire::OK));
    sending_.push_back({node.id, kPatience});
  }
  if (!sending_.empty() && !timer_->pending()) timer_->Set(loop_.Now() + kTick, [this] { Tick(); });
}

void InventoryPacer::Tick() {
  for (Sending& each : sending_) --each.ticks_left;
  std::erase_if(sending_, [](const Sending& each) { return each.ticks_left == 0; });
  AnswerNext();
}

}  // namespace rangewell::meta
