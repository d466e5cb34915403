#include "ledger/etcd/etcd_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "ledger/sleep.h"

namespace rangewell::ledger::etcd {
namespace {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

// Each of these three is the least. When the whole cluster is slow they grow with it, or probes and abandoned
// transactions would add to its load just when it has none to spare.
constexpr Duration kSlowCall = 100ms;
constexpr Duration kProbeTimeout = 1s;
// How far the current member may lag behind another before it is left. Leaving costs the outcomes of its
// transactions in flight, so losing a race is not enough.
constexpr Duration kGrace = 100ms;
constexpr Duration kRetryPause = 25ms;
constexpr Duration kAwaitVettingFor = 2ms;

// The words of etcd's --max-request-bytes, of its --max-txn-ops, and of gRPC's own limit.
bool SaysTooLarge(const std::string& error) {
  return std::ranges::any_of(std::array{"request is too large", "too many operations", "larger than max"},
                             [&](const char* words) { return error.find(words) != std::string::npos; });
}

}  // namespace

Cluster::Cluster(asio::io_context& context, const std::vector<Address>& addresses,
                 Duration longest_usual_wait)
    : context_(context), longest_usual_wait_(longest_usual_wait) {
  for (const Address& address : addresses) candidates_.push_back({Member(address)});
  current_ = &candidates_.front();
}

asio::awaitable<std::optional<Reply>> Cluster::Call(Request request, Deadline deadline) {
  while (!current_->member.vetted() && Clock::now() < deadline) co_await Sleep(kAwaitVettingFor);
  const auto under_way = std::make_shared<bool>();
  asio::co_spawn(context_, ProbeWhileSlow(under_way), asio::detached);
  while (Clock::now() < deadline) {
    Member& member = current_->member;
    const Deadline sent = Clock::now();
    Exchange exchange = co_await member.Call(request, deadline);
    if (exchange.reply) {
      Answered(sent);
      if (std::exchange(failing_, false)) spdlog::info("etcd answers again, at {}", member.name());
      term_ = exchange.reply->term;
      co_return std::move(exchange.reply);
    }
    if (!request.repeatable && SaysTooLarge(exchange.error)) co_return Reply{.too_large = true};
    if (!std::exchange(failing_, true)) spdlog::warn("etcd at {}: {}", member.name(), exchange.error);
    ProbeAll();
    if (exchange.sent && !request.repeatable) break;
    if (&member == &current_->member) co_await Sleep(kRetryPause);
  }
  co_return std::nullopt;
}

void Cluster::Answered(Deadline sent) {
  // One call that sat out an election says little.
  const Duration wait = std::min({Duration(Clock::now() - sent), AtLeast(kSlowCall), longest_usual_wait_});
  usual_wait_ += (wait - usual_wait_) / 4;
}

Duration Cluster::AtLeast(Duration least) const { return std::max(least, 3 * usual_wait_); }

asio::awaitable<void> Cluster::ProbeWhileSlow(std::weak_ptr<void> call) {
  while (true) {
    co_await Sleep(AtLeast(kSlowCall));
    if (call.expired()) break;
    ProbeAll();
  }
}

void Cluster::ProbeAll() {
  for (Candidate& candidate : candidates_) {
    if (!std::exchange(candidate.probing, true)) asio::co_spawn(context_, Probe(candidate), asio::detached);
  }
}

asio::awaitable<void> Cluster::Probe(Candidate& candidate) {
  const Request probe = ProbeRequest();
  const Deadline sent = Clock::now();
  const Exchange exchange = co_await candidate.member.Call(probe, sent + AtLeast(kProbeTimeout));
  if (exchange.reply) {
    candidate.answered_probe_of = sent;
    Answered(sent);
  }
  const Duration grace = AtLeast(kGrace);
  co_await Sleep(exchange.reply ? grace : kRetryPause);
  candidate.probing = false;
  if (!exchange.reply) co_return;

  // Probes go out in rounds, so one sent shortly before this one is as good as this one.
  const bool current_is_silent = current_->answered_probe_of + 2 * grace < sent;
  const bool new_leader = term_ != 0 && exchange.reply->term > term_;
  if (current_is_silent || new_leader) current_->member.HangUp();
  if (current_is_silent) current_ = &candidate;
  term_ = exchange.reply->term;
}

}  // namespace rangewell::ledger::etcd
