#include "io/acceptor.h"

#include <spdlog/spdlog.h>

#include <system_error>

namespace rangewell::io {
namespace {

constexpr int kAcceptsPerTurn = 256;

class Acceptor final : public Listener {
 public:
  Acceptor(EpollLoop& loop, std::string address, std::vector<Loop*> workers, OnAccepted on_accept)
      : loop_(loop),
        socket_(loop.poller()),
        address_(std::move(address)),
        workers_(std::move(workers)),
        on_accept_(std::make_shared<OnAccepted>(std::move(on_accept))),
        pause_(loop.NewTimer()) {}

  // False, with errno set, if it cannot.
  bool Open(Descriptor bound) {
    const bool open = listen(bound.number(), SOMAXCONN) == 0 && socket_.Adopt(std::move(bound));
    if (open) Await();
    return open;
  }

  std::string address() const override { return address_; }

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
      if (auto on_accept = listener.lock()) (*on_accept)(index, worker, std::move(*accepted));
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
  const std::string address_;
  std::vector<Loop*> workers_;
  std::shared_ptr<OnAccepted> on_accept_;
  std::unique_ptr<Timer> pause_;
  size_t accepted_ = 0;
  Time complained_ = kLongAgo;
};

}  // namespace

std::unique_ptr<Listener> StartAccepting(EpollLoop& loop, Descriptor bound, std::string address,
                                         std::vector<Loop*> workers, OnAccepted on_accepted) {
  auto acceptor =
      std::make_unique<Acceptor>(loop, std::move(address), std::move(workers), std::move(on_accepted));
  return acceptor->Open(std::move(bound)) ? std::move(acceptor) : nullptr;
}

}  // namespace rangewell::io
