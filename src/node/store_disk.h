// How a Store uses its drives: it saves what memory is about to evict, gives that memory up when a put needs
// it, and brings an object that is read again and again back. See journal/disk-tier.md.
#pragma once

#include "node/store.h"
#include "storage/disk/disk_read.h"
#include "storage/disk/disk_tier.h"

namespace rangewell::node {

class Store::Disk final : private storage::DiskLog::Owner {
 public:
  Disk(Store& store, const storage::DiskOptions& options, uint64_t log_id)
      : store_(store), tier_(options, log_id, *this) {}

  // Without the store's lock. Has enough be outgoing for this many pages and for the puts that follow.
  void SaveAhead(const Arrival& arrival, size_t page_count);

  // The rest are called with the store's lock held.
  storage::DiskTier& tier() { return tier_; }
  // For a replica that is in memory and has been saved. It stays listed.
  Pin Demote(Replica& replica);
  // A replica that is not in memory has been read.
  void ConsiderPromoting(const Replica& replica, const storage::DiskPin& copy);

 private:
  struct Promotion {
    storage::DiskPin copy;
    Pin object;
    std::optional<storage::DiskRead> read = {};
    size_t parts_filled = 0;
  };

  Time Now() const override { return store_.hooks_.now(); }
  std::optional<storage::DiskLog::Job> NextToSave(storage::DiskLog& log) override;
  Pin PinToSave(const storage::DiskCopy& copy) override;
  void Saved(const storage::DiskCopy& copy, bool succeeded) override;
  void SegmentReused(storage::DiskLog& log, const Version& for_version) override;
  void Unreadable(const storage::DiskCopy& copy) override;
  void LoseCopy(Replica& replica, const Version& for_version);

  bool TakePagesToPromote(const storage::DiskCopy& copy, PageRuns& pages);
  void BeginPromotion(const storage::DiskPin& copy);
  void ContinuePromotion();
  void EndPromotion(bool filled);

  Store& store_;
  storage::DiskTier tier_;                // Guarded by the store's lock, as is the next.
  bool promoting_ = false;                // One at a time.
  std::unique_ptr<Promotion> promotion_;  // Only the callbacks of its drive use it.
};

}  // namespace rangewell::node
