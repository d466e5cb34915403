#include "meta/puts.h"

#include <fmt/format.h>

#include "meta/placement.h"
#include "meta/record_sum.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// By this long after a takeover, or after its stream closed, every node that is up has been heard from.
constexpr Duration kNodesKnownAfter = 1s;

// A writer that is in doubt asks within seconds, and a failure aborts only the puts that are under way.
constexpr size_t kAbortsRemembered = 256;

}  // namespace

std::function<void(bool)> Puts::WhenAll(size_t count, std::function<void(bool)> done) {
  struct Tally {
    size_t waiting;
    bool all_published = true;
  };
  return [tally = std::make_shared<Tally>(Tally{count}), done = std::move(done)](bool published) {
    tally->all_published &= published;
    if (--tally->waiting == 0) done(tally->all_published);
  };
}

wire::Message Puts::Exists(const Entry& entry, bool complete) {
  wire::Message exists = wire::VerdictMessage(wire::EXISTS);
  wire::SetVersion(exists.mutable_verdict()->mutable_version(), entry.version);
  exists.mutable_verdict()->set_complete(complete);
  return exists;
}

// A lost version is no obstacle once its leases are over. It stays until a put's record takes its place.
std::optional<wire::Message> Puts::ObstacleTo(const std::string& key) {
  if (services_.records.full(key))
    return wire::VerdictMessage(wire::BUSY, "the ledger is behind with its writes");
  Entry* entry = catalog_.Find(key);
  if (entry != nullptr && entry->phase != Entry::kLive)
    return wire::VerdictMessage(wire::RETRY, "the key is being written or removed");
  if (entry == nullptr || catalog_.StandingOf(*entry) == Catalog::Standing::kLost) {
    if (entry != nullptr && services_.loop.Now() < retirements_.EndLeases(*entry))
      return wire::VerdictMessage(wire::RETRY, "leases on the key's lost version are running out");
    if (services_.records.Admits(key)) return std::nullopt;
    EvictRecordsFor(key);
    return wire::VerdictMessage(
        wire::BUSY,
        "the ledger is nearly full: put fewer objects a second, or raise etcd's --quota-backend-bytes");
  }
  auto holders = catalog_.Holders(*entry);
  if (holders.empty() || !holders.front()->up()) {
    return wire::VerdictMessage(wire::RETRY, "the key exists, but its holders are silent");
  }
  return Exists(*entry);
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
  const Version in_doubt = wire::VersionOf(place.in_doubt());
  Entry* own = place.has_in_doubt() ? catalog_.Find(place.key(), in_doubt) : nullptr;
  if (own != nullptr && own->phase == Entry::kLive) return PlaceMissing(*own, place, writer_host);
  if (auto obstacle = ObstacleTo(place.key())) return std::move(*obstacle);
  wire::Message targets = Choose(place, replicas, writer_host);
  targets.mutable_verdict()->set_aborted(place.has_in_doubt() && std::ranges::count(aborted_, in_doubt) > 0);
  return targets;
}

// Chooses nodes until there are enough, with those that the writer keeps and those that have `entry`.
wire::Message Puts::Choose(const wire::Place& place, size_t replicas, const std::string& writer_host,
                           const Entry* entry) {
  std::vector<NodeInfo*> kept = entry != nullptr ? Present(*entry) : std::vector<NodeInfo*>();
  for (const std::string& address : place.keep()) {
    NodeInfo* node = services_.roster.Find(address);
    if (node == nullptr)
      return wire::VerdictMessage(wire::RETRY, "a node that was written to is not known here");
    kept.push_back(node);
  }
  auto allowed = [&](const NodeInfo& node) {
    return catalog_.attached(node.id) && std::ranges::count(place.avoid(), node.address()) == 0 &&
           (entry == nullptr || !HasPartIn(*entry, node.id));
  };
  const size_t missing = replicas - std::min(replicas, entry != nullptr ? CountDomains(kept) : kept.size());
  auto chosen = ChooseNodes(services_.loop, services_.roster, services_.membership.map().members_size(),
                            {.size = place.size(),
                             .count = missing,
                             .beside = kept,
                             .writer_host = writer_host,
                             .allowed = allowed});
  if (chosen.size() < missing) return WhyTooFewNodes(place, replicas);
  wire::Message targets = wire::VerdictMessage(wire::OK);
  for (const NodeInfo* node : chosen) {
    targets.mutable_verdict()->add_nodes(node->address());
    targets.mutable_verdict()->add_incarnations(node->incarnation());
  }
  return targets;
}

bool Puts::NodesAreAttaching() const {
  const Time now = services_.loop.Now();
  return now < catalog_.taken_over() + kNodesKnownAfter ||
         std::ranges::any_of(services_.roster.nodes(), [&](const NodeInfo& node) {
           return node.up() ? !catalog_.attached(node.id) : now < node.down_since + kNodesKnownAfter;
         });
}

wire::Message Puts::WhyTooFewNodes(const wire::Place& place, size_t replicas) {
  std::set<std::string_view> domains;
  std::set<std::string_view> large_enough;
  uint64_t largest = 0;
  for (const NodeInfo& node : services_.roster.nodes()) {
    domains.insert(node.pulse.domain());
    if (node.pulse.largest_object() >= place.size()) large_enough.insert(node.pulse.domain());
    largest = std::max(largest, node.pulse.largest_object());
  }
  size_t ever_seen = std::max<size_t>(domains.size(), services_.membership.map().most_domains());
  if (NodesAreAttaching() || services_.membership.nodes_are_moving() ||
      (domains.size() < ever_seen && services_.roster.young()))
    return wire::VerdictMessage(wire::RETRY, "nodes are still reporting to the key's owner");
  // If this server was the one that was away, the nodes are still looking for it.
  if (ever_seen >= replicas && !std::ranges::all_of(services_.roster.nodes(), &NodeInfo::up) &&
      services_.loop.Now() - Roster::kReconnectTime < services_.membership.confirmed_since())
    return wire::VerdictMessage(wire::RETRY, "nodes are still looking for the key's owner");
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
  wire::Message too_few = wire::VerdictMessage(
      wire::UNAVAILABLE, fmt::format("fewer than {} nodes can take a replica now", replicas));
  too_few.mutable_verdict()->set_rechecking(
      std::ranges::any_of(services_.roster.nodes(), [](const NodeInfo& node) {
        return node.up() && !node.displaced && node.reach == NodeInfo::kUnreachable;
      }));
  return too_few;
}

void Puts::Commit(wire::Commit& commit, const std::string& writer_host, const Respond& respond) {
  Manifest::Ptr manifest = Manifest::Parse(std::move(*commit.mutable_manifest()));
  if (!manifest || commit.holders().empty()) {
    return respond(wire::VerdictMessage(wire::INVALID, "the commit is malformed"));
  }
  if (commit.completes()) return AddReplicas(commit, respond);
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
  // If the record named a holder's next run, a later owner would take the missing replica for evicted.
  if (!commit.incarnations().empty() && !std::ranges::equal(commit.incarnations(), record.replica_set()))
    return respond(wire::VerdictMessage(wire::RETRY, "a node has restarted since it was written to"));
  record.set_may_shed(!commit.exact_replicas());
  const auto put = std::make_shared<Put>(
      Put{commit.key(), std::move(record), std::move(manifest), std::move(holders), writer_host, respond});
  const Entry* lost = catalog_.Find(put->key);
  if (lost != nullptr && lost->version == wire::VersionOf(commit.version()))
    return respond(wire::VerdictMessage(wire::INVALID, "the commit names a version that exists"));
  lost != nullptr ? PublishAhead(put) : WriteRecord(put);
}

// While these stay the same, no holder has failed as far as this owner knows, or shown a new inventory.
std::vector<uint32_t> Puts::StreamsOf(const Put& put) const {
  std::vector<uint32_t> streams;
  for (NodeId node : put.holders)
    streams.push_back(catalog_.attached(node) ? services_.roster[node].stream : 0);
  return streams;
}

// A lost version may come back, and a put that takes no effect must leave it. Sealed replicas go with their
// writer, so these are published first, and the record's write alone decides between the two versions.
void Puts::PublishAhead(const PutPtr& put) {
  put->published_ahead = true;
  wire::Order order =
      Catalog::OrderFor(wire::Order::PUBLISH, put->key, wire::VersionOf(put->record.version()));
  order.set_digest(put->record.digest());
  order.set_provisional(true);
  *order.mutable_replica_set() = put->record.replica_set();
  const auto count = WhenAll(put->holders.size(), [this, put, streams = StreamsOf(*put)](bool published) {
    const Version version = wire::VersionOf(put->record.version());
    const Entry* twice = catalog_.Find(put->key, version);  // A writer may commit one version again.
    // A node that has shown an inventory meanwhile was told to drop what no entry named.
    if (published && twice == nullptr && StreamsOf(*put) == streams && services_.membership.confirmed() &&
        !ObstacleTo(put->key))
      return WriteRecord(put);
    for (NodeId node : put->holders) {
      if (services_.roster[node].up() && (twice == nullptr || twice->CopyOn(node) == nullptr))
        catalog_.Order(node, Catalog::OrderFor(wire::Order::DROP, put->key, version), {});
    }
    put->respond(wire::VerdictMessage(wire::RETRY, "the key's lost version could not be replaced"));
  });
  for (NodeId node : put->holders)
    catalog_.Order(node, order, [count](Entry*, wire::Verdict* verdict) { count(Confirms(verdict)); });
}

void Puts::WriteRecord(const PutPtr& put) {
  uint64_t change = TermOf(put->key, wire::VersionOf(put->record.version()));
  if (Entry* lost = catalog_.Find(put->key)) {
    change ^= TermOf(lost->key, lost->version);
    catalog_.budget().Remove(*lost);
    catalog_.Erase(*lost);
    services_.standby.Forget(catalog_.shard(), put->key);
    ++services_.stats.retirements;
  }
  put->record.set_sequence(catalog_.budget().NextSequence());
  Entry& entry = catalog_.Add(put->key, put->record);
  entry.phase = Entry::kCommitting;
  catalog_.KeepManifest(entry, std::move(put->manifest));
  for (NodeId node : put->holders) {
    if (put->published_ahead) catalog_.Set(entry, node, Copy::kHeld);
  }
  const auto rejected = [this, &entry, put, change] {
    if (put->published_ahead) {
      services_.records.ChangeSum(catalog_.shard(), change,
                                  [] {});  // The deletion will take this version out.
      return Abort(entry, put->respond);
    }
    catalog_.Erase(entry);
    put->respond(wire::VerdictMessage(
        wire::INVALID,
        "the key's record is too large for the ledger: use a shorter key, or raise the ledger's limit"));
  };
  // Nothing else can erase the entry until it is live.
  services_.records.Put(catalog_.shard(), entry.key, std::move(put->record), change,
                        lifetime_.Guard([this, &entry, put] { Committed(entry, put); }),
                        lifetime_.Guard(rejected));
}

// One holder may publish and fail before another has published. Only if each confirms again, after all have
// published, were the replicas all there at one time.
void Puts::Committed(Entry& entry, const PutPtr& put) {
  ++services_.stats.commits;
  entry.phase = Entry::kPublishing;
  PublishAll(entry, put, /*rounds=*/put->published_ahead || put->holders.size() == 1 ? 1 : 2);
}

void Puts::PublishAll(Entry& entry, const PutPtr& put, int rounds) {
  const auto count =
      WhenAll(put->holders.size(), [this, &entry, put, rounds, streams = StreamsOf(*put)](bool published) {
        const bool complete =
            published && StreamsOf(*put) == streams && std::ranges::none_of(entry.copies, &Copy::failed);
        if (complete && rounds > 1) return PublishAll(entry, put, rounds - 1);
        // One that has replaced another is kept in any case, or the key would be left with neither.
        complete || put->published_ahead ? GoLive(entry, put, complete) : Abort(entry, put->respond);
      });
  for (NodeId node : put->holders)
    catalog_.attached(node)
        ? Publish(entry, node, count, rounds > 1 ? Publication::kProvisional : Publication::kFinal)
        : count(false);
}

void Puts::GoLive(Entry& entry, const PutPtr& put, bool complete) {
  EvictRecordsFor(entry.key);
  entry.phase = Entry::kLive;
  catalog_.budget().Add(entry);
  catalog_.KeepManifest(entry, entry.manifest);
  services_.feed.Changed(catalog_.shard(), entry.key, /*urgent=*/true);
  entry.holders_out_of_date |= !complete;
  upkeep_.Review(entry);
  if (!complete) return put->respond(Exists(entry));  // The writer then makes good what is missing.
  entry.seen_together = true;
  upkeep_.spares().Published(entry, put->writer_host);
  // So that the object stays readable even if this server dies the next moment, and the ledger forgets it.
  const auto count = WhenAll(put->holders.size() + 1,
                             [respond = put->respond](bool) { respond(wire::VerdictMessage(wire::OK)); });
  for (NodeId node : put->holders)
    catalog_.Order(node, wire::Order::PUBLISH, entry, [count](Entry*, wire::Verdict*) { count(true); });
  services_.feed.WhenMirrored(catalog_.shard(), [count] { count(true); });
}

// The writer may have named a node that it never wrote to, so the missing replica is not repaired. No
// placement has named this version, and so the writer can safely start again once the record is gone.
void Puts::Abort(Entry& entry, const Respond& respond) {
  for (const Copy& copy : entry.copies) catalog_.Set(entry, copy.node, Copy::kGone);
  entry.phase = Entry::kLive;
  catalog_.budget().Add(entry);
  retirements_.Retire(entry, [this, respond, version = entry.version] {
    if (aborted_.size() == kAbortsRemembered) aborted_.pop_front();
    aborted_.push_back(version);
    respond(wire::VerdictMessage(wire::MISS, "a node did not have its replica when it was to be published"));
  });
}

void Puts::Publish(Entry& entry, NodeId node, std::function<void(bool)> done, Publication kind) {
  auto answered = [this, node, listed = kind == Publication::kListed, done = std::move(done),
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
      if (copy != nullptr && copy->expected()) {
        copy->failed |= listed;
        catalog_.Set(*published, node, Copy::kGone);
      }
      upkeep_.Review(*published);
    }
    done(counts);
  };
  // The node refuses unless the replica was written for this key and manifest. A commit is only the writer's
  // word.
  wire::Order order = Catalog::OrderFor(wire::Order::PUBLISH, entry);
  order.set_provisional(kind == Publication::kProvisional);
  catalog_.Order(node, std::move(order), std::move(answered));
}

}  // namespace rangewell::meta
