#include "node/excerpt.h"

#include "base/crc.h"

namespace rangewell::node {

Excerpt::Excerpt(std::shared_ptr<Arena> arena, std::vector<PageNumber> pages, Manifest::Ptr manifest,
                 std::span<const Extent> extents)
    : PagedBytes(std::move(arena), std::move(pages), BytesIn(extents)), manifest_(std::move(manifest)) {
  runs_.reserve(extents.size());
  uint64_t packed = 0;
  for (const Extent& extent : extents) {
    runs_.push_back({extent.offset, packed, static_cast<uint32_t>(extent.length)});
    packed += extent.length;
  }
}

std::vector<transfer::Piece> Excerpt::Pieces() const {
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

size_t Excerpt::FirstRunPast(uint64_t offset) const {
  return std::ranges::partition_point(runs_, [&](const Run& run) { return run.end() <= offset; }) -
         runs_.begin();
}

void Excerpt::SetResidue(size_t part, uint32_t residue) {
  runs_[FirstRunPast(parts().Begin(part))].residue = residue;
}

bool Excerpt::Covers(const Extent& extent) const {
  const size_t run = FirstRunPast(extent.offset);
  return run < runs_.size() && runs_[run].offset <= extent.offset && extent.end() <= runs_[run].end();
}

// With nothing sent, the residue is of the whole part.
bool Excerpt::Intact(size_t part) const {
  const auto length = static_cast<uint32_t>(parts().End(part) - parts().Begin(part));
  return ~(crc::Skip(crc::kStart, length) ^ PartReader(*this, part).Residue()) == manifest_->checksum(part);
}

Excerpt::PartReader::PartReader(const Excerpt& excerpt, size_t part)
    : excerpt_(excerpt),
      part_end_(excerpt.parts().End(part)),
      position_(excerpt.parts().Begin(part)),
      run_(excerpt.FirstRunPast(position_)),
      residue_(excerpt.runs_[run_].residue) {}

void Excerpt::PartReader::Skip(uint64_t until) {
  if (state_ != 0) state_ = crc::Skip(state_, static_cast<uint32_t>(until - position_));
  position_ = until;
}

void Excerpt::PartReader::PassUnsent(uint64_t until) {
  for (; run_ < excerpt_.runs_.size() && excerpt_.runs_[run_].offset < until; ++run_) {
    const Run& run = excerpt_.runs_[run_];
    Skip(std::max(position_, run.offset));
    const uint64_t end = std::min(run.end(), until);
    state_ =
        excerpt_.Extend(state_, run.packed_at + (position_ - run.offset), run.packed_at + (end - run.offset));
    position_ = end;
    if (end < run.end()) return;
  }
  Skip(until);
}

void Excerpt::PartReader::Add(const Span& span, io::BufferList& buffers) {
  PassUnsent(span.offset);
  const Run& run = excerpt_.runs_[run_];
  const uint64_t at = run.packed_at + (span.offset - run.offset);
  excerpt_.ForEachBuffer(at, at + span.length,
                         [&](Buffer bytes) { buffers.Add(bytes.data(), bytes.size()); });
  Skip(span.offset + span.length);
  if (position_ == run.end()) ++run_;
}

uint32_t Excerpt::PartReader::Residue() {
  PassUnsent(part_end_);
  return state_ ^ residue_;
}

}  // namespace rangewell::node
