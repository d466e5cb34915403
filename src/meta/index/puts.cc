#include "meta/index/puts.h"

#include <fmt/format.h>

#include "base/ids.h"
#include "meta/placement/placement.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// By this long after a takeover, or after its stream closed, every node that is up has been heard from.
constexpr Duration kNodesKnownAfter = 1s;

// A writer that is in doubt asks within seconds, and a failure aborts only the puts that are under way.
constexpr size_t kAbortsRemembered = 256;

// An expiry that was only prepared is a multiple of this, and no other is. Replicas carry it unchanged, so
// any later owner can tell.
constexpr uint64_t kPreparedExpiryStep = 64;

bool IsOnlyPrepared(uint64_t expires_ms) { return expires_ms != 0 && expires_ms % kPreparedExpiryStep == 0; }

}  // namespace

uint64_t Puts::NewerExpiry(uint64_t one_ms, uint64_t other_ms) {
  return std::ranges::max(one_ms, other_ms, {},
                          [](uint64_t ms) { return std::pair(ms % kPreparedExpiryStep != 0, ms); });
}

void Puts::WhenAll::operator()(bool published) const {
  tally_->all_published &= published;
  if (--tally_->waiting == 0) tally_->done(tally_->all_published);
}

wire::Message Puts::Exists(const Version& version, bool complete) {
  wire::Message exists = wire::ResponseMessage(wire::EXISTS);
  wire::SetVersion(exists.mutable_response()->mutable_version(), version);
  exists.mutable_response()->set_complete(complete);
  return exists;
}

// A lost version is no obstacle once no node can serve it. It may come back until a put has taken effect.
std::optional<wire::Message> Puts::ObstacleTo(const std::string& key) {
  Entry* entry = catalog_.Find(key);
  if (entry != nullptr && entry->phase != Entry::kLive)
    return wire::ResponseMessage(wire::RETRY, "the key is being written or removed");
  if (entry != nullptr && !catalog_.HasExpired(*entry) &&
      catalog_.StandingOf(*entry) != Catalog::Standing::kLost) {
    if (catalog_.IsVouchedFor(*entry) && catalog_.Holders(*entry).front()->up())
      return Exists(entry->version);
    return wire::ResponseMessage(wire::RETRY, "the key exists, but its holders are silent");
  }

  const Catalog::Unheard unheard = catalog_.UnheardForChange(key, entry);
  if (auto refusal = catalog_.Refusal(unheard)) return refusal;
  if (entry != nullptr) retirements_.SendDrops(*entry);
  const auto served = [&](const Copy& copy) {
    return copy.state == Copy::kRelay || (copy.expected() && catalog_.Reaches(copy));
  };
  if (unheard.awaited || unheard.leased || (entry != nullptr && std::ranges::any_of(entry->copies, served)))
    return wire::ResponseMessage(wire::RETRY, "a node that may hold the key has not been heard from");
  return std::nullopt;
}

wire::Message Puts::Place(const wire::Place& place, const std::string& writer_host) {
  size_t replicas = place.replicas() != 0 ? place.replicas() : services_.default_replicas;
  if (replicas > kMaxReplicas || place.keep_size() > static_cast<int>(replicas)) {
    return wire::ResponseMessage(wire::INVALID,
                                 fmt::format("an object has at most {} replicas", kMaxReplicas));
  }
  const Version in_doubt = wire::VersionOf(place.in_doubt());
  Entry* own = place.has_in_doubt() ? catalog_.Find(place.key(), in_doubt) : nullptr;
  if (own != nullptr && CanMakeGood(*own)) {
    wire::Message answer = PlaceMissing(*own, place, writer_host);
    SetUnfinished(*own, !answer.response().complete());
    if (!answer.response().complete() || !IsOnlyPrepared(own->origin.expires_ms)) return answer;
    return wire::ResponseMessage(
        wire::UNAVAILABLE,
        "its shard changed hands twice, so it may expire early: remove it and put it again");
  }
  if (place.has_in_doubt() && reconciler_.WasEvictedYoung(in_doubt))
    return Exists(in_doubt, /*complete=*/true);
  if (auto obstacle = ObstacleTo(place.key())) return std::move(*obstacle);
  if (const uint64_t quota = QuotaOf(services_.membership.map(), NamespaceOf(place.key()));
      quota != 0 && place.size() > quota / replicas) {
    return wire::ResponseMessage(wire::INVALID,
                                 fmt::format("{} replicas of {} bytes exceed the namespace's quota of {} "
                                             "bytes: raise it with `rangewell quota`",
                                             replicas, place.size(), quota));
  }
  wire::Message targets = Choose(place, replicas, writer_host);
  if (targets.response().answer() == wire::OK) services_.begun_puts.Add(place.key(), services_.loop.Now());
  if (place.wants_stamp())
    wire::SetStamp(targets.mutable_response()->mutable_found_at(), catalog_.tenure().NextStamp());
  targets.mutable_response()->set_aborted(place.has_in_doubt() && std::ranges::count(aborted_, in_doubt) > 0);
  return targets;
}

// Chooses nodes until there are enough, with those that the writer keeps and those that have `entry`.
wire::Message Puts::Choose(const wire::Place& place, size_t replicas, const std::string& writer_host,
                           const Entry* entry) {
  std::vector<NodeInfo*> kept = entry != nullptr ? Present(*entry) : std::vector<NodeInfo*>();
  for (const std::string& address : place.keep()) {
    NodeInfo* node = services_.roster.Find(address);
    if (node == nullptr)
      return wire::ResponseMessage(wire::RETRY, "a node that was written to is not known here");
    kept.push_back(node);
  }
  auto allowed = [&](const NodeInfo& node) {
    return catalog_.TakesPuts(node.id) && std::ranges::count(place.avoid(), node.address()) == 0 &&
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
  wire::Message targets = wire::ResponseMessage(wire::OK);
  for (const NodeInfo* node : chosen) {
    targets.mutable_response()->add_nodes(node->address());
    targets.mutable_response()->add_incarnations(node->incarnation());
  }
  return targets;
}

bool Puts::NodesAreAttaching() const {
  const Time now = services_.loop.Now();
  return now < catalog_.taken_over() + kNodesKnownAfter ||
         std::ranges::any_of(services_.roster.nodes(), [&](const NodeInfo& node) {
           return node.up() ? !catalog_.TakesPuts(node.id) : now < node.down_since + kNodesKnownAfter;
         });
}

wire::Message Puts::WhyTooFewNodes(const wire::Place& place, size_t replicas) {
  std::set<std::string_view> domains;
  std::set<std::string_view> large_enough;
  uint64_t largest = 0;
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (node.stream == 0 || node.displaced) continue;
    domains.insert(node.heartbeat.domain());
    if (node.heartbeat.largest_object() >= place.size()) large_enough.insert(node.heartbeat.domain());
    largest = std::max(largest, node.heartbeat.largest_object());
  }
  size_t ever_seen = std::max<size_t>(domains.size(), services_.membership.map().max_domains());
  if (NodesAreAttaching() || (domains.size() < ever_seen && services_.roster.young()))
    return wire::ResponseMessage(wire::RETRY, "nodes are still reporting to the key's owner");
  // If this server was the one that was away, the nodes are still looking for it.
  const Time hearing_since = services_.roster.connected_since();
  const Time back_since =
      std::max(services_.membership.confirmed_since(), hearing_since < kNever ? hearing_since : kLongAgo);
  if (ever_seen >= replicas && !std::ranges::all_of(services_.roster.nodes(), &NodeInfo::up) &&
      services_.loop.Now() - Roster::kReconnectTime < back_since)
    return wire::ResponseMessage(wire::RETRY, "nodes are still looking for the key's owner");
  if (ever_seen < replicas) {
    // Unless the caller asked for that many, it is the pool that is at fault.
    return wire::ResponseMessage(
        place.replicas() != 0 ? wire::INVALID : wire::UNAVAILABLE,
        fmt::format("{} replicas need as many nodes in different failure domains, and the pool has {}: "
                    "ask for fewer replicas or add nodes. Nodes on one machine are one domain, even in "
                    "containers, unless each is given its own --domain",
                    replicas, ever_seen));
  }
  if (large_enough.size() < std::min(replicas, domains.size())) {
    return wire::ResponseMessage(
        wire::INVALID,
        fmt::format("an object of {} bytes is too large for {} of the pool's nodes, the largest of "
                    "which holds {}: split it, or give the nodes more memory",
                    place.size(), large_enough.empty() ? "any" : "enough", largest));
  }
  wire::Message too_few = wire::ResponseMessage(
      wire::UNAVAILABLE, fmt::format("fewer than {} nodes can take a replica now", replicas));
  too_few.mutable_response()->set_rechecking(
      std::ranges::any_of(services_.roster.nodes(), [](const NodeInfo& node) {
        return node.up() && !node.displaced && node.reach == NodeInfo::kUnreachable;
      }));
  return too_few;
}

void Puts::Commit(wire::Commit& commit, const std::string& writer_host, Respond respond) {
  Manifest::Ptr manifest = Manifest::Parse(std::move(*commit.mutable_manifest()));
  if (!manifest || (commit.holders().empty() && !commit.completes()) ||
      std::cmp_greater(commit.ttl_ms(), kMaxTtl / 1ms)) {
    return respond(wire::ResponseMessage(wire::INVALID, "the commit is malformed"));
  }
  services_.begun_puts.Remove(commit.key());
  if (commit.completes()) return AddReplicas(commit, respond);
  if (auto obstacle = ObstacleTo(commit.key())) return respond(std::move(*obstacle));
  if (commit.has_as_of() && clears_.MayHaveEnded(commit.key(), wire::StampOf(commit.as_of()))) {
    return respond(wire::ResponseMessage(
        wire::INVALID,
        "its data is older than a clear of its key, or than its shard's record of clears: make it anew"));
  }

  NodeIds holders;
  absl::InlinedVector<std::string_view, 4> domains;
  for (const std::string& address : commit.holders()) {
    NodeInfo* node = services_.roster.Find(address);
    if (node == nullptr || !catalog_.TakesPuts(node->id) ||
        std::ranges::count(domains, node->heartbeat.domain()) > 0) {
      return respond(wire::ResponseMessage(wire::RETRY, "the node " + address + " can no longer be used"));
    }
    holders.push_back(node->id);
    domains.push_back(node->heartbeat.domain());
  }

  ReplicaSet replica_set;
  for (NodeId node : holders) replica_set.push_back(services_.roster[node].incarnation());
  // If the set named a holder's next run, a later owner would take the missing replica for evicted.
  if (!commit.incarnations().empty() && !std::ranges::equal(commit.incarnations(), replica_set))
    return respond(wire::ResponseMessage(wire::RETRY, "a node has restarted since it was written to"));
  const Version version = wire::VersionOf(commit.version());
  if (catalog_.Find(commit.key(), version) != nullptr)
    return respond(wire::ResponseMessage(wire::INVALID, "the commit names a version that exists"));

  const Entry* earlier = catalog_.Find(commit.key());
  const uint64_t earlier_expires_ms = earlier != nullptr ? earlier->origin.expires_ms : 0;
  Entry& entry = catalog_.Begin(commit.key(), version);
  entry.phase = Entry::kPreparing;
  entry.origin = {catalog_.tenure().NextStamp(), static_cast<uint8_t>(holders.size()),
                  !commit.exact_replicas()};
  // For a later owner that has to finish the commit. It cannot tell whether this one had begun it.
  StartTtl(entry, commit.ttl_ms());
  entry.origin.expires_ms =
      (entry.origin.expires_ms + kPreparedExpiryStep - 1) / kPreparedExpiryStep * kPreparedExpiryStep;
  entry.size = manifest->size();
  entry.digest = manifest->Digest();
  entry.replica_set = std::move(replica_set);
  entry.described = true;
  entry.last_used = services_.loop.Now();
  catalog_.KeepManifest(entry, manifest->bytes());
  Prepare(entry,
          std::make_shared<Put>(Put{commit.key(), version, entry.serial, holders, AttachmentsOf(holders),
                                    commit.ttl_ms(), writer_host, std::move(respond), earlier_expires_ms}));
}

void Puts::StartTtl(Entry& entry, uint64_t ttl_ms, std::optional<uint64_t> from_ms) {
  if (ttl_ms == 0) return;
  // The clock is rounded down, and no object may go early.
  entry.origin.expires_ms = from_ms.value_or(catalog_.UnixMillis()) + 1 + ttl_ms;
  if (IsOnlyPrepared(entry.origin.expires_ms)) ++entry.origin.expires_ms;
  services_.feed.Changed(catalog_.shard(), entry.key, /*urgent=*/true);
}

// While these stay the same, no holder has failed as far as this owner knows, or shown a new inventory.
Puts::Serials Puts::AttachmentsOf(const NodeIds& holders) const {
  Serials serials;
  for (NodeId node : holders)
    serials.push_back(catalog_.TakesPuts(node) ? catalog_.tenure().attachments()[node].serial : 0);
  return serials;
}

// A node refuses unless the replica was written for this key and manifest. A commit is only the writer's
// word.
void Puts::Prepare(Entry& entry, const PutPtr& put) {
  const auto count = WhenAll(put->holders.size() + 1, [this, put](bool prepared) { Decide(put, prepared); });
  wire::Message order;
  *order.mutable_order() = Catalog::OrderFor(wire::Order::PREPARE, entry);
  for (NodeId node : put->holders) {
    catalog_.Set(entry, node, Copy::kOrdered);
    services_.roster.Send(services_.roster[node], order,
                          lifetime_.Guard([count](wire::Response* response) { count(Confirms(response)); }));
  }
  services_.feed.WhenMirrored(catalog_.shard(), lifetime_.Guard([count] { count(true); }));
}

void Puts::Decide(const PutPtr& put, bool prepared) {
  const Entry* entry = catalog_.Find(put->key, put->serial);  // Null if the lost version has come back.
  const Catalog::Unheard unheard = catalog_.UnheardForChange(put->key, entry);
  if (entry == nullptr || !prepared || AttachmentsOf(put->holders) != put->attachments || unheard.awaited ||
      unheard.leased || !services_.membership.confirmed())
    return Abort(*put);
  ++services_.stats.commits;
  if (!unheard.passed_by) return CommitAll(put);
  catalog_.tenure().tombstones().Add(put->key, entry->origin.stamp, /*of_put=*/true,
                                     lifetime_.Guard([this, put] { CommitAll(put); }));
}

// The writer may have named a node that it never wrote to, so the missing replica is not repaired. The
// version was never readable, and so the writer can safely start again.
void Puts::Abort(const Put& put) {
  Entry* entry = catalog_.Find(put.key, put.serial);
  for (NodeId node : put.holders) {
    if (entry == nullptr) break;
    wire::Order drop = Catalog::OrderFor(wire::Order::DROP, *entry);
    drop.set_aborted(true);
    if (services_.roster[node].up()) catalog_.Order(node, std::move(drop), {});
    catalog_.Set(*entry, node, Copy::kGone);
  }
  if (entry != nullptr) {
    entry->phase = Entry::kLive;
    entry->described = false;
    entry->origin.expires_ms = put.earlier_expires_ms;
    reconciler_.Review(*entry);
  }
  if (aborted_.size() == kAbortsRemembered) aborted_.pop_front();
  aborted_.push_back(put.version);
  put.respond(
      wire::ResponseMessage(wire::MISS, "a node did not have its replica when it was to be committed"));
}

void Puts::CommitAll(const PutPtr& put) {
  Entry* entry = catalog_.Find(put->key, put->serial);
  if (entry == nullptr) return put->respond({});
  entry->phase = Entry::kCommitting;
  StartTtl(*entry, put->ttl_ms);
  for (const Copy& copy : entry->copies) {
    const bool of_older_version =
        copy.state == Copy::kAway && std::ranges::count(put->holders, copy.node) == 0;
    if (of_older_version) catalog_.Set(*entry, copy.node, Copy::kGone);
  }
  const auto count = WhenAll(put->holders.size(), [this, put](bool committed) {
    if (committed && put->holders.size() > 1) return ConfirmAll(put);
    GoLive(put, committed);
  });
  wire::Message order;
  *order.mutable_order() = Catalog::OrderFor(wire::Order::COMMIT, *entry);
  order.mutable_order()->set_unmirrored(!services_.feed.Waits(catalog_.shard()));
  for (NodeId node : put->holders) {
    if (!catalog_.TakesPuts(node) || entry->CopyOn(node)->state != Copy::kOrdered) {
      count(false);
      continue;
    }
    services_.roster.Send(services_.roster[node], order,
                          lifetime_.Guard([this, put, node, count](wire::Response* response) {
                            count(NoteCommit(catalog_.Find(put->key, put->serial), node, response));
                          }));
  }
}

// One holder may have failed, or evicted its replica, before another had committed. The order that makes a
// spare is obeyed only for a replica that is published, so it serves as the question.
void Puts::ConfirmAll(const PutPtr& put) {
  Entry* entry = catalog_.Find(put->key, put->serial);
  if (entry == nullptr || AttachmentsOf(put->holders) != put->attachments) return GoLive(put, false);
  const auto count = WhenAll(put->holders.size(), [this, put](bool present) { GoLive(put, present); });
  Spares& spares = reconciler_.spares();
  const Copy* keeper = spares.KeeperOfNew(*entry, put->writer_host);
  for (NodeId node : put->holders) {
    Copy* copy = entry->CopyOn(node);
    const bool spare = keeper != nullptr && copy != nullptr && copy != keeper && spares.CanKeep(*copy);
    services_.roster.Send(
        services_.roster[node],
        spare ? spares.MakeSpare(*entry, *copy, *keeper) : Catalog::OrderFor(wire::Order::CONFIRM, *entry),
        lifetime_.Guard([count](wire::Response* response) { count(Confirms(response)); }));
  }
}

// Says whether the node has committed its replica.
bool Puts::NoteCommit(Entry* entry, NodeId node, const wire::Response* response) {
  // Without a response it stays ordered, until the node's next inventory. A retirement drops it in any case.
  Copy* copy = entry != nullptr && entry->phase != Entry::kRetiring ? entry->CopyOn(node) : nullptr;
  if (response == nullptr || copy == nullptr || !copy->expected()) return false;
  copy->failed = true;
  catalog_.Set(*entry, node, Confirms(response) ? Copy::kHeld : Copy::kGone);
  if (entry->phase == Entry::kLive) reconciler_.Review(*entry);
  return Confirms(response);
}

void Puts::CommitFurther(Entry& entry, NodeId node, std::function<void(bool)> done) {
  catalog_.OrderCopy(entry, node, Copy::kOrdered, Catalog::OrderFor(wire::Order::COMMIT, entry),
                     [this, node, done = std::move(done)](Entry* committed, wire::Response* response) {
                       done(NoteCommit(committed, node, response));
                     });
}

void Puts::GoLive(const PutPtr& put, bool committed) {
  Entry* entry = catalog_.Find(put->key, put->serial);
  if (entry == nullptr) return put->respond({});
  entry->phase = Entry::kLive;
  catalog_.KeepManifest(*entry, std::move(entry->manifest));
  reconciler_.Review(*entry);
  if (!committed || AttachmentsOf(put->holders) != put->attachments ||
      std::ranges::any_of(entry->copies, &Copy::failed))
    return AskToMakeGood(*entry, put->respond);
  entry->seen_together = true;
  services_.reuse.NotePut(put->key, entry->size, entry->origin.expires_ms);
  put->respond(wire::ResponseMessage(wire::OK));
}

}  // namespace rangewell::meta
