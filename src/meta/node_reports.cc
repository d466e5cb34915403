#include "meta/node_reports.h"

#include "wire/fields.h"

namespace rangewell::meta {

void NodeReports::TakeItem(NodeId node, const wire::Inventory::Item& item) {
  const Version version = wire::VersionOf(item.version());
  Entry* entry = catalog_.Find(item.key(), version);
  // Whatever its state, a lease from an earlier owner may name this copy, so a retirement must wait for it.
  if (entry != nullptr && entry->inherited && entry->CopyOn(node) == nullptr)
    catalog_.Set(*entry, node, Copy::kGone);
  if (entry != nullptr && entry->phase != Entry::kRetiring) return TakeCopy(*entry, node, item);
  // A sealed replica's put may still be going on.
  if (item.state() == wire::Inventory::PUBLISHED || item.state() == wire::Inventory::RELAY)
    DropStray(node, item);
}

void NodeReports::DropStray(NodeId node, const wire::Inventory::Item& item) {
  const Version version = wire::VersionOf(item.version());
  auto drop = [this, node, order = Catalog::OrderFor(wire::Order::DROP, item.key(), version)] {
    if (catalog_.services().roster[node].up()) catalog_.Order(node, order, {});
  };
  // The ledger names a version that is being replaced until the new record lands, and that may never happen.
  const Entry* successor = catalog_.Peek(item.key());
  if (successor == nullptr || successor->phase != Entry::kCommitting) return drop();
  catalog_.services().records.WhenWritten(lifetime_.Guard(std::move(drop)));
  if (!item.live()) return;
  // Nothing waits for that drop, so the node must no longer take the version for live.
  wire::Order order = Catalog::OrderFor(wire::Order::PUBLISH, item.key(), version);
  order.set_digest(item.digest());
  *order.mutable_replica_set() = item.replica_set();
  catalog_.Order(node, std::move(order), {});
}

void NodeReports::TakeCopy(Entry& entry, NodeId node, const wire::Inventory::Item& item) {
  const Copy* known = entry.CopyOn(node);
  const bool listed_already = known != nullptr && known->state != Copy::kGone &&
                              known->stream == catalog_.services().roster[node].stream;
  // A writer can seal other bytes under the same key and version, and they say nothing about this object.
  const bool of_live_object = entry.phase == Entry::kLive && item.digest() == entry.digest;
  switch (item.state()) {
    case wire::Inventory::PUBLISHED:
      catalog_.Set(entry, node, Copy::kHeld);
      entry.CopyOn(node)->role = Copy::kKeeps;  // A node forgets its spares before it sends an inventory.
      ReplicaSets::TakeReport(entry, {item.replica_set().begin(), item.replica_set().end()});
      entry.holders_out_of_date |= !item.live();
      return;
    case wire::Inventory::SEALED:
      if (!of_live_object) return;
      // An owner died between the record and the publication.
      catalog_.Set(entry, node, Copy::kRepairing);
      puts_.Publish(
          entry, node, [](bool) {}, Puts::Publication::kListed);
      return;
    case wire::Inventory::RELAY:
      if (listed_already) return;
      catalog_.Set(entry, node, Copy::kRelay);
      entry.CopyOn(node)->parent = node;  // Not known, and it no longer matters.
      entry.CopyOn(node)->depth = static_cast<uint16_t>(item.relay_depth());
      return;
    default:
      if (of_live_object) entry.AddCopyOn(node).failed = !listed_already || known->state != Copy::kHeld;
  }
}

void NodeReports::EndInventory(NodeId node) {
  catalog_.set_attached(node, true);
  upkeep_.ReviewAll();
  retirements_.AdvanceAll();
}

void NodeReports::TakeLoss(NodeId node, const wire::Losses::Loss& loss) {
  Entry* entry = catalog_.Find(loss.key(), wire::VersionOf(loss.version()));
  Copy* copy = entry != nullptr ? entry->CopyOn(node) : nullptr;
  if (copy == nullptr || copy->state != (loss.relay() ? Copy::kRelay : Copy::kHeld)) return;
  upkeep_.replica_sets().Update(*entry);  // The copy may have just taken a failed member's place.
  copy->failed |= !loss.relay() && !loss.evicted();
  catalog_.Set(*entry, node, Copy::kGone);
  // At once, because if the node went down before the review, its eviction would look like a failure.
  upkeep_.replica_sets().Update(*entry);
  upkeep_.Review(*entry);
}

void NodeReports::NodeDown(NodeId node) {
  catalog_.set_attached(node, false);
  upkeep_.ReviewAll();
}

}  // namespace rangewell::meta
