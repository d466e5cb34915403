#include "device/cursors.h"

#include <fmt/format.h>

#include <algorithm>

namespace rangewell::device {

Result<uint64_t> TotalLength(const std::vector<Range>& ranges) {
  __uint128_t total = 0;
  for (const Range& range : ranges) {
    if (range.count == 0) continue;
    total += __uint128_t{range.length} * range.count;
    const __uint128_t end = __uint128_t{range.stride} * (range.count - 1) + range.offset + range.length;
    if (total > UINT64_MAX || end > UINT64_MAX) {
      return Status(Code::kInvalid, fmt::format("the range at offset {} overflows 64 bits", range.offset));
    }
  }
  return static_cast<uint64_t>(total);
}

std::vector<Range> RangeCursor::Next(uint64_t size) {
  std::vector<Range> next;
  while (range_ < ranges_.size()) {
    const Range& range = ranges_[range_];
    const uint64_t offset = range.offset + run_ * range.stride + taken_;
    if (range.length == 0 || range.count == 0) {
      next.push_back(range);
      run_ = range.count;
    } else if (size == 0) {
      break;
    } else if (taken_ == 0 && size >= range.length) {
      const uint64_t runs = std::min(size / range.length, range.count - run_);
      next.push_back({offset, range.length, range.stride, runs});
      size -= runs * range.length;
      run_ += runs;
    } else {
      const uint64_t length = std::min(size, range.length - taken_);
      next.push_back({offset, length});
      size -= length;
      taken_ = (taken_ + length) % range.length;
      if (taken_ == 0) ++run_;
    }
    if (run_ == range.count) {
      ++range_;
      run_ = 0;
    }
  }
  return next;
}

std::vector<Buffer> BufferCursor::Next(uint64_t size) {
  std::vector<Buffer> next;
  while (size > 0) {
    Buffer& rest = buffers_[buffer_];
    const size_t length = std::min<uint64_t>(size, rest.size());
    if (length > 0) next.push_back(rest.first(length));
    size -= length;
    rest = rest.subspan(length);
    if (rest.empty()) ++buffer_;
  }
  return next;
}

std::vector<Piece> Pair(std::span<const ConstBuffer> host, std::span<const Buffer> device) {
  std::vector<Piece> pieces;
  pieces.reserve(host.size() + device.size());
  auto next_host = host.begin();
  ConstBuffer host_rest;
  for (Buffer rest : device) {
    while (!rest.empty()) {
      while (host_rest.empty()) host_rest = *next_host++;
      const size_t size = std::min(rest.size(), host_rest.size());
      // Memory that is read-only is only ever a source.
      pieces.push_back({const_cast<std::byte*>(host_rest.data()), rest.data(), size,
                        static_cast<size_t>(next_host - host.begin())});
      host_rest = host_rest.subspan(size);
      rest = rest.subspan(size);
    }
  }
  return pieces;
}

}  // namespace rangewell::device
