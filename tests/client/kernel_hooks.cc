#include "kernel_hooks.h"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "io/epoll_loop.h"

namespace rangewell {
namespace {

std::atomic<KernelHooks*> hooks = nullptr;
thread_local bool slow_yields = false;

template <typename Call>
long Hooked(const msghdr& message, Call call) {
  KernelHooks* const set = hooks;
  const auto watched = [&](const iovec& buffer) {
    return buffer.iov_base >= set->memory.data() && buffer.iov_base < set->memory.data() + set->memory.size();
  };
  if (set == nullptr || std::none_of(message.msg_iov, message.msg_iov + message.msg_iovlen, watched))
    return call();
  if (!set->before()) return errno = EPERM, -1;
  const long result = call();
  if (result > 0) set->after();
  return result;
}

}  // namespace

KernelHooks::KernelHooks(ConstBuffer memory, std::function<bool()> before, std::function<void()> after)
    : memory(memory), before(std::move(before)), after(std::move(after)) {
  hooks = this;
}

KernelHooks::~KernelHooks() { hooks = nullptr; }

void KernelHooks::ShowShortage() {
  slow_yields = true;
  io::EpollLoop().YieldFirst();
  slow_yields = false;
}

// The linker's --wrap sends the library's calls here.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming, performance-no-int-to-ptr)
extern "C" {

int __real_mincore(void* start, size_t length, unsigned char* pages);
int __real_sched_yield();
long __real_syscall(long number, ...);

int __wrap_mincore(void* start, size_t length, unsigned char* pages) {
  if (KernelHooks* set = hooks) ++set->page_queries;
  return __real_mincore(start, length, pages);
}

int __wrap_sched_yield() {
  if (slow_yields) std::this_thread::sleep_for(400ms);
  if (const KernelHooks* set = hooks; set && set->lasting_shortage) std::this_thread::sleep_for(130ms);
  return __real_sched_yield();
}

long __wrap_syscall(long number, long a, long b, long c, long d, long e, long f) {
  const auto call = [&] { return __real_syscall(number, a, b, c, d, e, f); };
  if (number == SYS_readv)
    return Hooked({.msg_iov = reinterpret_cast<iovec*>(b), .msg_iovlen = static_cast<size_t>(c)}, call);
  if (number != SYS_sendmmsg) return call();
  return Hooked(reinterpret_cast<mmsghdr*>(b)->msg_hdr, call);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming, performance-no-int-to-ptr)

}  // namespace rangewell
