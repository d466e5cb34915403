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
      : store_(store), tier_(options, log_id, storage::Allowance::BaseFor(store.capacity()), *this) {
    for (const storage::DiskLog* log : tier_.logs()) promotions_.try_emplace(log);
  }

  // Without the store's lock. Has enough be outgoing for this many pages and for the puts that follow.
  // Says whether saves are then under way.
  bool SaveAhead(const Arrival& arrival, size_t page_count, storage::DiskTier::Saving saving);
  // Also without it. Drops a replica's damaged memory if a drive has the replica too, and says whether one
  // has.
  bool FallBackOnDrive(const Version& version);

  bool IsSound(const storage::DiskLog& log);  // Without it too. As in DiskTier.

  // These are for DiskLabels, and are without the lock too.
  struct Recovered {
    storage::DiskLog* log = nullptr;
    uint64_t number = 0;  // This and the next are its label's.
    std::string control;
    size_t replicas = 0;
    std::vector<Stamp> stamps;  // By shard. A label with a later one is believed wherever this one is.
    bool kept = false;          // As in storage::Scanned.
  };
  using StampsIn = std::function<std::vector<Stamp>(const std::string& control)>;
  // Lists what the drives' labels name. A version that several name is taken from the one with the latest
  // stamp. `scanned` is called once for each drive. Both are called on any thread.
  void Recover(const StampsIn& stamps_in, const std::function<void()>& scanned);
  std::vector<Recovered> EndRecovery();
  // What a drive was found to have after that, once. The drive is then held.
  std::optional<storage::Scanned> TakeLateScan(const storage::DiskLog& log);
  // Takes a drive's copies off the list, as failures, and adds them to `held`.
  void Withhold(const storage::DiskLog& log, std::vector<storage::Listing>& held);
  void Readmit(storage::DiskLog& log, std::vector<storage::Listing> held);
  // The node is stopping, and the drive is still held. LabelsToKeep then has the label that it could not
  // take.
  void KeepHeld(const storage::DiskLog& log, std::string control, std::span<const storage::Listing> held);
  bool HasCopiesOn(const storage::DiskLog& log) const;
  // These two are for kept memory. The first comes before Recover, and the second once the drives have
  // stopped.
  void ExpectLabels(std::vector<storage::KeptLabel> kept) { kept_labels_ = std::move(kept); }
  std::vector<storage::KeptLabel> LabelsToKeep();
  // Before Recover too. What has changed since a replica was saved.
  struct Kept {
    Time last_used;
    ReplicaSet replica_set;  // Empty unless it has shrunk.
  };
  void Expect(uint64_t low_of_version, Kept kept) { kept_[low_of_version] = std::move(kept); }
  // These four are for an Overflow. The first says that no drive has come with replicas from elsewhere.
  bool HasOnlyWhatWasLeft() const;
  bool HasFreeRoomFor(uint64_t size) const;
  void SendOut(const Version& version);
  uint64_t EvictOutgoing(bool saved_or_not);  // Gives the bytes that are still outgoing.
  void Disown(const storage::DiskLog& log);   // Takes all its copies off the list.
  void Disown(const storage::DiskLog& log, uint32_t shard);
  const storage::DiskLog* LogOf(const Version& version) const;  // Null unless it has been saved.
  void WriteLabel(storage::DiskLog& log, uint64_t number, const std::string& control);

  // The rest are called with the store's lock held.
  storage::DiskTier& tier() { return tier_; }
  // For a replica that is in memory and has been saved. It stays listed.
  ObjectRef Demote(Replica& replica);
  // If a drive has brought this kept replica back, it gets its memory again. Says whether it has.
  bool AdoptBesideCopy(const Holding& holding, const ObjectRef& object);
  // Whether a sound drive has it, and would keep it for as long as it deserves.
  bool CanLeaveMemory(const Replica& replica);
  // Whether a put should wait for this replica to be saved, in place of evicting it. It is then on its way to
  // a drive. Not if the drives have declined it, do not work, or stay behind. See
  // journal/puts-wait-for-saves.md.
  bool AwaitSave(Replica& victim);
  // The first outgoing one that can leave memory, or null.
  Replica* NextSaved();
  // An idle one of a namespace that can, though a use has kept it in memory or brought it back. It may be
  // null.
  Replica* OldestBackInMemory(uint64_t mark);
  // For one in memory. It leaves that once it has been saved.
  void SaveIfThereIsRoom(Replica& replica);
  // Sends the next that a drive may take there, if one has free room. Says whether it got any nearer to that.
  bool SaveNextForCopies();
  // What copies may take from saved replicas, since others can be saved in their place at no loss.
  struct ForCopies {
    size_t pages = 0;
    size_t overhead = 0;       // Of memory's allowance.
    size_t pages_to_come = 0;  // After SaveAhead.
  };
  ForCopies RoomForCopies() const;
  size_t PagesForCopiesOnceRested();  // More, if drives that have just failed recover.
  // A replica that is not in memory has been read.
  void ConsiderPromoting(const Replica& replica, const storage::DiskRef& copy);
  // A client wants such a replica in memory. It is to ask again while that is on its way.
  Keeping::Outcome Fetch(const Replica& replica);
  // The same for any replica, which no pin will keep there. One that has come, and has had to leave again
  // before the client could ask, has no room.
  Keeping::Outcome Prefetch(const Replica& replica);

 private:
  struct Promotion {
    storage::DiskRef copy;
    ObjectRef object;
    std::optional<storage::DiskRead> read = {};
    size_t parts_filled = 0;
  };
  // A drive has one promotion at a time, so a slow one holds up no other's.
  struct Promotions {
    bool busy = false;                           // This and the next are guarded by the store's lock.
    std::deque<std::pair<Version, Time>> asked;  // The fetches that wait, and when each was last asked for.
    std::unique_ptr<Promotion> current;          // Only the drive's callbacks use it.
  };

  Time Now() const override { return store_.hooks_.now(); }
  std::optional<storage::DiskLog::Job> NextToSave(storage::DiskLog& log) override;
  ObjectRef OpenToSave(const storage::DiskCopy& copy) override;
  void Saved(const storage::DiskLog::Job& job, bool succeeded) override;
  uint64_t NextSegment(const storage::DiskLog& log, uint64_t from) override;
  void SegmentReused(storage::DiskLog& log, const Version& for_version) override;
  void Unreadable(const storage::DiskCopy& copy) override;
  bool Adopt(storage::DiskLog& log, storage::Listing& listing);
  void AddCopy(storage::DiskLog& log, storage::Listing& listing);
  Stamp StampOn(const storage::DiskLog& log, const Replica& replica) const;
  void DisownCopy(Replica& replica);
  bool HasCaughtUp() const;
  size_t PagesAhead() const;
  size_t PagesKeptForPuts() const;
  size_t FreePagesOnDrives() const;
  bool CanSaveForCopies() const;
  storage::EvictionPolicy::Choice ChooseToSave(const Arrival& arrival, size_t page_count,
                                               storage::DiskTier::Saving saving);
  void NoteSharing(const Replica& replica);  // For one that has a copy.
  void KeepToAllowance(const Arrival& room_for, size_t reserved = 0);
  void LoseCopy(Replica& replica, const Arrival& room_for);
  Arrival WhySaving(const Version& version) const;

  void FetchNext(Promotions& promotions);
  Keeping::Outcome TakePagesToPromote(const storage::DiskCopy& copy, PageRuns& pages);
  bool CouldDemoteFor(const storage::DiskCopy& copy, size_t page_count) const;
  void NoteEnd(std::map<Version, Time>& fetches, const Version& version) const;
  void BeginPromotion(const storage::DiskRef& copy);
  void ContinuePromotion(Promotions& promotions);
  void EndPromotion(Promotions& promotions, bool filled);
  void ReturnToMemory(Replica& replica, const ObjectRef& object, Time now);

  Store& store_;
  storage::DiskTier tier_;                                    // Guarded by the store's lock, as is the next.
  std::optional<std::vector<Recovered>> recovered_;           // Until the recovery ends.
  std::map<const storage::DiskLog*, Promotions> promotions_;  // It has every drive from the start.
  Duration waited_for_saves_{};                               // By puts, since the drives last caught up.
  Time last_wait_ = kLongAgo;                  // The store's lock guards this and those beside it.
  std::map<Version, Time> failed_fetches_;     // For want of room.
  std::map<Version, Time> unclaimed_fetches_;  // No prefetch has found them in memory yet.
  std::vector<storage::KeptLabel> kept_labels_;
  std::map<const storage::DiskLog*, storage::Label> held_labels_;  // Guarded by the store's lock.
  std::map<uint64_t, Kept> kept_;
  std::map<const storage::DiskLog*, storage::Scanned> late_scans_;  // Guarded by the store's lock too.
};

}  // namespace rangewell::node
