#include "meta/repair/departures.h"

#include "meta/index/object_calls.h"

namespace rangewell::meta {
namespace {

constexpr Duration kRetryAfter = 500ms;
// A node refuses orders once its queue is full, and each would be sent again twice a second.
constexpr size_t kMostQueuedOrders = 1024;

}  // namespace

// Empty until enough replicas are complete on nodes that stay, and not all of those are spares.
std::vector<NodeInfo*> Departures::Staying(const Entry& entry) const {
  std::vector<NodeInfo*> staying;
  bool one_keeps = false;
  for (const Copy& copy : entry.copies) {
    NodeInfo& node = services_.roster[copy.node];
    if (copy.state != Copy::kHeld || copy.vacating || !catalog_.attached(copy.node) || !node.stays())
      continue;
    // A run that has lost power still seems to be up, and its successor would answer its own roll call.
    const auto leaves_from_there = [&](const Copy& other) {
      return IsToLeave(other) && services_.roster[other.node].address() == node.address();
    };
    if (std::ranges::any_of(entry.copies, leaves_from_there)) continue;
    staying.push_back(&node);
    one_keeps |= copy.role == Copy::kKeeps;
  }
  bool safe = entry.phase == Entry::kLive && services_.membership.confirmed() &&
              CountDomains(staying) >= entry.wanted() && one_keeps;
  return safe ? staying : std::vector<NodeInfo*>();
}

bool Departures::IsToLeave(const Copy& copy) const {
  return copy.state == Copy::kHeld && !copy.vacating && catalog_.attached(copy.node) &&
         services_.roster[copy.node].draining();
}

// A client whose placement names a dropped replica is refused there, and looks the key up again. The standby
// may have to answer that, so it hears of the new holder first.
Time Departures::Vacate(Entry& entry) {
  if (std::ranges::none_of(entry.copies, [&](const Copy& copy) { return IsToLeave(copy); })) return kNever;
  if (!Staying(entry).empty()) {
    services_.feed.WhenMirrored(catalog_.shard(),
                                lifetime_.Guard([this, key = entry.key, version = entry.version] {
                                  if (Entry* moved = catalog_.Find(key, version)) DropLeavers(*moved);
                                }));
  }
  return services_.loop.Now() + kRetryAfter;
}

// Each first asks the nodes that stay whether they are still there. It remains a holder until it confirms,
// since until then it may be the one that survives.
void Departures::DropLeavers(Entry& entry) {
  wire::Order order = Catalog::OrderFor(wire::Order::VACATE, entry);
  for (const NodeInfo* node : Staying(entry)) order.add_sources(node->address());
  if (order.sources().empty()) return;
  for (Copy& leaver : entry.copies) {
    if (!IsToLeave(leaver) || services_.roster[leaver.node].queued_orders >= kMostQueuedOrders) continue;
    leaver.vacating = true;
    catalog_.Order(leaver.node, order, [this, node = leaver.node](Entry* moved, wire::Response* response) {
      Copy* copy = moved != nullptr ? moved->CopyOn(node) : nullptr;
      if (copy == nullptr) return;
      copy->vacating = false;
      HandPinOver(catalog_, *moved, node, response);
      if (Confirms(response) && copy->state == Copy::kHeld) catalog_.Set(*moved, node, Copy::kGone);
      review_(*moved, services_.loop.Now() + (Confirms(response) ? 0s : kRetryAfter));
    });
  }
}

}  // namespace rangewell::meta
