// How a DiskLog reads, and what it makes of reads that fail or never end. Neither is damage by itself.
#include <spdlog/spdlog.h>

#include <cstring>

#include "storage/disk/disk_log.h"

namespace rangewell::storage {
namespace {

// A read fails if any of its requests is refused. With one limit for all, the drive would work only for reads
// that fail (journal/bugs/disk-reads-all-busy.md).
constexpr uint64_t kReadAheadBelow = 32 * kMiB;
constexpr uint64_t kBeginReadsUpTo = 96 * kMiB;
constexpr uint64_t kMaxBytesBeingRead = 128 * kMiB;
// What the drive has been given cannot be called back. This is over 2 ms of work for a fast one.
constexpr uint64_t kSubmitReadsBelow = 16 * kMiB;
// Each keeps the buffer of its read. Others get their turn when they are next asked for.
constexpr size_t kMaxSuspects = 16;
constexpr int kQuickProbesToResume = 4;  // In a row.

}  // namespace

bool DiskLog::has_room_to_read_ahead() const { return bytes_being_read_ < kReadAheadBelow; }

bool DiskLog::overloaded(bool read_has_begun) const {
  return bytes_being_read_ > (read_has_begun ? kMaxBytesBeingRead : kBeginReadsUpTo);
}

uint64_t DiskLog::Read(DiskRef copy, std::vector<Drive::Transfer> transfers, std::function<bool()> check,
                       std::function<void(bool)> done) {
  uint64_t bytes = 0;
  for (const Drive::Transfer& transfer : transfers) bytes += transfer.bytes.size();
  bytes_being_read_ += bytes;
  std::unique_lock lock(reads_mutex_);
  const uint64_t number = ++last_read_;
  reads_.emplace(number, std::move(done));
  queued_reads_.emplace(
      number, QueuedRead{std::move(copy), std::move(transfers), std::move(check), bytes, owner_.Now()});
  lock.unlock();
  SubmitReads();
  return number;
}

void DiskLog::Abandon(uint64_t read) {
  std::lock_guard lock(reads_mutex_);
  const auto queued = queued_reads_.extract(read);
  if (!queued) return;
  bytes_being_read_ -= queued.mapped().bytes;
  reads_.erase(read);
}

void DiskLog::SubmitReads() {
  std::unique_lock lock(reads_mutex_);
  while (!queued_reads_.empty() && bytes_submitted_ < kSubmitReadsBelow) {
    auto next = queued_reads_.extract(queued_reads_.begin());
    bytes_submitted_ += next.mapped().bytes;
    lock.unlock();
    counters_.bytes_read += next.mapped().bytes;
    std::vector<Drive::Transfer> transfers = next.mapped().transfers;
    drive_->Submit(std::move(transfers),
                   std::bind_front(&DiskLog::EndRead, this, next.key(), std::move(next.mapped())));
    lock.lock();
  }
}

void DiskLog::EndRead(uint64_t number, const QueuedRead& read, int error) {
  bytes_being_read_ -= read.bytes;
  counters_.read_waits.Add(owner_.Now() - read.asked);
  const bool failed = error != 0 && error != Drive::kCutShort;
  if (failed) {
    Reread(read.copy, read.transfers, read.check, error);
  } else if (!stalled_ || owner_.Now() < read.asked + kStalledAfter) {
    NoteAnswer();
  } else if (!std::exchange(probing_, true)) {
    Probe(std::min<uint64_t>(BlocksFor(read.bytes), geometry_.segment_blocks), number, /*quick=*/0);
  }
  std::unique_lock lock(reads_mutex_);
  bytes_submitted_ -= read.bytes;
  const auto reading = reads_.extract(number);
  lock.unlock();
  SubmitReads();
  if (reading) reading.mapped()(!failed && Judge(*read.copy, error, read.check));
}

// An error here is the drive's last word on those blocks.
bool DiskLog::Judge(const DiskCopy& copy, int error, const std::function<bool()>& check) {
  if (!StillHas(copy)) return false;
  if (error == 0 && check()) return true;
  ++counters_.errors;
  spdlog::error("version {} is dropped, since it {} {}", copy.version.ToString(),
                error != 0 ? "lies in bad blocks of" : "is damaged on", name());
  owner_.Unreadable(copy);
  return false;
}

void DiskLog::Reread(const DiskRef& copy, std::vector<Drive::Transfer> transfers, std::function<bool()> check,
                     int error) {
  ++counters_.errors;
  if (suspects_.size() == kMaxSuspects || !suspects_.insert(copy->version).second) return;
  if (!failing_.exchange(true))
    spdlog::error("cannot read from {}, and will keep trying: {}", name(), std::strerror(error));
  rereads_.Add(std::move(transfers), [this, copy, check = std::move(check)](int last_error) {
    suspects_.erase(copy->version);
    failing_ = !suspects_.empty();
    NoteAnswer();
    Judge(*copy, last_error, check);
  });
}

// No reader gets anything from a drive that answers only once they have been given up. The probes are
// scattered, since a few blocks may be slow, or a few fast. One of an unwritten segment might not reach the
// device.
void DiskLog::Probe(uint64_t blocks, uint64_t number, int quick) {
  const auto buffer = std::make_shared<BlockBuffer>(blocks);
  const uint64_t offset = geometry_.OffsetOf(Scramble(number) % segments_begun_, 0);
  drive_->Submit({{Drive::Transfer::kRead, offset, buffer->bytes()}},
                 [this, buffer, blocks, number, quick, began = owner_.Now()](int) {
                   const int in_a_row = owner_.Now() < began + kStalledAfter ? quick + 1 : 0;
                   probing_ = stalled_ && in_a_row < kQuickProbesToResume;
                   probing_ ? Probe(blocks, number + 1, in_a_row) : NoteAnswer();
                 });
}

void DiskLog::NoteAnswer() {
  std::unique_lock lock(reads_mutex_);
  still_ = 0;
  const bool was_stalled = stalled_.exchange(false);
  lock.unlock();
  if (!was_stalled) return;
  spdlog::info("{} answers again", name());
  Wake();
}

int DiskLog::CountStill() {
  if ((failing_ || recovering_) && !round_posted_.exchange(true)) {
    Post([this] {
      round_posted_ = false;
      rereads_.BeginRound();
    });
  }
  writing_for_ = writes_waiting_ > 0 ? writing_for_ + 1 : 0;
  writes_still_ = writes_waiting_ > 0 ? writes_still_ + 1 : 0;
  std::lock_guard lock(reads_mutex_);
  return still_ = recovering_ || failing_ || stalled_ || !reads_.empty() ? still_ + 1 : 0;
}

void DiskLog::GiveUpReads() {
  std::unique_lock lock(reads_mutex_);
  if (still_ == 0 || recovering_) return;  // It has just answered, or has no readers yet.
  const bool was_stalled = stalled_.exchange(true);
  const auto given_up = std::exchange(reads_, {});
  const auto never_begun = std::exchange(queued_reads_, {});
  lock.unlock();
  for (const auto& [number, read] : never_begun) bytes_being_read_ -= read.bytes;
  if (!was_stalled) spdlog::error("{} does not answer. Until it does, its objects cannot be read", name());
  counters_.errors += given_up.size();
  for (const auto& [number, done] : given_up) done(false);
}

}  // namespace rangewell::storage
