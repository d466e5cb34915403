#include "meta/node_reports.h"

#include <unordered_map>

#include "base/ids.h"
#include "wire/fields.h"

namespace rangewell::meta {

void NodeReports::TakeInventory(NodeId node, const wire::Inventory& inventory) {
  auto& so_far = partial_inventories_[node];
  so_far.insert(so_far.end(), inventory.items().begin(), inventory.items().end());
  if (inventory.more()) return;
  auto items = std::move(partial_inventories_.extract(node).mapped());
  bool returned = catalog_.ever_attached(node);
  catalog_.set_attached(node, true);

  if (returned) {
    std::unordered_map<Version, std::string_view, VersionHash> present;
    for (const auto& item : items) {
      if (item.state() != wire::Inventory::RELAY)
        present.emplace(wire::VersionOf(item.version()), item.key());
    }
    catalog_.ForEach([&](Entry& entry) {
      Copy* copy = entry.CopyOn(node);
      if (copy == nullptr || copy->state == Copy::kGone) return;
      const auto found = present.find(entry.version);
      if (found == present.end() || found->second != entry.key) catalog_.Set(entry, node, Copy::kGone);
      upkeep_.Review(entry);
    });
  }
  for (const auto& item : items) TakeItem(node, item);
  retirements_.AdvanceAll();
}

void NodeReports::TakeItem(NodeId node, const wire::Inventory::Item& item) {
  Version version = wire::VersionOf(item.version());
  Entry* entry = catalog_.Find(item.key(), version);
  // Whatever its state, a lease from an earlier owner may name this copy, so a retirement must wait for it.
  if (entry != nullptr && entry->inherited && entry->CopyOn(node) == nullptr)
    catalog_.Set(*entry, node, Copy::kGone);
  bool named = entry != nullptr && entry->phase != Entry::kRetiring;
  if (item.state() == wire::Inventory::SEALED) {
    // Its put may still be going on. If the ledger names it already, an owner died before publishing it.
    if (named && entry->phase == Entry::kLive) puts_.Publish(*entry, node, [](bool) {});
  } else if (named && item.state() == wire::Inventory::RELAY) {
    if (entry->AddCopyOn(node).state != Copy::kGone) return;
    catalog_.Set(*entry, node, Copy::kRelay);
    entry->CopyOn(node)->parent = node;  // Not known, and it no longer matters.
    entry->CopyOn(node)->depth = static_cast<uint16_t>(item.relay_depth());
  } else if (named) {
    catalog_.Set(*entry, node, Copy::kHeld);
    entry->CopyOn(node)->role = Copy::kKeeps;  // A node forgets its spares before it sends an inventory.
    if (entry->review_at > catalog_.services().loop.Now() + kPulseInterval) upkeep_.Review(*entry);
  } else {
    catalog_.Order(node, Catalog::OrderFor(wire::Order::DROP, item.key(), version), {});
  }
}

void NodeReports::TakeLoss(NodeId node, const wire::Losses::Loss& loss) {
  Entry* entry =
      catalog_.attached(node) ? catalog_.Find(loss.key(), wire::VersionOf(loss.version())) : nullptr;
  Copy* copy = entry != nullptr ? entry->CopyOn(node) : nullptr;
  if (copy == nullptr || copy->state != (loss.relay() ? Copy::kRelay : Copy::kHeld)) return;
  if (loss.evicted() && entry->Count(Copy::kHeld) <= entry->wanted) --entry->wanted;
  catalog_.Set(*entry, node, Copy::kGone);
  upkeep_.Review(*entry);
}

void NodeReports::NodeDown(NodeId node) {
  partial_inventories_.erase(node);
  if (!catalog_.attached(node)) return;
  catalog_.set_attached(node, false);
  ReviewCopiesOn(node);
}

void NodeReports::ReviewCopiesOn(NodeId node) {
  catalog_.ForEach([&](Entry& entry) {
    if (entry.CopyOn(node) != nullptr) upkeep_.Review(entry);
  });
}

}  // namespace rangewell::meta
