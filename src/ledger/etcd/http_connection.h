// An HTTP connection to an etcd member, for the ledger and for the guard.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/basic_stream.hpp>
#include <optional>
#include <string>
#include <vector>

#include "io/tls/tls_context.h"

namespace rangewell::ledger::etcd {

// Its user sets the deadlines, on `stream`. Each step throws a boost::system::system_error if it fails.
class HttpConnection {
 public:
  using Protocol = boost::asio::generic::stream_protocol;  // TCP, or a socket file.
  using Stream = boost::beast::basic_stream<Protocol>;
  struct Answer {
    bool ok = false;
    bool keep_alive = false;
    std::string body;
  };

  explicit HttpConnection(const boost::asio::any_io_executor& executor) : stream_(executor) {}
  HttpConnection(const HttpConnection&) = delete;
  HttpConnection& operator=(const HttpConnection&) = delete;

  Stream& stream() { return stream_; }

  boost::asio::awaitable<void> Connect(const std::vector<Protocol::endpoint>& endpoints);
  boost::asio::awaitable<void> BeginTls(io::TlsContext::Ptr context, const std::string& host);
  // A GET, or with a body a POST.
  boost::asio::awaitable<Answer> Ask(const std::string& authority, const std::string& path,
                                     const std::string& body, size_t max_answer_bytes);

 private:
  Stream stream_;
  std::optional<boost::asio::ssl::stream<Stream&>> tls_;
};

}  // namespace rangewell::ledger::etcd
