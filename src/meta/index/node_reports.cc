#include "meta/index/node_reports.h"

#include "base/ids.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr size_t kFailuresRemembered = 4096;  // For each node. That is more than its inventory names.

}  // namespace

void NodeReports::TakeItem(NodeId node, const wire::Inventory::Item& item) {
  if (item.state() == wire::Inventory::FAILED) return TakeFailure(node, item);
  if (item.state() == wire::Inventory::RELAY && TakeRelay(node, item)) return;
  const Verdict verdict = item.state() == wire::Inventory::RELAY ? Verdict::kEnded : TakeReplica(node, item);
  if (verdict == Verdict::kKept) return;
  // The inventory does not end until the node has obeyed.
  wire::Order drop = Catalog::OrderFor(wire::Order::DROP, item.key(), wire::VersionOf(item.version()));
  drop.set_unproved(verdict == Verdict::kUnproved);
  catalog_.Order(node, std::move(drop), {});
  // A clear's tombstone may never reach the ledger, and then the version lives on without this replica.
  const bool still_listed = item.state() == wire::Inventory::PUBLISHED &&
                            catalog_.Find(item.key(), wire::VersionOf(item.version())) != nullptr;
  if (item.state() == wire::Inventory::PREPARED || still_listed) TakeFailure(node, item);
}

NodeReports::Verdict NodeReports::TakeReplica(NodeId node, const wire::Inventory::Item& item) {
  const Version version = wire::VersionOf(item.version());
  const Origin origin = wire::OriginOf(item.origin());
  const Tombstones& tombstones = catalog_.tenure().tombstones();
  Entry* entry = catalog_.Find(item.key());
  if (tombstones.Ends(item.key(), origin.stamp) || (entry != nullptr && entry->phase == Entry::kRetiring))
    return Verdict::kEnded;

  const bool prepared = item.state() == wire::Inventory::PREPARED;
  if (item.behind() && !IsAlive(node, item, entry))
    return prepared || catalog_.HasExpired(origin) ? Verdict::kEnded : Verdict::kUnproved;

  // A writer chooses its versions, and can give one to other bytes or to a later put.
  const bool same = entry != nullptr && entry->version == version && entry->digest == item.digest() &&
                    (!entry->described || entry->origin.stamp == origin.stamp);
  if (same && IsListed(*entry, node)) return Verdict::kKept;  // It was put after this inventory began.
  const bool took_effect = entry != nullptr && entry->described && entry->phase != Entry::kPreparing;
  // While a put of this owner's is still preparing, its tombstone does not count yet.
  const bool logged =
      tombstones.Commits(item.key(), origin.stamp) && !(same && entry->phase == Entry::kPreparing);
  const bool provisional = prepared && !(same && took_effect);
  // If it has expired already, nobody could tell that it took effect, and its writer can start again.
  if (provisional && (!logged || catalog_.HasExpired(origin))) return Verdict::kEnded;

  if (!same) {
    // Two versions that both took effect can meet only after a ledger has forgotten one.
    if (took_effect && entry->origin.stamp > origin.stamp) return Verdict::kEnded;
    entry = &catalog_.Begin(item.key(), version);
    entry->digest = item.digest();
    entry->inherited = true;
  }
  if (!entry->described) {
    entry->size = item.size();
    entry->origin = origin;
  }
  entry->origin.expires_ms = Puts::NewerExpiry(entry->origin.expires_ms, origin.expires_ms);
  if (entry->phase == Entry::kLive) {
    const Time used = catalog_.services().loop.Now() - std::chrono::milliseconds(item.unused_ms());
    entry->last_used = std::max(entry->last_used, used);
  }
  ReplicaSets::TakeReport(*entry, {item.replica_set().begin(), item.replica_set().end()});
  if (!same) RecallFailures(*entry);
  if (!prepared) puts_.NotePublished(*entry, node);
  const bool unfinished = prepared || origin.expires_ms < entry->origin.expires_ms;
  unfinished ? puts_.FinishCommit(*entry, node, provisional) : CountAsHeld(*entry, node, item);
  return Verdict::kKept;
}

// For a version that no tombstone ends, though one that the log has dropped may have. The index itself knows
// of what was put between an earlier inventory and a lease that never came.
bool NodeReports::IsAlive(NodeId node, const wire::Inventory::Item& item, const Entry* entry) {
  catalog_.tenure().attachments()[node].behind = true;
  const Copy* copy = entry != nullptr ? entry->CopyOn(node) : nullptr;
  if (copy != nullptr) catalog_.IssueReceipt(*entry, *copy);
  return catalog_.tenure().tombstones().receipts().Has(item.key(), wire::VersionOf(item.version()),
                                                       item.digest());
}

void NodeReports::CountAsHeld(Entry& entry, NodeId node, const wire::Inventory::Item& item) {
  catalog_.Set(entry, node, Copy::kHeld);
  Copy& copy = *entry.CopyOn(node);
  copy.role = item.keeper() != 0 ? Copy::kSpare : Copy::kKeeps;
  copy.keeper = node;  // Unless it is found, in which case the spare may stay one.
  for (const Incarnation member : item.replica_set()) {
    const NodeInfo* keeper =
        item.keeper() != 0 ? catalog_.services().roster.FindIncarnation(member) : nullptr;
    if (keeper != nullptr && StableHash(keeper->address()) == item.keeper()) copy.keeper = keeper->id;
  }
  copy.set_size = std::max(copy.set_size, static_cast<uint8_t>(item.replica_set_size()));
  pins_.TakeListing(entry, node, wire::FromPinMillis(item.pinned_ms()));
  // It must know that it has been replaced before its inventory ends, or it would count against a quota.
  const Incarnation holder = catalog_.services().roster[node].incarnation();
  if (std::ranges::count(item.replica_set(), holder) > std::ranges::count(entry.replica_set, holder))
    catalog_.Order(node, wire::Order::CONFIRM, entry, {});
}

bool NodeReports::IsListed(const Entry& entry, NodeId node) const {
  const Copy* copy = entry.CopyOn(node);
  return copy != nullptr && catalog_.IsListed(*copy);
}

void NodeReports::AskAbout(Entry* entry, For caller) {
  if (entry == nullptr || entry->phase != Entry::kLive) return;
  for (Copy& copy : entry->copies) {
    if (copy.state == Copy::kGone || catalog_.IsListed(copy) || !catalog_.Reaches(copy)) continue;
    if ((caller == For::kReader && catalog_.services().roster[copy.node].backlogged()) ||
        std::exchange(copy.item_asked, true))
      continue;
    const uint32_t attachment = catalog_.tenure().attachments()[copy.node].serial;
    catalog_.Order(copy.node, Catalog::OrderFor(wire::Order::SEND_ITEM, entry->key, entry->version),
                   [this, node = copy.node, attachment](Entry* asked, wire::Response* response) {
                     if (asked != nullptr) TakeAnswer(*asked, node, attachment, response);
                   });
  }
}

void NodeReports::TakeAnswer(Entry& entry, NodeId node, uint32_t attachment, const wire::Response* response) {
  Copy* copy = entry.CopyOn(node);
  if (copy == nullptr) return;
  copy->item_asked = false;
  if (response == nullptr || entry.phase != Entry::kLive || catalog_.IsListed(*copy) ||
      catalog_.tenure().attachments()[node].serial != attachment)
    return;
  if (response->answer() == wire::MISS) return catalog_.Set(entry, node, Copy::kGone);
  if (response->has_item()) TakeItem(node, response->item());
}

bool NodeReports::TakeRelay(NodeId node, const wire::Inventory::Item& item) {
  Entry* entry = catalog_.Find(item.key(), wire::VersionOf(item.version()));
  if (entry == nullptr || entry->phase != Entry::kLive) return false;
  if (IsListed(*entry, node)) return true;
  catalog_.Set(*entry, node, Copy::kRelay);
  entry->CopyOn(node)->parent = node;  // Not known, and it no longer matters.
  entry->CopyOn(node)->depth = static_cast<uint16_t>(item.relay_depth());
  return true;
}

void NodeReports::RecallFailures(Entry& entry) {
  for (Incarnation member : entry.replica_set) {
    const NodeInfo* node = failures_.empty() ? nullptr : catalog_.services().roster.FindIncarnation(member);
    const auto failures = node != nullptr ? failures_.find(node->id) : failures_.end();
    if (failures != failures_.end() &&
        failures->second.replicas.contains({entry.version, StableHash(entry.key + entry.digest.str())}))
      entry.AddCopyOn(node->id).failed = true;
  }
}

void NodeReports::RememberFailure(NodeId node, const Version& version, const std::string& key,
                                  const std::string& digest) {
  Failures& failures = failures_[node];
  const uint32_t attachment = catalog_.tenure().attachments()[node].serial;
  if (failures.attachment != attachment) failures = {attachment};
  if (failures.replicas.size() == kFailuresRemembered) failures.replicas.erase(failures.replicas.begin());
  failures.replicas.emplace(version, StableHash(key + digest));
}

void NodeReports::TakeFailure(NodeId node, const wire::Inventory::Item& item) {
  const Version version = wire::VersionOf(item.version());
  Entry* entry = catalog_.Find(item.key(), version);
  if (entry == nullptr || entry->phase == Entry::kRetiring || entry->digest != item.digest())
    return RememberFailure(node, version, item.key(), item.digest());
  const bool held = IsListed(*entry, node) && entry->CopyOn(node)->state == Copy::kHeld;
  entry->AddCopyOn(node).failed = !held;
  // The entry may be forgotten, before a disk brings the version back.
  if (!held) RememberFailure(node, version, item.key(), item.digest());
}

void NodeReports::TakeLoss(NodeId node, const wire::Losses::Loss& loss) {
  Entry* entry = catalog_.Find(loss.key(), wire::VersionOf(loss.version()));
  Copy* copy = entry != nullptr ? entry->CopyOn(node) : nullptr;
  if (copy == nullptr || copy->state != (loss.relay() ? Copy::kRelay : Copy::kHeld)) return;
  reconciler_.replica_sets().Update(*entry);  // The copy may have just taken a failed member's place.
  if (!loss.evicted()) catalog_.IssueReceipt(*entry, *copy);
  copy->reported_gone |= !loss.relay();
  copy->failed |= !loss.relay() && !loss.evicted();
  catalog_.Set(*entry, node, Copy::kGone);
  // A put that is then aborted may replace the entry, before a holder that is away brings the version back.
  if (copy->failed) RememberFailure(node, entry->version, entry->key, entry->digest.str());
  // At once, because if the node went down before the review, its eviction would look like a failure.
  reconciler_.replica_sets().Update(*entry);
  reconciler_.Review(*entry);
}

}  // namespace rangewell::meta
