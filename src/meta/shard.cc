#include "meta/shard.h"

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// Until then a put that is being published may count as one that has yet to happen. After it, the writer
// may have given up, and the object will be there all the same.
constexpr Duration kPutOverdueAfter = 50ms;

void Refuse(wire::Placement& placement, wire::Answer answer, const char* reason) {
  placement.set_answer(answer);
  placement.set_reason(reason);
}

// A node and one that has taken its place may both count as holders for a while.
void AddOnce(google::protobuf::RepeatedPtrField<std::string>& addresses, const std::string& address) {
  if (std::ranges::count(addresses, address) == 0) *addresses.Add() = address;
}

}  // namespace

Shard::Shard(Services& services, uint32_t index, uint64_t epoch, io::Callback on_loaded)
    : services_(services), epoch_(epoch), catalog_(services, index) {
  services_.loader.Load(index, lifetime_.Watch(),
                        [this, on_loaded = std::move(on_loaded)](const RecordLoader::Records& records) {
                          Load(records);
                          on_loaded();
                        });
  services_.registries.Read(lifetime_.Guard([this](const std::set<uint64_t>& nodes) {
    catalog_.ExpectInventories(nodes);
    if (loaded_ && catalog_.AllReported()) upkeep_.ReviewAll();
    retirements_.AdvanceAll();
  }));
}

void Shard::Load(const RecordLoader::Records& records) {
  catalog_.set_taken_over_by(services_.membership.revision());
  std::vector<std::pair<uint64_t, Entry*>> by_age;
  for (const auto& [key, record] : records.current)
    by_age.emplace_back(record.sequence(), &catalog_.Inherit(key, record));
  std::ranges::stable_sort(by_age, {}, [](const auto& aged) { return aged.first; });
  int64_t younger = std::ssize(by_age);
  for (const auto& [sequence, entry] : by_age) {
    catalog_.budget().NoteSequence(sequence);
    catalog_.budget().Add(*entry);
    // Uses are forgotten, so age stands in for them, in a way that compares from shard to shard.
    entry->last_used = kLongAgo - Duration(1s) * --younger / std::ssize(by_age);
  }
  salvage_.Begin(records);
  upkeep_.ReviewAll();
  loaded_ = true;
}

bool Shard::HeardFromAllNodes() const {
  auto& nodes = services_.roster.nodes();
  return loaded_ && std::ranges::none_of(nodes, [&](const NodeInfo& node) {
           return node.up() && !catalog_.attached(node.id);
         });
}

void Shard::Lookup(const wire::Lookup::Key& wanted, const std::string& reader_host, bool with_manifest,
                   wire::Placement& placement) {
  if (!loaded_) return Refuse(placement, wire::RETRY, "its shard is being rebuilt");
  Entry* entry = catalog_.Find(wanted.key());
  if (entry == nullptr && salvage_.MayTurnUp(wanted.key()))
    return Refuse(placement, wire::RETRY, "its shard is being rebuilt");
  if (entry != nullptr && entry->phase == Entry::kPublishing &&
      services_.loop.Now() >= entry->last_used + kPutOverdueAfter)
    return Refuse(placement, wire::RETRY, "it is being written, and a node is slow to confirm its replica");
  bool acknowledged = entry != nullptr && entry->phase >= Entry::kLive;
  auto standing = acknowledged ? catalog_.StandingOf(*entry) : Catalog::Standing::kLost;
  if (standing != Catalog::Standing::kLost) ListSilentHolders(*entry, placement);
  if (standing == Catalog::Standing::kReadable)
    return Grant(*entry, wanted, reader_host, with_manifest, placement);
  if (!services_.membership.confirmed()) return Refuse(placement, wire::RETRY, "its owner is not confirmed");
  if (standing == Catalog::Standing::kLost) {
    return Refuse(placement, wire::MISS,
                  entry == nullptr       ? "it was never stored, or has been removed or evicted"
                  : !acknowledged        ? "it is still being written"
                  : entry->wanted() == 0 ? "it was evicted"
                                         : "every node that held it has failed or evicted it");
  }
  if (entry->phase == Entry::kRetiring) return Refuse(placement, wire::UNAVAILABLE, "it is being removed");
  if (services_.loop.Now() < catalog_.taken_over() + kPulseInterval || !HeardFromAllNodes() ||
      services_.roster.young()) {
    return Refuse(placement, wire::RETRY, "its holders have not yet reported to its new owner");
  }
  Refuse(placement, wire::UNAVAILABLE, "no node that holds it has been heard from");
}

void Shard::ListSilentHolders(const Entry& entry, wire::Placement& placement) {
  const auto may_hold = [](const Copy& copy) { return copy.expected() || copy.state == Copy::kAway; };
  const auto heard = [&](const Copy& copy) {
    const NodeInfo& node = services_.roster[copy.node];
    return may_hold(copy) && (node.up() || services_.loop.Now() < services_.roster.UnheardForALeaseAt(node));
  };
  if (std::ranges::any_of(entry.copies, heard) || !services_.membership.confirmed() ||
      catalog_.InventoryAwaited(entry))
    return;
  for (const Copy& copy : entry.copies) {
    if (may_hold(copy)) AddOnce(*placement.mutable_silent_holders(), services_.roster[copy.node].address());
  }
  wire::SetVersion(placement.mutable_version(), entry.version);
}

bool Shard::Retiring(const std::string& key) {
  const Entry* entry = catalog_.Find(key);
  return entry != nullptr && entry->phase == Entry::kRetiring;
}

void Shard::Grant(Entry& entry, const wire::Lookup::Key& wanted, const std::string& reader_host,
                  bool with_manifest, wire::Placement& placement) {
  // A successor allows for a lease from its takeover, which cannot come before this server's confirmation
  // ends.
  Duration lease = std::min(kLease, services_.membership.confirmed_until() + kLease - services_.loop.Now());
  if (lease <= 0s) return Refuse(placement, wire::RETRY, "its owner is not confirmed");
  NoteUse(entry);
  placement.set_answer(wire::OK);
  placement.set_lease_us(wire::ToMicros(lease));
  placement.set_latest(services_.membership.confirmed());
  wire::SetVersion(placement.mutable_version(), entry.version);
  placement.set_digest(entry.digest);
  auto holders = catalog_.Holders(entry);
  for (const NodeInfo* holder : holders) AddOnce(*placement.mutable_holders(), holder->address());
  placement.set_holders_down(!holders.front()->up());
  for (const NodeInfo* relay : relays_.Offer(entry, reader_host)) placement.add_relays(relay->address());
  // A holder that came back after its replica was rebuilt is in no replica set, and may be the sound one.
  const bool unheard = entry.Count(Copy::kHeld) > holders.size() || entry.Count(Copy::kAway) > 0 ||
                       services_.loop.Now() < catalog_.UnknownCopiesNamedUntil(entry);
  placement.set_more_holders(unheard || (entry.unknown_holders && holders.size() < entry.wanted()));
  placement.set_relay_count(static_cast<uint32_t>(entry.Count(Copy::kRelay)));
  placement.set_demand(relays_.NoteLookup(entry));
  if (!with_manifest || wire::VersionOf(wanted.known()) == entry.version) return;
  if (entry.manifest) return placement.set_manifest(entry.manifest->bytes());
  AskForManifest(entry, holders[services_.loop.Random() % holders.size()]->id);
}

void Shard::Spread(const wire::Spread& spread, const std::string& reader_host,
                   std::function<void(const NodeInfo*)> done) {
  Entry* entry = catalog_.Find(spread.key(), wire::VersionOf(spread.read().version()));
  if (entry == nullptr || entry->phase != Entry::kLive || !services_.membership.confirmed() ||
      catalog_.StandingOf(*entry) != Catalog::Standing::kReadable) {
    return done(nullptr);
  }
  if (!entry->manifest) AskForManifest(*entry, catalog_.Holders(*entry).front()->id);
  relays_.Spread(*entry, reader_host, spread, std::move(done));
}

// This client gets it from a holder itself. Later ones will not have to.
void Shard::AskForManifest(Entry& entry, NodeId holder) {
  if (!catalog_.attached(holder) || services_.roster[holder].backlogged() ||
      std::exchange(entry.manifest_asked, true))
    return;
  catalog_.Order(holder, wire::Order::SEND_MANIFEST, entry, [this](Entry* asked, wire::Verdict* verdict) {
    if (asked == nullptr) return;
    asked->manifest_asked = false;
    if (!Confirms(verdict)) return;
    auto manifest = Manifest::ParseIfDigest(std::move(*verdict->mutable_manifest()), asked->digest);
    if (!manifest) return;
    catalog_.KeepManifest(*asked, std::move(manifest));
    asked->manifest_asked = !asked->manifest;  // If there was no room, each lookup would fetch it again.
  });
}

Respond Shard::Counted(Respond respond) const {
  return [token = unanswered_, respond = std::move(respond)](wire::Message answer) {
    respond(std::move(answer));
  };
}

void Shard::Remove(const wire::Remove& remove, const Respond& uncounted) {
  const Respond respond = Counted(uncounted);
  Entry* entry = catalog_.Find(remove.key());
  if (entry != nullptr && entry->phase < Entry::kLive) {
    return respond(wire::VerdictMessage(wire::RETRY, "the key is being written"));
  }
  // The ledger may have lost the key's record, and a holder that is yet to report may still be in step.
  if (entry == nullptr && services_.loop.Now() < catalog_.UnknownCopiesNamedUntil(Entry::Unknown()))
    return respond(wire::VerdictMessage(wire::RETRY, "nodes are still reporting to the key's owner"));
  salvage_.NoteChange(remove.key());
  if (remove.has_version()) {
    if (entry == nullptr || entry->version != wire::VersionOf(remove.version())) {
      return respond(wire::VerdictMessage(wire::OK));
    }
    return retirements_.Retire(*entry, [respond] { respond(wire::VerdictMessage(wire::OK)); });
  }
  if (entry == nullptr) return respond(wire::VerdictMessage(wire::MISS));
  if (entry->phase == Entry::kRetiring || catalog_.StandingOf(*entry) == Catalog::Standing::kLost) {
    // Not there for this caller to remove, but it must not come back after the answer.
    return retirements_.Retire(*entry, [respond] { respond(wire::VerdictMessage(wire::MISS)); });
  }
  wire::Message found = wire::VerdictMessage(wire::EXISTS);
  wire::SetVersion(found.mutable_verdict()->mutable_version(), entry->version);
  respond(std::move(found));
}

void Shard::NoteUse(Entry& entry) const {
  RecordBudget::NoteUse(entry);
  if (entry.phase >= Entry::kLive) entry.last_used = services_.loop.Now();
}

void Shard::TakeUse(NodeId node, const wire::Uses::Use& use) {
  Entry* entry = catalog_.Find(use.key(), wire::VersionOf(use.version()));
  if (entry == nullptr) return;
  NoteUse(*entry);
  for (NodeInfo* holder : catalog_.Holders(*entry)) {
    if (holder->id != node && holder->up())
      holder->pending_uses.Add(entry->version, use.reads(), std::nullopt);
  }
}

void Shard::Touch(const wire::Touch::Key& touched) {
  Entry* entry = catalog_.Find(touched.key());
  if (entry == nullptr) return;
  NoteUse(*entry);
  for (NodeInfo* holder : catalog_.Holders(*entry)) {
    if (holder->up()) holder->pending_uses.Add(entry->version, 0, touched.followers());
  }
}

std::vector<std::string> Shard::Keys() {
  std::vector<std::string> keys;
  catalog_.ForEach([&](const Entry& entry) { keys.push_back(entry.key); });
  return keys;
}

void Shard::Describe(const std::string& key, wire::Changes::Change& change) {
  change.set_key(key);
  const Entry* entry = catalog_.Peek(key);
  if (entry == nullptr || entry->phase != Entry::kLive) return;
  wire::SetVersion(change.mutable_version(), entry->version);
  change.set_digest(entry->digest);
  for (const Copy& copy : entry->copies) {
    if (copy.state == Copy::kHeld) AddOnce(*change.mutable_holders(), services_.roster[copy.node].address());
  }
}

void Shard::EraseNodesUnderLease(std::set<NodeId>& nodes) {
  const Time now = services_.loop.Now();
  catalog_.ForEach([&](const Entry& entry) {
    for (const Copy& copy : entry.copies) {
      if (copy.named() || now < copy.named_until) nodes.erase(copy.node);
    }
  });
}

void Shard::TakeCensus() {
  census_ = {};
  catalog_.ForEach([&](const Entry& entry) {
    census_.under_replicated += upkeep_.UnderReplicated(entry) ? 1 : 0;
    census_.single_copies += entry.Count(Copy::kHeld) == 1 ? 1 : 0;
    for (const Copy& copy : entry.copies) {
      bool leaving = copy.state == Copy::kHeld && services_.roster[copy.node].draining();
      if (leaving && upkeep_.Stranded(entry)) ++census_.stranded[copy.node];
    }
  });
}

}  // namespace rangewell::meta
