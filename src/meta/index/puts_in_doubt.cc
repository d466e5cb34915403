// A writer that has not heard of its commit may find that the key has its version, but too few replicas. No
// repair can be relied on for those: they may have been shed or evicted, and there may be none to copy. The
// writer still has the bytes, so it writes them again, as the same version.
#include "meta/index/puts.h"
#include "wire/fields.h"

namespace rangewell::meta {

// The standby hears first, since the shard may be handed over as soon as its commits are answered.
void Puts::AskToMakeGood(Entry& entry, const Respond& respond) {
  SetUnfinished(entry, true);
  services_.feed.WhenMirrored(catalog_.shard(),
                              [respond, version = entry.version] { respond(Exists(version)); });
}

void Puts::SetUnfinished(Entry& entry, bool unfinished) {
  if (entry.unfinished == unfinished) return;
  entry.unfinished = unfinished;
  services_.feed.Changed(catalog_.shard(), entry.key, /*urgent=*/true);
  reconciler_.Review(entry);
}

// A mirror's entry is described by its holders. If none is left, what the last owner passed on is enough. No
// remove can have returned since, or the mirror would lack the entry.
bool Puts::CanMakeGood(Entry& entry) const {
  if (entry.phase != Entry::kLive) return false;
  entry.described |= entry.unfinished && catalog_.StandingOf(entry) == Catalog::Standing::kLost;
  return entry.described;
}

// The nodes that are up, and have a replica or are making one.
std::vector<NodeInfo*> Puts::Present(const Entry& entry) const {
  std::vector<NodeInfo*> present;
  for (const Copy& copy : entry.copies) {
    NodeInfo& node = services_.roster[copy.node];
    if (copy.expected() && node.up()) present.push_back(&node);
  }
  return present;
}

bool Puts::HasPartIn(const Entry& entry, NodeId node) {
  const Copy* copy = entry.CopyOn(node);
  return copy != nullptr && copy->state != Copy::kGone;
}

// Inventories and repairs show replicas one at a time, and the first may have died before the last was made.
// So the holders are asked again, and the writer comes back for the answer. What is shed or evicted after
// that is not missed, just as after any other put.
bool Puts::IsComplete(Entry& entry) {
  if (entry.seen_together && entry.wanted() == 0) return true;
  const std::vector<NodeInfo*> holders = catalog_.Holders(entry);
  if (holders.empty() || !holders.front()->up()) return false;
  const size_t domains = CountDomains(holders);
  if (entry.seen_together || entry.origin.replicas == 1) return domains >= entry.wanted();
  if (domains < entry.origin.replicas || std::ranges::any_of(holders, &NodeInfo::backlogged)) return false;
  const ReplicaSet runs = ReplicaSets::RunsOf(holders, entry.origin.replicas);
  const auto count =
      WhenAll(holders.size(), [this, key = entry.key, serial = entry.serial, runs](bool present) {
        Entry* asked = catalog_.Find(key, serial);
        if (asked == nullptr || !present || std::exchange(asked->seen_together, true)) return;
        reconciler_.replica_sets().Complete(*asked, runs);
        reconciler_.Review(*asked);
      });
  for (const NodeInfo* holder : holders) {
    catalog_.Order(holder->id, wire::Order::CONFIRM, entry,
                   [count](Entry*, wire::Response* response) { count(Confirms(response)); });
  }
  return false;
}

void Puts::FinishCommit(Entry& entry, NodeId node, bool provisional) {
  if (provisional && entry.origin.expires_ms != 0)
    undated_.try_emplace(entry.serial, Undated{catalog_.UnixMillis()});
  if (const auto undated = undated_.find(entry.serial); undated != undated_.end())
    undated->second.holders.insert(node);
  CommitFurther(entry, node, [](bool) {});
}

void Puts::NotePublished(const Entry& entry, NodeId node) {
  if (const auto undated = undated_.find(entry.serial); undated != undated_.end())
    undated->second.date_heard |= !undated->second.holders.contains(node);
}

std::optional<wire::Message> Puts::ObstacleToDating(const Entry& entry, const Undated& undated) const {
  // Otherwise a holder that is not heard may have served it for a while.
  const bool known = undated.date_heard || undated.holders.size() >= entry.origin.replicas;
  const auto committing = [&](const Copy& copy) {
    return copy.state == Copy::kOrdered && undated.holders.contains(copy.node) &&
           services_.roster[copy.node].up();
  };
  if (known ? std::ranges::any_of(entry.copies, committing)
            : NodesAreAttaching() || catalog_.UnheardOf(&entry).awaited)
    return wire::ResponseMessage(wire::RETRY, "it was stored, but not all its replicas are confirmed");
  if (known && !catalog_.HasExpired(entry)) return std::nullopt;
  return wire::ResponseMessage(
      wire::UNAVAILABLE, "servers failed during the put, so it may expire early: remove it and put it again");
}

void Puts::Date(Entry& entry, uint64_t ttl_ms) {
  const auto undated = undated_.find(entry.serial);
  if (undated == undated_.end() || ObstacleToDating(entry, undated->second)) return;
  if (!undated->second.date_heard) StartTtl(entry, ttl_ms, undated->second.committed_ms);
  undated_.erase(undated);
  for (const NodeInfo* holder : catalog_.Holders(entry)) {
    if (holder->up() && catalog_.IsListed(*entry.CopyOn(holder->id)))
      CommitFurther(entry, holder->id, [](bool) {});
  }
}

wire::Message Puts::PlaceMissing(Entry& entry, const wire::Place& place, const std::string& writer_host) {
  if (const auto undated = undated_.find(entry.serial); undated != undated_.end()) {
    if (auto obstacle = ObstacleToDating(entry, undated->second)) return std::move(*obstacle);
    // With no node to write to, the writer goes straight on to a commit, which has the ttl.
    wire::Message no_targets = wire::ResponseMessage(wire::OK);
    wire::SetVersion(no_targets.mutable_response()->mutable_version(), entry.version);
    return no_targets;
  }
  if (IsComplete(entry)) return Exists(entry.version, /*complete=*/true);
  // It may have been read, and then removed, so it cannot be stored anew.
  if (catalog_.HasExpired(entry))
    return wire::ResponseMessage(wire::UNAVAILABLE,
                                 "its ttl passed before all its replicas were confirmed: put it again");
  // A holder that has yet to report needs no stand-in.
  const bool reporting =
      NodesAreAttaching() || (services_.roster.young() && catalog_.UnheardOf(&entry).leased);
  if (reporting || CountDomains(Present(entry)) >= entry.origin.replicas)
    return wire::ResponseMessage(wire::RETRY, "it was stored, but not all its replicas are confirmed");
  wire::Message targets = Choose(place, entry.origin.replicas, writer_host, &entry);
  wire::SetVersion(targets.mutable_response()->mutable_version(), entry.version);
  return targets;
}

void Puts::AddReplicas(const wire::Commit& commit, const Respond& respond) {
  const Version version = wire::VersionOf(commit.version());
  const auto count = WhenAll(commit.holders_size() + 1, [this, key = commit.key(), version, respond](bool) {
    // At once, before the next review can make a spare of one.
    Entry* entry = catalog_.Find(key, version);
    if (entry != nullptr && entry->phase == Entry::kLive) IsComplete(*entry);
    respond(wire::ResponseMessage(wire::RETRY, "it was stored, but not all its replicas are confirmed"));
  });
  Entry* entry = catalog_.Find(commit.key(), version);
  if (entry != nullptr && entry->phase == Entry::kLive) Date(*entry, commit.ttl_ms());
  const auto needed = [&](NodeInfo& node) {
    if (entry == nullptr || entry->phase != Entry::kLive) return false;
    std::vector<NodeInfo*> present = Present(*entry);
    const size_t domains = CountDomains(present);
    present.push_back(&node);
    return domains < entry->origin.replicas && CountDomains(present) > domains && !HasPartIn(*entry, node.id);
  };
  for (const std::string& address : commit.holders()) {
    NodeInfo* node = services_.roster.Find(address);
    if (node == nullptr || !catalog_.TakesPuts(node->id) || !needed(*node)) {
      count(false);
      continue;
    }
    CommitFurther(*entry, node->id, count);
  }
  count(true);
}

}  // namespace rangewell::meta
