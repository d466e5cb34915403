#include "node/store/quota_account.h"

#include "node/store/disk.h"
#include "node/store/pinning.h"
#include "node/store/room_maker.h"

namespace rangewell::node {
namespace {

uint64_t SizeToReport(const Replica* replica) {
  return replica != nullptr ? std::max<uint64_t>(replica->size, 1) : 0;
}

}  // namespace

void Store::QuotaAccount::NoteQuota(uint64_t mark, uint64_t bytes, uint64_t lowered) {
  std::lock_guard lock(mutex_);
  Quota& quota = quotas_[mark];
  quota.bytes = bytes;
  if (const auto copies = copied_under_.find(mark);
      copies != copied_under_.end() && copies->second < lowered) {
    copies->second = lowered;
    quota.recounting = true;
  }
}

// It may only be passing to another server, which gives the same lowering.
void Store::QuotaAccount::ForgetQuota(uint64_t mark) {
  std::lock_guard lock(mutex_);
  Quota& quota = quotas_[mark];
  quota.bytes = 0;
  if (!quota.recounting) quotas_.erase(mark);
}

void Store::QuotaAccount::NoteQuotasRevision(uint64_t revision) {
  std::lock_guard lock(mutex_);
  quotas_revision_ = std::max(quotas_revision_, revision);
}

std::map<uint64_t, uint64_t> Store::QuotaAccount::CopiedUnder() const {
  std::lock_guard lock(mutex_);
  return copied_under_;
}

void Store::QuotaAccount::SetCopiedUnder(uint64_t mark, uint64_t revision) {
  std::lock_guard lock(mutex_);
  copied_under_[mark] = revision;
}

void Store::QuotaAccount::Add(Replica& replica) {
  if (replica.charge != Charge::kFull) AddCopy(replica);
  if (replica.charge == Charge::kCopy) yielding_.Add(replica);
}

void Store::QuotaAccount::Remove(const Replica& replica) {
  if (replica.charge != Charge::kFull) RemoveCopy(replica);
  yielding_.Remove(replica);
}

void Store::QuotaAccount::AddCopy(Replica& replica) {
  copies_.Add(replica);
  replica.charge == Charge::kWaived ? waived_.Add(replica) : waived_.Remove(replica);
  copied_under_.emplace(replica.mark(), quotas_revision_);
}

void Store::QuotaAccount::RemoveCopy(const Replica& replica) {
  copies_.Remove(replica);
  waived_.Remove(replica);
  if (copies_.Oldest(replica.mark()) == nullptr) copied_under_.erase(replica.mark());
}

// It can never fit, so nothing should be evicted to make room for it.
Replica* Store::QuotaAccount::FindOversized(uint64_t mark, const Quota& quota) const {
  for (const Version& version : namespaces_.LargestInMemory(mark, quota.bytes / kMaxReplicas)) {
    Replica* replica = store_.FindPublished(version);
    if (replica->charge == Charge::kFull && !replica->client_pinned &&
        quota.IsExceededBy(replica->size, replica->origin()))
      return replica;
  }
  return nullptr;
}

void Store::QuotaAccount::SetCharge(Replica& replica, Charge charge) {
  namespaces_.SetCharge(replica, charge);
  charge == Charge::kFull ? RemoveCopy(replica) : AddCopy(replica);
  if (charge == Charge::kCopy) yielding_.Add(replica);
  if (InPolicy(replica)) policy_->NoteKind(replica);
  if (replica.outgoing) disk_->tier().NoteCharge(replica);
}

bool Store::QuotaAccount::CanGoToADrive(const Replica& replica) const {
  if (disk_->tier().Open(replica)) return disk_->CanLeaveMemory(replica);
  return storage::EvictionPolicy::Is(replica, Kind::kSavable) &&
         disk_->tier().FreeBytes(arena_->page_size()) >= replica.size;
}

bool Store::QuotaAccount::SaveWaived(uint64_t mark) {
  if (!disk_) return true;
  for (size_t left = kReplicasPerLock; left > 0; --left) {
    ObjectRef demoted;  // Freed after the lock is released.
    std::lock_guard lock(mutex_);
    const auto stays = [now = hooks_.now()](const Replica& one) {
      return one.outgoing || one.client_pinned || one.BeingRead(now);
    };
    Replica* next = waived_.Oldest(mark, stays);
    if (next == nullptr || !CanGoToADrive(*next)) return true;
    demoted = Yield(*next);
  }
  return false;
}

Store::QuotaAccount::Victim Store::QuotaAccount::ChooseForQuota(uint64_t mark, bool for_puts) {
  Replica* replica = for_puts && !disk_ ? nullptr : yielding_.Oldest(mark);
  if (replica != nullptr) return {.replica = replica, .yields = true, .goes_first = true};
  if (Replica* oversized = FindOversized(mark, quotas_[mark]))
    return {.replica = oversized, .goes_first = true};
  if (disk_) replica = disk_->tier().OldestOutgoing(mark, std::bind_front(&Store::MustStay, &store_));
  if (replica == nullptr) {
    const auto [chosen, unfinished] = store_.room_maker().ChooseVictim(mark, {}, Kind::kNotExempt);
    if (chosen == nullptr) return {.unfinished = unfinished};
    replica = chosen;
  }
  return {.replica = replica};
}

// Its victims are not saved to a drive, where they would take others' room. Nor do their ages count, since
// those say whether the pool is too small.
std::optional<QuotaUse> Store::QuotaAccount::Trim(uint64_t mark, uint64_t gone, uint64_t step,
                                                  TrimScope scope) {
  for (size_t left = kReplicasPerLock; left > 0; --left) {
    ObjectRef victim;  // Freed after the lock is released.
    std::lock_guard lock(mutex_);
    store_.pinning().EndClientPins();
    Quota& quota = quotas_[mark];
    if (Replica* copy = quota.recounting ? copies_.Oldest(mark) : nullptr) {
      SetCharge(*copy, Charge::kFull);
      continue;
    }
    quota.recounting = false;
    Replica* yielding = yielding_.Oldest(mark);
    if (yielding != nullptr && yielding->charge != Charge::kCopy &&
        !(disk_ && disk_->tier().Open(*yielding))) {
      yielding_.Remove(*yielding);
      continue;
    }
    const Time now = hooks_.now();
    QuotaUse use{namespaces_.CountedBytes(mark), namespaces_.BytesGone(mark)};
    Victim next = ChooseForQuota(mark, scope.for_puts);
    if (next.replica != nullptr && (next.goes_first || !scope.only_yielding) && use.gone < gone &&
        use.gone + next.replica->size <= gone) {
      if (!next.goes_first && next.replica->BeingRead(now))
        left = 1;  // Choosing it took a pass over all others.
      victim = next.yields ? Yield(*next.replica) : store_.DemoteOrLose(*next.replica, {});
      continue;
    }
    if (!scope.for_puts && yielding != nullptr) next = ChooseForQuota(mark, /*for_puts=*/true);
    if (next.unfinished) break;
    if (next.replica != nullptr)
      use.next = {next.replica->size, now - next.replica->last_used, next.goes_first};
    use.growth = namespaces_.TakeGrowth(mark);
    use.yielding_bytes = SizeToReport(yielding);
    use.waived_bytes = SizeToReport(waived_.Oldest(mark));
    namespaces_.SetAlarm(mark, step);
    return use;
  }
  return std::nullopt;
}

// A copy that no drive has room for stays in memory, as a surplus copy does.
ObjectRef Store::QuotaAccount::Yield(Replica& replica) {
  if (disk_ && disk_->CanLeaveMemory(replica)) {
    if (InPolicy(replica)) disk_->tier().NoteUse(replica);  // A drive does not hear of uses in memory.
    return disk_->Demote(replica);
  }
  yielding_.Remove(replica);
  if (replica.charge != Charge::kWaived) SetCharge(replica, Charge::kWaived);
  if (disk_) disk_->SaveIfThereIsRoom(replica);
  return nullptr;
}

}  // namespace rangewell::node
