#include "cli/lease_renewers.h"

#include <algorithm>
#include <map>
#include <thread>

#include "base/limits.h"
#include "meta/views/view_reader.h"

namespace rangewell::cli {
namespace {

// A host that is down or cut off cannot say so.
bool NobodyListensAt(LedgerSession& session, const std::string& address) {
  std::unique_ptr<io::Stream> stream;
  std::unique_ptr<io::Timer> timer;
  return session.Await<bool>([&](const auto& done) {
    stream = session.loop().Connect(address);
    timer = session.loop().NewTimer();
    const auto end = [&, done] {
      char byte = 0;
      const iovec buffer{&byte, 1};
      const bool nobody = stream->Read({&buffer, 1}).closed && stream->socket().nobody_listens();
      stream.reset();
      timer->Cancel();
      session.loop().Post([&timer, done, nobody] { timer.reset(), done(nobody); });
    };
    stream->WhenWritable([&, end] { timer->Set(session.loop().Now(), end); });
    timer->Set(session.loop().Now() + 1s, end);
  });
}

// By address.
std::map<std::string, std::string> ReadRenewals(LedgerSession& session) {
  const std::optional<ledger::Page> page = session.ReadWatched();
  const std::optional<wire::PoolMap> map = page ? meta::StoredMap::In(*page).map : std::nullopt;
  std::map<std::string, std::string> renewals;
  if (!page || !map) return renewals;
  for (const wire::PoolMap::Member& member : map->members()) {
    const auto cell = std::ranges::find(page->cells, meta::keys::Renewal(member.id()), &ledger::Cell::key);
    if (cell != page->cells.end()) renewals[member.address()] = cell->value.value_or("");
  }
  return renewals;
}

}  // namespace

Result<Addresses> FindLeaseRenewers(LedgerSession& session, const KeepTrying& keep_trying) {
  for (meta::ViewReader reader(session.ledger()); keep_trying().ok(); std::this_thread::sleep_for(20ms)) {
    const std::optional<ledger::Page> page = session.ReadWatched();
    if (!page) continue;
    const meta::StoredMap stored = meta::StoredMap::In(*page);
    if (!stored.map || stored.OfEarlierRelease() || stored.IsACopy() || !stored.map->halted().empty())
      return Addresses();
    const auto views = session.Await<std::optional<meta::ViewReader::Found>>([&](const auto& done) {
      reader.Read(stored, [&session, done](const auto& found) {
        session.loop().Post([done, found] { done(found); });
      });
    });
    if (!views) continue;
    Addresses servers;
    for (const wire::PoolMap::Member& member : stored.map->members()) servers.insert(member.address());
    if (!views->log) return servers;
    for (const meta::View& view : views->log->views()) {
      for (const wire::StoredView::Server& server : view.servers) {
        if (!server.shut_out() && std::ranges::count(stored.map->stopped(), server.id()) == 0)
          servers.insert(server.address());
      }
    }
    return servers;
  }
  return Status(Code::kUnavailable, "the ledger does not answer: check that it is running");
}

Addresses AwaitInTouchOrStopped(LedgerSession& session, Addresses servers, const KeepTrying& keep_trying) {
  std::map<std::string, std::string> first;
  for (;; std::this_thread::sleep_for(kRenewalInterval)) {
    for (const auto& [address, renewal] : ReadRenewals(session)) {
      if (first.try_emplace(address, renewal).first->second != renewal) servers.erase(address);
    }
    std::erase_if(servers, [&](const std::string& address) { return NobodyListensAt(session, address); });
    if (servers.empty() || !keep_trying().ok()) return servers;
  }
}

}  // namespace rangewell::cli
