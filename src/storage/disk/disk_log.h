// Writes objects to one drive, one after another, as format.h lays them out.
//
// It asks for the next object when it has room for one, so a slow or stalled drive has no queue. It pins an
// object only while it copies a buffer's worth, so it never keeps a put from that memory.
#pragma once

#include <atomic>
#include <deque>

#include "storage/disk/disk_copy.h"
#include "storage/disk/format.h"
#include "storage/disk/wear_budget.h"
#include "storage/memory/stored_object.h"

namespace rangewell::storage {

class DiskLog {
 public:
  struct Job {
    std::shared_ptr<DiskCopy> copy;  // The log fills in its fragments.
    Holding holding;
  };

  // The log calls it from the drive's callbacks.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual Time Now() const = 0;
    // The next object to write, which `log.Accepts`. After nothing, it asks again only when it is woken.
    virtual std::optional<Job> NextToSave(DiskLog& log) = 0;
    // Null if it is no longer wanted.
    virtual Pin PinToSave(const DiskCopy& copy) = 0;
    // Follows every job.
    virtual void Saved(const DiskCopy& copy, bool succeeded) = 0;
    // Some objects are no longer among those that the log StillHas.
    virtual void SegmentReused(DiskLog& log, const Version& for_version) = 0;
    virtual void Unreadable(const DiskCopy& copy) = 0;
  };

  DiskLog(std::shared_ptr<Drive> drive, uint64_t log_id, double writes_per_day, Owner& owner,
          DiskCounters& counters);

  // For Owner::NextToSave.
  bool Accepts(const Replica& replica, const Manifest& manifest);

  // The rest are for any thread.
  void Wake();
  bool resting() const { return owner_.Now() < resting_until_.load(); }  // For a while after a failed write.
  void Stop() { drive_->Stop(); }  // It must be, before it is destroyed.
  const Geometry& geometry() const { return geometry_; }
  uint64_t segments_begun() const { return segments_begun_; }
  // This becomes false before any of its blocks is written again. So bytes that were read before it was last
  // true are the object's.
  bool StillHas(const DiskCopy& copy) const { return SegmentsLeftFor(copy) > 0; }
  // How many more can be begun before it is lost, counting the one that takes its place.
  uint64_t SegmentsLeftFor(const DiskCopy& copy) const {
    const uint64_t lost_at = copy.fragments.front().sequence + geometry_.segment_count + 1;
    return lost_at - std::min<uint64_t>(lost_at, segments_begun_);
  }

  // Reads blocks. `check` is then called if they were read and are still the object's, and says whether they
  // are right. `done` says whether all that was so. The owner has heard of it if not.
  void Read(DiskPin copy, std::vector<Drive::Transfer> transfers, std::function<bool()> check,
            std::function<void(bool)> done);
  // Whether so much is waiting to be read that no further read should begin.
  bool overloaded() const;
  void Post(std::function<void()> callback) { drive_->Post(std::move(callback)); }

 private:
  // An object from its first block until its last write has ended.
  struct Saving {
    Job job;
    uint64_t blocks_copied = 0;
    bool failed = false;
  };
  // Adjacent blocks of one segment.
  struct Write {
    uint64_t offset = 0;
    BlockBuffer buffer;
    size_t blocks = 0;
    std::vector<std::pair<std::shared_ptr<Saving>, bool>> objects = {};  // And whether each ends here.
    std::optional<int> error = {};                                       // Once it has ended.
  };

  void Pump();
  bool Fill(Write& write);
  bool TakeNext();
  void CopySome(Write& write, size_t most);
  static size_t SummaryBytesOf(const Job& job);
  uint64_t BlocksLeftInSegment() const;
  void EndSegment();
  void Submit(std::shared_ptr<Write> write);
  void Retire();

  Owner& owner_;
  DiskCounters& counters_;
  const Geometry geometry_;
  std::atomic<bool> idle_ = true;
  std::atomic<Time> resting_until_ = kLongAgo;
  std::atomic<uint64_t> segments_begun_ = 0;
  std::atomic<uint64_t> bytes_being_read_ = 0;

  // Only the drive's callbacks use these.
  WearBudget wear_;
  uint64_t next_block_ = 0;  // In the last segment that was begun. 0 once that has ended.
  std::shared_ptr<Saving> current_;
  std::deque<std::shared_ptr<Write>> writes_;  // Those under way, in order.
  std::vector<Listing> summary_;
  size_t summary_bytes_ = kEmptySummaryBytes;  // With those of the objects that are being written.

  const std::shared_ptr<Drive> drive_;
};

}  // namespace rangewell::storage
