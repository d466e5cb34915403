// How an object divides into checksummed parts, and how a read's extents fall across them.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

namespace rangewell {

// A run of bytes in an object.
struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t end() const { return offset + length; }
  bool operator==(const Extent&) const = default;
};

inline uint64_t BytesIn(std::span<const Extent> extents) {
  uint64_t bytes = 0;
  for (const Extent& extent : extents) bytes += extent.length;
  return bytes;
}

// Parts are 4 KiB in small objects and grow to 64 KiB, so that an object has about 2,000 checksums at most
// until it is very large. Only the last part may be short.
class Parts {
 public:
  explicit Parts(uint64_t object_size)
      : size_(object_size),
        shift_(std::clamp(static_cast<int>(std::bit_width(object_size / 2048)), 12, 16)) {}

  uint64_t object_size() const { return size_; }
  uint64_t part_size() const { return uint64_t{1} << shift_; }
  size_t count() const { return (size_ + part_size() - 1) >> shift_; }
  size_t Containing(uint64_t offset) const { return offset >> shift_; }
  uint64_t Begin(size_t part) const { return uint64_t{part} << shift_; }
  uint64_t End(size_t part) const { return std::min(size_, Begin(part + 1)); }

 private:
  uint64_t size_;
  int shift_;
};

// The share of one extent that lies in one part.
struct Span {
  size_t extent = 0;  // An index into the walk's extents.
  size_t part = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
  bool ends_part = false;      // No later span is in this part.
  bool needs_residue = false;  // It ends a part that the extents cover only partly.
};

// Sender and receiver both follow this walk, which therefore defines the body of a read's answer: each
// span's bytes, and after each span that needs one, a 4-byte residue.
// `Run` has an offset and a length. The runs are sorted, disjoint, not empty, and inside the object.
template <typename Run>
class SpanWalk {
 public:
  SpanWalk(Parts parts, std::span<const Run> runs) : parts_(parts), runs_(runs) {}

  bool done() const { return index_ == runs_.size(); }
  uint64_t next_offset() const { return runs_[index_].offset + taken_; }

  Span Next() {
    Span span{.extent = index_, .offset = next_offset()};
    span.part = parts_.Containing(span.offset);
    uint64_t part_end = parts_.End(span.part);
    span.length = static_cast<uint32_t>(std::min(runs_[index_].length - taken_, part_end - span.offset));
    covered_ += span.length;
    taken_ += span.length;
    if (taken_ == runs_[index_].length) {
      ++index_;
      taken_ = 0;
    }
    span.ends_part = done() || next_offset() >= part_end;
    if (span.ends_part) {
      span.needs_residue = covered_ != part_end - parts_.Begin(span.part);
      covered_ = 0;
    }
    return span;
  }

 private:
  Parts parts_;
  std::span<const Run> runs_;
  size_t index_ = 0;
  uint64_t taken_ = 0;    // Of the current run.
  uint64_t covered_ = 0;  // Of the current part.
};

}  // namespace rangewell
