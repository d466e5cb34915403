#include "closed/systems/zero_copy_pipe.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "common/must.h"

namespace rangewell::bench {

ZeroCopyPipe::ZeroCopyPipe() {
  MustCall(pipe2(ends_, O_CLOEXEC), "make a pipe");
  fcntl(ends_[1], F_SETPIPE_SZ, 1 << 20);  // If this is refused, a small pipe is only slower.
}

ZeroCopyPipe::~ZeroCopyPipe() {
  close(ends_[0]);
  close(ends_[1]);
}

bool ZeroCopyPipe::Step(const Socket& socket, std::span<iovec>& left) {
  if (empty()) {
    const ssize_t piped =
        vmsplice(ends_[1], left.data(), std::min<size_t>(left.size(), IOV_MAX), SPLICE_F_NONBLOCK);
    if (piped < 0) return false;
    held_ = piped;
    left = Consume(left, piped);
  }
  const ssize_t sent =
      splice(ends_[0], nullptr, socket.fd(), nullptr, held_, left.empty() ? 0 : SPLICE_F_MORE);
  if (sent > 0) held_ -= sent;
  return sent > 0 || errno == EAGAIN;
}

bool ZeroCopyPipe::Works() {
  const ZeroCopyPipe pipe;
  char byte = 0;
  const iovec trial{&byte, 1};
  return vmsplice(pipe.ends_[1], &trial, 1, 0) == 1;
}

}  // namespace rangewell::bench
