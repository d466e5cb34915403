#include "io/tcp/connection_race.h"

#include <algorithm>
#include <random>

#include "io/tcp/tcp_stream.h"

namespace rangewell::io {
namespace {

constexpr Duration kHeadStart = 50ms;  // An engine allows 250 ms for all of connecting.
constexpr size_t kMaxRemembered = 4096;

}  // namespace

// The kernel of a server that hangs still accepts. So the endpoint that was last connected to goes last, and
// whoever dials again reaches another.
ConnectionRace::ConnectionRace(EpollLoop& loop, std::vector<Endpoint> endpoints, Done done)
    : loop_(loop), endpoints_(std::move(endpoints)), done_(std::move(done)), next_(loop.NewTimer()) {
  auto& last_connected = loop.last_connected();
  if (last_connected.size() > kMaxRemembered) last_connected.clear();
  const int first_family = endpoints_.front().family();
  std::ranges::shuffle(endpoints_, std::minstd_rand(loop.Random()));
  std::ranges::stable_sort(endpoints_, {}, [&](const Endpoint& endpoint) {
    return std::pair(endpoint.family() != first_family, last_connected[endpoint.ToString()]);
  });
  next_->Set(loop.Now(), [this] { StartNext(); });
}

void ConnectionRace::StartNext() {
  const size_t index = attempts_.size();
  if (index == endpoints_.size()) return;
  Poller::Socket& attempt = attempts_.emplace_back(loop_.poller());
  Descriptor made = NewSocket(endpoints_[index].family());
  if (!BeginConnecting(made, endpoints_[index]) || !attempt.Adopt(std::move(made)))
    return Failed(index, errno);
  attempt.output.When([this, index] { Ended(index); });
  next_->Set(loop_.Now() + kHeadStart, [this] { StartNext(); });
}

void ConnectionRace::Ended(size_t index) {
  Descriptor socket = attempts_[index].Release();
  int error = 0;
  socklen_t size = sizeof error;
  if (getsockopt(socket.number(), SOL_SOCKET, SO_ERROR, &error, &size) != 0) error = errno;
  if (error != 0) return Failed(index, error);
  loop_.last_connected()[endpoints_[index].ToString()] = loop_.Now();
  next_->Cancel();
  attempts_.clear();
  std::exchange(done_, nullptr)(std::move(socket), 0);
}

// A refusal is taken as proof that the server has stopped, so all of the first family must agree on it.
void ConnectionRace::Failed(size_t index, int error) {
  if (error != ECONNREFUSED && endpoints_[index].family() == endpoints_.front().family()) error_ = error;
  if (++failures_ < endpoints_.size()) return next_->Set(loop_.Now(), [this] { StartNext(); });
  std::exchange(done_, nullptr)(Descriptor(), error_);
}

}  // namespace rangewell::io
