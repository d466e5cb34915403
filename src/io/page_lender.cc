#include "io/page_lender.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>

#include "base/check.h"
#include "base/limits.h"
#include "io/loop.h"

namespace rangewell::io {
namespace {

constexpr int kPipeBytes = 1 * kMiB;  // The most that Linux allows an ordinary user by default.
constexpr size_t kStagingBytes = 256 * kKiB;
static_assert(Stream::kMaxBuffers * Stream::kMaxCopiedBytes <= kStagingBytes);

}  // namespace

PageLender::PageLender() {
  // splice has no MSG_NOSIGNAL.
  sigset_t broken_pipe;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);

  void* staging = mmap(nullptr, kStagingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (staging == MAP_FAILED) return;
  staging_ = static_cast<std::byte*>(staging);
  null_ = open("/dev/null", O_WRONLY | O_CLOEXEC);
  if (null_ < 0 || pipe2(pipe_, O_CLOEXEC | O_NONBLOCK) != 0) return;
  // A trial run, since sandboxes often forbid vmsplice.
  iovec trial{staging_, 1};
  usable_ = fcntl(pipe_[1], F_SETPIPE_SZ, kPipeBytes) >= 0 && vmsplice(pipe_[1], &trial, 1, 0) == 1 &&
            splice(pipe_[0], nullptr, null_, nullptr, 1, 0) == 1;
}

PageLender::~PageLender() {
  for (int descriptor : {pipe_[0], pipe_[1], null_}) {
    if (descriptor >= 0) close(descriptor);
  }
  if (staging_ != nullptr) munmap(staging_, kStagingBytes);
}

ssize_t PageLender::Send(int socket, std::span<const iovec> from) {
  size_t offered = StageSmallBuffers(from);
  std::span<iovec> left = buffers_;
  size_t sent = 0;
  while (sent < offered) {
    ssize_t piped = vmsplice(pipe_[1], left.data(), left.size(), SPLICE_F_NONBLOCK);
    if (piped < 0) break;
    unsigned more = sent + piped < offered ? SPLICE_F_MORE : 0;
    ssize_t moved = splice(pipe_[0], nullptr, socket, nullptr, piped, SPLICE_F_NONBLOCK | more);
    if (moved > 0) sent += moved;
    if (moved < piped) {
      Drain(piped - std::max<ssize_t>(moved, 0));
      break;
    }
    for (; !left.empty() && static_cast<size_t>(moved) >= left[0].iov_len; left = left.subspan(1)) {
      moved -= static_cast<ssize_t>(left[0].iov_len);
    }
    if (moved > 0) left[0] = {static_cast<char*>(left[0].iov_base) + moved, left[0].iov_len - moved};
  }
  return sent > 0 ? static_cast<ssize_t>(sent) : -1;
}

size_t PageLender::StageSmallBuffers(std::span<const iovec> from) {
  if (staged_ + from.size() * Stream::kMaxCopiedBytes > kStagingBytes) {
    RW_CHECK(madvise(staging_, kStagingBytes, MADV_DONTNEED) == 0);
    staged_ = 0;
  }
  buffers_.assign(from.begin(), from.end());
  size_t total = 0;
  for (iovec& buffer : buffers_) {
    total += buffer.iov_len;
    if (buffer.iov_len > Stream::kMaxCopiedBytes) continue;
    buffer.iov_base = std::memcpy(staging_ + staged_, buffer.iov_base, buffer.iov_len);
    staged_ += buffer.iov_len;
  }
  return total;
}

// What one socket did not take must not go to the next.
void PageLender::Drain(size_t bytes) {
  int error = errno;
  while (bytes > 0) {
    ssize_t drained = splice(pipe_[0], nullptr, null_, nullptr, bytes, 0);
    RW_CHECK(drained > 0 || errno == EINTR);
    if (drained > 0) bytes -= drained;
  }
  errno = error;
}

}  // namespace rangewell::io
