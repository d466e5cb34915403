#include "monitor/http_server.h"

#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <thread>

#include "base/ids.h"
#include "base/time.h"
#include "io/tcp/socket_owner.h"

namespace rangewell::monitor {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

// Visitors prove nothing, so each gets little, and not for long.
constexpr size_t kMaxVisits = 64;
constexpr uint32_t kMaxRequestBytes = 8192;
constexpr Duration kLongestVisit = 5s;

// One connection, which carries one request.
class Visit : public std::enable_shared_from_this<Visit> {
 public:
  Visit(tcp::socket socket, const Site& site) : stream_(std::move(socket)), site_(site) {}

  void Start() {
    stream_.expires_after(kLongestVisit);
    parser_.header_limit(kMaxRequestBytes);
    http::async_read(stream_, buffer_, parser_, [self = shared_from_this()](error_code error, size_t) {
      if (!error) self->Send(self->Answer());
    });
  }

  void Close() { stream_.close(); }

 private:
  Response Answer() {
    const auto& request = parser_.get();
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      return {.status = 405, .body = "nothing can be changed here: use GET\n"};
    }
    const std::string_view target = request.target();
    if (auto page = site_.find(target.substr(0, target.find('?'))); page != site_.end()) {
      return page->second({.authorization = request[http::field::authorization],
                           .user = io::UserAtOtherEnd(stream_.socket().native_handle())});
    }
    Response missing{.status = 404, .body = "no such page; this server has"};
    for (const auto& [path, handler] : site_) missing.body += " " + path;
    missing.body += "\n";
    return missing;
  }

  void Send(Response response) {
    response_.result(response.status);
    response_.keep_alive(false);
    response_.set(http::field::allow, "GET, HEAD");
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.set("Content-Security-Policy",
                  "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:; "
                  "connect-src 'self'; form-action 'none'; frame-ancestors 'none'");
    response_.content_length(response.body.size());
    if (parser_.get().method() != http::verb::head) response_.body() = std::move(response.body);
    http::async_write(stream_, response_, [self = shared_from_this()](error_code, size_t) {});
  }

  beast::tcp_stream stream_;
  const Site& site_;
  beast::flat_buffer buffer_{kMaxRequestBytes};
  http::request_parser<http::empty_body> parser_;
  http::response<http::string_body> response_;
};

class BeastServer final : public HttpServer {
 public:
  explicit BeastServer(Site site) : site_(std::move(site)) {}

  ~BeastServer() override {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  // Throws if the address cannot be used.
  void Listen(const std::string& address) {
    auto found = tcp::resolver(context_).resolve(HostOf(address), address.substr(address.rfind(':') + 1),
                                                 tcp::resolver::numeric_service | tcp::resolver::passive);
    acceptor_ = tcp::acceptor(context_, found.begin()->endpoint());
    Accept();
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "rw-http");
      context_.run();
    });
  }

 private:
  void Accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) Admit(std::move(socket));
      pause_.expires_after(error ? 100ms : 0ms);  // Out of descriptors, it would otherwise spin.
      pause_.async_wait([this](error_code) { Accept(); });
    });
  }

  // The oldest makes way. If the newest were refused, idle connections could make a health check fail.
  void Admit(tcp::socket socket) {
    visits_.remove_if([](const auto& visit) { return visit.expired(); });
    if (visits_.size() == kMaxVisits) {
      visits_.front().lock()->Close();
      visits_.pop_front();
    }
    auto visit = std::make_shared<Visit>(std::move(socket), site_);
    visits_.push_back(visit);
    visit->Start();
  }

  const Site site_;
  boost::asio::io_context context_{1};
  tcp::acceptor acceptor_{context_};
  boost::asio::steady_timer pause_{context_};
  std::list<std::weak_ptr<Visit>> visits_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const std::string& address, Site site) {
  auto server = std::make_unique<BeastServer>(std::move(site));
  try {
    server->Listen(address);
  } catch (const boost::system::system_error& error) {
    return Status(Code::kUnavailable, "cannot serve HTTP on " + address + ": " + error.code().message() +
                                          ". Give --http another HOST:PORT.");
  }
  return std::unique_ptr<HttpServer>(std::move(server));
}

}  // namespace rangewell::monitor
