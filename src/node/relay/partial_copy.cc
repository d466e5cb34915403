#include "node/relay/partial_copy.h"

#include "base/crc.h"

namespace rangewell::node {

PartialCopy::PartialCopy(std::shared_ptr<Arena> arena, std::span<const PageRun> pages, Manifest::Ptr manifest,
                         std::span<const Extent> extents)
    : PagedBytes(std::move(arena), pages, BytesIn(extents)), manifest_(std::move(manifest)) {
  runs_.reserve(extents.size());
  uint64_t packed = 0;
  for (const Extent& extent : extents) {
    runs_.push_back({extent.offset, packed, static_cast<uint32_t>(extent.length)});
    packed += extent.length;
  }
}

std::vector<transfer::Piece> PartialCopy::Pieces() const {
  std::vector<transfer::Piece> pieces;
  for (const Run& run : runs_) {
    uint64_t offset = run.offset;
    ForEachBuffer(run.packed_at, run.packed_at + run.length, [&](Buffer room) {
      pieces.push_back({offset, room.size(), room.data()});
      offset += room.size();
    });
  }
  return pieces;
}

size_t PartialCopy::FirstRunPast(uint64_t offset) const {
  return std::ranges::partition_point(runs_, [&](const Run& run) { return run.end() <= offset; }) -
         runs_.begin();
}

void PartialCopy::SetResidue(size_t part, uint32_t residue) {
  runs_[FirstRunPast(parts().Begin(part))].residue = residue;
}

bool PartialCopy::Covers(const Extent& extent) const {
  const size_t run = FirstRunPast(extent.offset);
  return run < runs_.size() && runs_[run].offset <= extent.offset && extent.end() <= runs_[run].end();
}

// With nothing sent, the residue is of the whole part.
bool PartialCopy::Intact(size_t part) const {
  const auto length = static_cast<uint32_t>(parts().End(part) - parts().Begin(part));
  return ~(crc::Skip(crc::kStart, length) ^ PartReader(*this, part).Residue()) == manifest_->checksum(part);
}

PartialCopy::PartReader::PartReader(const PartialCopy& partial_copy, size_t part)
    : partial_copy_(partial_copy),
      part_end_(partial_copy.parts().End(part)),
      position_(partial_copy.parts().Begin(part)),
      run_(partial_copy.FirstRunPast(position_)),
      residue_(partial_copy.runs_[run_].residue) {}

void PartialCopy::PartReader::Skip(uint64_t until) {
  if (state_ != 0) state_ = crc::Skip(state_, static_cast<uint32_t>(until - position_));
  position_ = until;
}

void PartialCopy::PartReader::PassUnsent(uint64_t until) {
  for (; run_ < partial_copy_.runs_.size() && partial_copy_.runs_[run_].offset < until; ++run_) {
    const Run& run = partial_copy_.runs_[run_];
    Skip(std::max(position_, run.offset));
    const uint64_t end = std::min(run.end(), until);
    state_ = partial_copy_.Extend(state_, run.packed_at + (position_ - run.offset),
                                  run.packed_at + (end - run.offset));
    position_ = end;
    if (end < run.end()) return;
  }
  Skip(until);
}

void PartialCopy::PartReader::Add(const Span& span, io::BufferList& buffers) {
  PassUnsent(span.offset);
  const Run& run = partial_copy_.runs_[run_];
  const uint64_t at = run.packed_at + (span.offset - run.offset);
  partial_copy_.ForEachBuffer(at, at + span.length,
                              [&](Buffer bytes) { buffers.Add(bytes.data(), bytes.size()); });
  Skip(span.offset + span.length);
  if (position_ == run.end()) ++run_;
}

uint32_t PartialCopy::PartReader::Residue() {
  PassUnsent(part_end_);
  return state_ ^ residue_;
}

}  // namespace rangewell::node
