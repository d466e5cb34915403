#include "io/tcp_stream.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/asio/post.hpp>
#include <charconv>

#include "base/ids.h"
#include "io/page_lender.h"

namespace rangewell::io {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

msghdr MessageOf(std::span<const iovec> buffers) {
  msghdr message{};
  message.msg_iov = const_cast<iovec*>(buffers.data());
  message.msg_iovlen = buffers.size();
  return message;
}

}  // namespace

void TuneSocket(int descriptor) {
  int on = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  // BBR, the default of some kernels, paces in software and halves the throughput of a fast link. Failing
  // to change it costs only speed.
  constexpr std::string_view kCubic = "cubic";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kCubic.data(), kCubic.size());
}

TcpStream::TcpStream(tcp::socket accepted) : socket_(std::move(accepted)) {}

TcpStream::TcpStream(boost::asio::io_context& context, const std::string& address) : socket_(context) {
  std::string host(HostOf(address));
  std::string_view digits = std::string_view(address).substr(address.rfind(':') + 1);
  uint16_t port = 0;
  if (std::from_chars(digits.begin(), digits.end(), port).ptr != digits.end() || port == 0) {
    error_ = "the address is not HOST:PORT";
    return;
  }
  connecting_ = true;
  error_code not_numeric;
  auto ip = boost::asio::ip::make_address(host, not_numeric);
  if (!not_numeric) {
    ConnectTo({ip, port});
    return;
  }
  resolver_.emplace(context);
  resolver_->async_resolve(
      host, digits, lifetime_.Guard([this](error_code error, const tcp::resolver::results_type& found) {
        if (error) return Connected(error);
        auto v4 = std::find_if(found.begin(), found.end(),
                               [](const auto& entry) { return entry.endpoint().address().is_v4(); });
        ConnectTo((v4 != found.end() ? v4 : found.begin())->endpoint());
      }));
}

void TcpStream::ConnectTo(const tcp::endpoint& endpoint) {
  error_code error;
  socket_.open(endpoint.protocol(), error);
  if (error) return Connected(error);
  TuneSocket(socket_.native_handle());
  socket_.async_connect(endpoint, lifetime_.Guard([this](error_code result) { Connected(result); }));
}

void TcpStream::Connected(error_code error) {
  connecting_ = false;
  if (error == boost::asio::error::no_descriptors) {
    error_ = "this process is out of file descriptors: raise its limit (ulimit -n)";
  } else if (error) {
    error_ = error.message();
  }
  Arm(readable_);
  Arm(writable_);
}

Moved TcpStream::Read(std::span<const iovec> into) {
  if (connecting_ || !error_.empty()) return {.closed = !connecting_};
  msghdr message = MessageOf(into);
  return Outcome(recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT));
}

Moved TcpStream::Write(std::span<const iovec> from) {
  if (connecting_ || !error_.empty()) return {.closed = !connecting_};
  msghdr message = MessageOf(from);
  return Outcome(sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL));
}

Moved TcpStream::Lend(std::span<const iovec> from) {
  thread_local PageLender lender;
  if (connecting_ || !error_.empty() || !lender.usable()) return Write(from);
  if (!socket_.native_non_blocking()) socket_.native_non_blocking(true);
  return Outcome(lender.Send(socket_.native_handle(), from));
}

Moved TcpStream::Outcome(ssize_t result) {
  if (result > 0) return {.bytes = static_cast<size_t>(result)};
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return {};
  error_ = result == 0 ? "the peer closed the connection" : std::generic_category().message(errno);
  return {.closed = true};
}

void TcpStream::Wait(Waiter& waiter, Callback callback) {
  waiter.callback = std::move(callback);
  Arm(waiter);
}

void TcpStream::Arm(Waiter& waiter) {
  if (connecting_ || waiter.armed || !waiter.callback) return;
  waiter.armed = true;
  auto ready = lifetime_.Guard([&waiter](auto&&...) {
    waiter.armed = false;
    if (waiter.callback) std::exchange(waiter.callback, nullptr)();
  });
  if (error_.empty()) {
    socket_.async_wait(waiter.event, std::move(ready));
  } else {
    boost::asio::post(socket_.get_executor(), std::move(ready));
  }
}

void TcpStream::DiscardOnClose() {
  // Not through Asio, which would take the option off again before it closes the socket.
  linger reset{.l_onoff = 1, .l_linger = 0};
  if (socket_.is_open()) setsockopt(socket_.native_handle(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
}

std::string TcpStream::local_host() const {
  error_code error;
  auto endpoint = socket_.local_endpoint(error);
  return error ? "" : endpoint.address().to_string();
}

std::string TcpStream::peer_host() const {
  error_code error;
  auto endpoint = socket_.remote_endpoint(error);
  return error ? "" : endpoint.address().to_string();
}

}  // namespace rangewell::io
