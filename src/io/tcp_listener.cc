#include "io/tcp_listener.h"

#include <spdlog/spdlog.h>

#include <system_error>

#include "io/tcp_stream.h"

namespace rangewell::io {
namespace {

constexpr int kAcceptsPerTurn = 256;

class TcpListener final : public Listener {
 public:
  TcpListener(EpollLoop& loop, std::vector<Loop*> workers, Loop::AcceptCallback on_accept)
      : loop_(loop),
        socket_(loop.poller()),
        workers_(std::move(workers)),
        on_accept_(std::make_shared<Loop::AcceptCallback>(std::move(on_accept))),
        pause_(loop.NewTimer()) {}

  // False, with errno set, if it cannot.
  bool Open(const Endpoint& endpoint) {
    Descriptor made = NewSocket(endpoint.family());
    const int on = 1;
    const bool open = made && setsockopt(made.number(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0 &&
                      bind(made.number(), endpoint.data(), endpoint.size()) == 0 &&
                      listen(made.number(), SOMAXCONN) == 0 && socket_.Adopt(std::move(made));
    if (open) Await();
    return open;
  }

  std::string address() const override { return Endpoint::LocalOf(socket_.number()).value().ToString(); }

 private:
  void Await() {
    socket_.input.When([this] { AcceptWaiting(); });
  }

  // A busy loop's turns are long. At one connection a turn, the rest would wait past their deadlines.
  void AcceptWaiting() {
    for (int i = 0; i < kAcceptsPerTurn; ++i) {
      Descriptor accepted(accept4(socket_.number(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (accepted) {
        HandOver(std::move(accepted));
      } else if (errno == EAGAIN) {
        socket_.input.Exhausted();
        break;
      } else if (errno != ECONNABORTED) {
        return PauseAfter(errno);
      }
    }
    Await();
  }

  void HandOver(Descriptor accepted) {
    const size_t index = accepted_++ % workers_.size();
    auto& worker = static_cast<EpollLoop&>(*workers_[index]);
    worker.Post([index, &worker, listener = std::weak_ptr(on_accept_),
                 accepted = std::make_shared<Descriptor>(std::move(accepted))] {
      if (auto on_accept = listener.lock())
        (*on_accept)(index, std::make_unique<TcpStream>(worker, std::move(*accepted)));
    });
  }

  // The usual cause is a lack of descriptors, and trying again at once would only spin.
  void PauseAfter(int error) {
    if (loop_.Now() - complained_ > 10s) {
      complained_ = loop_.Now();
      spdlog::error("cannot accept connections on {}: {}. If out of file descriptors, raise ulimit -n.",
                    address(), std::generic_category().message(error));
    }
    pause_->Set(loop_.Now() + 50ms, [this] { Await(); });
  }

  Loop& loop_;
  Poller::Socket socket_;
  std::vector<Loop*> workers_;
  std::shared_ptr<Loop::AcceptCallback> on_accept_;
  std::unique_ptr<Timer> pause_;
  size_t accepted_ = 0;
  Time complained_ = kLongAgo;
};

}  // namespace

Result<std::unique_ptr<Listener>> ListenOnTcp(EpollLoop& loop, const std::string& address,
                                              std::vector<Loop*> workers, Loop::AcceptCallback on_accept) {
  const Result<Endpoint> endpoint = Endpoint::Resolve(address);
  if (!endpoint.ok()) {
    return Status(Code::kInvalid, "cannot listen on '" + address + "': give an address like 127.0.0.1:7400");
  }
  auto listener = std::make_unique<TcpListener>(loop, std::move(workers), std::move(on_accept));
  if (!listener->Open(*endpoint)) {
    const std::string why = std::generic_category().message(errno);
    return Status(Code::kUnavailable,
                  "cannot listen on " + address + ": " + why + ". Choose another address.");
  }
  return std::unique_ptr<Listener>(std::move(listener));
}

}  // namespace rangewell::io
