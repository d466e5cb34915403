#include "ledger/etcd/etcd_identity.h"

namespace rangewell::ledger::etcd {
namespace {

int64_t Lead(uint64_t entries, uint64_t revision) { return static_cast<int64_t>(entries - revision); }

}  // namespace

boost::asio::awaitable<std::optional<Reply>> Identifier::Read(Request scan, Deadline deadline) {
  using Clock = Deadline::clock;
  const Duration each = deadline - Clock::now();
  std::optional<Reply> reply = co_await cluster_.Call(std::move(scan), deadline);
  if (!reply) co_return std::nullopt;
  const std::optional<Reply> status = co_await cluster_.Call(StatusRequest(), Clock::now() + each);
  // Another member may have answered, and one that lags has the lead of an earlier time.
  if (!status || status->cluster != reply->cluster || status->page.revision < reply->page.revision)
    co_return std::nullopt;
  // A member reads its revision first, so this counts every entry that went into it.
  const int64_t most = Lead(std::max(status->log_entries, status->applied_entries), status->page.revision);

  if (!known_ || known_->id != status->cluster || known_->lead > most) {
    // A revision that is read afterwards counts every write among the entries.
    const std::optional<Reply> later = co_await cluster_.Call(ProbeRequest(), Clock::now() + each);
    if (!later || later->cluster != status->cluster) co_return std::nullopt;
    known_ = {status->cluster, Lead(status->applied_entries, later->page.revision)};
  }
  reply->page.identity = {known_->id, known_->lead, most - known_->lead};
  co_return reply;
}

}  // namespace rangewell::ledger::etcd
