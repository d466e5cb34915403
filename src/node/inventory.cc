#include "node/inventory.h"

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr size_t kReplicasPerMessage = 1024;
// The last message of a pass also has the failures and the relays.
static_assert(kReplicasPerMessage + 2 * Store::kFailuresRemembered + RelayShelf::kMaxRelays <=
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

std::optional<wire::Message> InventoryStream::Add(const std::map<uint32_t, uint64_t>& epochs, Store& store,
                                                  size_t shard_count) {
  for (const auto& [shard, epoch] : epochs) waiting_[shard] = epoch;
  return unanswered_ ? std::nullopt : Next(store, shard_count);
}

std::optional<wire::Message> InventoryStream::Answered(Store& store, size_t shard_count) {
  unanswered_ = false;
  return Next(store, shard_count);
}

std::optional<wire::Message> InventoryStream::Next(Store& store, size_t shard_count) {
  if (listing_.empty()) {
    if (waiting_.empty()) return std::nullopt;
    listing_.swap(waiting_);
    resume_at_ = {};
  }
  wire::Message message;
  wire::Inventory& inventory = *message.mutable_inventory();
  for (const auto& [index, epoch] : listing_) {
    wire::Attach::Shard& shard = *inventory.add_shards();
    shard.set_index(index);
    shard.set_epoch(epoch);
  }
  const auto asked_for = [&](uint64_t key_hash) { return listing_.contains(ShardOf(key_hash, shard_count)); };

  std::vector<Holding> holdings = store.List(resume_at_, kReplicasPerMessage + 1);
  inventory.set_more(holdings.size() > kReplicasPerMessage);
  if (inventory.more()) {
    resume_at_ = holdings.back().version;
    holdings.pop_back();
  }
  for (const Holding& holding : holdings) {
    // A replica that is being filled is its writer's, and not yet any owner's concern.
    if (!asked_for(holding.key_hash) || holding.stage == Stage::kFilling) continue;
    if (holding.stage == Stage::kSealed) {
      AddItem(inventory, holding.key, holding.version, wire::Inventory::SEALED).set_digest(holding.digest);
    } else {
      auto& item = AddItem(inventory, holding.key, holding.version, wire::Inventory::PUBLISHED);
      item.mutable_replica_set()->Assign(holding.replica_set.begin(), holding.replica_set.end());
      item.set_digest(holding.digest);
      item.set_size(holding.size);
      item.set_live(holding.live);
    }
  }
  unanswered_ = true;
  if (inventory.more()) return message;

  for (const Holding& failure : store.RecentFailures()) {
    if (asked_for(failure.key_hash))
      AddItem(inventory, failure.key, failure.version, wire::Inventory::FAILED).set_digest(failure.digest);
  }
  for (const auto& relay : store.relays().List()) {
    const auto& terms = relay->terms();
    if (asked_for(StableHash(terms.key)))
      AddItem(inventory, terms.key, terms.version, wire::Inventory::RELAY).set_relay_depth(terms.depth);
  }
  listing_.clear();
  return message;
}

}  // namespace rangewell::node
