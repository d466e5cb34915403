// How a Store keeps a namespace to its quota. See journal/quotas-and-disks.md.
//
// A quota counts what is in memory, so a promotion adds to it, and so does a copy of a replica that was on a
// disk. Neither may cost an object. Such replicas therefore *yield*: they cease to count without being lost,
// and the pool evicts for a quota only when no node has one left. Once the pool has no disk and nothing is
// waived, copies no longer yield to puts.
//
// A copy that has yielded is as good as on a disk, even while no drive has room for it: no put evicts it for
// the quota. Only a lower quota makes it count again.
#pragma once

#include <map>

#include "node/store.h"
#include "storage/index/age_order.h"

namespace rangewell::node {

// What a namespace holds against its quota.
struct QuotaUse {
  struct Victim {
    uint64_t bytes = 0;
    Duration unused_for{};
    bool yields = false;
  };
  uint64_t bytes = 0;
  uint64_t gone = 0;                // What has left so far, with surplus copies.
  std::optional<Victim> next = {};  // For a put.
  int64_t growth = 0;               // These three are as in wire::QuotaUses.
  uint64_t yielding_bytes = 0;
  uint64_t waived_bytes = 0;
};

// As in wire::Trim.
struct TrimScope {
  bool only_yielding = false;
  bool for_puts = false;
};

class Store::QuotaAccount {
 public:
  explicit QuotaAccount(Store& store) : store_(store) {}

  // Evicts a namespace's replicas while that takes its bytes no further than `gone`, and gives nothing if it
  // must be called again to finish. `on_quota_step` is called when the bytes that it gives have changed by
  // `step`. Those that yield go first, and an object that alone exceeds the quota is reported as one of them.
  std::optional<QuotaUse> Trim(uint64_t mark, uint64_t gone, uint64_t step, TrimScope scope = {});
  // Sends waived replicas to a drive that has room. False if it must be called again to finish.
  bool SaveWaived(uint64_t mark);
  // What the meta servers say, as in wire::MetaHeartbeat.
  void NoteQuota(uint64_t mark, uint64_t bytes, uint64_t lowered);
  void ForgetQuota(uint64_t mark);
  void NoteQuotasRevision(uint64_t revision);
  void NoteDisksInPool(bool any = true) { disks_in_pool_ = any || disk_; }
  // By mark, the revision of the quotas under which a namespace's copies were made. A later lowering makes
  // them count in full. For the next process, which sets it before it adopts them.
  std::map<uint64_t, uint64_t> CopiedUnder() const;
  void SetCopiedUnder(uint64_t mark, uint64_t revision);

  // The rest are for the store and its other parts, which hold its lock.
  // A published replica enters or leaves memory.
  void Add(Replica& replica);
  void Remove(const Replica& replica);
  void SetCharge(Replica& replica, Charge charge);             // For one that is published and in memory.
  void LetYield(Replica& replica) { yielding_.Add(replica); }  // A drive has it too.
  ObjectRef Yield(Replica& replica);
  bool disks_in_pool() const { return disks_in_pool_; }

 private:
  struct Quota {
    uint64_t bytes = 0;
    bool recounting = false;  // Its copies have yet to count in full.

    bool IsExceededBy(uint64_t size, const Origin& origin) const {
      return bytes != 0 && size * origin.replicas > bytes;
    }
  };
  struct Victim {
    Replica* replica = nullptr;
    bool yields = false;
    bool goes_first = false;
    bool unfinished = false;
  };

  // These are called with the store's lock held.
  bool CanGoToADrive(const Replica& replica) const;
  Victim ChooseForQuota(uint64_t mark, bool for_puts);
  Replica* FindOversized(uint64_t mark, const Quota& quota) const;
  void AddCopy(Replica& replica);
  void RemoveCopy(const Replica& replica);

  // The store, and what this uses of it.
  Store& store_;
  const Hooks& hooks_ = store_.hooks_;
  std::mutex& mutex_ = store_.mutex_;
  const std::shared_ptr<Arena>& arena_ = store_.arena_;
  const std::unique_ptr<storage::EvictionPolicy>& policy_ = store_.policy_;
  storage::Namespaces& namespaces_ = store_.namespaces_;
  const std::unique_ptr<Disk>& disk_ = store_.disk_;

  // The store's lock guards all that is not atomic.
  storage::AgeOrder yielding_;  // It also has some that have since lost their copies on a drive.
  storage::AgeOrder copies_;    // All in memory that are not charged in full.
  storage::AgeOrder waived_;
  std::map<uint64_t, Quota> quotas_;  // By mark.
  std::map<uint64_t, uint64_t> copied_under_;
  uint64_t quotas_revision_ = 0;
  std::atomic<bool> disks_in_pool_ = false;
};

}  // namespace rangewell::node
