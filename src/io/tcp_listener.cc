#include "io/tcp_listener.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/ids.h"
#include "io/tcp_stream.h"

namespace rangewell::io {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr int kAcceptsPerTurn = 256;

class TcpListener final : public Listener {
 public:
  TcpListener(Loop& loop, tcp::acceptor acceptor, std::vector<Loop*> workers, Loop::AcceptCallback on_accept)
      : loop_(loop),
        acceptor_(std::move(acceptor)),
        workers_(std::move(workers)),
        on_accept_(std::make_shared<Loop::AcceptCallback>(std::move(on_accept))),
        pause_(loop.NewTimer()) {
    Accept();
  }

  std::string address() const override {
    tcp::endpoint endpoint = acceptor_.local_endpoint();
    std::string host = endpoint.address().to_string();
    if (endpoint.address().is_v6()) host = fmt::format("[{}]", host);
    return fmt::format("{}:{}", host, endpoint.port());
  }

 private:
  void Accept() {
    acceptor_.async_wait(tcp::acceptor::wait_read, lifetime_.Guard([this](error_code) { AcceptWaiting(); }));
  }

  // A busy loop's turns are long. At one connection a turn, the rest would wait past their deadlines.
  void AcceptWaiting() {
    for (int i = 0; i < kAcceptsPerTurn; ++i) {
      size_t worker = accepted_ % workers_.size();
      tcp::socket::executor_type owner = static_cast<AsioLoop*>(workers_[worker])->context().get_executor();
      error_code error;
      tcp::socket socket = acceptor_.accept(owner, error);
      if (error == boost::asio::error::would_block) break;
      if (error) return PauseAfter(error);
      ++accepted_;
      boost::asio::post(owner, [worker, weak = std::weak_ptr(on_accept_), s = std::move(socket)]() mutable {
        if (auto on_accept = weak.lock()) (*on_accept)(worker, std::make_unique<TcpStream>(std::move(s)));
      });
    }
    Accept();
  }

  // The usual cause is a lack of descriptors, and trying again at once would only spin.
  void PauseAfter(error_code error) {
    if (loop_.Now() - complained_ > 10s) {
      complained_ = loop_.Now();
      spdlog::error("cannot accept connections on {}: {}. If out of file descriptors, raise ulimit -n.",
                    address(), error.message());
    }
    pause_->Set(loop_.Now() + 50ms, [this] { Accept(); });
  }

  Loop& loop_;
  tcp::acceptor acceptor_;
  std::vector<Loop*> workers_;
  std::shared_ptr<Loop::AcceptCallback> on_accept_;
  std::unique_ptr<Timer> pause_;
  size_t accepted_ = 0;
  Time complained_ = kLongAgo;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Listener>> ListenOnTcp(AsioLoop& loop, const std::string& address,
                                              std::vector<Loop*> workers, Loop::AcceptCallback on_accept) {
  error_code error;
  auto found = tcp::resolver(loop.context())
                   .resolve(HostOf(address), address.substr(address.rfind(':') + 1),
                            tcp::resolver::numeric_service | tcp::resolver::passive, error);
  if (error || address.find(':') == std::string::npos) {
    return Status(Code::kInvalid, "cannot listen on '" + address + "': give an address like 127.0.0.1:7400");
  }
  tcp::endpoint endpoint = found.begin()->endpoint();
  tcp::acceptor acceptor(loop.context());
  acceptor.open(endpoint.protocol(), error);
  if (!error) {
    TuneSocket(acceptor.native_handle());
    acceptor.set_option(tcp::acceptor::reuse_address(true), error);
  }
  if (!error) acceptor.non_blocking(true, error);
  if (!error) acceptor.bind(endpoint, error);
  if (!error) acceptor.listen(tcp::acceptor::max_listen_connections, error);
  if (error) {
    return Status(Code::kUnavailable,
                  "cannot listen on " + address + ": " + error.message() + ". Choose another address.");
  }
  return std::unique_ptr<Listener>(
      new TcpListener(loop, std::move(acceptor), std::move(workers), std::move(on_accept)));
}

}  // namespace rangewell::io
