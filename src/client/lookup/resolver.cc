#include "client/lookup/resolver.h"

#include "client/lookup/late_news.h"
#include "wire/fields.h"
#include "wire/pool_map.h"

namespace rangewell::client {
namespace {

constexpr Duration kGatherRenewalsFor = 100ms;
constexpr Duration kManifestTimeout = 500ms;
constexpr int kMaxManifestDoublings = 3;
constexpr Duration kRefusalTimeout = 250ms;
constexpr Duration kAskAroundEvery = 125ms;
constexpr Duration kSpreadTimeout = 500ms;
// Long enough for a remove in progress to turn into a miss. The caller can recompute, so it waits no longer.
constexpr Duration kWaitOutUnavailableFor = 100ms;

bool IsSilent(const wire::Caller* server, Time now) {
  return server == nullptr || server->silent_since() <= now - kAskAroundEvery / 2;
}

void TellPutOff(const Resolver::Request& request) {
  if (request.put_off) request.reply_on->Post(request.put_off);
}

// The former standby may have an index, but any server can ask the nodes.
wire::Caller* ThirdServer(Router& router, const Router::Route& route, io::Loop& loop) {
  if (route.former_standby == nullptr || !IsSilent(route.former_standby, loop.Now()))
    return route.former_standby;
  std::vector<wire::Caller*> silent = {route.former_standby};
  for (const wire::Member& member : router.map().members()) {
    wire::Caller* other = &router.CallerFor(member.address());
    if (other == route.owner || other == route.standby || other == route.former_standby) continue;
    if (!IsSilent(other, loop.Now())) return other;
    silent.push_back(other);
  }
  return silent.size() == 1 ? silent[0] : silent[loop.Random() % silent.size()];
}

}  // namespace

Resolver::Resolver(transfer::ConnectionPool& connections, Router& router, Tallies& tallies)
    : loop_(connections.loop()),
      connections_(connections),
      router_(router),
      tallies_(tallies),
      batcher_(loop_, router, tallies),
      renewal_timer_(loop_.NewTimer()) {}

PlacementPtr Resolver::Cached(const std::string& key, Time began) {
  auto [placement, renew] = cache_.Use(key, began);
  if (renew) {
    loop_.Post([this, key] {
      to_renew_.push_back(key);
      if (to_renew_.size() == 1)
        renewal_timer_->Set(loop_.Now() + kGatherRenewalsFor, [this] { RenewGathered(); });
    });
  }
  return placement;
}

void Resolver::RenewGathered() {
  for (const std::string& key : std::exchange(to_renew_, {})) {
    auto [entry, added] = searches_.try_emplace(key);
    if (!added) continue;
    tallies_.Add(&Counters::renewals);
    StartRound(*entry);
  }
}

void Resolver::Resolve(std::vector<Request> requests) {
  loop_.Post([this, requests = std::move(requests)]() mutable {
    for (Request& request : requests) Join(std::move(request));
  });
}

void Resolver::Prefetch(std::vector<std::string> keys, bool fail_fast) {
  loop_.Post([this, keys = std::move(keys), fail_fast] {
    for (const std::string& key : keys) {
      auto [entry, added] = SearchesFor(fail_fast).try_emplace(key);
      entry->second.fail_fast = fail_fast;
      if (added) StartRound(*entry);
    }
  });
}

void Resolver::Join(Request request) {
  // It may have arrived while the request was on its way here.
  PlacementPtr cached = request.fresh ? nullptr : Cached(request.key, request.began);
  if (cached && !(request.fail_fast && cached->holders_down)) return Reply(request, cached);
  auto [entry, added] = SearchesFor(request.fail_fast).try_emplace(request.key);
  Search& search = entry->second;
  search.fail_fast = request.fail_fast;
  if (search.put_off) TellPutOff(request);
  search.waiters.push_back({std::move(request), batcher_.flushes() != search.flushes_before});
  if (added) StartRound(*entry);
}

void Resolver::StartRound(Entry& entry) {
  auto& [key, search] = entry;
  if (!search.timer) search.timer = loop_.NewTimer();
  for (Waiter& waiter : search.waiters) waiter.joined_late = false;
  search.known = cache_.Peek(key);
  search.round = ++last_round_;
  search.flushes_before = batcher_.flushes();
  search.asked = loop_.Now();
  search.unanswered = 0;
  search.no_ledger = false;
  search.owners_denial = {};

  auto [owner, standby, former_standby] = router_.RouteFor(key);
  search.owner = owner;
  search.standby = standby;
  search.former_standby = ThirdServer(router_, {owner, standby, former_standby}, loop_);
  if (owner == nullptr) {
    router_.Refresh();
    return RetryLater(entry, "no meta server owns its shard yet");
  }
  Ask(entry, *owner);
  // An owner that is already known to be silent gets no head start. But one that is asked through another
  // server does, or a standby that is behind would always answer first.
  const bool forwarded = !search.fail_fast && router_.Avoids(*owner);
  const Time hedge_at =
      std::min(search.asked, forwarded ? kNever : owner->silent_since()) + batcher_.HedgeDelay();
  search.timer->Set(hedge_at, [this, &entry, alone = standby == nullptr] { Hedge(entry, alone); });
}

// If the map has the owner `alone`, another server may have joined since.
void Resolver::Hedge(Entry& entry, bool alone) {
  Search& search = entry.second;
  if (alone) {
    const Router::Route route = router_.RouteFor(entry.first);
    if (route.owner != search.owner || route.standby != nullptr) return StartRound(entry);
    router_.AskOutsiders();
  } else if (search.standby != nullptr && !search.fail_fast) {
    const Time allowed = batcher_.PayForHedge(*search.owner, search.asked);
    if (allowed > loop_.Now()) return search.timer->Set(allowed, [this, &entry] { Hedge(entry, false); });
  }
  AskStandby(entry);
  if (!search.fail_fast && !alone)
    return search.timer->Set(loop_.Now() + kAskAroundEvery, [this, &entry] { AskAround(entry); });
  search.timer->Set(loop_.Now() + batcher_.HedgeDelay(), [this, &entry] {
    entry.second.fail_fast ? GiveUpIfAllSilent(entry) : Hedge(entry, /*alone=*/true);
  });
}

// A silent server makes the round last. Meanwhile a server that has no index can ask the nodes, and have
// their answer for the next time. Such lookups do not prolong the round.
void Resolver::AskAround(Entry& entry) {
  const Time now = loop_.Now();
  const auto silent = [&](const wire::Caller* server) { return IsSilent(server, now); };
  const Router::Route route = router_.RouteFor(entry.first);
  wire::Caller* other = silent(route.standby) ? ThirdServer(router_, route, loop_) : route.standby;
  const bool wanted = std::ranges::any_of(entry.second.waiters,
                                          [&](const Waiter& each) { return each.request.deadline > now; });
  if (wanted && other != nullptr && silent(entry.second.owner)) {
    Ask(entry, *other, /*awaited=*/false);
  } else if (wanted && route.standby != nullptr && silent(route.standby) && !silent(entry.second.owner)) {
    Ask(entry, *entry.second.owner, /*awaited=*/false);  // It may have restarted.
  }
  entry.second.timer->Set(now + kAskAroundEvery, [this, &entry] { AskAround(entry); });
}

// Servers that have already let a lookup time out are still asked, in case they are back, but not waited for.
void Resolver::GiveUpIfAllSilent(Entry& entry) {
  const auto silent = [&](const wire::Caller* server) {
    return server == nullptr ||
           (server->timed_out() && server->silent_since() <= loop_.Now() - LookupBatcher::kTimeout);
  };
  const Router::Route route = router_.RouteFor(entry.first);
  if (!silent(route.owner) || !silent(route.standby)) return;
  router_.Refresh();
  Settle(entry, Status(Code::kUnavailable, "its meta servers do not answer"));
}

void Resolver::Ask(Entry& entry, wire::Caller& server, bool awaited) {
  auto& [key, search] = entry;
  search.unanswered += awaited ? 1 : 0;
  Searches& searches = SearchesFor(search.fail_fast);
  wire::Lookup::Key& wanted = batcher_.Add(
      server, [this, &searches, key = key, round = search.round, &server, awaited](wire::Placement& answer) {
        auto found = searches.find(key);
        if (found == searches.end() || found->second.round != round) return;
        found->second.unanswered -= awaited ? 1 : 0;
        if (awaited || answer.answer() == wire::OK) Answered(*found, server, answer);
      });
  wanted.set_key(key);
  if (search.known) wire::SetVersion(wanted.mutable_known(), search.known->version);
}

void Resolver::AskStandby(Entry& entry) {
  if (wire::Caller* standby = std::exchange(entry.second.standby, nullptr)) Ask(entry, *standby);
}

void Resolver::Answered(Entry& entry, const wire::Caller& server, wire::Placement& answer) {
  Search& search = entry.second;
  if (!answer.silent_holders().empty() && !search.fail_fast) return TrySilentHolders(entry, answer);
  switch (answer.answer()) {
    case wire::OK:
      return Granted(entry, answer);
    case wire::MISS:
      cache_.Forget(entry.first);
      return Settle(entry,
                    answer.being_put() ? BeingPut() : Status(wire::ReasonOf(answer.fate()), answer.reason()));
    case wire::UNAVAILABLE:
      return Unavailable(entry, answer.reason());
    case wire::DENIED:
      if (!server.denied()) return Settle(entry, Status(Code::kDenied, answer.reason()));
      // The fault may lie with this one server's certificate or secrets.
      if (&server == search.owner) search.owners_denial = {Code::kDenied, answer.reason()};
      break;
    default:
      break;
  }
  if (server.last_error().empty()) NotePutOff(search);
  search.no_ledger |= answer.answer() == wire::NO_LEDGER;
  // The standby is asked only once the owner is overdue, and all that an owner could add is "miss".
  const bool probably_absent = search.fail_fast && answer.absent_from_mirror() && search.standby == nullptr;
  // A standby that is new has no mirror yet. One whose mirror is old asks the nodes, as a third server would.
  if (&server != search.owner && !server.timed_out() && !answer.absent_from_mirror()) {
    search.standby = std::exchange(search.former_standby, nullptr);
    search.asked_third |= search.standby != nullptr;
  }
  AskStandby(entry);
  if (search.unanswered > 0 && !probably_absent) return;  // Any answer also says whether the map has changed.
  if (!search.owners_denial.ok()) return Settle(entry, Status(search.owners_denial));
  if (!search.no_ledger) {
    router_.Refresh();
    return RetryLater(entry, answer.reason());
  }
  search.round = 0;
  search.timer->Cancel();
  router_.CheckForNewOwner(StableHash(entry.first), search.owner, [this, &entry](Router::NewOwner next) {
    if (next == Router::NewOwner::kFound) return StartRound(entry);
    if (next == Router::NewOwner::kExpected) return RetryLater(entry, "its owner cannot reach the ledger");
    const std::string reason = "the pool's ledger has lost its quorum or is too slow to reach";
    // A third server asks the nodes, and has their answer only for the next round.
    if (entry.second.asked_third) return Unavailable(entry, reason);
    Settle(entry, Status(Code::kUnavailable, reason));
  });
}

void Resolver::NotePutOff(Search& search) {
  if (std::exchange(search.put_off, true)) return;
  for (const Waiter& waiter : search.waiters) TellPutOff(waiter.request);
}

// Silence here would show no more than it does at the owner. A refusal comes from the holder's own host.
void Resolver::TrySilentHolders(Entry& entry, const wire::Placement& answer) {
  Search& search = entry.second;
  search.round = 0;
  search.timer->Cancel();
  search.manifest_search = std::make_unique<transfer::ManifestSearch>(
      connections_, wire::VersionOf(answer.version()), answer.digest(),
      std::vector<std::string>(answer.silent_holders().begin(), answer.silent_holders().end()),
      kRefusalTimeout, [this, &entry, answer = answer](const Manifest::Ptr&) mutable {
        if (!entry.second.manifest_search->nobody_listens())
          return answer.answer() == wire::OK ? Granted(entry, answer) : Unavailable(entry, answer.reason());
        cache_.Forget(entry.first);
        Settle(entry, Status(MissReason::kNodeLost, "every node that held it has stopped"));
      });
}

void Resolver::Granted(Entry& entry, wire::Placement& answer) {
  Search& search = entry.second;
  if (answer.holders().empty()) return RetryLater(entry, "the meta server named no holder");
  search.round = 0;  // The other server's answer is no longer wanted.
  search.timer->Cancel();
  Version version = wire::VersionOf(answer.version());
  Manifest::Ptr manifest = Manifest::ParseIfDigest(std::move(*answer.mutable_manifest()), answer.digest());
  const bool no_news = search.known && search.known->version == version;
  if (no_news) manifest = search.known->manifest;
  // The server may be cut off, and never learn that it has been replaced.
  const auto fresh = [](const Waiter& waiter) { return waiter.request.fresh; };
  if (no_news && !answer.latest() && std::ranges::any_of(search.waiters, fresh)) router_.Refresh();
  // Any server but a confirmed owner may be behind. A holder that gives the manifest shows, as it would by
  // serving a read, that the version has not been removed.
  const auto needs_proof = [&](const Waiter& waiter) { return waiter.request.certain && !answer.latest(); };
  if (manifest && std::ranges::none_of(search.waiters, needs_proof))
    return Settle(entry, Keep(entry.first, answer, std::move(manifest), search.asked));
  if (search.fail_fast && answer.holders_down()) return Settle(entry, HoldersDown());
  const Duration timeout = kManifestTimeout * (1 << std::min(search.silences, kMaxManifestDoublings));
  search.manifest_search = std::make_unique<transfer::ManifestSearch>(
      connections_, version, answer.digest(),
      std::vector<std::string>(answer.holders().begin(), answer.holders().end()), timeout,
      [this, &entry, answer, gives_up = loop_.Now() + timeout](Manifest::Ptr found) {
        if (found) return Settle(entry, Keep(entry.first, answer, std::move(found), entry.second.asked));
        if (!answer.latest()) router_.Refresh();
        // The server that answered will hear of that, and then say "miss" or name another holder.
        if (entry.second.manifest_search->all_lack_it())
          return RetryLater(entry, "the nodes that its meta server names no longer hold it");
        if (answer.holder_restarting()) return RetryLater(entry, "its holder is restarting");
        if (loop_.Now() < gives_up) {
          return Unavailable(entry, "none of its holders can give its checksums",
                             /*unnoticed=*/!answer.holders_down() && !answer.without_ledger());
        }
        // A holder that is silent may only be slow, as when many connections open at once.
        ++entry.second.silences;
        RetryLater(entry, "none of its holders answers");
      });
  if (std::ranges::any_of(search.waiters, needs_proof)) search.manifest_search->RequireLease();
}

PlacementPtr Resolver::Keep(const std::string& key, const wire::Placement& answer, Manifest::Ptr manifest,
                            Time asked) {
  auto placement = std::make_shared<Placement>(Placement{.version = wire::VersionOf(answer.version()),
                                                         .manifest = std::move(manifest),
                                                         .more_holders = answer.more_holders(),
                                                         .holders_down = answer.holders_down(),
                                                         .holder_restarting = answer.holder_restarting(),
                                                         .without_ledger = answer.without_ledger(),
                                                         .relay_count = answer.relay_count(),
                                                         .demand = answer.demand(),
                                                         .asked = asked,
                                                         .latest = answer.latest()});
  const double relay_weight = std::max(1.0, 1.0 * answer.relay_count() / std::max(1, answer.relays_size()));
  auto add = [&](const std::string& address, bool relay) {
    bool nearby = std::ranges::count(answer.nearby(), address) > 0;
    placement->sources.push_back(
        {address, relay, nearby, address == answer.assigned(), relay ? relay_weight : 1});
  };
  placement->sources.reserve(answer.holders_size() + answer.relays_size());
  for (const std::string& holder : answer.holders()) add(holder, false);
  for (const std::string& relay : answer.relays()) add(relay, true);
  auto& sources = placement->sources;
  if (!answer.assigned().empty() && std::ranges::none_of(sources, [](auto& s) { return s.assigned; })) {
    add(answer.assigned(), true);
  }
  // At a random point, so that placements granted together are not renewed together.
  cache_.Store(key, placement, asked + Placement::kRecentFor * (70 + loop_.Random() % 20) / 100);
  return placement;
}

void Resolver::Spread(PlacementPtr known, wire::Spread spread, io::Loop& reply_on,
                      std::function<void(PlacementPtr)> done) {
  auto reply = [&reply_on, done = std::move(done)](PlacementPtr placement) {
    if (done) reply_on.Post([done, placement = std::move(placement)] { done(placement); });
  };
  loop_.Post([this, known = std::move(known), spread = std::move(spread), reply = std::move(reply)] {
    const std::string& key = spread.key();
    wire::Caller* owner = router_.RouteFor(key).owner;
    if (owner == nullptr || loop_.Now() - owner->silent_since() > kSpreadTimeout) return reply(nullptr);
    const std::pair question(key, spread.reason());
    auto& waiting = spreads_[question];
    waiting.emplace_back(reply);
    if (waiting.size() > 1) return;
    wire::Message call;
    *call.mutable_spread() = spread;
    tallies_.Add(&Counters::lookups);
    router_.Call(
        *owner, call, kSpreadTimeout, [this, question, known, asked = loop_.Now()](wire::Message* answer) {
          PlacementPtr placement;
          if (answer != nullptr && answer->placements().placements_size() == 1) {
            const wire::Placement& granted = answer->placements().placements(0);
            if (granted.answer() == wire::OK && wire::VersionOf(granted.version()) == known->version) {
              placement = Keep(question.first, granted, known->manifest, asked);
            }
          }
          auto answered = spreads_.extract(question);
          for (const auto& waiter : answered.mapped()) waiter(placement);
        });
  });
}

void Resolver::Unavailable(Entry& entry, const std::string& reason, bool unnoticed) {
  Search& search = entry.second;
  NotePutOff(search);
  search.unavailable_since = std::min(search.unavailable_since, loop_.Now());
  if (loop_.Now() - search.unavailable_since < kWaitOutUnavailableFor ||
      (unnoticed && !search.fail_fast && AwaitsLateNews(search.unavailable_since, loop_.Now(), kNever)))
    return RetryLater(entry, reason);
  Settle(entry, Status(Code::kUnavailable, reason));
}

void Resolver::RetryLater(Entry& entry, const std::string& reason) {
  Search& search = entry.second;
  search.round = 0;
  // With an outdated map it may only have asked the wrong servers.
  if (search.fail_fast && !router_.map_outdated()) return Settle(entry, Status(Code::kUnavailable, reason));
  Time when = loop_.Now() + search.backoff.Next(loop_);
  std::erase_if(search.waiters, [&](Waiter& waiter) {
    if (waiter.request.deadline > when) return false;
    Reply(waiter.request, Status(Code::kUnavailable, reason));
    return true;
  });
  if (search.waiters.empty()) {
    Erase(entry);
  } else {
    search.timer->Set(when, [this, &entry] { StartRound(entry); });
  }
}

// A lookup that was sent before a waiter began may have missed a put that the waiter must see. A placement
// is as good to it as a cached one.
void Resolver::Settle(Entry& entry, const Result<PlacementPtr>& result) {
  Search& search = entry.second;
  std::erase_if(search.waiters, [&](Waiter& waiter) {
    bool suits = result.ok() && !waiter.request.fresh;
    if (waiter.joined_late && !suits) return false;
    Reply(waiter.request, result);
    return true;
  });
  if (search.waiters.empty()) {
    Erase(entry);
  } else {
    search.put_off = false;
    StartRound(entry);
  }
}

void Resolver::Erase(Entry& entry) {
  Searches& searches = SearchesFor(entry.second.fail_fast);
  searches.erase(searches.find(entry.first));
}

void Resolver::Reply(Request& request, Result<PlacementPtr> result) {
  request.reply_on->Post([done = std::move(request.done), result = std::move(result)] { done(result); });
}

}  // namespace rangewell::client
