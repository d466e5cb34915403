#include "io/memory/kernel_copier.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/limits.h"
#include "io/buffer_list.h"

namespace rangewell::io {
namespace {

// A socket takes this much at once, and it stays in the processor's cache.
constexpr size_t kBytesPerCall = 128 * kKiB;
constexpr unsigned kNoResult = ~0U;

}  // namespace

Buffer KernelCopier::Scratch(size_t bytes) {
  if (scratch_.size() < bytes) scratch_.resize(bytes);
  return Buffer(scratch_).first(bytes);
}

bool KernelCopier::Scatter(ConstBuffer ours, std::span<const iovec> theirs, Revocable& access) {
  return Copy(Way::kToTheirs, {const_cast<std::byte*>(ours.data()), ours.size()}, theirs, access);
}

bool KernelCopier::Gather(std::span<const iovec> theirs, Buffer ours, Revocable& access) {
  return Copy(Way::kFromTheirs, ours, theirs, access);
}

bool KernelCopier::Copy(Way way, Buffer ours, std::span<const iovec> theirs, Revocable& access) {
  BufferList rest;
  for (const iovec& buffer : theirs) rest.Add(buffer.iov_base, buffer.iov_len);
  while (!ours.empty()) {
    const Buffer some = ours.first(std::min(ours.size(), kBytesPerCall));
    const size_t copied = way == Way::kToTheirs ? ScatterSome(some, rest.next(), access)
                                                : GatherSome(some, rest.next(some.size()), access);
    if (copied == 0) {
      (way == Way::kToTheirs ? pipe_ : sockets_) = Ends();  // Bytes may be left between the two.
      break;
    }
    ours = ours.subspan(copied);
    rest.Consume(copied);
  }
  if (ours.empty()) return true;

  const Revocable::Use use(&access);
  if (!use) return false;
  for (const iovec& buffer : rest.next(ours.size())) {
    if (way == Way::kToTheirs) std::memcpy(buffer.iov_base, ours.data(), buffer.iov_len);
    if (way == Way::kFromTheirs) std::memcpy(ours.data(), buffer.iov_base, buffer.iov_len);
    ours = ours.subspan(buffer.iov_len);
  }
  return true;
}

bool KernelCopier::OpenPipe() {
  if (pipe_.in) return true;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) return false;
  pipe_ = {Descriptor(ends[0]), Descriptor(ends[1])};
  fcntl(ends[1], F_SETPIPE_SZ, 2 * kBytesPerCall);
  // A pipe holds so many pages. The bytes may begin in the middle of one, and the mark takes another.
  const int room = fcntl(ends[1], F_GETPIPE_SZ) - 2 * getpagesize();
  pipe_room_ = std::max(room, 0);
  return room > 0;
}

bool KernelCopier::OpenSockets() {
  if (sockets_.in) return true;
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0) return false;
  sockets_ = {Descriptor(ends[0]), Descriptor(ends[1])};
  return true;
}

// The calls are not libc's wrappers: a sanitizer's would look at the memory afterwards, when it may be gone.
template <typename SystemCall>
long KernelCopier::Touch(Revocable& access, SystemCall call) {
  std::atomic_ref(message_.msg_len).store(kNoResult);
  if (!access.Acquire()) return -1;
  in_use_ = &access;
  const long result = call();
  if (in_use_.exchange(nullptr) != nullptr) access.Release();
  return result;
}

// The pipe is lent our pages, so reading it makes the only copy. The last bytes in it are the mark.
size_t KernelCopier::ScatterSome(Buffer ours, std::span<const iovec> theirs, Revocable& access) {
  if (!OpenPipe()) return 0;
  const size_t most = std::min(ours.size(), pipe_room_);
  size_t bytes = 0;
  places_.clear();
  for (const iovec& place : theirs) {
    bytes += places_.emplace_back(iovec{place.iov_base, std::min(place.iov_len, most - bytes)}).iov_len;
    if (bytes == most || places_.size() == Stream::kMaxBuffers - 1) break;
  }
  unsigned mark = 0;
  places_.push_back({&message_.msg_len, sizeof mark});
  const std::array<iovec, 2> from = {{{ours.data(), bytes}, {&mark, sizeof mark}}};
  const ssize_t piped = prctl(PR_GET_SECCOMP) > 0  // A filter may kill whoever lends.
                            ? writev(pipe_.in.number(), from.data(), from.size())
                            : vmsplice(pipe_.in.number(), from.data(), from.size(), SPLICE_F_NONBLOCK);
  const auto read = [&] { return syscall(SYS_readv, pipe_.out.number(), places_.data(), places_.size()); };
  return std::cmp_equal(piped, bytes + sizeof mark) && Touch(access, read) == piped ? bytes : 0;
}

size_t KernelCopier::GatherSome(Buffer ours, std::span<const iovec> theirs, Revocable& access) {
  message_.msg_hdr = {.msg_iov = const_cast<iovec*>(theirs.data()), .msg_iovlen = theirs.size()};
  const auto send = [&] { return syscall(SYS_sendmmsg, sockets_.in.number(), &message_, 1, MSG_NOSIGNAL); };
  if (!OpenSockets() || Touch(access, send) != 1) return 0;
  const size_t sent = std::atomic_ref(message_.msg_len);
  return std::cmp_equal(recv(sockets_.out.number(), ours.data(), sent, 0), sent) ? sent : 0;
}

// No new use of `access` can begin. So if `in_use_` names it both before and after, the result is that use's.
void KernelCopier::EndIfDone(Revocable& access) {
  Revocable* expected = &access;
  if (in_use_ != expected || std::atomic_ref(message_.msg_len) == kNoResult) return;
  if (in_use_.compare_exchange_strong(expected, nullptr)) access.Release();
}

}  // namespace rangewell::io
