#include "storage/disk/disk_log.h"

#include <spdlog/spdlog.h>

#include <cstring>

namespace rangewell::storage {
namespace {

// Reads share the drive with these, and its thread with the copying.
constexpr size_t kBlocksPerWrite = 256;
constexpr size_t kMaxWritesAtOnce = 4;
constexpr uint64_t kMaxBytesBeingRead = 128 * kMiB;
constexpr Duration kRestAfterFailure = 10s;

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
    const uint32_t mark = object.mark(std::min(object.marks().size(), (block + 1) << finer) - 1);
    std::memcpy(&into[at - begin], &mark, sizeof mark);
  }
}

}  // namespace

DiskLog::DiskLog(std::shared_ptr<Drive> drive, uint64_t log_id, double writes_per_day, Owner& owner,
                 DiskCounters& counters)
    : owner_(owner),
      counters_(counters),
      geometry_(Geometry::For(drive->size(), log_id)),
      wear_(writes_per_day * static_cast<double>(drive->size()), owner.Now()),
      drive_(std::move(drive)) {}

// Its record and manifest stay in memory, so an object that is not much larger than they are gains nothing.
bool DiskLog::Accepts(const Replica& replica, const Manifest& manifest) {
  const uint64_t bytes = BlocksOf(manifest.parts()) * kBlockBytes;
  return replica.size >= kBlockBytes && manifest.bytes().size() <= replica.size / 8 &&
         bytes <= geometry_.bytes() / 4 &&
         manifest.bytes().size() <= geometry_.max_summary_blocks() * kBlockBytes * 3 / 4 &&
         wear_.Allows(bytes, replica.reads() != nullptr, owner_.Now());
}

void DiskLog::Wake() {
  if (idle_.exchange(false)) drive_->Post([this] { Pump(); });
}

// Small objects that come while every write is under way share the next.
void DiskLog::Pump() {
  while (writes_.size() < kMaxWritesAtOnce && (current_ || TakeNext())) {
    if (next_block_ == 0) {
      const uint64_t sequence = segments_begun_++;
      if (sequence >= geometry_.segment_count) owner_.SegmentReused(*this, current_->job.copy->version);
      if (sequence == 0) Submit(std::make_shared<Write>(Write{0, EncodeHeader(geometry_), 1}));
    }
    const uint64_t sequence = segments_begun_ - 1;
    auto write = std::make_shared<Write>(
        Write{geometry_.OffsetOf(sequence, next_block_), BlockBuffer(kBlocksPerWrite)});
    if (next_block_ == 0) {
      std::ranges::copy(EncodeSegmentStart(geometry_, sequence).bytes(), write->buffer.bytes().begin());
      write->blocks = next_block_ = 1;
    }
    const bool segment_full = Fill(*write);
    if (write->blocks > 0) Submit(std::move(write));
    if (!segment_full) continue;
    if (!writes_.empty()) return;  // Its summary lists only what has been written.
    EndSegment();
  }
}

bool DiskLog::TakeNext() {
  idle_ = true;  // First, so that no object can come unnoticed between the question and this.
  std::optional<Job> job = owner_.NextToSave(*this);
  if (!job) return false;
  idle_ = false;
  current_ = std::make_shared<Saving>(Saving{std::move(*job)});
  return true;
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
  if (summary > geometry_.max_summary_blocks()) return 0;
  return geometry_.segment_blocks - std::min(geometry_.segment_blocks, next_block_ + summary);
}

size_t DiskLog::SummaryBytesOf(const Job& job) {
  return SummaryBytesFor(job.holding, *job.copy->manifest, job.copy->fragments.size() + 1);
}

void DiskLog::CopySome(Write& write, size_t most) {
  DiskCopy& copy = *current_->job.copy;
  const Pin object = current_->failed ? nullptr : owner_.PinToSave(copy);
  if (!object) {
    current_->failed = true;
    return owner_.Saved(*std::exchange(current_, nullptr)->job.copy, false);
  }
  const uint64_t left = BlocksOf(object->parts()) - current_->blocks_copied;
  const size_t blocks = std::min<uint64_t>(most, left);
  CopyBlocks(*object, current_->blocks_copied,
             write.buffer.bytes().subspan(write.blocks * kBlockBytes, blocks * kBlockBytes));
  if (copy.fragments.empty() || copy.fragments.back().sequence != segments_begun_ - 1)
    copy.fragments.push_back({segments_begun_ - 1, static_cast<uint32_t>(next_block_)});
  copy.fragments.back().blocks += blocks;
  current_->blocks_copied += blocks;
  next_block_ += blocks;
  write.blocks += blocks;
  write.objects.emplace_back(current_, blocks == left);
  if (blocks < left) return;
  summary_bytes_ += SummaryBytesFor(current_->job.holding, *copy.manifest, copy.fragments.size());
  current_.reset();
}

void DiskLog::EndSegment() {
  const uint64_t sequence = segments_begun_ - 1;
  BlockBuffer frame = EncodeSummary(geometry_, sequence, summary_);
  const size_t blocks = frame.bytes().size() / kBlockBytes;
  RW_CHECK(next_block_ + blocks <= geometry_.segment_blocks);
  summary_.clear();
  summary_bytes_ = kEmptySummaryBytes;
  next_block_ = 0;
  Submit(std::make_shared<Write>(
      Write{geometry_.OffsetOf(sequence, geometry_.segment_blocks - blocks), std::move(frame), blocks}));
}

void DiskLog::Submit(std::shared_ptr<Write> write) {
  const Buffer bytes = write->buffer.bytes().first(write->blocks * kBlockBytes);
  const uint64_t offset = write->offset;
  wear_.Spend(bytes.size());
  counters_.bytes_written += bytes.size();
  writes_.push_back(write);
  drive_->Submit({{Drive::Transfer::kWrite, offset, bytes}}, [this, write = std::move(write)](int error) {
    write->error = error;
    Retire();
    Pump();
  });
}

// In order, so that an object's last write is the last to be looked at.
void DiskLog::Retire() {
  for (; !writes_.empty() && writes_.front()->error; writes_.pop_front()) {
    const int error = *writes_.front()->error;
    if (error != 0) {
      ++counters_.errors;
      if (!resting())
        spdlog::error("cannot write to {}: {}. What is evicted meanwhile is lost", drive_->name(),
                      std::strerror(error));
      resting_until_ = owner_.Now() + kRestAfterFailure;
    }
    for (const auto& [saving, ends_here] : writes_.front()->objects) {
      saving->failed |= error != 0;
      if (!ends_here) continue;
      const DiskCopy& copy = *saving->job.copy;
      if (!saving->failed)
        summary_.push_back({std::move(saving->job.holding), copy.manifest, copy.fragments});
      owner_.Saved(copy, !saving->failed);
    }
  }
}

bool DiskLog::overloaded() const { return bytes_being_read_ > kMaxBytesBeingRead; }

void DiskLog::Read(DiskPin copy, std::vector<Drive::Transfer> transfers, std::function<bool()> check,
                   std::function<void(bool)> done) {
  uint64_t bytes = 0;
  for (const Drive::Transfer& transfer : transfers) bytes += transfer.bytes.size();
  bytes_being_read_ += bytes;
  counters_.bytes_read += bytes;
  drive_->Submit(std::move(transfers), [this, copy = std::move(copy), check = std::move(check),
                                        done = std::move(done), bytes, began = owner_.Now()](int error) {
    bytes_being_read_ -= bytes;
    counters_.read_waits.Add(owner_.Now() - began);
    if (!StillHas(*copy)) return done(false);
    if (error == 0 && check()) return done(true);
    ++counters_.errors;
    spdlog::error("version {} is dropped, since it {} {}", copy->version.ToString(),
                  error != 0 ? "cannot be read from" : "is damaged on", drive_->name());
    owner_.Unreadable(*copy);
    done(false);
  });
}

}  // namespace rangewell::storage
