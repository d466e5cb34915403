#include "closed/systems/floor_server.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <optional>
#include <stdexcept>
#include <thread>
#include <vector>

#include "closed/systems/socket.h"
#include "closed/systems/zero_copy_pipe.h"

namespace rangewell::bench {
namespace {

class Connection {
 public:
  Connection(Socket socket, int epoll, std::byte* memory)
      : socket_(std::move(socket)), epoll_(epoll), memory_(memory) {
    fcntl(socket_.fd(), F_SETFL, O_NONBLOCK);
  }

  void Watch(int operation, uint32_t events) {
    events_ = events;
    epoll_event event{.events = events, .data = {.ptr = this}};
    epoll_ctl(epoll_, operation, socket_.fd(), &event);
  }

  // Moves as much as one call will take, so that connections take turns. False once the client has gone.
  bool Step() {
    if (idle() && !TakeRequest()) return false;
    if (!(request_.verb == FloorRequest::kReadWithoutCopy ? pipe_->Step(socket_, left_) : Copy()))
      return false;

    const bool reading = request_.verb != FloorRequest::kWrite;
    const uint32_t wanted = reading && !idle() ? EPOLLOUT : EPOLLIN;
    if (wanted != events_) Watch(EPOLL_CTL_MOD, wanted);
    return reading || !idle() || socket_.Send("", 1);
  }

 private:
  bool idle() const { return left_.empty() && (!pipe_ || pipe_->empty()); }

  bool Copy() {
    msghdr message{.msg_iov = left_.data(), .msg_iovlen = std::min<size_t>(left_.size(), IOV_MAX)};
    const ssize_t n = request_.verb == FloorRequest::kRead ? sendmsg(socket_.fd(), &message, MSG_NOSIGNAL)
                                                           : recvmsg(socket_.fd(), &message, 0);
    if (n > 0) left_ = Consume(left_, n);
    return n > 0 || (n < 0 && errno == EAGAIN);
  }

  bool TakeRequest() {
    const FloorRequest::Verb previous = request_.verb;
    if (!socket_.Receive(&request_, sizeof request_)) return false;
    const bool zero_copy = request_.verb == FloorRequest::kReadWithoutCopy;
    if (request_.verb != previous) socket_.LimitUnsentBytes(!zero_copy);
    if (zero_copy && !pipe_) pipe_.emplace();
    runs_.clear();
    for (uint64_t i = 0; i < request_.count; ++i) {
      runs_.push_back({memory_ + request_.offset + i * request_.stride, request_.length});
    }
    left_ = runs_;
    return true;
  }

  Socket socket_;
  int epoll_;
  std::byte* memory_;
  uint32_t events_ = 0;
  FloorRequest request_{};
  std::vector<iovec> runs_;
  std::span<iovec> left_;
  std::optional<ZeroCopyPipe> pipe_;
};

// A connection belongs to the epoll set that watches it.
void ServeConnections(int epoll) {
  std::array<epoll_event, 64> events;
  while (true) {
    const int ready = epoll_wait(epoll, events.data(), events.size(), -1);
    for (int i = 0; i < ready; ++i) {
      auto* connection = static_cast<Connection*>(events[i].data.ptr);
      if (!connection->Step()) delete connection;
    }
  }
}

}  // namespace

void ServeFloor(const std::string& host, uint16_t port, uint64_t memory_bytes, int threads) {
  std::signal(SIGPIPE, SIG_IGN);  // splice has no MSG_NOSIGNAL.
  void* memory = mmap(nullptr, memory_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::runtime_error("the floor's server can't get its memory");
  madvise(memory, memory_bytes, MADV_HUGEPAGE);

  std::vector<int> epolls;
  for (int i = 0; i < threads; ++i) {
    epolls.push_back(epoll_create1(0));
    std::thread(ServeConnections, epolls.back()).detach();
  }
  const Socket listener = Socket::Listen(port, host);
  for (size_t next = 0;; ++next) {
    auto* connection =
        new Connection(listener.Accept(), epolls[next % threads], static_cast<std::byte*>(memory));
    connection->Watch(EPOLL_CTL_ADD, EPOLLIN);
  }
}

}  // namespace rangewell::bench
