// Copies to and from a caller's memory, so that a thread which loses its processor holds up no call.
//
// A thread that copies for itself may be stopped at any instruction, and its call must then wait for it. In a
// system call it is seldom stopped before the return. So the bytes go through a pipe or a pair of sockets, by
// calls that leave a mark in memory when they are done. Any thread that sees the mark can end the use.
#pragma once

#include <sys/socket.h>

#include <atomic>
#include <span>
#include <vector>

#include "base/revocable.h"
#include "io/descriptor.h"

namespace rangewell::io {

// Belongs to one thread. If the kernel refuses, that thread makes the copy itself, under an ordinary use.
class KernelCopier {
 public:
  // Elsewhere, another processor might see the result before the last of the bytes.
#if defined(__x86_64__)
  static constexpr bool kSupported = true;
#else
  static constexpr bool kSupported = false;
#endif

  // Room for the thread to use within one step.
  Buffer Scratch(size_t bytes);

  // `theirs` is under `access`, and has room for all of `ours`. False if that was revoked before the end.
  bool Scatter(ConstBuffer ours, std::span<const iovec> theirs, Revocable& access);
  bool Gather(std::span<const iovec> theirs, Buffer ours, Revocable& access);

  // From any thread, once `access` has been revoked. Ends this copier's use of it, if the kernel is done.
  void EndIfDone(Revocable& access);

 private:
  enum class Way { kToTheirs, kFromTheirs };

  bool Copy(Way way, Buffer ours, std::span<const iovec> theirs, Revocable& access);
  // These two give the number of bytes that they have copied, or 0 if the kernel refuses.
  size_t ScatterSome(Buffer ours, std::span<const iovec> theirs, Revocable& access);
  size_t GatherSome(Buffer ours, std::span<const iovec> theirs, Revocable& access);
  bool OpenPipe();
  bool OpenSockets();
  template <typename SystemCall>
  long Touch(Revocable& access, SystemCall call);

  struct Ends {
    Descriptor out;
    Descriptor in;
  };
  Ends pipe_;
  size_t pipe_room_ = 0;
  Ends sockets_;
  std::vector<std::byte> scratch_;
  std::vector<iovec> places_;

  mmsghdr message_{};                         // Its `msg_len` is the mark, either way.
  std::atomic<Revocable*> in_use_ = nullptr;  // Whoever takes it from here ends the use.
};

}  // namespace rangewell::io
