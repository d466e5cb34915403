#include "node/inventory.h"

#include "wire/fields.h"

namespace rangewell::node {

void SendInventories(Store& store, size_t shard_count, const std::map<uint32_t, uint64_t>& epochs,
                     wire::Channel& owner) {
  std::vector<std::unique_ptr<wire::Message>> messages(shard_count);
  for (const auto& [shard, epoch] : epochs) {
    messages[shard] = std::make_unique<wire::Message>();
    messages[shard]->mutable_inventory()->set_shard(shard);
    messages[shard]->mutable_inventory()->set_epoch(epoch);
  }
  auto message_for = [&](uint64_t key_hash) { return messages[ShardOf(key_hash, messages.size())].get(); };
  for (const Holding& holding : store.List([&](uint64_t hash) { return message_for(hash) != nullptr; })) {
    if (holding.stage == Stage::kFilling) continue;  // A writer's, and not yet any owner's concern.
    wire::Message& message = *message_for(holding.key_hash);
    wire::Inventory& inventory = *message.mutable_inventory();
    wire::Inventory::Item& item = *inventory.add_items();
    item.set_key(holding.key);
    wire::SetVersion(item.mutable_version(), holding.version);
    item.set_state(holding.stage == Stage::kPublished ? wire::Inventory::PUBLISHED : wire::Inventory::SEALED);
    if (inventory.items_size() == kMaxItemsPerReport) {
      inventory.set_more(true);
      owner.Send(message);
      inventory.clear_items();
      inventory.set_more(false);
    }
  }
  for (const auto& relay : store.relays().List()) {
    wire::Message* message = message_for(StableHash(relay->terms().key));
    if (message == nullptr) continue;
    wire::Inventory::Item& item = *message->mutable_inventory()->add_items();
    item.set_key(relay->terms().key);
    wire::SetVersion(item.mutable_version(), relay->terms().version);
    item.set_state(wire::Inventory::RELAY);
    item.set_relay_depth(relay->terms().depth);
  }
  for (const auto& message : messages) {
    if (message) owner.Send(*message);
  }
}

}  // namespace rangewell::node
