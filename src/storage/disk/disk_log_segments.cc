// How a DiskLog goes from one segment to the next, past those that it cannot write.
#include "storage/disk/disk_log.h"

namespace rangewell::storage {

bool DiskLog::StillHas(const DiskCopy& copy) const {
  return std::ranges::all_of(copy.fragments, [&](const Fragment& fragment) {
    return begun_as_[geometry_.PlaceOf(fragment.sequence)] <= fragment.sequence;
  });
}

uint64_t DiskLog::SegmentsLeftFor(const DiskCopy& copy) const {
  if (!StillHas(copy)) return 0;
  const uint64_t count = geometry_.segment_count, next = geometry_.PlaceOf(segments_begun_);
  uint64_t left = count;
  for (const Fragment& fragment : copy.fragments)
    left = std::min(left, geometry_.PlaceOf(fragment.sequence + count - next) + 1);
  return left;
}

void DiskLog::BeginSegment() {
  const auto before = std::exchange(next_segment_, kBeginning);
  if (before == kBeginning) return;
  GiveUpAndStart(before == kFailedToBegin ? segments_begun_ - 1 : owner_.NextSegment(*this, segments_begun_));
}

// The last label still names what the segment held. So its start must be durable before any of that is
// overwritten, or after a loss of power only checksums would tell another object's bytes from the old one's.
void DiskLog::GiveUpAndStart(uint64_t sequence) {
  const uint64_t place = geometry_.PlaceOf(sequence);
  begun_as_[place] = sequence;
  if (segments_begun_.exchange(sequence + 1) != sequence + 1) ++segments_of_this_run_;
  const bool reused = sequence >= geometry_.segment_count;
  if (reused) owner_.SegmentReused(*this, current_->job.copy->version);
  const Drive::Done begun = [this, sequence, place](int error) {
    if (error != 0) return FailToBegin(error);
    counters_.bad_segments -= bad_places_.erase(place);
    summary_places_ = std::make_shared<SummaryPlaces>(SummaryPlaces{sequence});
    next_segment_ = kNotBegun;
    next_block_ = 1;
  };
  const Drive::Done start = [this, sequence, then = reused ? FlushAnd(begun) : begun](int error) {
    if (error != 0) return FailToBegin(error);
    moves_unflushed_ = false;
    WriteFrame(
        geometry_.OffsetOf(sequence, 1), EncodeSegmentStart(geometry_, {sequence, run_}),
        [this, then](int write_error) { write_error == 0 ? then(0) : FindWritableSegment(0, write_error); });
  };
  // What was moved must be durable, with its summary, before its old place is given up. And a summary of what
  // the segment held must not land on what it holds next.
  if (!moves_unflushed_ && !SummaryUnderWay(geometry_.EndOfSummary(sequence, 0))) return start(0);
  AfterSummaries(FlushAnd(start));
}

// A first block is tried with the bytes that it has, so a drive that takes no writes gives up no further
// segment. The distance doubles, so that a few tries get past any bad stretch of up to half of the drive.
void DiskLog::FindWritableSegment(uint64_t distance, int error) {
  if (distance >= geometry_.segment_count) return FailToBegin(error);
  const uint64_t failed = segments_begun_ - 1;
  const uint64_t sequence = distance == 0 ? failed : owner_.NextSegment(*this, failed + distance);
  const Drive::Done tried = [this, sequence, distance](int try_error) {
    try_error == 0 ? GiveUpAndStart(sequence)
                   : FindWritableSegment(std::max<uint64_t>(2 * distance, 1), try_error);
  };
  const auto write =
      std::make_shared<Write>(FrameWrite(geometry_.OffsetOf(sequence, 1), BlockBuffer(1), tried));
  drive_->Submit({{Drive::Transfer::kRead, write->offset, write->buffer.bytes()}},
                 Awaited([this, write](int read_error) {
                   read_error == 0 ? Submit(write) : write->then(read_error);
                   Pump();
                 }));
}

void DiskLog::FailToBegin(int error) {
  Rest(error, objects_fail_);
  next_segment_ = kFailedToBegin;
  owner_.Saved(std::exchange(current_, nullptr)->job, false);
}

}  // namespace rangewell::storage
