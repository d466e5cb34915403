#include "node/control/inventory.h"

#include "base/limits.h"
#include "node/store/pinning.h"
#include "node/store/spare_offers.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr size_t kReplicasPerMessage = 512;
// A server paces an inventory by its answers, but cannot put the first message off.
constexpr size_t kReplicasInFirstMessage = 32;
constexpr size_t kReplicasPerLookup = 32 * kReplicasPerMessage;
// The last message also has the failures and the relays.
static_assert(kReplicasPerMessage + 2 * Store::kFailuresRemembered + RelayCache::kMaxRelays <=
              kMaxItemsPerReport);

wire::Inventory::Item& Name(wire::Inventory::Item& item, std::string_view key, const Version& version,
                            wire::Inventory::State state) {
  item.mutable_key()->assign(key);
  wire::SetVersion(item.mutable_version(), version);
  item.set_state(state);
  return item;
}

void Describe(const Store& store, const Replica& replica, Time now, wire::Inventory::Item& item) {
  Name(item, replica.key(), replica.version,
       replica.published() ? wire::Inventory::PUBLISHED : wire::Inventory::PREPARED);
  item.mutable_replica_set()->Assign(replica.replica_set.begin(), replica.replica_set.end());
  item.mutable_digest()->assign(replica.digest());
  item.set_size(replica.size);
  item.set_keeper(replica.keeper != 0 ? StableHash(store.spares().KeeperOf(replica)) : 0);
  wire::SetOrigin(item.mutable_origin(), replica.origin());
  item.set_unused_ms(
      static_cast<uint32_t>(std::clamp<int64_t>((now - replica.last_used) / 1ms, 0, UINT32_MAX)));
  item.set_pinned_ms(wire::ToPinMillis(std::max(store.pinning().PinnedUntil(replica), now) - now));
}

void Describe(const Relay::Options& relay, wire::Inventory::Item& item) {
  Name(item, relay.key, relay.version, wire::Inventory::RELAY).set_relay_depth(relay.depth);
}

// Until it is prepared, a replica is its writer's, and no owner's concern.
bool IsListed(const Replica& replica) { return replica.stage >= Stage::kPrepared; }

}  // namespace

void InventoryStream::Add(const std::map<uint32_t, uint64_t>& terms) {
  for (const auto& [shard, term] : terms) waiting_[shard] = term;
}

void InventoryStream::Cancel(const std::set<uint32_t>& shards) {
  const auto cancelled = [&](const auto& shard) { return shards.contains(shard.first); };
  std::erase_if(waiting_, cancelled);
  std::erase_if(behind_, cancelled);
  if (listing_.empty()) return;
  for (wire::Inventory::Shard& shard : *message_.mutable_inventory()->mutable_shards()) {
    if (shards.contains(shard.index())) shard.set_term(listing_.at(shard.index()) = 0);
  }
}

const wire::Message* InventoryStream::Next(Store& store, Time now) {
  const bool first = listing_.empty();
  if (unanswered_ || (first && waiting_.empty())) return nullptr;
  if (first) {
    listing_.swap(waiting_);
    resume_at_ = {listing_.begin()->first, Version()};
    message_ = wire::Message();
    for (const auto& [index, term] : listing_) {
      wire::Inventory::Shard& shard = *message_.mutable_inventory()->add_shards();
      shard.set_index(index);
      shard.set_term(term);
    }
  }
  ListReplicas(store, first ? kReplicasInFirstMessage : kReplicasPerMessage, now);
  unanswered_ = resume_at_.has_value();
  message_.mutable_inventory()->set_more(unanswered_);
  if (unanswered_) return &message_;

  ListFailuresAndRelays(store);
  listing_.clear();
  std::erase_if(behind_, [&](const auto& shard) { return !waiting_.contains(shard.first); });
  return &message_;
}

void InventoryStream::ListFailuresAndRelays(Store& store) {
  wire::Inventory& inventory = *message_.mutable_inventory();
  const auto asked_for = [this, shards = store.shard_count()](uint64_t key_hash) {
    return listing_.contains(ShardOf(key_hash, shards));
  };
  for (const Holding& failure : store.RecentFailures()) {
    if (asked_for(failure.key_hash))
      Name(*inventory.add_items(), failure.key, failure.version, wire::Inventory::FAILED)
          .set_digest(failure.digest);
  }
  for (const auto& relay : store.relays().List()) {
    if (asked_for(StableHash(relay->options().key))) Describe(relay->options(), *inventory.add_items());
  }
}

void InventoryStream::ListReplicas(Store& store, size_t budget, Time now) {
  auto& items = *message_.mutable_inventory()->mutable_items();
  int count = 0;
  const auto add = [&](const Replica& replica) {
    if (!IsListed(replica)) return;
    wire::Inventory::Item& item = count < items.size() ? items[count] : *items.Add();
    Describe(store, replica, now, item);
    const auto behind = behind_.find(resume_at_->shard);
    item.set_behind(behind != behind_.end() && behind->second.contains(replica.version));
    ++count;
  };
  while (resume_at_ && budget > 0) {
    if (const auto next = store.VisitShard(resume_at_->shard, resume_at_->version, budget, add)) {
      resume_at_->version = *next;
    } else if (const auto shard = listing_.upper_bound(resume_at_->shard); shard != listing_.end()) {
      resume_at_ = {shard->first, Version()};
    } else {
      resume_at_.reset();
    }
  }
  items.DeleteSubrange(count, items.size() - count);
}

wire::Message AnswerSendItem(Store& store, const std::string& key, const Version& version, Time now) {
  wire::Message answer;
  wire::Response& response = *answer.mutable_response();
  store.Visit(version, [&](const Replica& replica) {
    if (IsListed(replica) && replica.key() == key) Describe(store, replica, now, *response.mutable_item());
  });
  const auto relay = store.relays().Peek(version);
  if (!response.has_item() && relay && relay->options().key == key)
    Describe(relay->options(), *response.mutable_item());
  response.set_answer(response.has_item() ? wire::OK : wire::MISS);
  return answer;
}

std::vector<wire::Message> AnswerLookup(Store& store, const wire::Lookup& lookup, Time now) {
  std::set<uint64_t> hashes;
  std::vector<uint32_t> shards;
  const size_t shard_count = store.shard_count();
  for (const wire::Lookup::Key& wanted : lookup.keys()) {
    const uint64_t hash = StableHash(wanted.key());
    if (!store.leases().Cover(hash, now)) continue;
    hashes.insert(hash);
    const uint32_t shard = ShardOf(hash, shard_count);
    if (std::ranges::count(shards, shard) == 0) shards.push_back(shard);
  }

  std::vector<wire::Message> answers;
  const auto add = [&](const Replica& replica) {
    if (hashes.contains(replica.key_hash()) && replica.published() && IsListed(replica))
      Describe(store, replica, now, *answers.emplace_back().mutable_response()->mutable_item());
  };
  size_t looked_at = 0;
  for (const uint32_t shard : shards) {
    for (std::optional next = Version(); next && looked_at < kReplicasPerLookup;) {
      size_t budget = kReplicasPerMessage;
      next = store.VisitShard(shard, *next, budget, add);
      looked_at += kReplicasPerMessage - budget;
    }
  }
  return answers;
}

}  // namespace rangewell::node
