// Cuts a call's ranges and its buffers into chunks, from first to last, in time proportional to each chunk.
#pragma once

#include <vector>

#include "device/device.h"

namespace rangewell::device {

// The number of bytes that `ranges` deliver, unless a range or the sum overflows.
Result<uint64_t> TotalLength(const std::vector<Range>& ranges);

template <typename Buffers>
uint64_t TotalSize(const Buffers& buffers) {
  uint64_t total = 0;
  for (const ConstBuffer buffer : buffers) total += buffer.size();
  return total;
}

class RangeCursor {
 public:
  explicit RangeCursor(std::vector<Range> ranges) : ranges_(std::move(ranges)) {}

  // The ranges that deliver the next `size` bytes. A strided range stays one as far as it can. Empty ranges
  // are passed on too, since they also must lie within the object.
  std::vector<Range> Next(uint64_t size);

 private:
  std::vector<Range> ranges_;
  size_t range_ = 0;
  uint64_t run_ = 0;
  uint64_t taken_ = 0;  // Of that run.
};

class BufferCursor {
 public:
  explicit BufferCursor(std::vector<Buffer> buffers) : buffers_(std::move(buffers)) {}

  // The next `size` bytes of the buffers, with none of them empty.
  std::vector<Buffer> Next(uint64_t size);

 private:
  std::vector<Buffer> buffers_;
  size_t buffer_ = 0;
};

// Lays two lists with the same total size side by side.
std::vector<Piece> Pair(std::span<const ConstBuffer> host, std::span<const Buffer> device);

}  // namespace rangewell::device
