// What a TLS 1.3 record looks like once the handshake is over (RFC 8446, section 5): a header; then its
// content, one byte for the content's type and any padding, all encrypted; and then a tag.
#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/limits.h"

namespace rangewell::io::tls {

using Bytes = std::span<uint8_t>;
using ConstBytes = std::span<const uint8_t>;

enum ContentType : uint8_t { kAlert = 21, kHandshake = 22, kData = 23 };
enum MessageType : uint8_t { kNewSessionTicket = 4, kKeyUpdate = 24 };
enum class Alert : uint8_t {
  kCloseNotify = 0,
  kUnexpectedMessage = 10,
  kBadRecordMac = 20,
  kRecordOverflow = 22,
  kIllegalParameter = 47,
  kDecodeError = 50,
};

inline constexpr size_t kHeaderBytes = 5;
inline constexpr size_t kTagBytes = 16;
inline constexpr size_t kOverheadBytes = kHeaderBytes + 1 + kTagBytes;
inline constexpr size_t kMaxContentBytes = 16 * kKiB;
inline constexpr size_t kMaxRecordBytes = kMaxContentBytes + kOverheadBytes;

// Records pass between the cipher and the kernel through this, which stays in the processor's cache. All of a
// thread's streams share it, so it holds nothing between their calls.
inline Bytes Scratch() {
  // On the heap, since a library that is loaded late may get little thread-local memory.
  static thread_local std::vector<uint8_t> bytes(18 * kMaxRecordBytes);
  return bytes;
}

// A place in the buffers of one Read or Write.
class Cursor {
 public:
  explicit Cursor(std::span<const iovec> buffers) : buffers_(buffers) {
    for (const iovec& buffer : buffers) left_ += buffer.iov_len;
  }

  size_t left() const { return left_; }

  // Moves past `bytes`, at most left(). `visit` gets each run of them.
  template <typename Visit>
  void Advance(size_t bytes, Visit visit) {
    for (left_ -= bytes; bytes > 0;) {
      for (; used_ == buffers_.front().iov_len; used_ = 0) buffers_ = buffers_.subspan(1);
      const size_t length = std::min(bytes, buffers_.front().iov_len - used_);
      visit(Bytes(static_cast<uint8_t*>(buffers_.front().iov_base) + used_, length));
      used_ += length;
      bytes -= length;
    }
  }

 private:
  std::span<const iovec> buffers_;
  size_t used_ = 0;
  size_t left_ = 0;
};

}  // namespace rangewell::io::tls
