#include "ledger/etcd/http_connection.h"

#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace rangewell::ledger::etcd {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Answer = HttpConnection::Answer;

template <typename Stream>
asio::awaitable<Answer> AskOn(Stream& stream, const http::request<http::string_body>& request,
                              size_t max_answer_bytes) {
  co_await http::async_write(stream, request, asio::use_awaitable);
  boost::beast::flat_buffer buffer;
  buffer.reserve(64 << 10);  // Beast reads only as much at a time as there is room for.
  http::response_parser<http::string_body> parser;
  parser.body_limit(max_answer_bytes);
  co_await http::async_read(stream, buffer, parser, asio::use_awaitable);
  http::response<http::string_body> response = parser.release();
  Answer answer{.ok = response.result() == http::status::ok, .keep_alive = response.keep_alive()};
  answer.body = std::move(response.body());
  co_return answer;
}

}  // namespace

asio::awaitable<void> HttpConnection::Connect(const std::vector<Protocol::endpoint>& endpoints) {
  co_await stream_.async_connect(endpoints, asio::use_awaitable);
}

asio::awaitable<void> HttpConnection::BeginTls(io::TlsContext::Ptr context, const std::string& host) {
  tls_.emplace(stream_, SSL_new(context->native()));
  SSL_set_min_proto_version(tls_->native_handle(), TLS1_2_VERSION);  // etcd 3.5.0 to 3.5.7 have no later one.
  SSL_set_cipher_list(tls_->native_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  io::ExpectHost(tls_->native_handle(), host);
  co_await tls_->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
}

asio::awaitable<Answer> HttpConnection::Ask(const std::string& authority, const std::string& path,
                                            const std::string& body, size_t max_answer_bytes) {
  http::request<http::string_body> request(body.empty() ? http::verb::get : http::verb::post, path, 11, body);
  request.set(http::field::host, authority);
  request.set("Grpc-Metadata-hasleader", "true");  // A member without a leader refuses, instead of waiting.
  request.prepare_payload();
  if (tls_) co_return co_await AskOn(*tls_, request, max_answer_bytes);
  co_return co_await AskOn(stream_, request, max_answer_bytes);
}

}  // namespace rangewell::ledger::etcd
