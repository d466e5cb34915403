// Which replicas are on a node's drives, and which are on their way there.
//
// The replicas that memory would evict next are taken from its policy ahead of need, and are then *outgoing*:
// still in memory and readable, while they wait for a drive, are being saved, or have been saved or declined.
// So a put usually finds memory that it can have at once.
//
// Only a save for a put may cost another object. One for a copy *awaits room*: a drive that can take it
// without overwriting anything, and heap for its record. See journal/room-for-copies.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <map>
#include <set>

#include "storage/disk/disk_log.h"
#include "storage/disk/retention.h"
#include "storage/index/age_order.h"

namespace rangewell::storage {

// Its user has a lock around it, and takes that in the calls that it gets as the logs' owner.
class DiskTier {
 public:
  enum class Saving { kForPut, kForCopy };  // The second is for a promotion and a quota too.
  // Of replicas in memory.
  struct Amount {
    size_t count = 0;
    size_t pages = 0;
    size_t overhead = 0;  // As in the Allowance.

    Amount operator+(const Amount& b) const {
      return {count + b.count, pages + b.pages, overhead + b.overhead};
    }
    Amount operator-(const Amount& b) const {
      return {count - b.count, pages - b.pages, overhead - b.overhead};
    }
  };

  // `heap_limit` is for the records and manifests of what is on the drives.
  DiskTier(const DiskOptions& options, uint64_t log_id, size_t heap_limit, DiskLog::Owner& owner);
  // Without the lock. The owner gets no call after it.
  void Stop();

  // The replica is in memory, and becomes outgoing.
  void Admit(Replica& replica, Saving saving);
  void NoteCharge(Replica& replica);  // Of one that is outgoing.
  // The first that awaits room is now to be saved for a put. False if there is none.
  bool StopAwaitingRoom();
  bool IsSavingForCopy(const Version& version) const;
  void Wake(const DiskLog* but = nullptr) const;
  // It is no longer outgoing, since it is wanted in memory or has left that. Any copy of it stays.
  void Recall(Replica& replica);
  DiskRef Open(const Replica& replica) const;  // Null unless it has been saved.
  void Erase(Replica& replica);
  void EraseCopy(Replica& replica);  // If it is outgoing, it waits for a drive again.
  // The same to make room, but it waits only once. Otherwise saves could displace each other for ever.
  void DisplaceCopy(Replica& replica);

  // A save begins with the replica that has waited longest, and ends with Saved or EraseCopy.
  Replica* NextFor(const DiskLog& log);
  void Decline(Replica& replica);
  bool IsDeclined(const Replica& replica) const {
    return replica.outgoing && entries_.at(replica.version).queue == &declined_;
  }
  DiskLog::Job BeginSaving(Replica& replica, const StoredObject& object, DiskLog& log);
  Replica* Find(const DiskCopy& copy) const;  // Null if that is no longer its replica's copy.
  void Saved(Replica& replica);
  // For a copy that an earlier run saved. Those of a drive come oldest first. A replica keeps any that it
  // has. `rank` is from its label, and stands in for the time of its last use.
  void Adopt(Replica& replica, std::shared_ptr<DiskCopy> copy, int rank);

  // A copy that is wanted, as retention.h has it, stays where it is or is moved to the head of its log.
  void NoteUse(const Replica& replica);
  bool IsTooLateToMove(const Replica& replica) const;  // False if it has no copy.
  // Before each save. False if the drive could take it only over what is wanted.
  bool Expect(const DiskLog& log, const Replica& next_to_save, Time now);
  Replica* NextToMove(const DiskLog& log);  // That save must wait until this is null.
  // A move ends with Moved or NotMoved. Without another try, the copy stays until the log reaches it.
  DiskLog::Job BeginMoving(const Replica& replica);
  void Moved(Replica& replica, std::shared_ptr<DiskCopy> copy);
  void NotMoved(const Replica& replica, bool try_again);
  uint64_t NextSegment(const DiskLog& log, uint64_t from);  // For DiskLog::Owner.

  std::vector<DiskLog*> logs() const;  // Needs no lock.
  LiveSet LiveOn(const DiskLog& log);
  const Ranks& UsedOn(const DiskLog& log);  // Those of them that are wanted.

  // The outgoing replica whose memory should be taken next, or null.
  enum class Among { kSaved, kSavedOrDeclined, kAllButSaving, kSaving };
  Replica* NextToLeave(Among among, absl::FunctionRef<bool(const Replica&)> must_stay) const;
  Replica* OldestOutgoing(uint64_t mark, absl::FunctionRef<bool(const Replica&)> must_stay) const;
  // A replica whose copy that drive has lost, or else the one that its log will reach first, or null.
  Replica* OldestOn(const DiskLog* log) const;
  // For when the heap is full, so there must be a copy. On the drive that has most, it is the idlest of the
  // namespace whose records are furthest over what its bytes there entitle it to.
  Replica& NextToLoseItsRecord() const;
  // Whether the copy lies in the oldest 1/`one_in` of a full drive.
  static bool IsNearItsEnd(const DiskCopy& copy, uint64_t one_in);
  // A drive is not sound while it fails reads, or for a while after damage or failed writes. What it has may
  // well be lost.
  void NoteUnreadable(const DiskLog& log, Time now) { DriveOf(log).unreadable_at = now; }
  bool IsSound(const DiskLog& log, Time now);

  uint64_t capacity() const;
  // About how much more could become outgoing, and be saved at no other copy's cost.
  uint64_t FreeBytes(uint64_t page_size) const;
  // The same for the drives that have only just ceased to work, and may well recover. It must be called every
  // second or so, since it notes for how long each has not worked.
  uint64_t FreeBytesOnceRested(Time now);
  Amount outgoing() const { return unsaved() + saved() + declined(); }
  // These are parts of that.
  Amount unsaved() const { return waiting_.amount + awaiting_room() + saving_.amount; }
  Amount awaiting_room() const { return awaiting_room_.amount; }
  bool MoreWillBeSaved() const;  // Without another call, and by a drive that works.
  Amount held_up() const;        // Those that are being saved, while any drive lags.
  Amount saved() const { return saved_.amount; }
  Amount declined() const { return declined_.amount; }
  size_t heap_being_saved() const { return heap_being_saved_; }  // At most.
  size_t heap_limit() const { return heap_limit_; }
  // Of the replicas that have been saved.
  size_t copies() const { return copies_; }
  uint64_t bytes() const { return bytes_; }
  size_t heap_bytes() const { return heap_bytes_; }
  size_t shared_heap_bytes() const { return shared_heap_bytes_; }  // Those that memory counts too.
  void NoteShared(const Replica& replica, bool shared);  // Whether memory has its copy's very manifest.
  const DiskCounters& counters() const { return counters_; }

 private:
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Queue;
  struct Entry {
    Replica* replica = nullptr;
    std::shared_ptr<DiskCopy> copy;
    bool displaced = false;  // Since it became outgoing.
    Saving saving = Saving::kForPut;
    Hook in_queue;             // While it is outgoing,
    Queue* queue = nullptr;    // and in which.
    size_t heap_reserved = 0;  // While it is being saved.
    size_t heap_shared = 0;
    Retention::Item on_drive;  // Once it has been saved,
    Hook in_share;             // as is this.

    bool saved() const { return in_share.is_linked(); }
  };
  template <Hook Entry::*hook>
  using ListBy = boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, Hook, hook>,
                                        boost::intrusive::constant_time_size<false>>;
  struct Queue {
    ListBy<&Entry::in_queue> entries;
    Amount amount;
  };
  struct Share {
    ListBy<&Entry::in_share> entries;  // The least recently saved or used first.
    int64_t excess = 0;
  };
  struct OnDrive {
    std::unique_ptr<DiskLog> log;
    Retention retention{log->geometry()};
    size_t count = 0;
    std::map<uint64_t, Share> shares = {};  // By mark.
    std::set<std::pair<int64_t, uint64_t>> by_excess = {};
    LiveSet live = {};
    Time unreadable_at = kLongAgo;
    Time trouble_began = kLongAgo;
    Time trouble_seen = kLongAgo;
  };

  OnDrive& DriveOf(const DiskLog& log);
  uint64_t FreeBytesOn(const OnDrive& drive) const;
  bool HasRoom(const OnDrive& drive, const Replica& replica) const;
  void List(Entry& entry, Retention::Use use);
  void Unqueue(Entry& entry);
  void Await(Entry& entry);
  void Requeue(Entry& entry, Queue& queue);
  void CountShare(OnDrive& drive, Entry& entry, bool saved) const;
  void DropCopy(Entry& entry);
  void EraseIfIdle(Entry& entry);

  DiskCounters counters_;
  std::map<Version, Entry> entries_;  // Those that are outgoing or have a copy. They outlive their lists.
  std::deque<OnDrive> drives_;
  Queue waiting_, awaiting_room_, saving_, saved_, declined_;
  AgeOrder outgoing_;  // But for those that are exempt from their quota.
  const size_t heap_limit_;
  size_t heap_being_saved_ = 0;
  size_t copies_ = 0;
  uint64_t bytes_ = 0;
  size_t heap_bytes_ = 0;
  size_t shared_heap_bytes_ = 0;
};

}  // namespace rangewell::storage
