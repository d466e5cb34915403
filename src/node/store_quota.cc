// How a Store keeps a namespace to its quota. See journal/quotas-and-disks.md.
//
// A quota counts what is in memory, so a promotion adds to it, and so does a copy of a replica that was on a
// disk. Neither may cost an object. Such replicas therefore *yield*: they cease to count without being lost,
// and the pool evicts for a quota only when no node has one left.
#include "node/store_disk.h"

namespace rangewell::node {

// Its victims are not saved to a drive, where they would take others' room. Nor do their ages count, since
// those say whether the pool is too small.
std::optional<QuotaUse> Store::Trim(uint64_t mark, uint64_t gone, uint64_t step, bool only_yielding) {
  for (size_t left = kReplicasPerLock; left > 0; --left) {
    Pin victim;  // Freed after the lock is released.
    std::lock_guard lock(mutex_);
    Replica* replica = yielding_.Oldest(mark);
    const bool yields = replica != nullptr;
    if (yields && replica->charge != Charge::kCopy && !disk_->tier().Open(*replica)) {
      yielding_.Remove(*replica);
      continue;
    }
    if (replica == nullptr && disk_)
      replica = disk_->tier().OldestOutgoing(mark, std::bind_front(&Store::MustStay, this));
    if (replica == nullptr) {
      const auto [chosen, unfinished] = ChooseVictim(mark);
      if (unfinished) break;
      replica = chosen;
    }
    const Time now = hooks_.now();
    QuotaUse use{namespaces_.CountedBytes(mark), namespaces_.BytesGone(mark)};
    if (replica == nullptr || (only_yielding && !yields) || use.gone >= gone ||
        use.gone + replica->size > gone) {
      if (replica != nullptr) use.next = {replica->size, now - replica->last_used, yields};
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
  if (disk_ && InPolicy(replica) && disk_->tier().Open(replica)) {
    // A drive hears of uses in memory only here. It then carries its copy on, or drops it if that is too
    // late.
    LeavePolicy(replica);
    disk_->tier().Admit(replica, storage::DiskTier::Saving::kForCopy);
    if (!disk_->tier().Open(replica)) {
      ReturnToPolicy(replica);  // It may have been promoted, so still nothing is evicted for it.
      if (replica.charge == Charge::kFull) namespaces_.SetCharge(replica, Charge::kCopy);
      return nullptr;
    }
  }
  if (disk_ && disk_->tier().Open(replica)) return disk_->Demote(replica);
  yielding_.Remove(replica);
  namespaces_.SetCharge(replica, Charge::kWaived);
  if (disk_) disk_->SaveIfThereIsRoom(replica);
  return nullptr;
}

}  // namespace rangewell::node
