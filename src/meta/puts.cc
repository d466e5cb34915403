#include "meta/puts.h"

#include <fmt/format.h>

#include "meta/placement.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// By this long after a takeover, or after its stream closed, every node that is up has been heard from.
constexpr Duration kNodesKnownAfter = 1s;

}  // namespace

std::optional<wire::Message> Puts::ObstacleTo(const std::string& key) {
  if (services_.records.full(key))
    return wire::VerdictMessage(wire::BUSY, "the ledger is behind with its writes");
  Entry* entry = catalog_.Find(key);
  if (entry == nullptr) {
    if (catalog_.budget().Admits(key)) return std::nullopt;
    EvictRecordsFor(key);
    return wire::VerdictMessage(
        wire::BUSY,
        "the ledger is nearly full: put fewer objects a second, or raise etcd's --quota-backend-bytes");
  }
  if (entry->phase != Entry::kLive)
    return wire::VerdictMessage(wire::RETRY, "the key is being written or removed");
  if (catalog_.StandingOf(*entry) == Catalog::Standing::kLost) {
    retirements_.Retire(*entry, [] {});  // As one that is waited for.
    return wire::VerdictMessage(wire::RETRY, "the key's lost version is being retired");
  }
  auto holders = catalog_.Holders(*entry);
  if (holders.empty() || !holders.front()->up()) {
    return wire::VerdictMessage(wire::RETRY, "the key exists, but its holders are silent");
  }
  wire::Message exists = wire::VerdictMessage(wire::EXISTS);
  wire::SetVersion(exists.mutable_verdict()->mutable_version(), entry->version);
  exists.mutable_verdict()->set_complete(CountDomains(holders) >= entry->replicas);
  return exists;
}

// Only a put evicts, so that no takeover or change of the quota costs an idle pool anything. It frees more
// than it takes, so that records which are over their budget come back within it.
void Puts::EvictRecordsFor(const std::string& key) {
  for (uint64_t freed = 0; freed <= RecordBudget::CostOf(key, kMaxReplicas);) {
    Entry* victim = catalog_.budget().Victim();
    if (victim == nullptr) return;
    freed += RecordBudget::CostOf(victim->key, victim->replicas);
    ++services_.stats.record_evictions;
    retirements_.Retire(*victim);
  }
}

wire::Message Puts::Place(const wire::Place& place, const std::string& writer_host) {
  size_t replicas = place.replicas() != 0 ? place.replicas() : services_.default_replicas;
  if (replicas > kMaxReplicas || place.keep_size() > static_cast<int>(replicas)) {
    return wire::VerdictMessage(wire::INVALID,
                                fmt::format("an object has at most {} replicas", kMaxReplicas));
  }
  if (auto obstacle = ObstacleTo(place.key())) return std::move(*obstacle);

  std::vector<NodeInfo*> kept;
  for (const std::string& address : place.keep()) {
    NodeInfo* node = services_.roster.Find(address);
    if (node == nullptr)
      return wire::VerdictMessage(wire::RETRY, "a node that was written to is not known here");
    kept.push_back(node);
  }
  auto allowed = [&](const NodeInfo& node) {
    return catalog_.attached(node.id) && std::ranges::count(place.avoid(), node.address()) == 0;
  };
  auto chosen = ChooseNodes(services_.loop, services_.roster, services_.membership.map().members_size(),
                            {.size = place.size(),
                             .count = replicas - kept.size(),
                             .beside = kept,
                             .writer_host = writer_host,
                             .allowed = allowed});
  if (kept.size() + chosen.size() < replicas) return WhyTooFewNodes(place, replicas);
  wire::Message targets = wire::VerdictMessage(wire::OK);
  for (const NodeInfo* node : chosen) targets.mutable_verdict()->add_nodes(node->address());
  return targets;
}

wire::Message Puts::WhyTooFewNodes(const wire::Place& place, size_t replicas) {
  std::set<std::string_view> domains;
  std::set<std::string_view> large_enough;
  uint64_t largest = 0;
  bool attaching = services_.loop.Now() < catalog_.taken_over() + kNodesKnownAfter;
  for (const NodeInfo& node : services_.roster.nodes()) {
    domains.insert(node.pulse.domain());
    if (node.pulse.largest_object() >= place.size()) large_enough.insert(node.pulse.domain());
    largest = std::max(largest, node.pulse.largest_object());
    attaching |=
        node.up() ? !catalog_.attached(node.id) : services_.loop.Now() < node.down_since + kNodesKnownAfter;
  }
  size_t ever_seen = std::max<size_t>(domains.size(), services_.membership.map().most_domains());
  if (attaching || (domains.size() < ever_seen && services_.roster.young()))
    return wire::VerdictMessage(wire::RETRY, "nodes are still reporting to the key's owner");
  if (ever_seen < replicas) {
    // Unless the caller asked for that many, it is the pool that is at fault.
    return wire::VerdictMessage(
        place.replicas() != 0 ? wire::INVALID : wire::UNAVAILABLE,
        fmt::format("{} replicas need as many nodes in different failure domains, and the pool has {}: "
                    "ask for fewer replicas or add nodes",
                    replicas, ever_seen));
  }
  if (large_enough.size() < std::min(replicas, domains.size())) {
    return wire::VerdictMessage(
        wire::INVALID,
        fmt::format("an object of {} bytes is too large for {} of the pool's nodes, the largest of "
                    "which holds {}: split it, or give the nodes more memory",
                    place.size(), large_enough.empty() ? "any" : "enough", largest));
  }
  return wire::VerdictMessage(wire::UNAVAILABLE,
                              fmt::format("fewer than {} nodes can take a replica now", replicas));
}

void Puts::Commit(wire::Commit& commit, const std::string& writer_host, const Respond& respond) {
  Manifest::Ptr manifest = Manifest::Parse(std::move(*commit.mutable_manifest()));
  if (!manifest || commit.holders().empty()) {
    return respond(wire::VerdictMessage(wire::INVALID, "the commit is malformed"));
  }
  if (auto obstacle = ObstacleTo(commit.key())) return respond(std::move(*obstacle));

  std::vector<NodeId> holders;
  std::set<std::string_view> domains;
  for (const std::string& address : commit.holders()) {
    NodeInfo* node = services_.roster.Find(address);
    if (node == nullptr || !catalog_.attached(node->id) || !domains.insert(node->pulse.domain()).second) {
      return respond(wire::VerdictMessage(wire::RETRY, "the node " + address + " can no longer be used"));
    }
    holders.push_back(node->id);
  }

  wire::Record record;
  wire::SetVersion(record.mutable_version(), wire::VersionOf(commit.version()));
  record.set_size(manifest->size());
  record.set_digest(manifest->Digest());
  for (NodeId node : holders) record.add_replica_set(services_.roster[node].incarnation());
  record.set_may_shed(!commit.exact_replicas());
  record.set_sequence(catalog_.budget().NextSequence());
  Entry& entry = catalog_.Add(commit.key(), record);
  entry.phase = Entry::kCommitting;
  catalog_.KeepManifest(entry, std::move(manifest));
  // Nothing else can erase the entry until it is live.
  services_.records.Put(
      catalog_.shard(), entry.key, std::move(record),
      lifetime_.Guard(
          [this, &entry, holders, writer_host, respond] { Committed(entry, holders, writer_host, respond); }),
      lifetime_.Guard([this, &entry, respond] {
        catalog_.Erase(entry);
        respond(wire::VerdictMessage(
            wire::INVALID,
            "the key's record is too large for the ledger: use a shorter key, or raise the ledger's limit"));
      }));
}

void Puts::Committed(Entry& entry, const std::vector<NodeId>& holders, const std::string& writer_host,
                     const Respond& respond) {
  ++services_.stats.commits;
  entry.phase = Entry::kPublishing;
  struct Tally {
    size_t waiting;
    bool all_published = true;
  };
  auto count = [this, &entry, writer_host, respond,
                tally = std::make_shared<Tally>(Tally{holders.size()})](bool published) {
    tally->all_published &= published;
    if (--tally->waiting > 0) return;
    tally->all_published ? Acknowledge(entry, writer_host, respond) : Abort(entry, respond);
  };
  for (NodeId node : holders) catalog_.attached(node) ? Publish(entry, node, count) : count(false);
}

void Puts::Acknowledge(Entry& entry, const std::string& writer_host, const Respond& respond) {
  EvictRecordsFor(entry.key);
  entry.phase = Entry::kLive;
  catalog_.budget().Add(entry);
  catalog_.KeepManifest(entry, entry.manifest);
  services_.feed.Changed(catalog_.shard(), entry.key, /*urgent=*/true);
  upkeep_.spares().Published(entry, writer_host);
  upkeep_.Review(entry);
  // So that the object stays readable even if this server dies the next moment.
  services_.feed.WhenMirrored(catalog_.shard(), [respond] { respond(wire::VerdictMessage(wire::OK)); });
}

// The writer may have named a node that it never wrote to, so the missing replica is not repaired. No
// placement has named this version, and so the writer can safely start again once the record is gone.
void Puts::Abort(Entry& entry, const Respond& respond) {
  for (const Copy& copy : entry.copies) catalog_.Set(entry, copy.node, Copy::kGone);
  entry.phase = Entry::kLive;
  catalog_.budget().Add(entry);
  retirements_.Retire(entry, [respond] {
    respond(wire::VerdictMessage(wire::MISS, "a node did not have its replica when it was to be published"));
  });
}

void Puts::Publish(Entry& entry, NodeId node, std::function<void(bool)> done) {
  auto answered = [this, node, done = std::move(done),
                   drop = Catalog::OrderFor(wire::Order::DROP, entry.key, entry.version)](
                      Entry* published, wire::Verdict* verdict) {
    bool counts = Confirms(verdict) && published != nullptr && published->phase != Entry::kRetiring;
    if (counts) {
      catalog_.Set(*published, node, Copy::kHeld);
      if (published->phase == Entry::kLive) upkeep_.Review(*published);
    } else if (Confirms(verdict)) {
      catalog_.Order(node, drop, {});  // It was retired meanwhile, without this copy.
    } else if (verdict != nullptr && published != nullptr) {
      Copy* copy = published->CopyOn(node);
      if (copy != nullptr && copy->state == Copy::kRepairing) {
        copy->failed = true;  // It was sealed when the node listed it.
        catalog_.Set(*published, node, Copy::kGone);
      }
      upkeep_.Review(*published);
    }
    done(counts);
  };
  // The node refuses unless the replica was written for this key and manifest. A commit is only the writer's
  // word.
  catalog_.Order(node, wire::Order::PUBLISH, entry, std::move(answered));
}

}  // namespace rangewell::meta
