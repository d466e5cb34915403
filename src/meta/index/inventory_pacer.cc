#include "meta/index/inventory_pacer.h"

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr size_t kMaxSending = 2;     // One is on its way while the server takes the other.
constexpr Duration kPatience = 10ms;  // After that, a slow node no longer holds up the others.

}  // namespace

void InventoryPacer::Answer(const NodeInfo& node, const wire::Inventory& taken) {
  std::erase_if(sending_, [&](const Sending& each) { return each.node == node.id; });
  if (taken.more()) waiting_.push_back({node.id, node.stream});
  AnswerNext();
}

void InventoryPacer::AnswerNext() {
  const Time now = loop_.Now();
  std::erase_if(sending_, [&](const Sending& each) { return now >= each.given_up_at; });
  for (; !waiting_.empty() && sending_.size() < kMaxSending; waiting_.pop_front()) {
    const NodeInfo& node = roster_[waiting_.front().node];
    if (!node.up() || node.stream != waiting_.front().stream) continue;
    node.channel->Send(wire::ResponseMessage(wire::OK));
    sending_.push_back({node.id, now + kPatience});
  }
  if (!waiting_.empty()) timer_->Set(sending_.front().given_up_at, [this] { AnswerNext(); });
}

}  // namespace rangewell::meta
