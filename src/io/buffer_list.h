#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <span>

#include "base/recycling.h"
#include "io/loop.h"

namespace rangewell::io {

// The buffers of one gathered write or scattered read, which may take several calls to get through.
class BufferList {
 public:
  void Reserve(size_t count) { buffers_.reserve(count); }

  // Joins the buffer to the last one if they touch.
  void Add(const void* data, size_t length) {
    if (length == 0) return;
    bytes_ += length;
    if (!buffers_.empty() && After(buffers_.back(), buffers_.back().iov_len) == data) {
      buffers_.back().iov_len += length;
    } else {
      buffers_.push_back({const_cast<void*>(data), length});
    }
  }

  void Consume(size_t length) {
    bytes_ -= length;
    if (bytes_ == 0) {
      buffers_.clear();
      first_ = 0;
      return;
    }
    while (length >= buffers_[first_].iov_len) length -= buffers_[first_++].iov_len;
    buffers_[first_].iov_base = After(buffers_[first_], length);
    buffers_[first_].iov_len -= length;
  }

  // As many of the buffers as one call takes.
  std::span<const iovec> next() const {
    return std::span(buffers_).subspan(first_, std::min(count(), Stream::kMaxBuffers));
  }

  // The same, cut off after `most` bytes, which is not 0. It is valid until the next call.
  std::span<const iovec> next(size_t most) {
    if (most >= bytes_) return next();
    cut_.clear();
    for (const iovec& buffer : next()) {
      cut_.push_back({buffer.iov_base, std::min(buffer.iov_len, most)});
      most -= cut_.back().iov_len;
      if (most == 0) break;
    }
    return cut_;
  }

  size_t count() const { return buffers_.size() - first_; }
  size_t bytes() const { return bytes_; }
  bool empty() const { return bytes_ == 0; }

 private:
  // A buffer may be null, and only count bytes.
  static void* After(const iovec& buffer, size_t length) {
    return reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(buffer.iov_base) + length);
  }

  RecycledVector<iovec> buffers_;
  RecycledVector<iovec> cut_;
  size_t first_ = 0;
  size_t bytes_ = 0;
};

}  // namespace rangewell::io
