#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <optional>
#include <utility>  // Boost's headers use std::exchange without including this.

#include "base/lifetime.h"
#include "io/loop.h"

namespace rangewell::io {

// Sets the options that every Rangewell socket has. Accepted sockets inherit them from their listener.
void TuneSocket(int descriptor);

// Asio does the waiting. Bytes move by sendmsg and recvmsg on the native handle, since Asio's own calls
// take at most 64 buffers.
class TcpStream final : public Stream {
 public:
  explicit TcpStream(boost::asio::ip::tcp::socket accepted);
  TcpStream(boost::asio::io_context& context, const std::string& address);

  Moved Read(std::span<const iovec> into) override;
  Moved Write(std::span<const iovec> from) override;
  Moved Lend(std::span<const iovec> from) override;
  void WhenReadable(Callback callback) override { Wait(readable_, std::move(callback)); }
  void WhenWritable(Callback callback) override { Wait(writable_, std::move(callback)); }
  void DiscardOnClose() override;
  std::string local_host() const override;
  std::string peer_host() const override;
  std::string error() const override { return error_; }

 private:
  struct Waiter {
    boost::asio::socket_base::wait_type event;
    Callback callback;
    bool armed = false;
  };

  void ConnectTo(const boost::asio::ip::tcp::endpoint& endpoint);
  void Connected(boost::system::error_code error);
  void Wait(Waiter& waiter, Callback callback);
  void Arm(Waiter& waiter);
  Moved Outcome(ssize_t result);

  boost::asio::ip::tcp::socket socket_;
  std::optional<boost::asio::ip::tcp::resolver> resolver_;
  bool connecting_ = false;
  std::string error_;  // Set once the stream has closed.
  Waiter readable_{boost::asio::socket_base::wait_read};
  Waiter writable_{boost::asio::socket_base::wait_write};
  Lifetime lifetime_;
};

}  // namespace rangewell::io
