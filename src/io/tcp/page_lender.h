// Sends without a copy: the kernel is given references to the sender's own pages, through a pipe.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <optional>
#include <span>
#include <vector>

#include "io/descriptor.h"
#include "io/memory/shared_memory.h"

namespace rangewell::io {

// Belongs to the thread that makes it. It keeps nothing of a socket's between calls.
class PageLender {
 public:
  PageLender();

  // False if the system gave it no large pipe, or forbids the calls.
  bool usable() const { return usable_; }

  // As sendmsg on a socket that does not block, with Stream::Lend's rules for the buffers.
  ssize_t Send(int socket, std::span<const iovec> from);

 private:
  size_t Stage(std::span<const iovec> from);
  void Discard(size_t bytes);

  Descriptor pipe_out_;
  Descriptor pipe_in_;
  Descriptor null_;
  bool usable_ = false;
  std::vector<iovec> buffers_;
  // Copies of short buffers, which are lent in their place. No byte of it is written twice: when it is full,
  // its pages are exchanged for new ones.
  std::optional<MappedRange> staging_;
  size_t staged_ = 0;
};

}  // namespace rangewell::io
