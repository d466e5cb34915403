#include "io/memory/kernel_copier.h"

#include <sys/syscall.h>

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
  while (!ours.empty() && Open()) {
    const Buffer some = ours.first(std::min(ours.size(), kBytesPerCall));
    const ssize_t copied = CopySome(way, some, rest.next(some.size()), access);
    if (copied <= 0) {
      sender_ = Descriptor();  // Bytes may be left between the two.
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

bool KernelCopier::Open() {
  if (sender_) return true;
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends) != 0) return false;
  sender_ = Descriptor(ends[0]);
  receiver_ = Descriptor(ends[1]);
  return true;
}

ssize_t KernelCopier::CopySome(Way way, Buffer ours, std::span<const iovec> theirs, Revocable& access) {
  if (way == Way::kToTheirs) {
    const ssize_t sent = send(sender_.number(), ours.data(), ours.size(), MSG_NOSIGNAL);
    return sent > 0 && Touch(way, theirs, access) == sent ? sent : -1;
  }
  const ssize_t sent = Touch(way, theirs, access);
  return sent > 0 && recv(receiver_.number(), ours.data(), sent, 0) == sent ? sent : -1;
}

ssize_t KernelCopier::Touch(Way way, std::span<const iovec> theirs, Revocable& access) {
  message_.msg_hdr = {.msg_iov = const_cast<iovec*>(theirs.data()), .msg_iovlen = theirs.size()};
  const std::atomic_ref result(message_.msg_len);
  result = kNoResult;
  if (!access.Acquire()) return -1;
  in_use_ = &access;
  // Not libc's wrappers: a sanitizer's would look at the memory afterwards, when it may be gone.
  const long messages = way == Way::kToTheirs
                            ? syscall(SYS_recvmmsg, receiver_.number(), &message_, 1, 0, nullptr)
                            : syscall(SYS_sendmmsg, sender_.number(), &message_, 1, MSG_NOSIGNAL);
  if (in_use_.exchange(nullptr) != nullptr) access.Release();
  return messages == 1 ? ssize_t{result} : -1;
}

// No new use of `access` can begin. So if `in_use_` names it both before and after, the result is that use's.
void KernelCopier::EndIfDone(Revocable& access) {
  Revocable* expected = &access;
  if (in_use_ != expected || std::atomic_ref(message_.msg_len) == kNoResult) return;
  if (in_use_.compare_exchange_strong(expected, nullptr)) access.Release();
}

}  // namespace rangewell::io
