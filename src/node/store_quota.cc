// How a Store keeps a namespace to its quota. See journal/quotas-and-disks.md.
//
// A quota counts what is in memory, so a promotion adds to it, and so does a copy of a replica that was on a
// disk. Neither may cost an object. Such replicas therefore *yield*: they cease to count without being lost,
// and the pool evicts for a quota only when no node has one left.
//
// A copy that has yielded is as good as on a disk, even while no drive has room for it: no put evicts it for
// the quota. Only a lower quota makes it count again.
#include "node/store_disk.h"

namespace rangewell::node {

void Store::NoteQuota(uint64_t mark, uint64_t bytes, uint64_t lowered) {
  std::lock_guard lock(mutex_);
  Quota& quota = quotas_[mark];
  quota.bytes = bytes;
  if (const auto copies = copied_under_.find(mark);
      copies != copied_under_.end() && copies->second < lowered) {
    copies->second = lowered;
    quota.recounting = true;
  }
}

void Store::ForgetQuota(uint64_t mark) {
  std::lock_guard lock(mutex_);
  quotas_.erase(mark);
}

void Store::NoteQuotasRevision(uint64_t revision) {
  std::lock_guard lock(mutex_);
  quotas_revision_ = std::max(quotas_revision_, revision);
}

std::map<uint64_t, uint64_t> Store::CopiedUnder() const {
  std::lock_guard lock(mutex_);
  return copied_under_;
}

void Store::SetCopiedUnder(uint64_t mark, uint64_t revision) {
  std::lock_guard lock(mutex_);
  copied_under_[mark] = revision;
}

void Store::AddCopy(Replica& replica) {
  copies_.Add(replica);
  copied_under_.emplace(replica.mark(), quotas_revision_);
}

void Store::RemoveCopy(const Replica& replica) {
  copies_.Remove(replica);
  if (copies_.Oldest(replica.mark()) == nullptr) copied_under_.erase(replica.mark());
}

// It can never fit, so nothing should be evicted to make room for it.
Replica* Store::FindOversized(uint64_t mark, const Quota& quota) const {
  for (const Version& version : namespaces_.LargestInMemory(mark, quota.bytes / kMaxReplicas)) {
    Replica* replica = FindPublished(version);
    if (replica->charge == Charge::kFull && quota.IsExceededBy(replica->size, replica->origin()))
      return replica;
  }
  return nullptr;
}

void Store::SetCharge(Replica& replica, Charge charge) {
  namespaces_.SetCharge(replica, charge);
  charge == Charge::kFull ? RemoveCopy(replica) : AddCopy(replica);
  if (charge == Charge::kCopy) yielding_.Add(replica);
  if (InPolicy(replica)) policy_->NoteKind(replica);
  if (replica.outgoing) disk_->tier().NoteCharge(replica);
}

// Its victims are not saved to a drive, where they would take others' room. Nor do their ages count, since
// those say whether the pool is too small.
std::optional<QuotaUse> Store::Trim(uint64_t mark, uint64_t gone, uint64_t step, bool only_yielding) {
  for (size_t left = kReplicasPerLock; left > 0; --left) {
    Pin victim;  // Freed after the lock is released.
    std::lock_guard lock(mutex_);
    Quota& quota = quotas_[mark];
    if (Replica* copy = quota.recounting ? copies_.Oldest(mark) : nullptr) {
      SetCharge(*copy, Charge::kFull);
      continue;
    }
    quota.recounting = false;
    Replica* replica = yielding_.Oldest(mark);
    const bool yields = replica != nullptr;
    if (yields && replica->charge != Charge::kCopy && !(disk_ && disk_->tier().Open(*replica))) {
      yielding_.Remove(*replica);
      continue;
    }
    if (replica == nullptr) replica = FindOversized(mark, quota);
    const bool goes_first = replica != nullptr;
    if (replica == nullptr && disk_)
      replica = disk_->tier().OldestOutgoing(mark, std::bind_front(&Store::MustStay, this));
    if (replica == nullptr) {
      const auto [chosen, unfinished] = ChooseVictim(mark, {}, Kind::kNotWaived);
      if (unfinished) break;
      replica = chosen;
    }
    const Time now = hooks_.now();
    QuotaUse use{namespaces_.CountedBytes(mark), namespaces_.BytesGone(mark)};
    if (replica == nullptr || (only_yielding && !goes_first) || use.gone >= gone ||
        use.gone + replica->size > gone) {
      if (replica != nullptr) use.next = {replica->size, now - replica->last_used, goes_first};
      namespaces_.SetAlarm(mark, step);
      return use;
    }
    if (!yields && replica->BeingRead(now)) left = 1;  // Choosing it took a pass over all the others.
    victim = yields ? Yield(*replica) : DemoteOrLose(*replica, {});
  }
  return std::nullopt;
}

// A copy that no drive has room for stays in memory, as a surplus copy does.
Pin Store::Yield(Replica& replica) {
  if (disk_ && disk_->CanLeaveMemory(replica)) {
    if (InPolicy(replica)) disk_->tier().NoteUse(replica);  // A drive does not hear of uses in memory.
    return disk_->Demote(replica);
  }
  yielding_.Remove(replica);
  SetCharge(replica, Charge::kWaived);
  if (disk_) disk_->SaveIfThereIsRoom(replica);
  return nullptr;
}

}  // namespace rangewell::node
