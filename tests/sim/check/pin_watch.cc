#include "check/pin_watch.h"

#include "check/replica_watch.h"

namespace rangewell::sim {
namespace {

// A call that took longer may have sent its request twice, and the first may yet arrive.
constexpr Duration kOneAttempt = 300ms;

}  // namespace

void PinWatch::Started(const Call& call) {
  if (call.kind != Call::Kind::kPin || call.pin_for > 0s) return;
  unpins_[call.key].push_back(&call);
  std::erase_if(pins_, [&](const auto& each) { return each.second.call->key == call.key; });
}

void PinWatch::Ended(const Call& call) {
  if (call.kind != Call::Kind::kPin || !call.ok() || call.pin_for == 0s) return;
  Refresh();
  const auto may_undo = [&](const Call* unpin) {
    return unpin->end >= call.start || unpin->status.code() == Code::kTimeout ||
           unpin->end - unpin->start > kOneAttempt;
  };
  if (last_excuse_ >= call.start || std::ranges::any_of(unpins_[call.key], may_undo)) return;
  for (const Tenure& tenure : history_.TenuresOf(call.key)) {
    if (!tenure.KeptThroughout(call.start, call.end) || !tenure.damaged_on.empty()) continue;
    Pinned& pin = pins_[tenure.version];
    pin.call = &call;
    pin.tenure = &tenure;
    pin.until =
        std::max(pin.until, call.start + call.pin_for - call.pin_for * pool_.shape().drift_ppm / 1'000'000);
    ++watched_;
  }
  Refresh();
}

void PinWatch::Observe(Program& node, const node::ReplicaEvent& event) {
  using Event = node::ReplicaEvent;
  const auto found = pins_.find(event.version);
  if (found == pins_.end() || event.kind == Event::kPublished || !found->second.carriers.erase(&node)) return;
  Pinned& pin = found->second;
  if (event.kind == Event::kEvicted || event.kind == Event::kShed) {
    pin.given_up_by = &node;
  } else if (event.kind != Event::kDropped || !node.drain_asked || node.StaysOut()) {
    pin.carrier_failed = pool_.now();
  }
}

void PinWatch::Killed(Program& node) {
  last_excuse_ = pool_.now();
  for (auto& [version, pin] : pins_) {
    if (pin.carriers.erase(&node) > 0) pin.carrier_failed = pool_.now();
  }
}

void PinWatch::Refresh() {
  for (const Program& node : pool_.nodes()) {
    const uint64_t broken = node.node ? node.node->stats().broken_pins : 0;
    if (std::exchange(broken_seen_[&node], broken) >= broken) continue;
    last_excuse_ = pool_.now();
    pins_.clear();
  }
  for (auto next = pins_.begin(); next != pins_.end();)
    next = IsOver(next->second) ? pins_.erase(next) : ++next;
}

bool PinWatch::IsOver(Pinned& pin) {
  const Tenure& tenure = *pin.tenure;
  if (pool_.now() >= std::min({pin.until, tenure.until, tenure.may_expire}) || tenure.remove_asked)
    return true;
  if (pin.given_up_by != nullptr && tenure.damaged_on.empty())
    violations_.Add("{} gave up a pinned replica: {}", pin.given_up_by->name, pin.call->ToString());
  bool any = false;
  pin.carriers.clear();
  for (Program& node : pool_.nodes()) {
    const node::Keeping kept = node.node ? node.node->store().Locate(tenure.version) : node::Keeping();
    const Instant until = node.node ? pool_.now() + node.process->TrueLength(kept.pinned_for) : -kForever;
    // A drain's hand-over counts in the clocks of two nodes.
    const Duration slack = (pin.until - pool_.now()) * pool_.shape().drift_ppm / 500'000;
    any |= kept.pinned_for > 0s && until + slack >= pin.until;
    if (kept.in_memory && until >= pin.until) pin.carriers.insert(&node);
  }
  if (!any && pool_.now() > pin.carrier_failed + 2 * kRollCall && tenure.damaged_on.empty())
    violations_.Add("no node has the pin any more: {}", pin.call->ToString());
  return !any;
}

}  // namespace rangewell::sim
