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

// Belongs to the thread that makes it. It keeps nothing of a socket's after a Send.
class PageLender {
 public:
  PageLender();

  // False if the system gave it no large pipe, or forbids the calls.
  bool usable() const { return usable_; }

  // Prepares up to `most` bytes, with Stream::Lend's rules for the buffers, and gives their number.
  size_t Stage(std::span<const iovec> from, size_t most);
  // Sends those, as sendmsg would on a socket that does not block.
  ssize_t Send(int socket, size_t offered);

 private:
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
