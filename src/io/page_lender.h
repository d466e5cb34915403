// Sends without copying: the kernel is given references to the sender's pages, through a pipe.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstddef>
#include <span>
#include <vector>

namespace rangewell::io {

// Belongs to the thread that makes it. It keeps nothing of a socket's between calls.
class PageLender {
 public:
  PageLender();
  PageLender(const PageLender&) = delete;
  ~PageLender();

  // False if the system would not give it a large pipe, or lacks the calls.
  bool usable() const { return usable_; }

  // As sendmsg on a socket that does not block, with Stream::Lend's rules for the buffers.
  ssize_t Send(int socket, std::span<const iovec> from);

 private:
  size_t StageSmallBuffers(std::span<const iovec> from);
  void Drain(size_t bytes);

  int pipe_[2] = {-1, -1};
  int null_ = -1;
  bool usable_ = false;
  std::vector<iovec> buffers_;
  // Copies of small buffers, which are lent in their place. No byte of it is written twice: when it is full
  // its pages are exchanged for new ones.
  std::byte* staging_ = nullptr;
  size_t staged_ = 0;
};

}  // namespace rangewell::io
