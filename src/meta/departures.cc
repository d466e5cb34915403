#include "meta/departures.h"

namespace rangewell::meta {
namespace {

constexpr Duration kRetryAfter = 500ms;

}  // namespace

// Empty until enough replicas are complete on nodes that stay, and not all of those are spares.
std::vector<NodeId> Departures::ReadyToLeave(const Entry& entry) const {
  std::vector<NodeInfo*> staying;
  std::vector<NodeId> leaving;
  bool one_keeps = false;
  for (const Copy& copy : entry.copies) {
    if (copy.state != Copy::kHeld || copy.vacating || !catalog_.attached(copy.node)) continue;
    NodeInfo& node = services_.roster[copy.node];
    node.draining() ? leaving.push_back(node.id) : staying.push_back(&node);
    one_keeps |= !node.draining() && copy.role == Copy::kKeeps;
  }
  bool safe = entry.phase == Entry::kLive && services_.membership.confirmed() &&
              CountDomains(staying) >= entry.wanted() && one_keeps;
  return safe ? leaving : std::vector<NodeId>();
}

// A client whose placement names a dropped replica is refused there, and looks the key up again. The standby
// may have to answer that, so it hears of the new holder first.
Time Departures::Vacate(Entry& entry) {
  auto on_draining_node = [&](const Copy& copy) {
    return copy.state == Copy::kHeld && services_.roster[copy.node].draining();
  };
  if (std::ranges::none_of(entry.copies, on_draining_node)) return kNever;
  if (!ReadyToLeave(entry).empty()) {
    CallRoll(entry, [this, key = entry.key, version = entry.version] {
      services_.feed.WhenMirrored(catalog_.shard(), lifetime_.Guard([this, key, version] {
        if (Entry* moved = catalog_.Find(key, version)) DropLeavers(*moved);
      }));
    });
  }
  return services_.loop.Now() + kRetryAfter;
}

// A holder that has lost power looks attached for a few seconds more, so a drain asks before it relies on
// one. Publishing a published replica changes nothing, not even its place in the order of eviction.
void Departures::CallRoll(Entry& entry, const io::Callback& all_present) {
  auto waiting = std::make_shared<size_t>(0);
  for (const Copy& copy : entry.copies) {
    if (copy.state != Copy::kHeld || !catalog_.attached(copy.node)) continue;
    if (services_.roster[copy.node].draining()) continue;
    ++*waiting;
    catalog_.Order(copy.node, wire::Order::PUBLISH, entry,
                   [waiting, all_present](Entry*, wire::Verdict* verdict) {
                     if (Confirms(verdict) && --*waiting == 0) all_present();
                   });
  }
  if (*waiting == 0) all_present();
}

// Each stays a holder until its node confirms, since until then it may be the one that survives.
void Departures::DropLeavers(Entry& entry) {
  for (NodeId node : ReadyToLeave(entry)) {
    entry.CopyOn(node)->vacating = true;
    catalog_.Order(node, wire::Order::DROP, entry, [this, node](Entry* moved, wire::Verdict* verdict) {
      Copy* copy = moved != nullptr ? moved->CopyOn(node) : nullptr;
      if (copy == nullptr) return;
      copy->vacating = false;
      if (Confirms(verdict) && copy->state == Copy::kHeld) catalog_.Set(*moved, node, Copy::kGone);
      review_(*moved, services_.loop.Now() + (Confirms(verdict) ? 0s : kRetryAfter));
    });
  }
}

}  // namespace rangewell::meta
