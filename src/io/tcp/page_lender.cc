#include "io/tcp/page_lender.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>

#include "base/check.h"
#include "base/limits.h"
#include "io/loop.h"

namespace rangewell::io {
namespace {

constexpr int kPipeBytes = 1 * kMiB;  // The most that Linux gives an ordinary user by default.
constexpr size_t kStagingBytes = Stream::kMaxBuffers * Stream::kMaxCopiedByLend;

bool IsShort(const iovec& buffer) { return buffer.iov_len <= Stream::kMaxCopiedByLend; }

std::span<iovec> After(std::span<iovec> buffers, size_t bytes) {
  for (; !buffers.empty() && bytes >= buffers.front().iov_len; buffers = buffers.subspan(1))
    bytes -= buffers.front().iov_len;
  if (bytes > 0) buffers[0] = {static_cast<char*>(buffers[0].iov_base) + bytes, buffers[0].iov_len - bytes};
  return buffers;
}

}  // namespace

PageLender::PageLender()
    : null_(open("/dev/null", O_WRONLY | O_CLOEXEC)), staging_(MappedRange::Reserve(kStagingBytes)) {
  sigset_t broken_pipe;  // splice has no MSG_NOSIGNAL.
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);

  std::array<int, 2> ends{};
  if (!null_ || !staging_ || pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return;
  pipe_out_ = Descriptor(ends[0]);
  pipe_in_ = Descriptor(ends[1]);
  PlacePrivateMemory(staging_->bytes());
  const iovec trial{staging_->bytes().data(), 1};  // Sandboxes often forbid vmsplice.
  usable_ = fcntl(pipe_in_.number(), F_SETPIPE_SZ, kPipeBytes) >= 0 &&
            vmsplice(pipe_in_.number(), &trial, 1, 0) == 1 &&
            splice(pipe_out_.number(), nullptr, null_.number(), nullptr, 1, 0) == 1;
}

ssize_t PageLender::Send(int socket, size_t offered) {
  size_t sent = 0;
  for (std::span<iovec> left = buffers_; sent < offered;) {
    const ssize_t piped = vmsplice(pipe_in_.number(), left.data(), left.size(), SPLICE_F_NONBLOCK);
    if (piped <= 0) break;
    const unsigned more = sent + piped < offered ? SPLICE_F_MORE : 0;
    const ssize_t moved = std::max<ssize_t>(
        splice(pipe_out_.number(), nullptr, socket, nullptr, piped, SPLICE_F_NONBLOCK | more), 0);
    sent += moved;
    if (moved < piped) {
      Discard(piped - moved);
      break;
    }
    left = After(left, moved);
  }
  return sent > 0 ? static_cast<ssize_t>(sent) : -1;
}

size_t PageLender::Stage(std::span<const iovec> from, size_t most) {
  size_t to_copy = 0;
  for (const iovec& buffer : from) to_copy += IsShort(buffer) ? buffer.iov_len : 0;
  if (staged_ + to_copy > kStagingBytes) {
    PlacePrivateMemory(staging_->bytes());
    staged_ = 0;
  }
  buffers_.clear();
  size_t total = 0;
  for (const iovec& whole : from) {
    if (total == most) break;
    iovec& buffer = buffers_.emplace_back(iovec{whole.iov_base, std::min(whole.iov_len, most - total)});
    total += buffer.iov_len;
    if (!IsShort(whole) || buffer.iov_len == 0) continue;
    buffer.iov_base = std::memcpy(&staging_->bytes()[staged_], buffer.iov_base, buffer.iov_len);
    staged_ += buffer.iov_len;
  }
  return total;
}

// What one socket did not take must not go to the next.
void PageLender::Discard(size_t bytes) {
  const int error = errno;
  while (bytes > 0) {
    const ssize_t gone =
        TEMP_FAILURE_RETRY(splice(pipe_out_.number(), nullptr, null_.number(), nullptr, bytes, 0));
    RW_CHECK(gone > 0);
    bytes -= gone;
  }
  errno = error;
}

}  // namespace rangewell::io
