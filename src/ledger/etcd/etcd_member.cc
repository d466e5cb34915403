#include "ledger/etcd/etcd_member.h"

#include <poll.h>

#include <boost/asio/ip/tcp.hpp>

namespace rangewell::ledger::etcd {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr char kNotBelieved[] = "it is not known to agree with most of the members";
constexpr size_t kMaxIdleConnections = 16;
constexpr size_t kMaxReplyBytes = 256 << 20;
// A connection's first call takes up to three round trips. If it were closed at the deadline, then a member
// that is merely far would never be reached again. The caller does not wait for this.
constexpr Duration kFirstCallMayOverrun = 2s;

// An idle connection has something to read only if the member closed it. Finding that out by sending a
// transaction would leave the outcome unknown.
bool Closed(HttpConnection& connection) {
  auto& socket = connection.stream().socket();
  pollfd descriptor{.fd = socket.native_handle(), .events = POLLIN};
  return !socket.is_open() || poll(&descriptor, 1, 0) != 0;
}

}  // namespace

asio::awaitable<Exchange> Member::Call(const Request& request, Deadline deadline) {
  const Standing* standing = address_.standing.get();
  if (!vetted() || (standing != nullptr && standing->shunned)) co_return Exchange{.error = kNotBelieved};
  const auto executor = co_await asio::this_coro::executor;
  idle_.remove_if(Closed);
  if (idle_.empty()) idle_.emplace_back(executor);
  const auto connection = idle_.begin();
  busy_.splice(busy_.end(), idle_, connection);

  const bool get = request.body.empty();
  const std::string authority = name();
  Exchange exchange;
  bool reusable = false;
  try {
    connection->stream().expires_at(deadline);
    if (!connection->stream().socket().is_open()) co_await Connect(*connection, deadline);
    exchange.sent = true;
    const HttpConnection::Answer answer =
        co_await connection->Ask(authority, request.path, request.body, kMaxReplyBytes);
    if (answer.ok) exchange.reply = get ? ParseMetrics(answer.body) : ParseReply(answer.body);
    if (!exchange.reply) exchange.error = answer.body.substr(0, 200);
    if (request.of_the_past && exchange.error.find("required revision") != std::string::npos)
      exchange.reply = Reply{.lacks_revision = true};
    if (exchange.reply && !get && standing != nullptr && exchange.reply->cluster != standing->cluster)
      exchange = {.sent = true, .error = kNotBelieved};
    reusable = answer.keep_alive;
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

asio::awaitable<void> Member::Connect(HttpConnection& connection, Deadline deadline) {
  const HostName::Endpoints found = co_await address_.name.Resolve(deadline);
  if (found.empty()) throw boost::system::system_error(asio::error::host_not_found);
  const std::vector<HttpConnection::Protocol::endpoint> endpoints(found.begin(), found.end());
  co_await connection.Connect(endpoints);
  connection.stream().socket().set_option(tcp::no_delay(true));
  connection.stream().expires_at(deadline + kFirstCallMayOverrun);
  const io::TlsContext::Ptr tls = access::KeysOf(address_.credentials)->tls;
  if (tls) co_await connection.BeginTls(tls, address_.name.host());
}

void Member::HangUp() {
  idle_.clear();
  for (HttpConnection& connection : busy_) connection.stream().close();
}

}  // namespace rangewell::ledger::etcd
