#pragma once

#include "base/lifetime.h"
#include "io/epoll_loop.h"
#include "io/tcp/connection_race.h"

namespace rangewell::io {

// A socket that does not block, with the options that every Rangewell socket has. Accepted sockets inherit
// those from their listener. If there is none, errno says why.
Descriptor NewSocket(int family);
// False, with errno set, if there is no socket or it fails at once.
bool BeginConnecting(const Descriptor& socket, const Endpoint& endpoint);

class TcpStream final : public SocketStream {
 public:
  TcpStream(EpollLoop& loop, Descriptor accepted);
  TcpStream(EpollLoop& loop, const std::string& address);

  Moved Read(std::span<const iovec> into) override;
  Moved Write(std::span<const iovec> from) override;
  Moved WriteWithMoreToCome(std::span<const iovec> from) override;
  Lending HowToLend(uint64_t bytes, size_t runs) const override;
  Moved Lend(std::span<const iovec> from) override;
  void WhenReadable(Callback callback) override { socket_.input.When(std::move(callback)); }
  void WhenWritable(Callback callback) override { socket_.output.When(std::move(callback)); }
  void WakeOnlyFor(size_t bytes) override;
  void MarkAsBackground(bool marked) override;
  void LimitUnsent(size_t bytes) override;
  void DiscardOnClose() override;
  bool has_undelivered() const override;
  std::string local_host() const override;
  std::string peer_host() const override;
  std::optional<uid_t> peer_user() const override;
  std::optional<bool> dialed_loopback() const override { return dialed_loopback_; }
  Duration since_arrival() const override;
  std::string error() const override { return error_; }
  bool nobody_listens() const override { return nobody_listens_; }

 private:
  void ConnectTo(const Endpoint& endpoint);
  void ConnectToAny(EpollLoop& loop, const std::vector<Endpoint>& endpoints);
  bool usable() const { return socket_.number() >= 0 && error_.empty(); }
  Moved Send(std::span<const iovec> from, int flags);
  void TakeNotes(msghdr& received);
  Moved Outcome(ssize_t result, Poller::Waiter& direction);
  void FailWithErrno(int error = errno);
  void Fail(std::string why);

  Poller::Socket socket_;  // Has no descriptor while a name is being resolved, or during the race.
  std::unique_ptr<ConnectionRace> race_;
  std::optional<bool> dialed_loopback_;
  bool nobody_listens_ = false;
  mutable bool out_of_descriptors_ = false;  // Asking who the peer is takes one. The next read fails for it.
  std::string error_;                        // Set once the stream has closed.
  std::optional<std::chrono::system_clock::time_point> arrival_;  // The kernel stamps packets by this clock.
  size_t most_to_lend_ = SIZE_MAX;                                // In one call.
  int low_water_mark_ = 1;
  bool marked_as_background_ = false;
  Lifetime lifetime_;
};

}  // namespace rangewell::io
