#include "storage/disk/disk_log.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "base/drive_limits.h"

namespace rangewell::storage {
namespace {

// Reads share the drive with these, and its thread with the copying.
constexpr size_t kBlocksPerWrite = 256;
constexpr size_t kMaxWritesAtOnce = 4;
constexpr Duration kSpentFor = 10s;
// Fewer are taken for bad blocks. The log goes on past them, and their objects are saved again.
constexpr int kFailedWritesToRest = 8;
// Every save waits behind these reads, so they cannot be tried for as long as a reader's.
constexpr int kTriesToMove = 3;
constexpr int kMostUnreadableInARow = 16;

// Copies blocks of an object as the format has them.
void CopyBlocks(const StoredObject& object, uint64_t first, Buffer into) {
  const uint64_t begin = first * kBlockBytes, data_blocks = BlocksFor(object.size());
  std::byte* next = into.data();
  object.ForEachBuffer(begin, std::min(object.size(), begin + into.size()),
                       [&](Buffer bytes) { next = std::ranges::copy(bytes, next).out; });
  std::fill(next, into.data() + into.size(), std::byte{});

  const int finer = kBlockShift - object.mark_shift();
  const uint64_t marks_at = data_blocks * kBlockBytes;
  for (uint64_t at = std::max(begin, marks_at); at < begin + into.size(); at += sizeof(uint32_t)) {
    const uint64_t block = (at - marks_at) / sizeof(uint32_t);
    if (block >= data_blocks) break;
    const uint32_t mark = object.marks()[std::min(object.marks().size(), (block + 1) << finer) - 1];
    std::memcpy(&into[at - begin], &mark, sizeof mark);
  }
}

}  // namespace

DiskLog::DiskLog(std::shared_ptr<Drive> drive, uint64_t log_id, double writes_per_day, Owner& owner,
                 DiskCounters& counters)
    : owner_(owner),
      counters_(counters),
      run_(log_id),
      geometry_(Geometry::For(drive->size(), log_id)),
      begun_as_(geometry_.segment_count),
      wear_(writes_per_day * static_cast<double>(drive->size()), owner.Now()),
      rereads_(*drive, [this] { NoteAnswer(); }),
      drive_(std::move(drive)) {}

// Its record and manifest stay in memory, so an object that is not much larger than they are gains nothing.
bool DiskLog::Accepts(const Replica& replica, const Manifest& manifest) {
  const uint64_t bytes = BlocksOf(manifest.parts()) * kBlockBytes;
  if (replica.size < kBlockBytes || manifest.bytes().size() > replica.size / 8 ||
      bytes > geometry_.bytes() / 4 ||
      manifest.bytes().size() > geometry_.max_summary_blocks() * kBlockBytes * 3 / 4)
    return false;
  const bool allowed = wear_.Allows(bytes, replica.reads() != nullptr, owner_.Now());
  if (!allowed) spent_until_ = owner_.Now() + kSpentFor;
  return allowed;
}

DiskLog::When DiskLog::Affords(const DiskCopy& to_move) {
  const uint64_t bytes = BlocksOf(to_move.manifest->parts()) * kBlockBytes;
  if (wear_.Allows(bytes, /*ever_read=*/true, owner_.Now())) return When::kNow;
  if (!wear_.CouldAllow(bytes)) return When::kNever;
  spent_until_ = owner_.Now() + kSpentFor;
  return When::kLater;
}

void DiskLog::Recover(std::vector<KeptLabel> kept, std::function<void(Scanned)> done) {
  recovering_ = true;
  ScanDrive(
      *drive_, rereads_, std::move(kept), [this] { NoteProgress(); },
      [this, done = std::move(done)](Scanned found) {
        if (found.label) {
          geometry_.log_id = found.label->log_id;
          label_place_ = found.label_place;
          segments_begun_ = found.segments_begun;
          last_stored_ = found.label->number;
          wear_.Resume(found.label->spent);
          durable_ = {id(), found.label->run, last_stored_};
        }
        done(std::move(found));
        recovering_ = false;
        Pump();
      });
}

void DiskLog::Wake() {
  if (idle_.exchange(false)) drive_->Post([this] { Pump(); });
}

// Small objects that come while every write is under way share the next.
void DiskLog::Pump() {
  while (writes_.size() < kMaxWritesAtOnce && (current_ || TakeNext())) {
    if (next_block_ == 0) return BeginSegment();
    auto write = std::make_shared<Write>(
        Write{geometry_.OffsetOf(segments_begun_ - 1, next_block_), BlockBuffer(kBlocksPerWrite)});
    const bool segment_full = Fill(*write);
    if (write->blocks > 0) Submit(write);
    if (!segment_full) continue;
    if (!writes_.empty()) return;  // Its summary lists only what has been written.
    WriteLastSummary(std::make_shared<LastSummary>(
        LastSummary{summary_places_, next_block_, std::exchange(summary_, {})}));
    summary_bytes_ = kEmptySummaryBytes;
    next_block_ = summarized_ = 0;
    summary_is_bad_ = false;
  }
}

bool DiskLog::TakeNext() {
  idle_ = true;  // First, so that no object can come unnoticed between the question and this.
  std::optional<Job> job = owner_.NextToSave(*this);
  if (!job) return false;
  idle_ = false;
  if (job->from) NoteMove(*job->from, *job->copy);
  current_ = std::make_shared<Saving>(Saving{std::move(*job)});
  return true;
}

// The drive's label names the first of them, and any that is on its way names one of the last.
void DiskLog::NoteMove(const DiskCopy& from, DiskCopy& copy) const {
  const bool labelled = from.id.run == run_ ? from.id.serial < saves_labelled_ : labelled_ != 0;
  if (labelled) copy.moved_from.clear();
  if (copy.moved_from.size() == kMaxMovedFrom) copy.moved_from.erase(copy.moved_from.begin() + 1);
  copy.moved_from.push_back(from.id);
}

// Says whether it stopped because the segment is full.
bool DiskLog::Fill(Write& write) {
  while (write.blocks < kBlocksPerWrite && (current_ || TakeNext())) {
    const uint64_t room = BlocksLeftInSegment();
    if (room == 0) return true;
    CopySome(write, std::min<uint64_t>(room, kBlocksPerWrite - write.blocks));
  }
  return false;
}

// Room is left for the current object's listing, in case it ends here.
uint64_t DiskLog::BlocksLeftInSegment() const {
  const uint64_t summary = BlocksFor(summary_bytes_ + SummaryBytesOf(current_->job));
  if (summary_is_bad_ || summary > geometry_.max_summary_blocks()) return 0;
  return geometry_.segment_blocks -
         std::min(geometry_.segment_blocks, next_block_ + kSummaryPlaces * summary);
}

size_t DiskLog::SummaryBytesOf(const Job& job) {
  return SummaryBytesFor(job.holding, *job.copy->manifest,
                         job.copy->fragments.size() + 1 + job.copy->moved_from.size());
}

void DiskLog::CopySome(Write& write, size_t most) {
  DiskCopy& copy = *current_->job.copy;
  const DiskRef& from = current_->job.from;
  const ObjectRef object = current_->failed || from ? nullptr : owner_.OpenToSave(copy);
  if (from ? current_->failed || !StillHas(*from) : !object) {
    current_->failed = true;
    return owner_.Saved(std::exchange(current_, nullptr)->job, false);
  }
  const uint64_t left = BlocksOf(copy.manifest->parts()) - current_->blocks_copied;
  const size_t blocks = std::min<uint64_t>(most, left);
  const Buffer into = write.buffer.bytes().subspan(write.blocks * kBlockBytes, blocks * kBlockBytes);
  from ? ReadToMove(*from, current_->blocks_copied, into, write)
       : CopyBlocks(*object, current_->blocks_copied, into);
  if (copy.fragments.empty() || copy.fragments.back().sequence != segments_begun_ - 1)
    copy.fragments.push_back({segments_begun_ - 1, static_cast<uint32_t>(next_block_)});
  copy.fragments.back().blocks += blocks;
  current_->blocks_copied += blocks;
  next_block_ += blocks;
  write.blocks += blocks;
  write.objects.emplace_back(current_, blocks == left);
  if (blocks < left) return;
  summary_bytes_ +=
      SummaryBytesFor(current_->job.holding, *copy.manifest, copy.fragments.size() + copy.moved_from.size());
  current_.reset();
}

// They are moved unchecked, since whoever reads them checks. No segment is begun until every write has ended.
void DiskLog::ReadToMove(const DiskCopy& from, uint64_t first, Buffer into, Write& write) const {
  for (const auto& [sequence, block, blocks] : from.fragments) {
    const uint64_t skipped = std::min<uint64_t>(first, blocks);
    const size_t bytes = std::min<uint64_t>(into.size(), (blocks - skipped) * kBlockBytes);
    if (bytes > 0)
      write.reads.emplace_back(
          current_, Drive::Transfer{Drive::Transfer::kRead, geometry_.OffsetOf(sequence, block + skipped),
                                    into.first(bytes)});
    counters_.bytes_read += bytes;
    first -= skipped;
    into = into.subspan(bytes);
  }
}

void DiskLog::WriteFrame(uint64_t end, BlockBuffer frame, Drive::Done then) {
  Submit(std::make_shared<Write>(FrameWrite(end, std::move(frame), std::move(then))));
}

DiskLog::Write DiskLog::FrameWrite(uint64_t end, BlockBuffer frame, Drive::Done then) {
  const size_t bytes = frame.bytes().size();
  return {.offset = end - bytes,
          .buffer = std::move(frame),
          .blocks = bytes / kBlockBytes,
          .then = std::move(then)};
}

// Gives what a write should call when it ends. It flushes only after one that succeeded.
Drive::Done DiskLog::FlushAnd(Drive::Done then) {
  return [this, then = std::move(then)](int write_error) {
    if (write_error != 0) return then(write_error);
    drive_->Submit({{Drive::Transfer::kFlush}}, Awaited([this, then, number = ++flushes_](int error) {
                     if (error == 0) flushed_ = std::max(flushed_, number);
                     if (error != 0) ++counters_.errors, Rest(error, labels_fail_);
                     then(error);
                     Pump();
                   }));
  };
}

Drive::Done DiskLog::Awaited(Drive::Done done) {
  ++writes_waiting_;
  return [this, done = std::move(done)](int error) {
    --writes_waiting_;
    writes_still_ = 0;
    done(error);
  };
}

void DiskLog::Submit(const std::shared_ptr<Write>& write) {
  writes_.push_back(write);
  Begin(write, writes_);
}

void DiskLog::Begin(const std::shared_ptr<Write>& write, Queue& queue) {
  const Buffer bytes = write->buffer.bytes().first(write->blocks * kBlockBytes);
  std::vector<Drive::Transfer> transfers;
  if (!bytes.empty()) transfers.push_back({Drive::Transfer::kWrite, write->offset, bytes});
  wear_.Spend(bytes.size());
  counters_.bytes_written += bytes.size();
  const Drive::Done end = Awaited([this, write, &queue](int error) {
    write->error = error;
    if (const auto next = &queue == &summaries_ ? SummaryUnderWay(write->end()) : nullptr) Begin(next, queue);
    Retire(queue);
    if (writes_.empty() && !current_) writing_for_ = 0;
    Pump();
  });
  if (write->places) return SubmitSummary(*write, end);
  if (write->reads.empty()) return drive_->Submit(std::move(transfers), end);
  const auto left = std::make_shared<size_t>(write->reads.size());
  for (const auto& [saving, read] : write->reads) {
    SubmitMoveRead(saving, read, kTriesToMove, [this, left, transfers, end] {
      if (--*left == 0) drive_->Submit(transfers, end);
    });
  }
}

// One that fails costs only its own object's move. From the second such object on, the far side of the log is
// read too. If that fails, or many do in a row, the drive rests, or moves in vain could overwrite much of it.
// `then` has the buffer.
void DiskLog::SubmitMoveRead(const std::shared_ptr<Saving>& saving, const Drive::Transfer& read, int tries,
                             const std::function<void()>& then) {
  drive_->Submit({read}, [this, saving, read, tries, then](int error) {
    if (error == 0) {
      unreadable_in_a_row_ = 0;
      return then();
    }
    ++counters_.errors;
    if (tries > 1) return SubmitMoveRead(saving, read, tries - 1, then);
    saving->failed = true;
    const Drive::Done end = [this, read, then](int far_error) {
      if (far_error != 0) resting_until_ = owner_.Now() + kDriveRestsFor;
      std::ranges::fill(read.bytes, std::byte{});
      then();
    };
    const Time now = owner_.Now();
    if (std::exchange(saving->job.unreadable, true)) return end(0);
    if (++unreadable_in_a_row_ % kMostUnreadableInARow == 0) resting_until_ = now + kDriveRestsFor;
    if (now >= std::exchange(unreadable_at_, now) + kDriveRestsFor) return end(0);
    const uint64_t far = geometry_.OffsetOf(segments_begun_ + geometry_.segment_count / 2, 0);
    drive_->Submit({{Drive::Transfer::kRead, far, read.bytes}}, end);
  });
}

void DiskLog::NoteWriteError(const Write& write, int error) {
  ++counters_.errors;
  if (bad_places_.insert(geometry_.PlaceAt(write.offset)).second) {
    ++counters_.bad_segments;
    spdlog::error("cannot write to {} at byte {}: {}", name(), write.offset, std::strerror(error));
  }
  writes_failed_ = std::min(writes_failed_ + 1, kFailedWritesToRest);
  // A segment's start or summary is tried in other ways first.
  if (writes_failed_ == kFailedWritesToRest && !write.objects.empty()) Rest(error, objects_fail_);
}

void DiskLog::Rest(int error, bool& cause) {
  if (!resting())
    spdlog::error("cannot write to {}: {}. What is evicted meanwhile is lost", name(), std::strerror(error));
  resting_until_ = owner_.Now() + kDriveRestsFor;
  SetFailure(cause, true);
}

void DiskLog::SetFailure(bool& flag, bool fails) {
  const bool before = objects_fail_ || labels_fail_;
  flag = fails;
  if (before != (objects_fail_ || labels_fail_))
    before ? --counters_.unwritable_drives : ++counters_.unwritable_drives;
}

// In order, so that an object's last write is the last to be looked at.
void DiskLog::Retire(Queue& queue) {
  while (!queue.empty() && queue.front()->error) {
    const std::shared_ptr<Write> write = std::move(queue.front());
    queue.pop_front();
    const int error = *write->error;
    if (error != 0) NoteWriteError(*write, error);
    for (const auto& [saving, ends_here] : write->objects) {
      saving->failed |= error != 0;
      if (!ends_here) continue;
      DiskCopy& copy = *saving->job.copy;
      saving->failed |=
          !StillHas(copy) || copy.fragments.front().sequence + geometry_.segment_count < segments_begun_;
      copy.id = {run_, saves_};
      if (!saving->failed)
        summary_.push_back(
            {std::move(saving->job.holding), copy.manifest, copy.fragments, copy.id, copy.moved_from});
      if (!saving->failed) writes_failed_ = 0, SetFailure(objects_fail_, false);
      moves_unflushed_ |= saving->job.from != nullptr;
      ++counters_.unlabelled;
      owner_.Saved(saving->job, !saving->failed);
      ++saves_;
    }
    if (write->then) write->then(error);
  }
}

}  // namespace rangewell::storage
