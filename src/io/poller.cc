#include "io/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>
#include <system_error>

#include "io/cancellation.h"

namespace rangewell::io {
namespace {

constexpr int kEventsPerWait = 128;

}  // namespace

void Poller::Waiter::When(Callback callback) {
  callback_ = std::move(callback);
  if (ready_) SetReady();
}

void Poller::Waiter::End() {
  ended_ = true;
  SetReady();
}

void Poller::Waiter::SetReady() {
  ready_ = true;
  if (callback_ && !is_linked()) poller_.ready_.push_back(*this);
}

bool Poller::Socket::Adopt(Descriptor descriptor) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  if (epoll_ctl(poller_.epoll_.number(), EPOLL_CTL_ADD, descriptor.number(), &event) != 0) return false;
  descriptor_ = std::move(descriptor);
  return true;
}

void Poller::Socket::WatchOutput(bool watch) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  if (watch) event.events |= EPOLLOUT;
  epoll_ctl(poller_.epoll_.number(), EPOLL_CTL_MOD, descriptor_.number(), &event);
  if (!watch) output.SetReady();
}

// Closing is not enough: if the process has forked, the child's copy keeps the socket registered.
Descriptor Poller::Socket::Release() {
  if (descriptor_) epoll_ctl(poller_.epoll_.number(), EPOLL_CTL_DEL, descriptor_.number(), nullptr);
  return std::move(descriptor_);
}

// Each write to the bell is a new edge, so it never needs to be read.
Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)), bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  if (!epoll_ || !bell_ || epoll_ctl(epoll_.number(), EPOLL_CTL_ADD, bell_.number(), &event) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot make an event loop");
  }
}

void Poller::Interrupt() {
  const CancellationDeferred deferred;  // A program's thread comes here in the middle of starting a call.
  eventfd_write(bell_.number(), 1);
}

// No callback runs here, so every socket that the kernel names is still there.
void Poller::Wait(Duration longest) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(std::clamp<Duration>(longest, 0s, 1h));
  std::array<epoll_event, kEventsPerWait> events;  // NOLINT(*-member-init): the kernel fills it.
  int count = epoll_wait(epoll_.number(), events.data(), kEventsPerWait, static_cast<int>(timeout.count()));
  // After a pause of the process, what arrived meanwhile must be seen before the timers that ran out.
  if (count < 0) count = epoll_wait(epoll_.number(), events.data(), kEventsPerWait, 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    auto* socket = static_cast<Socket*>(event.data.ptr);
    if (socket == nullptr) continue;
    // A peer's last bytes and its hanging up can come as one edge, and no other will follow.
    if ((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) socket->input.End();
    if ((event.events & (EPOLLHUP | EPOLLERR)) != 0) socket->output.End();
    if ((event.events & EPOLLOUT) != 0) socket->output.SetReady();
    if ((event.events & EPOLLIN) != 0) socket->input.SetReady();
  }
}

void Poller::RunReady() {
  Waiters due;  // A waiter that is destroyed meanwhile takes itself off the list.
  due.swap(ready_);
  while (!due.empty()) {
    Waiter& waiter = due.front();
    due.pop_front();
    if (waiter.callback_) std::exchange(waiter.callback_, nullptr)();
  }
}

}  // namespace rangewell::io
