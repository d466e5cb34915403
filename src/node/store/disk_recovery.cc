// How a Store takes in what its drives hold, and sets that aside while a drive does not answer.
#include "node/store/disk.h"
#include "node/store/expirer.h"
#include "node/store/quota_account.h"

namespace rangewell::node {
namespace {

using storage::DiskCopy;
using storage::DiskLog;
using storage::DiskRef;

bool IsOfTheSamePut(const Replica& replica, const Holding& holding) {
  return replica.published() && replica.key() == holding.key && replica.digest() == holding.digest &&
         replica.origin().stamp == holding.origin.stamp;
}

storage::Listing ListingOf(const Replica& replica, const DiskCopy& copy, int rank) {
  return {replica.ToHolding(), copy.manifest, copy.fragments, copy.id, copy.moved_from, rank};
}

}  // namespace

void Store::Disk::Recover(const StampsIn& stamps_in, const std::function<void()>& scanned) {
  recovered_.emplace();
  for (DiskLog* log : tier_.logs()) {
    log->Recover(kept_labels_, [this, log, stamps_in, scanned](storage::Scanned found) {
      auto stamps = found.label ? stamps_in(found.label->control) : std::vector<Stamp>();
      if (std::lock_guard lock(store_.mutex_); recovered_ && found.label)
        recovered_->push_back({log, found.label->number, found.label->control, found.listings.size(),
                               std::move(stamps), found.kept});
      auto next = found.listings.begin();
      for (; next != found.listings.end() && Adopt(*log, *next); ++next) log->NoteProgress();
      found.listings.erase(found.listings.begin(), next);
      if (!found.listings.empty()) {
        std::lock_guard lock(store_.mutex_);
        late_scans_[log] = std::move(found);
        log->Hold();
      }
      scanned();
    });
  }
}

Stamp Store::Disk::StampOn(const DiskLog& log, const Replica& replica) const {
  const auto drive = std::ranges::find(*recovered_, &log, &Recovered::log);
  if (drive == recovered_->end() || drive->stamps.empty()) return {};
  return drive->stamps[ShardOf(replica.key_hash(), drive->stamps.size())];
}

// False once it is too late.
bool Store::Disk::Adopt(DiskLog& log, storage::Listing& listing) {
  std::lock_guard lock(store_.mutex_);
  if (!recovered_) return false;
  if (Replica* listed = store_.index_.Find(listing.holding.version)) {
    const DiskRef other = tier_.Open(*listed);
    if (other && StampOn(other->log, *listed) < StampOn(log, *listed))
      IsOfTheSamePut(*listed, listing.holding) ? tier_.EraseCopy(*listed) : DisownCopy(*listed);
  }
  AddCopy(log, listing);
  return true;
}

void Store::Disk::AddCopy(DiskLog& log, storage::Listing& listing) {
  auto& [holding, manifest, fragments, id, moved_from, rank] = listing;
  if (const auto kept = kept_.find(holding.version.low); kept != kept_.end()) {
    holding.last_used = kept->second.last_used;
    if (!kept->second.replica_set.empty()) holding.replica_set = kept->second.replica_set;
  }
  const bool knows_age = holding.last_used != kNever;
  holding.last_used = std::min(holding.last_used, Now());
  auto copy = std::make_shared<DiskCopy>(DiskCopy{log, holding.version, std::string(NamespaceOf(holding.key)),
                                                  manifest, storage::ChecksumOf(*manifest),
                                                  std::move(fragments), id, std::move(moved_from)});
  if (!log.StillHas(*copy)) return;
  Replica* replica = store_.index_.Find(holding.version);
  if (replica == nullptr) {
    replica = store_.index_.Add(Replica::From(holding));
    replica->stage = Stage::kPublished;
    store_.stats_.object_bytes += replica->size;
    store_.namespaces_.Add(*replica);
    store_.expirer().ExpectExpiry(*replica);
  } else if (!IsOfTheSamePut(*replica, holding)) {
    return;
  }
  const StoredObject* object = store_.memory_.ObjectOf(*replica);
  if (object != nullptr && object->manifest() && object->manifest()->bytes() == manifest->bytes())
    copy->manifest = object->manifest();
  tier_.Adopt(*replica, std::move(copy), rank);
  if (tier_.Open(*replica)) NoteSharing(*replica);
  if (replica->memory != nullptr) store_.quotas().LetYield(*replica);
  if (InPolicy(*replica) && tier_.Open(*replica)) store_.back_in_memory_.Add(*replica);
  if (rank > 0 && (knows_age || replica->memory != nullptr)) tier_.NoteUse(*replica);
  KeepToAllowance({holding.version});
}

bool Store::Disk::AdoptBesideCopy(const Holding& holding, const ObjectRef& object) {
  Replica* listed = store_.index_.Find(holding.version);
  if (listed == nullptr || listed->memory != nullptr) return false;
  if (!IsOfTheSamePut(*listed, holding)) {
    DisownCopy(*listed);
    return false;
  }
  object->set_manifest(tier_.Open(*listed)->manifest);
  listed->charge = holding.charge;
  ReturnToMemory(*listed, object, holding.last_used);
  return true;
}

// What is saved now would be judged with any others, by a label that may be another pool's.
bool Store::Disk::HasOnlyWhatWasLeft() const {
  std::lock_guard lock(store_.mutex_);
  return recovered_ && std::ranges::all_of(*recovered_, [](const Recovered& drive) {
           return drive.kept || drive.replicas == 0;
         });
}

bool Store::Disk::HasFreeRoomFor(uint64_t size) const {
  std::lock_guard lock(store_.mutex_);
  return tier_.FreeBytes(store_.arena_->page_size()) >= 2 * size;
}

void Store::Disk::SendOut(const Version& version) {
  std::lock_guard lock(store_.mutex_);
  Replica* replica = store_.FindPublished(version);
  if (replica == nullptr || !InPolicy(*replica)) return;
  store_.LeavePolicy(*replica);
  tier_.Admit(*replica, storage::DiskTier::Saving::kForPut);
}

uint64_t Store::Disk::EvictOutgoing(bool saved_or_not) {
  using Among = storage::DiskTier::Among;
  std::lock_guard lock(store_.mutex_);
  for (const Among among : {Among::kSavedOrDeclined, Among::kAllButSaving, Among::kSaving}) {
    while (Replica* replica = tier_.NextToLeave(among, [](const Replica&) { return false; }))
      store_.DemoteOrLose(*replica, {});
    if (!saved_or_not) break;
  }
  return tier_.outgoing().pages * store_.arena_->page_size();
}

std::vector<Store::Disk::Recovered> Store::Disk::EndRecovery() {
  std::lock_guard lock(store_.mutex_);
  kept_ = {};
  return *std::exchange(recovered_, std::nullopt);
}

// It was never readable in this run, so no owner is told.
void Store::Disk::DisownCopy(Replica& replica) {
  store_.back_in_memory_.Remove(replica);
  tier_.EraseCopy(replica);
  if (replica.memory == nullptr) store_.Unlist(replica, ReplicaEvent::kEvicted);
}

void Store::Disk::Disown(const DiskLog& log) {
  while (true) {
    std::lock_guard lock(store_.mutex_);
    Replica* replica = tier_.OldestOn(&log);
    if (replica == nullptr) return;
    DisownCopy(*replica);
  }
}

void Store::Disk::Disown(const DiskLog& log, uint32_t shard) {
  for (const Holding& holding : store_.ListShard(shard)) {
    std::lock_guard lock(store_.mutex_);
    Replica* replica = store_.FindPublished(holding.version);
    const DiskRef copy = replica != nullptr ? tier_.Open(*replica) : nullptr;
    if (copy && &copy->log == &log) DisownCopy(*replica);
  }
}

const DiskLog* Store::Disk::LogOf(const Version& version) const {
  std::lock_guard lock(store_.mutex_);
  const Replica* replica = store_.FindPublished(version);
  const DiskRef copy = replica != nullptr ? tier_.Open(*replica) : nullptr;
  return copy ? &copy->log : nullptr;
}

void Store::Disk::WriteLabel(DiskLog& log, uint64_t number, const std::string& control) {
  log.WriteLabel([&] {
    std::lock_guard lock(store_.mutex_);
    return storage::Label{
        .number = number, .control = control, .live = tier_.LiveOn(log), .used = tier_.UsedOn(log)};
  });
}

std::optional<storage::Scanned> Store::Disk::TakeLateScan(const DiskLog& log) {
  std::lock_guard lock(store_.mutex_);
  auto late = late_scans_.extract(&log);
  return late ? std::optional(std::move(late.mapped())) : std::nullopt;
}

void Store::Disk::Withhold(const DiskLog& log, std::vector<storage::Listing>& held) {
  const storage::Ranks used = [&] {
    std::lock_guard lock(store_.mutex_);
    return tier_.UsedOn(log);
  }();
  while (true) {
    std::lock_guard lock(store_.mutex_);
    Replica* replica = tier_.OldestOn(&log);
    if (replica == nullptr) return;
    const DiskRef copy = tier_.Open(*replica);
    held.push_back(ListingOf(*replica, *copy, storage::RankOf(copy->id, used)));
    if (!copy->ManifestIntact()) held.pop_back();
    store_.back_in_memory_.Remove(*replica);
    tier_.EraseCopy(*replica);
    if (replica->memory == nullptr) store_.Lose(*replica, ReplicaEvent::kHeld);
  }
}

void Store::Disk::Readmit(DiskLog& log, std::vector<storage::Listing> held) {
  std::ranges::sort(held, {}, [](const storage::Listing& listing) {
    return std::pair(listing.fragments.front().sequence, listing.fragments.front().block);
  });
  for (storage::Listing& listing : held) {
    std::lock_guard lock(store_.mutex_);
    store_.failures_.Forget(listing.holding.version);
    AddCopy(log, listing);
  }
}

void Store::Disk::KeepHeld(const DiskLog& log, std::string control, std::span<const storage::Listing> held) {
  storage::Label label{.control = std::move(control)};
  for (const storage::Listing& listing : held) label.live.Add(listing.id);
  std::lock_guard lock(store_.mutex_);
  held_labels_[&log] = std::move(label);
}

bool Store::Disk::HasCopiesOn(const DiskLog& log) const {
  std::lock_guard lock(store_.mutex_);
  return tier_.OldestOn(&log) != nullptr;
}

std::vector<storage::KeptLabel> Store::Disk::LabelsToKeep() {
  std::lock_guard lock(store_.mutex_);
  std::vector<storage::KeptLabel> labels;
  const std::vector<DiskLog*> logs = tier_.logs();
  // A drive that has yet to be read may be the one that an earlier run kept a label for.
  for (const storage::KeptLabel& unused : kept_labels_) {
    if (std::ranges::any_of(logs, &DiskLog::recovering) &&
        std::ranges::none_of(
            logs, [&](const DiskLog* log) { return !log->recovering() && log->id() == unused.drive; }))
      labels.emplace_back(unused).held = true;
  }
  for (const DiskLog* log : logs) {
    if (const auto held = held_labels_.find(log); held != held_labels_.end()) {
      if (auto label = log->HeldLabelToKeep(held->second)) labels.push_back(std::move(*label));
      continue;
    }
    // Its own label may name replicas that are held.
    if (log->segments_of_this_run() == 0 && tier_.OldestOn(log) == nullptr) continue;
    if (auto label = log->LabelToKeep(tier_.LiveOn(*log), tier_.UsedOn(*log)))
      labels.push_back(std::move(*label));
  }
  return labels;
}

}  // namespace rangewell::node
