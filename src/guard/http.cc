#include "guard/http.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/ids.h"
#include "base/time.h"

namespace rangewell::guard {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr Duration kTimeout = 2s;

std::string AuthorityOf(const std::string& url) {
  const size_t begin = url.find("//") + 2;
  return url.substr(begin, url.find('/', begin) - begin);
}
std::string HostIn(const std::string& url) { return std::string(HostOf(AuthorityOf(url))); }

template <typename Stream>
asio::awaitable<Answer> Exchange(Stream& stream, const http::request<http::string_body>& request) {
  co_await http::async_write(stream, request, asio::use_awaitable);
  beast::flat_buffer buffer;
  http::response<http::string_body> response;
  co_await http::async_read(stream, buffer, response, asio::use_awaitable);
  co_return Answer{response.result() == http::status::ok, std::move(response.body())};
}

template <typename Stream>
asio::awaitable<void> Respond(Stream& stream, const std::string& text) {
  beast::flat_buffer buffer;
  http::request_parser<http::string_body> request;
  co_await http::async_read_header(stream, buffer, request, asio::use_awaitable);
  http::response<http::string_body> response(http::status::service_unavailable, 11, text);
  response.keep_alive(false);
  response.prepare_payload();
  co_await http::async_write(stream, response, asio::use_awaitable);
}

asio::awaitable<void> Refuse(tcp::socket socket, io::TlsContext::Ptr tls, std::string text) {
  beast::tcp_stream plain(std::move(socket));
  plain.expires_after(kTimeout);
  if (!tls) co_return co_await Respond(plain, text);
  asio::ssl::stream<beast::tcp_stream&> secure(plain, SSL_new(tls->native()));
  SSL_set_verify(secure.native_handle(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  co_await secure.async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
  co_await Respond(secure, text);
}

}  // namespace

std::string PortIn(const std::string& url) {
  return AuthorityOf(url).substr(AuthorityOf(url).rfind(':') + 1);
}

std::string WithHostOf(const std::string& model, const std::string& url) {
  const std::string authority = AuthorityOf(model);
  return url.substr(0, url.find("//") + 2) + authority.substr(0, authority.rfind(':') + 1) + PortIn(url);
}

asio::awaitable<std::optional<Answer>> Ask(std::string url, io::TlsContext::Ptr tls, std::string path,
                                           std::string body) {
  http::request<http::string_body> request(body.empty() ? http::verb::get : http::verb::post, path, 11, body);
  request.set(http::field::host, AuthorityOf(url));
  request.set("Grpc-Metadata-hasleader", "true");  // A member without a leader refuses, instead of waiting.
  request.prepare_payload();
  const std::string host = HostIn(url);
  const std::string port = PortIn(url);
  beast::tcp_stream plain(co_await asio::this_coro::executor);
  tcp::resolver resolver(plain.get_executor());
  try {
    const auto endpoints = co_await resolver.async_resolve(host, port, asio::use_awaitable);
    plain.expires_after(kTimeout);
    co_await plain.async_connect(endpoints, asio::use_awaitable);
    if (!tls || !url.starts_with("https:")) co_return co_await Exchange(plain, request);
    asio::ssl::stream<beast::tcp_stream&> secure(plain, SSL_new(tls->native()));
    io::ExpectHost(secure.native_handle(), host);
    co_await secure.async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
    co_return co_await Exchange(secure, request);
  } catch (const boost::system::system_error&) {
    co_return std::nullopt;
  }
}

Result<tcp::acceptor> Listen(asio::io_context& context, const std::string& url) {
  try {
    return tcp::acceptor(context, *tcp::resolver(context).resolve(HostIn(url), PortIn(url)).begin());
  } catch (const boost::system::system_error& error) {
    return Status(Code::kUnavailable, "cannot listen at " + url + ": " + error.code().message());
  }
}

asio::awaitable<void> RefuseAll(tcp::acceptor acceptor, const io::TlsContext::Ptr* tls, std::string text) {
  for (boost::system::error_code error;;) {
    tcp::socket socket = co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (!error)
      asio::co_spawn(acceptor.get_executor(),
                     Refuse(std::move(socket), tls != nullptr ? *tls : nullptr, text), asio::detached);
  }
}

}  // namespace rangewell::guard
