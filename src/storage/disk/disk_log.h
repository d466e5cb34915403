// Writes objects to one drive, one after another, as format.h lays them out.
//
// It asks for the next object when it has room for one, so a slow or stalled drive has no queue. It opens an
// object only while it copies a buffer's worth, so it never keeps a put from that memory.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "storage/disk/disk_copy.h"
#include "storage/disk/scan.h"
#include "storage/disk/wear_budget.h"
#include "storage/memory/stored_object.h"

namespace rangewell::storage {

class DiskLog {
 public:
  static constexpr Duration kStalledAfter = 5s;

  struct Job {
    std::shared_ptr<DiskCopy> copy;  // The log fills in its fragments.
    Holding holding;
    DiskRef from = nullptr;   // If it is moved from this drive's oldest segments, and not saved from memory.
    bool unreadable = false;  // That is why its move failed.
  };

  // The log calls it from the drive's callbacks.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual Time Now() const = 0;
    // The next object to write, which `log.Accepts`. After nothing, it asks again only when it is woken.
    virtual std::optional<Job> NextToSave(DiskLog& log) = 0;
    // Null if it is no longer wanted.
    virtual ObjectRef OpenToSave(const DiskCopy& copy) = 0;
    // Follows every job.
    virtual void Saved(const Job& job, bool succeeded) = 0;
    // The sequence of the segment to begin next, from that one on. Those in between keep what they have.
    virtual uint64_t NextSegment(const DiskLog& log, uint64_t from) = 0;
    // Some objects are no longer among those that the log StillHas.
    virtual void SegmentReused(DiskLog& log, const Version& for_version) = 0;
    // It has failed its checksums, or lies in bad blocks of a drive that can otherwise be read.
    virtual void Unreadable(const DiskCopy& copy) = 0;
  };

  DiskLog(std::shared_ptr<Drive> drive, uint64_t log_id, double writes_per_day, Owner& owner,
          DiskCounters& counters);

  // For Owner::NextToSave.
  bool Accepts(const Replica& replica, const Manifest& manifest);
  enum class When { kNow, kLater, kNever };
  When Affords(const DiskCopy& to_move);

  // The rest are for any thread.
  // Before anything is saved. The log goes on from where the drive's last one ended, and not from its start.
  void Recover(std::vector<KeptLabel> kept, std::function<void(Scanned)> done);
  bool recovering() const { return recovering_; }
  bool opened() const { return drive_->opened(); }
  void NoteProgress() { still_ = 0; }  // For `done`, if it takes long.
  // Random, and the same in every run, once the drive has been read. Copies of a drive share it.
  uint64_t id() const { return geometry_.log_id; }
  void Wake();
  // It then takes no object. That is also so for a while after its writes have kept failing.
  bool resting() const { return away() || stalled_ || closed_ || owner_.Now() < resting_until_.load(); }
  // Its reads fail, or its reads or writes have hung for 2 s.
  bool failing() const { return failing_ || still_ > kHungAfter || writes_still_ > kHungAfter; }
  bool works() const { return !resting() && !failing(); }
  // It has had writes under way without a break through two calls of CountStill.
  bool lagging() const { return writing_for_ >= 2; }
  // Its budget for writes has lately declined an object.
  bool spent() const { return owner_.Now() < spent_until_.load(); }
  // Makes all that has been saved durable, and then the label. One that is still waiting for the drive is
  // skipped, as is one that a higher number has overtaken.
  void WriteLabel(const std::function<Label()>& make);
  // Once it has stopped. Its last label, with these objects, if it has been given one.
  std::optional<KeptLabel> LabelToKeep(LiveSet live, Ranks used) const;
  std::optional<KeptLabel> HeldLabelToKeep(Label label) const;  // The same for one that is held.
  uint64_t labelled() const { return labelled_; }  // The number of the last that this run has made durable,
  uint64_t label_tried() const { return label_tried_; }  // and of the last that has ended in any way.
  bool has_unlabelled() const { return saves_labelled_ < saves_; }
  void Close() { closed_ = true; }
  bool closed() const { return closed_; }
  std::string name() const { return drive_->name(); }
  void Stop() { drive_->Stop(); }  // It must be, before it is destroyed.
  const Geometry& geometry() const { return geometry_; }
  uint64_t segments_begun() const { return segments_begun_; }  // With those that were passed over.
  uint64_t segments_of_this_run() const { return segments_of_this_run_; }
  // This becomes false before any of its blocks is written again. So bytes that were read before it was last
  // true are the object's.
  bool StillHas(const DiskCopy& copy) const;
  // How many more can be begun before it may be lost, counting the one that takes its place.
  uint64_t SegmentsLeftFor(const DiskCopy& copy) const;

  // Reads blocks. `check` is then called if they were read and are still the object's, and says whether they
  // are right. `done` says whether all that was so. The owner has heard of it if they are wrong.
  // If they could not be read, the log goes on trying by itself.
  // It gives a number for Abandon, after which a read that has yet to reach the drive never does.
  uint64_t Read(DiskRef copy, std::vector<Drive::Transfer> transfers, std::function<bool()> check,
                std::function<void(bool)> done);
  void Abandon(uint64_t read);
  // As more is waiting to be read, first nothing should be read ahead, then no further read should begin, and
  // last no further request of a read that has begun.
  bool has_room_to_read_ahead() const;
  bool overloaded(bool read_has_begun) const;
  // For one thread, a few times a second. It has failed reads tried again. Says how many calls in a row have
  // found reads waiting or failing, and none succeed since the last.
  int CountStill();
  // Fails the reads that are waiting. The drive is then stalled until a read succeeds within kStalledAfter.
  void GiveUpReads();
  bool stalled() const { return stalled_; }

  // While the node holds the drive's replicas apart, nothing is saved to it, and it keeps its label.
  void Hold() { held_ = true; }
  // Once the node's leases have ended, and before it lists those replicas again.
  void BeginReturn() { returned_at_ = owner_.Now(); }
  void EndReturn() { held_ = false, Wake(); }
  bool away() const { return recovering_ || held_; }  // In this order, since a late scan leads to a hold.
  // For a reader that had not yet looked at its lease when it `asked`.
  bool Serves(Time asked) const { return !stalled_ && returned_at_.load() < asked; }
  DiskCounters& counters() { return counters_; }
  void Post(std::function<void()> callback) { drive_->Post(std::move(callback)); }

 private:
  static constexpr int kHungAfter = 8;  // Calls of CountStill.

  std::optional<KeptLabel> ToKeep(Label label, bool held) const;

  // An object from its first block until its last write has ended.
  struct Saving {
    Job job;
    uint64_t blocks_copied = 0;
    bool failed = false;
  };
  // A segment's two.
  struct SummaryPlaces {
    uint64_t sequence = 0;
    int next = 0;
    uint64_t durable_by = 0;  // The number of the first flush that covers the summary in the other.
  };
  // Adjacent blocks of one segment, or a summary.
  struct Write {
    uint64_t offset = 0;
    BlockBuffer buffer;
    size_t blocks = 0;
    std::shared_ptr<SummaryPlaces> places = nullptr;                     // For a summary.
    std::vector<std::pair<std::shared_ptr<Saving>, bool>> objects = {};  // And whether each ends here.
    // They fill parts of the buffer first.
    std::vector<std::pair<std::shared_ptr<Saving>, Drive::Transfer>> reads = {};
    std::optional<int> error = {};  // Once it has ended.
    Drive::Done then = {};          // Once those before it in its queue have too.

    uint64_t end() const { return offset + blocks * kBlockBytes; }
  };

  using Queue = std::deque<std::shared_ptr<Write>>;

  // Of a full segment.
  struct LastSummary {
    std::shared_ptr<SummaryPlaces> places;
    uint64_t data_blocks = 0;
    std::vector<Listing> listings;
    int failures = 0;       // Each after a label that succeeded,
    uint64_t labelled = 0;  // and that label at the last of them.
  };

  struct QueuedRead {
    DiskRef copy;
    std::vector<Drive::Transfer> transfers;
    std::function<bool()> check;
    uint64_t bytes = 0;
    Time asked;
  };

  void Pump();
  void SubmitReads();
  void EndRead(uint64_t number, const QueuedRead& read, int error);
  void BeginSegment();
  void GiveUpAndStart(uint64_t sequence);
  void FindWritableSegment(uint64_t distance, int error);
  void FailToBegin(int error);
  bool Fill(Write& write);
  bool TakeNext();
  void CopySome(Write& write, size_t most);
  void ReadToMove(const DiskCopy& from, uint64_t first, Buffer into, Write& write) const;
  static size_t SummaryBytesOf(const Job& job);
  uint64_t BlocksLeftInSegment() const;
  void WriteSummary(Drive::Done then);
  void WriteLastSummary(const std::shared_ptr<LastSummary>& summary);
  void ContinueLabels();
  void SummarizeAndLabel(const std::function<void(Drive::Done)>& write_label, const Drive::Done& end);
  void WriteLabelFrame(const Label& label, const Drive::Done& then);
  void TryLabelPlaces(const std::shared_ptr<BlockBuffer>& frame, std::vector<LabelPlace> places, int error,
                      const Drive::Done& then);
  void EndLabel(uint64_t number, uint64_t saves, int error);
  void NoteMove(const DiskCopy& from, DiskCopy& copy) const;
  void WriteFrame(uint64_t end, BlockBuffer frame, Drive::Done then);
  static Write FrameWrite(uint64_t end, BlockBuffer frame, Drive::Done then);
  void QueueSummary(const std::shared_ptr<SummaryPlaces>& places, std::span<const Listing> listings,
                    uint64_t data_blocks, Drive::Done then);
  void Enqueue(Write write);
  void AfterSummaries(Drive::Done then);
  std::shared_ptr<Write> SummaryUnderWay(uint64_t end) const;
  Drive::Done FlushAnd(Drive::Done then);
  Drive::Done Awaited(Drive::Done done);
  void NoteWriteError(const Write& write, int error);
  void Rest(int error, bool& cause);
  void SetFailure(bool& flag, bool fails);
  void Submit(const std::shared_ptr<Write>& write);
  void Begin(const std::shared_ptr<Write>& write, Queue& queue);
  void SubmitSummary(const Write& write, const Drive::Done& end);
  void SubmitMoveRead(const std::shared_ptr<Saving>& saving, const Drive::Transfer& read, int tries,
                      const std::function<void()>& then);
  void Retire(Queue& queue);
  bool Judge(const DiskCopy& copy, int error, const std::function<bool()>& check);
  void Reread(const DiskRef& copy, std::vector<Drive::Transfer> transfers, std::function<bool()> check,
              int error);
  void Probe(uint64_t blocks, uint64_t number, int quick);
  void NoteAnswer();

  Owner& owner_;
  DiskCounters& counters_;
  const uint64_t run_;
  Geometry geometry_;  // Only its `log_id` changes, while it is recovering.
  std::atomic<bool> recovering_ = false;
  std::atomic<bool> stalled_ = false;
  std::atomic<bool> failing_ = false;  // There are objects to be read again.
  std::atomic<bool> round_posted_ = false;
  std::atomic<bool> held_ = false;
  std::atomic<Time> returned_at_ = kLongAgo;
  std::atomic<bool> closed_ = false;
  std::atomic<uint64_t> saves_ = 0;  // Those whose end the owner has heard of.
  std::atomic<uint64_t> saves_labelled_ = 0;
  std::atomic<uint64_t> labelled_ = 0;
  std::atomic<uint64_t> label_tried_ = 0;
  std::atomic<bool> idle_ = true;
  std::atomic<Time> resting_until_ = kLongAgo;
  std::atomic<Time> spent_until_ = kLongAgo;
  std::atomic<uint64_t> segments_begun_ = 0;
  std::vector<std::atomic<uint64_t>> begun_as_;  // By place: the sequence that this run last gave it, or 0.
  std::atomic<uint64_t> segments_of_this_run_ = 0;
  std::atomic<uint64_t> bytes_being_read_ = 0;
  std::atomic<int> still_ = 0;
  std::atomic<int> writes_waiting_ = 0;  // With flushes.
  std::atomic<int> writes_still_ = 0;
  std::atomic<int> writing_for_ = 0;

  std::mutex reads_mutex_;  // Guards the next four, and changes of `stalled_`.
  std::map<uint64_t, std::function<void(bool)>> reads_;
  uint64_t last_read_ = 0;
  std::map<uint64_t, QueuedRead> queued_reads_;
  uint64_t bytes_submitted_ = 0;

  // Only the drive's callbacks use these.
  WearBudget wear_;
  uint64_t next_block_ = 0;  // In the last segment that was begun. 0 once that has ended.
  enum { kNotBegun, kBeginning, kFailedToBegin } next_segment_ = kNotBegun;
  int writes_failed_ = 0;  // Since an object was last written whole.
  bool objects_fail_ = false;
  bool labels_fail_ = false;
  std::set<uint64_t> bad_places_;
  uint64_t flushes_ = 0;      // Those that have been begun,
  uint64_t flushed_ = 0;      // and the number of the last that has succeeded.
  int summaries_failed_ = 0;  // In a row.
  bool summary_is_bad_ = false;
  std::shared_ptr<Saving> current_;
  Queue writes_;     // Those under way, in order.
  Queue summaries_;  // They may wait for a flush, so they are apart from the writes that saves wait for.
  std::shared_ptr<SummaryPlaces> summary_places_;  // Of the open segment.
  std::vector<Listing> summary_;
  size_t summary_bytes_ = kEmptySummaryBytes;  // With those of the objects that are being written.
  size_t summarized_ = 0;                      // The listings that are on the drive.
  std::vector<std::shared_ptr<LastSummary>> failed_summaries_;
  uint64_t saves_in_next_label_ = 0;
  std::optional<Label> next_label_;
  bool labelling_ = false;
  LabelPlace label_place_;                       // Of the last that is durable.
  std::map<uint64_t, uint64_t> label_failures_;  // By where it would have ended.
  uint64_t last_asked_ = 0;                      // The number of the last label that it was given,
  std::string last_control_;                     // and what was in that.
  uint64_t last_stored_ = 0;  // The number on the drive is higher, if the drive came with a higher one.
  KeptLabel durable_;         // Without a frame.
  bool moves_unflushed_ = false;
  Time unreadable_at_ = kLongAgo;  // When a move last was.
  int unreadable_in_a_row_ = 0;
  std::set<Version> suspects_;  // Those that are being read again.
  bool probing_ = false;
  Rereads rereads_;

  const std::shared_ptr<Drive> drive_;
};

}  // namespace rangewell::storage
