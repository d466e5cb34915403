#include "io/tcp/tcp_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <atomic>
#include <climits>
#include <cstring>
#include <system_error>

#include "base/limits.h"
#include "io/tcp/page_lender.h"
#include "io/tcp/socket_owner.h"

namespace rangewell::io {
namespace {

msghdr MessageOf(std::span<const iovec> buffers) {
  msghdr message{};
  message.msg_iov = const_cast<iovec*>(buffers.data());
  message.msg_iovlen = buffers.size();
  return message;
}

template <typename T>
T ValueOf(const cmsghdr* note) {
  T value{};
  std::memcpy(&value, CMSG_DATA(note), sizeof value);
  return value;
}

PageLender& ThisThreadsLender() {
  static thread_local PageLender lender;
  return lender;
}

// BBR, the default of some kernels, paces in software and halves the throughput of a fast link. Such a kernel
// gives CUBIC only to a process with CAP_NET_ADMIN, but Reno to any, and over short round trips the two are
// alike. Any other default, such as DCTCP, is the operator's choice.
void AvoidBbr(int socket) {
  const auto choose = [&](std::string_view name) {
    return setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
  };
  std::array<char, 16> name{};
  socklen_t size = name.size();
  getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  if (std::string_view(name.data(), name.size()).starts_with("bbr") && !choose("cubic")) choose("reno");
}

}  // namespace

Descriptor NewSocket(int family) {
  Descriptor made(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made) return made;
  const int on = 1;
  setsockopt(made.number(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(made.number(), IPPROTO_TCP, TCP_INQ, &on, sizeof on);
  setsockopt(made.number(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
  AvoidBbr(made.number());
  return made;
}

bool BeginConnecting(const Descriptor& socket, const Endpoint& endpoint) {
  return socket && (connect(socket.number(), endpoint.data(), endpoint.size()) == 0 || errno == EINPROGRESS);
}

TcpStream::TcpStream(EpollLoop& loop, Descriptor accepted) : socket_(loop.poller()) {
  if (!socket_.Adopt(std::move(accepted))) FailWithErrno();
}

TcpStream::TcpStream(EpollLoop& loop, const std::string& address) : socket_(loop.poller()) {
  if (const auto numeric = Endpoint::Parse(address)) {
    ConnectTo(*numeric);
    return;
  }
  loop.names().Resolve(address, lifetime_.Guard([this, &loop](const NameResolver::Found& found) {
    if (!found.ok()) return Fail(found.status().message());
    found->size() == 1 ? ConnectTo(found->front()) : ConnectToAny(loop, *found);
  }));
}

// The outcome is not waited for. Until there is one the kernel says "not now" to reads and writes, and if it
// is a failure, the next of them reports it.
void TcpStream::ConnectTo(const Endpoint& endpoint) {
  dialed_loopback_ = endpoint.LeadsToLoopback();
  Descriptor made = NewSocket(endpoint.family());
  if (!BeginConnecting(made, endpoint) || !socket_.Adopt(std::move(made))) FailWithErrno();
}

void TcpStream::ConnectToAny(EpollLoop& loop, const std::vector<Endpoint>& endpoints) {
  race_ = std::make_unique<ConnectionRace>(loop, endpoints, [this](Descriptor connected, int error) {
    race_.reset();
    if (!connected) return FailWithErrno(error);
    const auto peer = Endpoint::PeerOf(connected.number());
    dialed_loopback_ = !peer || peer->IsLoopback();
    if (!socket_.Adopt(std::move(connected))) FailWithErrno();
  });
}

Moved TcpStream::Read(std::span<const iovec> into) {
  if (out_of_descriptors_ && usable()) FailWithErrno(EMFILE);
  if (!usable()) return {.closed = !error_.empty()};
  msghdr message = MessageOf(into);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> notes{};
  message.msg_control = notes.data();
  message.msg_controllen = notes.size();
  const Moved moved = Outcome(recvmsg(socket_.number(), &message, 0), socket_.input);
  if (moved.bytes > 0) TakeNotes(message);
  return moved;
}

void TcpStream::TakeNotes(msghdr& received) {
  arrival_.reset();
  for (cmsghdr* note = CMSG_FIRSTHDR(&received); note != nullptr; note = CMSG_NXTHDR(&received, note)) {
    // Knowing that nothing is left saves a call that would only say "not now".
    if (note->cmsg_level == IPPROTO_TCP && note->cmsg_type == TCP_CM_INQ && ValueOf<int>(note) == 0)
      socket_.input.Exhausted();
    if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS) {
      const auto stamp = ValueOf<timespec>(note);
      arrival_.emplace(std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec));
    }
  }
}

Duration TcpStream::since_arrival() const {
  return arrival_ ? std::max<Duration>(std::chrono::system_clock::now() - *arrival_, 0s) : 0s;
}

Moved TcpStream::Write(std::span<const iovec> from) { return Send(from, 0); }

Moved TcpStream::WriteWithMoreToCome(std::span<const iovec> from) { return Send(from, MSG_MORE); }

Moved TcpStream::Send(std::span<const iovec> from, int flags) {
  if (!usable()) return {.closed = !error_.empty()};
  const msghdr message = MessageOf(from);
  return Outcome(sendmsg(socket_.number(), &message, MSG_NOSIGNAL | flags), socket_.output);
}

// A loan costs its reader a round trip, and the kernel some work for each run. journal/send-and-confirm.md
// has the trials.
Lending TcpStream::HowToLend(uint64_t bytes, size_t runs) const {
  constexpr uint64_t kMinBytes = 256 * kKiB;
  constexpr uint64_t kMinBytesPerRun = 8 * kKiB;
  const bool pays = bytes >= std::max(kMinBytes, runs * kMinBytesPerRun);
  return pays && ThisThreadsLender().usable() ? Lending::kToKernel : Lending::kNone;
}

Moved TcpStream::Lend(std::span<const iovec> from) {
  if (!usable() || !ThisThreadsLender().usable()) return Write(from);
  PageLender& lender = ThisThreadsLender();
  const size_t offered = lender.Stage(from, most_to_lend_);
  const Moved moved = Outcome(lender.Send(socket_.number(), offered), socket_.output);
  // The kernel pins every page that is offered, and a socket whose link is the limit takes few at a time.
  constexpr size_t kLeastToOffer = 128 * kKiB;
  if (moved.bytes > 0)
    most_to_lend_ = std::max(moved.bytes < offered ? kLeastToOffer : most_to_lend_, 2 * moved.bytes);
  return moved;
}

Moved TcpStream::Outcome(ssize_t result, Poller::Waiter& direction) {
  if (result > 0) return {.bytes = static_cast<size_t>(result)};
  if (result < 0 && errno == EAGAIN) {
    direction.Exhausted();
    return {};
  }
  result == 0 ? Fail("the peer closed the connection") : FailWithErrno();
  return {.closed = true};
}

void TcpStream::FailWithErrno(int error) {
  nobody_listens_ = error == ECONNREFUSED;
  Fail(error == EMFILE ? "this process is out of file descriptors: raise its limit (ulimit -n)"
                       : std::generic_category().message(error));
}

void TcpStream::Fail(std::string why) {
  error_ = std::move(why);
  socket_.input.End();
  socket_.output.End();
}

void TcpStream::LimitUnsent(size_t bytes) {
  const int mark = static_cast<int>(bytes);
  if (usable()) setsockopt(socket_.number(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &mark, sizeof mark);
}

void TcpStream::WakeOnlyFor(size_t bytes) {
  const int mark = static_cast<int>(std::clamp<size_t>(bytes, 1, INT_MAX));
  if (usable() && std::exchange(low_water_mark_, mark) != mark)
    setsockopt(socket_.number(), SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
}

// An IPv6 socket may carry either version of IP, so it needs both options. An IPv4 one refuses the second.
void TcpStream::MarkAsBackground(bool marked) {
  if (!usable() || std::exchange(marked_as_background_, marked) == marked) return;
  const int traffic_class = marked ? IPTOS_CLASS_CS1 : 0;
  setsockopt(socket_.number(), IPPROTO_IP, IP_TOS, &traffic_class, sizeof traffic_class);
  setsockopt(socket_.number(), IPPROTO_IPV6, IPV6_TCLASS, &traffic_class, sizeof traffic_class);
}

void TcpStream::DiscardOnClose() {
  const linger reset{.l_onoff = 1, .l_linger = 0};
  if (socket_.number() >= 0) setsockopt(socket_.number(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
}

bool TcpStream::has_undelivered() const {
  int bytes = 0;
  return ioctl(socket_.number(), SIOCOUTQ, &bytes) != 0 || bytes > 0;
}

std::string TcpStream::local_host() const {
  const auto endpoint = Endpoint::LocalOf(socket_.number());
  return endpoint ? endpoint->host() : "";
}

std::string TcpStream::peer_host() const {
  const auto endpoint = Endpoint::PeerOf(socket_.number());
  return endpoint ? endpoint->host() : "";
}

std::optional<uid_t> TcpStream::peer_user() const {
  errno = 0;
  const std::optional<uid_t> user = UserAtOtherEnd(socket_.number());
  out_of_descriptors_ = !user && errno == EMFILE;
  return user;
}

}  // namespace rangewell::io
