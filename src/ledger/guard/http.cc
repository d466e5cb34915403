#include "ledger/guard/http.h"

#include <unistd.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/ids.h"
#include "base/time.h"
#include "ledger/etcd/http_connection.h"

namespace rangewell::guard {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using Protocol = Acceptor::protocol_type;

constexpr Duration kTimeout = 2s;
constexpr size_t kMaxAnswerBytes = 8 << 20;

std::string AuthorityOf(const std::string& url) {
  const size_t begin = url.find("//") + 2;
  return url.substr(begin, url.find('/', begin) - begin);
}
std::string HostIn(const std::string& url) { return std::string(HostOf(AuthorityOf(url))); }

// All that follows the scheme is then a file's name, even if it looks like a host and a port.
bool IsUnix(const std::string& url) { return url.starts_with("unix"); }
asio::local::stream_protocol::endpoint SocketFileIn(const std::string& url) {
  return url.substr(url.find("//") + 2);
}

Acceptor ListenAt(asio::io_context& context, const Protocol::endpoint& endpoint) {
  Acceptor acceptor(context, endpoint.protocol());
  acceptor.set_option(Acceptor::reuse_address(true));
  if (endpoint.protocol().family() == AF_INET6) acceptor.set_option(asio::ip::v6_only(false));
  acceptor.bind(endpoint);
  acceptor.listen();
  return acceptor;
}

// As Go chooses: a name's IPv4 address if it has one, and for either wildcard both families.
tcp::endpoint WhereEtcdListens(asio::io_context& context, const std::string& url) {
  const auto found = tcp::resolver(context).resolve(HostIn(url), PortIn(url), tcp::resolver::flags());
  const auto ipv4 = std::find_if(found.begin(), found.end(),
                                 [](const auto& one) { return one.endpoint().address().is_v4(); });
  const tcp::endpoint endpoint = *(ipv4 != found.end() ? ipv4 : found.begin());
  if (!endpoint.address().is_unspecified()) return endpoint;
  boost::system::error_code no_ipv6;
  tcp::socket(context).open(tcp::v6(), no_ipv6);
  return {no_ipv6 ? tcp::v4() : tcp::v6(), endpoint.port()};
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

asio::awaitable<void> Refuse(Protocol::socket socket, io::TlsContext::Ptr tls, std::string text) {
  beast::basic_stream<Protocol> plain(std::move(socket));
  plain.expires_after(kTimeout);
  if (!tls) co_return co_await Respond(plain, text);
  asio::ssl::stream<beast::basic_stream<Protocol>&> secure(plain, SSL_new(tls->native()));
  SSL_set_verify(secure.native_handle(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  co_await secure.async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
  co_await Respond(secure, text);
}

}  // namespace

bool UsesTls(const std::string& url) { return url.starts_with("https:") || url.starts_with("unixs:"); }

std::string PortIn(const std::string& url) {
  return AuthorityOf(url).substr(AuthorityOf(url).rfind(':') + 1);
}

std::string WithHostOf(const std::string& model, const std::string& url) {
  const std::string authority = AuthorityOf(model);
  return url.substr(0, url.find("//") + 2) + authority.substr(0, authority.rfind(':') + 1) + PortIn(url);
}

asio::awaitable<std::optional<Answer>> Ask(std::string url, io::TlsContext::Ptr tls, std::string path,
                                           std::string body) {
  const std::string authority = AuthorityOf(url);
  const std::string host = HostIn(url);
  const std::string port = PortIn(url);
  const auto executor = co_await asio::this_coro::executor;
  ledger::etcd::HttpConnection connection(executor);
  tcp::resolver resolver(executor);
  try {
    std::vector<Protocol::endpoint> endpoints;
    if (IsUnix(url)) {
      endpoints.emplace_back(SocketFileIn(url));
    } else {
      const auto found = co_await resolver.async_resolve(host, port, asio::use_awaitable);
      for (const auto& one : found) endpoints.emplace_back(one.endpoint());
    }
    connection.stream().expires_after(kTimeout);
    co_await connection.Connect(endpoints);
    if (tls && UsesTls(url)) co_await connection.BeginTls(tls, host);
    auto answer = co_await connection.Ask(authority, path, body, kMaxAnswerBytes);
    co_return Answer{answer.ok, std::move(answer.body)};
  } catch (const boost::system::system_error&) {
    co_return std::nullopt;
  }
}

Result<Acceptor> Listen(asio::io_context& context, const std::string& url) {
  try {
    if (!IsUnix(url)) return ListenAt(context, WhereEtcdListens(context, url));
    unlink(SocketFileIn(url).path().c_str());  // One that was left behind. etcd does the same.
    return ListenAt(context, SocketFileIn(url));
  } catch (const boost::system::system_error& error) {
    return Status(Code::kUnavailable, "cannot listen at " + url + ": " + error.code().message());
  }
}

asio::awaitable<void> RefuseAll(Acceptor acceptor, const io::TlsContext::Ptr* tls, std::string text) {
  for (boost::system::error_code error;;) {
    Protocol::socket socket =
        co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (!error)
      asio::co_spawn(acceptor.get_executor(),
                     Refuse(std::move(socket), tls != nullptr ? *tls : nullptr, text), asio::detached);
  }
}

}  // namespace rangewell::guard
