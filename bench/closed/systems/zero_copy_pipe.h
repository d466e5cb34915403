// Sends bytes without copying them, for the floor. The kernel gets references to the sender's pages through
// a pipe, so the pages must not change until the peer has read them.
#pragma once

#include <sys/uio.h>

#include <span>

#include "closed/systems/socket.h"

namespace rangewell::bench {

// One pipe serves one socket at a time, because it keeps what the socket has not taken yet.
class ZeroCopyPipe {
 public:
  ZeroCopyPipe();
  ZeroCopyPipe(const ZeroCopyPipe&) = delete;
  ~ZeroCopyPipe();

  // Sends at most a pipeful from the front of `left`, and advances `left`. False if the connection broke.
  bool Step(const Socket& socket, std::span<iovec>& left);
  bool empty() const { return held_ == 0; }

  // False where the system forbids the calls, as some sandboxes do.
  static bool Works();

 private:
  int ends_[2] = {-1, -1};
  size_t held_ = 0;
};

}  // namespace rangewell::bench
