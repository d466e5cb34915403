// As much HTTP as the guard needs, with a connection for each request. A URL means what it does to etcd.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <optional>
#include <string>

#include "io/tls/tls_context.h"

namespace rangewell::guard {

struct Answer {
  bool ok = false;
  std::string body;
};

using Acceptor = boost::asio::basic_socket_acceptor<boost::asio::generic::stream_protocol>;

bool UsesTls(const std::string& url);
std::string PortIn(const std::string& url);
// `url`, with the host of `model` in the place of its own.
std::string WithHostOf(const std::string& model, const std::string& url);

// A GET, or with a body a POST. None if no answer comes in time.
boost::asio::awaitable<std::optional<Answer>> Ask(std::string url, io::TlsContext::Ptr tls, std::string path,
                                                  std::string body);

Result<Acceptor> Listen(boost::asio::io_context& context, const std::string& url);

// Answers every request with "503 Service Unavailable" and this text. It looks at `tls` anew each time.
boost::asio::awaitable<void> RefuseAll(Acceptor acceptor, const io::TlsContext::Ptr* tls, std::string text);

}  // namespace rangewell::guard
