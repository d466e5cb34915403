#include "io/unix_stream.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <deque>
#include <system_error>

#include "base/check.h"
#include "base/ids.h"
#include "base/lifetime.h"
#include "io/acceptor.h"
#include "io/tcp/socket_owner.h"
#include "io/unix_socket.h"

namespace rangewell::io {
namespace {

// Options of Linux 5.14 and 6.16, whose names older C libraries lack.
constexpr int kNetworkNamespaceCookie = 71;  // SO_NETNS_COOKIE
constexpr int kPassDescriptors = 83;         // SO_PASSRIGHTS

constexpr size_t kMaxUntaken = 1024;  // Descriptors that have arrived.
using ControlBuffer = std::array<char, CMSG_SPACE(SocketStream::kMaxAttached * sizeof(int))>;

Descriptor NewUnixSocket() {
  return Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// Whether another user has the name of a server that is listening at `address`. No handshake with that user
// would succeed, but the server's port can be used.
bool IsUsurped(const Descriptor& connected, const Endpoint& address) {
  const std::optional<uid_t> user = UserOfPeer(connected.number());
  return user != geteuid() && user != 0 && user && UserListeningAt(address).value_or(*user) != *user;
}

class UnixStream final : public SocketStream {
 public:
  enum class End { kDialer, kServer };

  UnixStream(EpollLoop& loop, const std::string& address, End end)
      : socket_(loop.poller()), host_(HostOf(address)), end_(end) {}
  // Closing is not enough: if the process has forked, the child's copy would keep the connection open.
  ~UnixStream() override {
    if (socket_.number() >= 0) shutdown(socket_.number(), SHUT_RDWR);
  }

  void Adopt(Descriptor connected, bool dialed_loopback = false) {
    dialed_loopback_ = dialed_loopback;
    if (!socket_.Adopt(std::move(connected))) return Fail(std::generic_category().message(errno));
    socket_.WatchOutput(false);
  }

  // For an address that has a host name. Nothing is sent until the name is known to be this host's.
  void AdoptIfOfThisHost(EpollLoop& loop, const std::string& address, Descriptor connected) {
    auto held = std::make_shared<Descriptor>(std::move(connected));
    loop.names().Resolve(address, lifetime_.Guard([=, this, &loop](const NameResolver::Found& found) {
      if (!found.ok()) return Fail(found.status().message());
      const auto usurped = [&](const Endpoint& each) {
        return each.IsOfThisHost() && IsUsurped(*held, each);
      };
      if (std::ranges::any_of(*found, &Endpoint::IsOfThisHost) && std::ranges::none_of(*found, usurped))
        return Adopt(std::move(*held), std::ranges::any_of(*found, &Endpoint::LeadsToLoopback));
      loop.distant_addresses().insert(address);
      Fail("another process has taken the name of the node's Unix socket");
    }));
  }

  Moved Read(std::span<const iovec> into) override {
    if (!usable()) return {.closed = !error_.empty()};
    msghdr message{.msg_iov = const_cast<iovec*>(into.data()), .msg_iovlen = into.size()};
    alignas(cmsghdr) ControlBuffer control;  // NOLINT(*-member-init): the kernel fills it.
    if (end_ == End::kDialer) {              // A server takes no descriptors, so the kernel drops them.
      message.msg_control = control.data();
      message.msg_controllen = control.size();
    }
    const Moved moved = Outcome(recvmsg(socket_.number(), &message, MSG_CMSG_CLOEXEC), socket_.input);
    if (moved.bytes == 0) return moved;
    // Only descriptors make the kernel stop short of what it has. This saves a call that would say "not now".
    if (message.msg_controllen == 0 && message.msg_flags == MSG_CMSG_CLOEXEC && moved.bytes < into[0].iov_len)
      socket_.input.Exhausted();
    KeepDescriptors(message);
    return moved;
  }

  Moved Write(std::span<const iovec> from) override {
    if (!usable()) return {.closed = !error_.empty()};
    if (lost_descriptors_) attached_.clear();
    ssize_t sent = Send(from);
    if (sent < 0 && errno == ETOOMANYREFS) {  // Peers have left too many unread. This one must do without.
      lost_descriptors_ = true;
      attached_.clear();
      sent = Send(from);
    }
    const Moved moved = Outcome(sent, socket_.output);
    if (moved.bytes > 0) attached_.clear();
    // The kernel would otherwise wake this thread whenever the peer reads.
    const bool full = moved.bytes == 0;
    if (!moved.closed && std::exchange(watching_output_, full) != full) socket_.WatchOutput(full);
    return moved;
  }

  void Attach(Descriptor descriptor) override {
    RW_CHECK(attached_.size() < kMaxAttached);
    attached_.push_back(std::move(descriptor));
  }

  Descriptor TakeAttached() override {
    if (arrived_.empty()) return Descriptor();
    Descriptor first = std::move(arrived_.front());
    arrived_.pop_front();
    return first;
  }

  void WhenReadable(Callback callback) override { socket_.input.When(std::move(callback)); }
  void WhenWritable(Callback callback) override { socket_.output.When(std::move(callback)); }
  void DiscardOnClose() override {}  // What was written has been delivered already.
  std::string local_host() const override { return host_; }
  std::string peer_host() const override { return host_; }
  std::string error() const override { return error_; }

  std::optional<uid_t> peer_user() const override { return UserOfPeer(socket_.number()); }

  std::optional<bool> dialed_loopback() const override { return dialed_loopback_; }

  // If the kernel will not say, it counts as closed.
  bool closed_by_peer() const override {
    pollfd end{.fd = socket_.number(), .events = POLLRDHUP};
    return TEMP_FAILURE_RETRY(poll(&end, 1, 0)) != 0;
  }

  // Within one network namespace only one process can have the server's name. So a go-between must lead to a
  // TCP port or to another namespace, and its two connections then differ in this.
  std::string binding() const override {
    uint64_t cookie = 0;
    socklen_t size = sizeof cookie;
    getsockopt(socket_.number(), SOL_SOCKET, kNetworkNamespaceCookie, &cookie, &size);
    return fmt::format("unix/{:016x}", cookie);
  }

 private:
  bool usable() const { return socket_.number() >= 0 && error_.empty(); }

  ssize_t Send(std::span<const iovec> from) { return SendWithDescriptors(socket_.number(), from, attached_); }

  void KeepDescriptors(msghdr& message) {
    for (Descriptor& arrived : DescriptorsIn(message)) {
      if (!lost_descriptors_) arrived_.push_back(std::move(arrived));
    }
    if ((message.msg_flags & MSG_CTRUNC) != 0 && end_ == End::kDialer) lost_descriptors_ = true;
    if (arrived_.size() > kMaxUntaken) Fail("the peer sent too many file descriptors");
  }

  Moved Outcome(ssize_t result, Poller::Waiter& direction) {
    if (result > 0) return {.bytes = static_cast<size_t>(result)};
    if (result < 0 && errno == EAGAIN) {
      direction.Exhausted();
      return {};
    }
    Fail(result == 0 ? "the peer closed the connection" : std::generic_category().message(errno));
    return {.closed = true};
  }

  void Fail(std::string why) {
    error_ = std::move(why);
    socket_.input.End();
    socket_.output.End();
  }

  Poller::Socket socket_;
  const std::string host_;
  const End end_;
  std::optional<bool> dialed_loopback_;
  bool watching_output_ = false;
  bool lost_descriptors_ = false;  // Then no more pass, since they would be taken for the lost ones.
  std::vector<Descriptor> attached_;
  std::deque<Descriptor> arrived_;
  std::string error_;  // Set once the stream has closed.
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Stream> ConnectToUnixSocket(EpollLoop& loop, const std::string& address) {
  if (loop.distant_addresses().contains(address)) return nullptr;
  Descriptor& unconnected = loop.unconnected_socket();
  if (!unconnected) unconnected = NewUnixSocket();
  const SocketName name(address);
  if (!unconnected || connect(unconnected.number(), name.data(), name.size()) != 0) return nullptr;
  Descriptor made = std::move(unconnected);
  const std::optional<Endpoint> numeric = Endpoint::Parse(address);
  // Any process may take any free name. Without this check, one could stand in for the nodes of other hosts.
  if (numeric && (!numeric->IsOfThisHost() || IsUsurped(made, *numeric))) return nullptr;
  auto stream = std::make_unique<UnixStream>(loop, address, UnixStream::End::kDialer);
  numeric ? stream->Adopt(std::move(made), numeric->LeadsToLoopback())
          : stream->AdoptIfOfThisHost(loop, address, std::move(made));
  return stream;
}

Result<std::unique_ptr<Listener>> ListenOnUnixSocket(EpollLoop& loop, const std::string& address,
                                                     std::vector<Loop*> workers,
                                                     Loop::AcceptCallback on_accept) {
  Descriptor made = NewUnixSocket();
  const SocketName name(address);
  if (made && bind(made.number(), name.data(), name.size()) == 0) {
    // Merely dropping a descriptor can block, if a hostile peer has chosen it well.
    const int off = 0;
    setsockopt(made.number(), SOL_SOCKET, kPassDescriptors, &off, sizeof off);
    auto listener = StartAccepting(
        loop, std::move(made), address, std::move(workers),
        [address, on_accept = std::move(on_accept)](size_t index, EpollLoop& worker, Descriptor accepted) {
          auto stream = std::make_unique<UnixStream>(worker, address, UnixStream::End::kServer);
          stream->Adopt(std::move(accepted));
          on_accept(index, std::move(stream));
        });
    if (listener) return listener;
  }
  return Status(Code::kUnavailable, fmt::format("cannot listen on the Unix socket @rangewell/{}: {}", address,
                                                std::generic_category().message(errno)));
}

}  // namespace rangewell::io
