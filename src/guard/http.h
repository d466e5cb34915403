// As much HTTP as the guard needs, with a connection for each request.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <optional>
#include <string>

#include "io/tls_context.h"

namespace rangewell::guard {

struct Answer {
  bool ok = false;
  std::string body;
};

std::string PortIn(const std::string& url);
// `url`, with the host of `model` in the place of its own.
std::string WithHostOf(const std::string& model, const std::string& url);

// A GET, or with a body a POST. None if no answer comes in time.
boost::asio::awaitable<std::optional<Answer>> Ask(std::string url, io::TlsContext::Ptr tls, std::string path,
                                                  std::string body);

Result<boost::asio::ip::tcp::acceptor> Listen(boost::asio::io_context& context, const std::string& url);

// Answers every request with "503 Service Unavailable" and this text. It looks at `tls` anew each time.
boost::asio::awaitable<void> RefuseAll(boost::asio::ip::tcp::acceptor acceptor,
                                       const io::TlsContext::Ptr* tls, std::string text);

}  // namespace rangewell::guard
