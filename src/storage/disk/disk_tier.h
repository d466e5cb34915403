// Which replicas are on a node's drives, and which are on their way there.
//
// The replicas that memory would evict next are taken from its policy ahead of need, and are then *outgoing*:
// still in memory and readable, while they wait for a drive, are being saved, or have been saved or declined.
// So a put finds memory that it can have at once, and never waits for a drive.
#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <map>

#include "storage/disk/disk_log.h"

namespace rangewell::storage {

// Its user has a lock around it, and takes that in the calls that it gets as the logs' owner.
class DiskTier {
 public:
  DiskTier(const DiskOptions& options, uint64_t log_id, DiskLog::Owner& owner);
  // Without the lock. The owner gets no call after it.
  void Stop();

  // The replica is in memory, and becomes outgoing.
  void Admit(Replica& replica);
  // It is no longer outgoing, since it is wanted in memory or has left that. Any copy of it stays.
  void Recall(Replica& replica);
  DiskPin Open(const Replica& replica) const;  // Null unless it has been saved.
  void Erase(Replica& replica);
  void EraseCopy(Replica& replica);  // If it is outgoing, it waits for a drive again.

  // A save begins with the replica that has waited longest, and ends with Saved or EraseCopy.
  Replica* NextFor(const DiskLog& log) const;
  void Decline(Replica& replica);
  DiskLog::Job BeginSaving(Replica& replica, const StoredObject& object, DiskLog& log);
  Replica* Find(const DiskCopy& copy) const;  // Null if that is no longer its replica's copy.
  void Saved(Replica& replica);

  // The outgoing replica whose memory should be taken next, or null.
  enum class Among { kSaved, kAllButSaving, kSaving };
  Replica* NextToLeave(Among among, absl::FunctionRef<bool(const Replica&)> must_stay) const;
  // The replica whose copy will be overwritten first, on that drive or on the one that has most.
  Replica* OldestOn(const DiskLog* log) const;
  // Whether the copy lies in the oldest 1/`one_in` of a full drive.
  static bool IsNearItsEnd(const DiskCopy& copy, uint64_t one_in);

  uint64_t capacity() const;
  size_t outgoing_pages() const { return outgoing_pages_; }
  // Of the replicas that have been saved.
  size_t copies() const { return copies_; }
  uint64_t bytes() const { return bytes_; }
  size_t heap_bytes() const { return heap_bytes_; }
  const DiskCounters& counters() const { return counters_; }

 private:
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Entry {
    Replica* replica = nullptr;
    std::shared_ptr<DiskCopy> copy;
    Hook in_queue;  // While it is outgoing.
    bool waiting = false;
    Hook on_drive;  // Once it has been saved.

    bool saved() const { return on_drive.is_linked(); }
  };
  template <Hook Entry::*hook>
  using ListBy = boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, Hook, hook>,
                                        boost::intrusive::constant_time_size<false>>;
  using Queue = ListBy<&Entry::in_queue>;
  struct OnDrive {
    std::unique_ptr<DiskLog> log;
    ListBy<& Entry::on_drive> entries = {};  // The oldest first.
    size_t count = 0;
  };

  OnDrive& DriveOf(const DiskCopy& copy);
  void Unqueue(Entry& entry);
  void Requeue(Entry& entry, Queue& queue);
  void DropCopy(Entry& entry);
  void EraseIfIdle(Entry& entry);

  DiskCounters counters_;
  std::deque<OnDrive> drives_;
  Queue waiting_, saving_, saved_, declined_;
  std::map<Version, Entry> entries_;  // Those that are outgoing or have a copy.
  size_t outgoing_pages_ = 0;
  size_t waiting_pages_ = 0;
  size_t copies_ = 0;
  uint64_t bytes_ = 0;
  size_t heap_bytes_ = 0;
};

}  // namespace rangewell::storage
