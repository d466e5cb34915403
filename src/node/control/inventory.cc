#include "node/control/inventory.h"

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr size_t kReplicasPerMessage = 1024;
// The last message with replicas also has the failures and the relays.
static_assert(kReplicasPerMessage + 2 * Store::kFailuresRemembered + RelayCache::kMaxRelays <=
              kMaxItemsPerReport);

wire::Inventory::Item& AddItem(wire::Inventory& inventory, const std::string& key, const Version& version,
                               wire::Inventory::State state) {
  wire::Inventory::Item& item = *inventory.add_items();
  item.set_key(key);
  wire::SetVersion(item.mutable_version(), version);
  item.set_state(state);
  return item;
}

}  // namespace

std::optional<wire::Message> InventoryStream::Add(const std::map<uint32_t, uint64_t>& terms, Store& store,
                                                  size_t shard_count, Time now) {
  for (const auto& [shard, term] : terms) waiting_[shard] = term;
  return unanswered_ ? std::nullopt : Next(store, shard_count, now);
}

std::optional<wire::Message> InventoryStream::Answered(Store& store, size_t shard_count, Time now) {
  unanswered_ = false;
  return Next(store, shard_count, now);
}

std::optional<wire::Message> InventoryStream::Next(Store& store, size_t shard_count, Time now) {
  if (listing_.empty()) {
    if (waiting_.empty()) return std::nullopt;
    listing_.swap(waiting_);
    resume_at_ = Version();
  }
  wire::Message message;
  wire::Inventory& inventory = *message.mutable_inventory();
  for (const auto& [index, term] : listing_) {
    wire::Inventory::Shard& shard = *inventory.add_shards();
    shard.set_index(index);
    shard.set_term(term);
  }
  unanswered_ = true;
  inventory.set_more(resume_at_.has_value());
  if (!resume_at_) {
    listing_.clear();
    return message;
  }

  const auto asked_for = [&](uint64_t key_hash) { return listing_.contains(ShardOf(key_hash, shard_count)); };

  const Store::Stretch stretch = store.ListFrom(*resume_at_, kReplicasPerMessage, asked_for);
  resume_at_ = stretch.next;
  for (const Holding& holding : stretch.holdings) {
    // Until it is prepared, a replica is its writer's, and no owner's concern.
    if (holding.stage < Stage::kPrepared) continue;
    auto& item =
        AddItem(inventory, holding.key, holding.version,
                holding.stage == Stage::kPrepared ? wire::Inventory::PREPARED : wire::Inventory::PUBLISHED);
    item.mutable_replica_set()->Assign(holding.replica_set.begin(), holding.replica_set.end());
    item.set_digest(holding.digest);
    item.set_size(holding.size);
    wire::SetOrigin(item.mutable_origin(), holding.origin);
    item.set_unused_ms(
        static_cast<uint32_t>(std::clamp<int64_t>((now - holding.last_used) / 1ms, 0, UINT32_MAX)));
  }
  if (resume_at_) return message;

  for (const Holding& failure : store.RecentFailures()) {
    if (asked_for(failure.key_hash))
      AddItem(inventory, failure.key, failure.version, wire::Inventory::FAILED).set_digest(failure.digest);
  }
  for (const auto& relay : store.relays().List()) {
    const auto& options = relay->options();
    if (asked_for(StableHash(options.key)))
      AddItem(inventory, options.key, options.version, wire::Inventory::RELAY).set_relay_depth(options.depth);
  }
  return message;
}

}  // namespace rangewell::node
