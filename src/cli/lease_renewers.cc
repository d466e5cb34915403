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

// Which servers have been seen to renew.
class RenewalWatch {
 public:
  void Take(const ledger::Page& page, const wire::PoolMap& map) {
    for (const wire::PoolMap::Member& member : map.members()) {
      const auto cell = std::ranges::find(page.cells, meta::keys::Renewal(member.id()), &ledger::Cell::key);
      if (cell != page.cells.end() && first_.try_emplace(member.address(), *cell).first->second != *cell)
        in_touch_.insert(member.address());
    }
  }

  Renewers Sort(Addresses servers) const {
    for (const std::string& address : in_touch_) servers.erase(address);
    return {in_touch_, std::move(servers)};
  }

 private:
  std::map<std::string, ledger::Cell> first_;  // By address.
  Addresses in_touch_;
};

void StrikeStopped(LedgerSession& session, Renewers& renewers) {
  std::erase_if(renewers.unknown,
                [&](const std::string& address) { return NobodyListensAt(session, address); });
}

Addresses ServersIn(const wire::PoolMap& map, const meta::ViewLog* log) {
  Addresses servers;
  for (const wire::PoolMap::Member& member : map.members()) servers.insert(member.address());
  if (log == nullptr) return servers;
  for (const meta::View& view : log->views()) {
    for (const wire::StoredView::Server& server : view.servers) {
      if (!server.shut_out() && std::ranges::count(map.stopped(), server.id()) == 0)
        servers.insert(server.address());
    }
  }
  return servers;
}

}  // namespace

// A firewall can refuse connections too. So while any server runs, the pool's own rule says which are gone.
Result<Renewers> FindRenewers(LedgerSession& session, const KeepTrying& keep_trying) {
  Result<Renewers> found = Status(Code::kUnavailable, "the ledger does not answer: check that it is running");
  meta::ViewReader reader(session.ledger());
  RenewalWatch watch;
  for (int looks = 0; keep_trying().ok(); std::this_thread::sleep_for(kRenewalInterval)) {
    const std::optional<ledger::Page> page = session.ReadWatched();
    if (!page) continue;
    const meta::StoredMap stored = meta::StoredMap::In(*page);
    if (!stored.map || stored.OfEarlierRelease() || stored.IsACopy() || !stored.map->halted().empty())
      return Renewers();
    const auto views = session.Await<std::optional<meta::ViewReader::Found>>([&](const auto& done) {
      reader.Read(stored,
                  [&session, done](const auto& read) { session.loop().Post([done, read] { done(read); }); });
    });
    if (!views) continue;
    watch.Take(*page, *stored.map);
    Renewers renewers = watch.Sort(ServersIn(*stored.map, views->log.get()));
    if (renewers.in_touch.empty() && ++looks > kTakeoverWait / kRenewalInterval)
      StrikeStopped(session, renewers);
    if (renewers.unknown.empty()) return renewers;
    found = std::move(renewers);
  }
  return found;
}

Renewers FindRenewersAgain(LedgerSession& session, Addresses servers, const KeepTrying& keep_trying) {
  for (RenewalWatch watch;; std::this_thread::sleep_for(kRenewalInterval)) {
    if (const std::optional<ledger::Page> page = session.ReadWatched())
      watch.Take(*page, meta::StoredMap::In(*page).map.value_or(wire::PoolMap()));
    Renewers renewers = watch.Sort(std::move(servers));
    StrikeStopped(session, renewers);
    if (renewers.unknown.empty() || !keep_trying().ok()) return renewers;
    servers = std::move(renewers.unknown);
  }
}

}  // namespace rangewell::cli
