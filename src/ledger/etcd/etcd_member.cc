#include "ledger/etcd/etcd_member.h"

#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace rangewell::ledger::etcd {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using Response = http::response<http::string_body>;

constexpr char kNotBelieved[] = "it is not known to agree with most of the members";
constexpr size_t kMaxIdleConnections = 16;
constexpr size_t kMaxReplyBytes = 256 << 20;
// A connection's first call takes up to three round trips. If it were closed at the deadline, then a member
// that is merely far would never be reached again. The caller does not wait for this.
constexpr Duration kFirstCallMayOverrun = 2s;

// An idle connection has something to read only if the member closed it. Finding that out by sending a
// transaction would leave the outcome unknown.
bool Closed(tcp::socket& socket) {
  pollfd descriptor{.fd = socket.native_handle(), .events = POLLIN};
  return !socket.is_open() || poll(&descriptor, 1, 0) != 0;
}

template <typename Stream>
asio::awaitable<Response> Ask(Stream& stream, const http::request<http::string_body>& message) {
  co_await http::async_write(stream, message, asio::use_awaitable);
  boost::beast::flat_buffer buffer;
  buffer.reserve(64 << 10);  // Beast reads only as much at a time as there is room for.
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxReplyBytes);
  co_await http::async_read(stream, buffer, parser, asio::use_awaitable);
  co_return parser.release();
}

}  // namespace

asio::awaitable<Exchange> Member::Call(const Request& request, Deadline deadline) {
  const Standing* standing = address_.standing.get();
  if (!vetted() || (standing != nullptr && standing->shunned)) co_return Exchange{.error = kNotBelieved};
  const auto executor = co_await asio::this_coro::executor;
  idle_.remove_if([](Connection& connection) { return Closed(connection.socket()); });
  if (idle_.empty()) idle_.emplace_back(executor);
  const auto connection = idle_.begin();
  busy_.splice(busy_.end(), idle_, connection);

  const bool get = request.body.empty();
  http::request<http::string_body> message(get ? http::verb::get : http::verb::post, request.path, 11,
                                           request.body);
  message.set(http::field::host, name());
  message.set("Grpc-Metadata-hasleader", "true");  // A member without a leader refuses, instead of waiting.
  message.prepare_payload();

  Exchange exchange;
  bool reusable = false;
  try {
    connection->expires_at(deadline);
    if (!connection->socket().is_open()) co_await Connect(*connection, deadline);
    exchange.sent = true;
    Response response;
    if (connection->tls) {
      response = co_await Ask(*connection->tls, message);
    } else {
      response = co_await Ask<boost::beast::tcp_stream>(*connection, message);
    }
    if (response.result() == http::status::ok)
      exchange.reply = get ? ParseMetrics(response.body()) : ParseReply(response.body());
    if (!exchange.reply) exchange.error = response.body().substr(0, 200);
    if (request.of_the_past && exchange.error.find("required revision") != std::string::npos)
      exchange.reply = Reply{.lacks_revision = true};
    if (exchange.reply && !get && standing != nullptr && exchange.reply->cluster != standing->cluster)
      exchange = {.sent = true, .error = kNotBelieved};
    reusable = response.keep_alive();
  } catch (const boost::system::system_error& error) {
    exchange.error = error.code().message();
  }

  if (reusable && idle_.size() < kMaxIdleConnections) {
    idle_.splice(idle_.begin(), busy_, connection);
  } else {
    busy_.erase(connection);
  }
  co_return exchange;
}

asio::awaitable<void> Member::Connect(Connection& connection, Deadline deadline) {
  const HostName::Endpoints endpoints = co_await address_.name.Resolve(deadline);
  if (endpoints.empty()) throw boost::system::system_error(asio::error::host_not_found);
  co_await connection.async_connect(endpoints, asio::use_awaitable);
  connection.socket().set_option(tcp::no_delay(true));
  connection.expires_at(deadline + kFirstCallMayOverrun);
  const io::TlsContext::Ptr tls = access::KeysOf(address_.credentials)->tls;
  if (!tls) co_return;
  connection.tls.emplace(connection, SSL_new(tls->native()));
  io::ExpectHost(connection.tls->native_handle(), address_.name.host());
  co_await connection.tls->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
}

void Member::HangUp() {
  idle_.clear();
  for (Connection& connection : busy_) connection.close();
}

}  // namespace rangewell::ledger::etcd
