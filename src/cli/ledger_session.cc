#include "cli/ledger_session.h"

#include <random>
#include <thread>

#include "ledger/open.h"
#include "meta/ownership/stored_map.h"

namespace rangewell::cli {
namespace {

constexpr Duration kReadTimeout = 2s;

// Until it succeeds, or is refused for good.
template <typename T>
Result<T> Persist(const std::function<Result<T>()>& attempt, const KeepTrying& keep_trying) {
  for (;; std::this_thread::sleep_for(20ms)) {
    Result<T> result = attempt();
    if (result.ok() || result.status().code() == Code::kInvalid) return result;
    if (const Status status = keep_trying(); !status.ok())
      return status.code() == Code::kTimeout ? result : status;
  }
}

}  // namespace

KeepTrying ForAtMost(double seconds) {
  return [deadline = std::chrono::steady_clock::now() + FromSeconds(seconds)] {
    return std::chrono::steady_clock::now() < deadline ? Status() : Status(Code::kTimeout, "the time is up");
  };
}

Result<std::unique_ptr<LedgerSession>> LedgerSession::Open(const std::string& address,
                                                           const io::TlsFiles& tls) {
  auto keys = access::KeyWatcher::Start({.tls = tls});
  if (!keys.ok()) return keys.status();
  auto session = std::make_unique<LedgerSession>(std::move(*keys));
  auto ledger = ledger::Open(session->loop(), address, session->keys_.credentials());
  if (!ledger.ok()) return ledger.status();
  session->address_ = address;
  session->ledger_ = std::move(*ledger);
  session->threads_.Start();
  return session;
}

std::unique_ptr<ledger::Ledger> LedgerSession::OpenAnother(const std::string& address) {
  auto ledger = ledger::Open(loop(), address, keys_.credentials());
  return ledger.ok() ? std::move(*ledger) : nullptr;
}

Result<uint64_t> LedgerSession::Found(meta::Founding founding, const KeepTrying& keep_trying) {
  if (!founding.replace) {
    if (Status created = ledger::Create(address_); !created.ok()) return created;
    // A write that gets no answer may land, and the next attempt must know that pool for its own.
    if (std::random_device random; founding.pool_id == 0) {
      founding.pool_id = std::uniform_int_distribution<uint64_t>(1)(random);
      founding.id_is_new = true;
    }
  }
  const auto found = [&](const auto& done) { meta::FoundPool(loop(), *ledger_, founding, done); };
  return Persist<uint64_t>([&] { return Await<Result<uint64_t>>(found); }, keep_trying);
}

std::optional<ledger::Page> LedgerSession::ReadWatched() {
  return Await<std::optional<ledger::Page>>(
      [&](auto done) { ledger_->Read(meta::StoredMap::Scan(), kReadTimeout, std::move(done)); });
}

Result<wire::PoolMap> LedgerSession::ReadMap(const KeepTrying& keep_trying) {
  const auto attempt = [&]() -> Result<wire::PoolMap> {
    const std::optional<ledger::Page> page = ReadWatched();
    if (!page) return Status(Code::kUnavailable, "the ledger does not answer: check that it is running");
    meta::StoredMap stored = meta::StoredMap::In(*page);
    if (stored.map) return std::move(*stored.map);
    return Status(Code::kInvalid, stored.FaultFor(0));
  };
  return Persist<wire::PoolMap>(attempt, keep_trying);
}

}  // namespace rangewell::cli
