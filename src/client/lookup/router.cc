#include "client/lookup/router.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "base/ids.h"
#include "base/limits.h"
#include "io/endpoint.h"
#include "wire/fields.h"
#include "wire/pool_map.h"

namespace rangewell::client {
namespace {

constexpr Duration kCallTimeout = 1s;
// A commit that is given up leaves its put in doubt. So it is waited for longer, while its owner shows that
// it is alive and still the owner.
constexpr Duration kCommitTimeout = 5s;
constexpr Duration kMinTimeBetweenOwnerChecks = 100ms;
constexpr Duration kSecondOpinionTimeout = 200ms;
constexpr Duration kLongestWaitForAName = 2s;  // It may have other servers than the one that is silent.
constexpr Duration kKeepInTouchEvery = 50s;    // A server closes a connection that is idle for 120 s.
constexpr Duration kMinTimeBetweenFetches = 50ms;
// For as long as other answers show that the map is the same.
constexpr Duration kMaxTimeBetweenFetches = 500ms;
// A server that refuses connections is left alone for a share of the time for which it has.
constexpr int kSilencesPerRedialPause = 4;
constexpr Duration kLongestRedialPause = 200ms;
constexpr size_t kMaxFormerMembers = 16;
constexpr size_t kInformants = 2;
// A server that has been silent this long would have been replaced if it had failed, unless the ledger is
// away.
constexpr Duration kForwardAfter = 2 * kTakeoverWait;

bool SamePool(const wire::PoolMap& one, const wire::PoolMap& other) {
  return one.pool_id() == other.pool_id();
}

bool CanBeForwarded(const wire::Message& call) {
  return call.has_lookup() || call.has_place() || call.has_commit() || call.has_remove() || call.has_list() ||
         call.has_clear_shard() || call.has_quota_call() || call.has_touch() || call.has_object_call();
}

}  // namespace

Router::Router(io::Loop& loop, access::CredentialsPtr credentials, PoolAddress address)
    : loop_(loop),
      credentials_(std::move(credentials)),
      named_pool_(address.pool_id),
      seeds_(std::move(address.servers)) {}

Router::Route Router::RouteFor(uint64_t key_hash) const {
  if (routes_.empty()) return {};
  const uint32_t shard = ShardOf(key_hash, routes_.size());
  std::optional<Route>& route = routes_[shard];
  if (route) return *route;
  const auto caller = [&](const wire::Member* member) {
    return member != nullptr ? callers_.at(member->address()).get() : nullptr;
  };
  return route.emplace(Route{caller(wire::OwnerOf(map_, shard)), caller(wire::StandbyOf(map_, shard)),
                             caller(wire::FormerStandbyOf(map_, shard))});
}

std::string Router::TwoPoolsMessage() const {
  return fmt::format(
      "the meta servers {} are of different pools: name only one pool's, or mend their --ledger",
      fmt::join(seeds_, ","));
}

wire::Caller& Router::CallerFor(const std::string& address) {
  auto& caller = callers_[address];
  if (caller) return *caller;
  caller = std::make_unique<wire::Caller>(loop_, credentials_, address, [this](wire::Message& news) {
    if (news.has_map() && SamePool(news.map(), map_)) Adopt(news);
  });
  return *caller;
}

bool Router::Avoids(const wire::Caller& server) const {
  return server.denied() || server.silent_since() < loop_.Now() - kForwardAfter;
}

std::vector<wire::Caller*> Router::WaysRound(const wire::Caller& server) {
  std::vector<wire::Caller*> others;
  for (const wire::Member& member : map_.members()) {
    wire::Caller& caller = CallerFor(member.address());
    if (&caller != &server && !caller.denied() && caller.silent_since() > loop_.Now() - kCallTimeout)
      others.push_back(&caller);
  }
  return others;
}

wire::Caller& Router::WayTo(wire::Caller& server, wire::Message& call) {
  if (!Avoids(server) || !CanBeForwarded(call)) return server;
  const auto members = std::views::reverse(map_.members());
  const auto target = std::ranges::find(members, server.address(), &wire::Member::address);
  const std::vector<wire::Caller*> others = WaysRound(server);
  if (target == members.end() || others.empty()) return server;
  if (Time& next = next_probe_.try_emplace(&server, kLongAgo).first->second; loop_.Now() >= next) {
    next = loop_.Now() + kCallTimeout;
    FetchMap(server, kCallTimeout, [](bool) {});
  }
  call.set_forward_to(target->id());
  return *others[loop_.Random() % others.size()];
}

// Calls that a broken connection has failed at once would otherwise each open another.
bool Router::MayDial(const wire::Caller& server) {
  const bool broken = server.silent_since() != kNever && !server.last_error().empty() &&
                      !server.timed_out() && !server.denied();
  if (!broken) return true;
  const Time now = loop_.Now();
  Time& next = next_dial_.try_emplace(&server, kLongAgo).first->second;
  if (now < next) return false;
  next = now + std::min((now - server.silent_since()) / kSilencesPerRedialPause, kLongestRedialPause);
  return true;
}

void Router::NoteSameMap(const wire::Caller& server) {
  const Time now = loop_.Now();
  if (std::exchange(has_same_map_, &server) != &server) two_had_same_map_ = one_had_same_map_;
  one_had_same_map_ = now;
}

void Router::Call(wire::Caller& addressee, wire::Message& call, Duration timeout, wire::Caller::Done done) {
  call.set_for_pool(map_.pool_id());
  wire::Caller& server = WayTo(addressee, call);
  const bool evades_denial = &server != &addressee && addressee.denied() && call.has_lookup();
  const bool may_go_round = &server == &addressee && CanBeForwarded(call);
  if (!MayDial(server)) return loop_.Post(lifetime_.Guard([done = std::move(done)] { done(nullptr); }));
  server.Call(call, timeout,
              [this, &server, may_go_round, evades_denial, done = std::move(done)](wire::Message* answer) {
                // The fault may lie with this one server's certificate or secrets.
                const bool unanswered =
                    answer == nullptr || answer->body_case() == wire::Message::BODY_NOT_SET;
                if (unanswered &&
                    (evades_denial || (may_go_round && server.denied() && !WaysRound(server).empty()))) {
                  wire::Message retry = wire::ResponseMessage(wire::RETRY, server.last_error());
                  return done(&retry);
                }
                if (answer != nullptr && answer->map_version() != wire::Fingerprint(map_)) {
                  // A later map is fetched at once, since calls may be going to a server that has handed
                  // their shard over.
                  const bool news = wire::IsLaterVersion(answer->map_version(), map_) &&
                                    !std::exchange(newer_map_exists_, true);
                  if (news || MayFetchMap()) FetchMap(server, kCallTimeout, [](bool) {});
                }
                if (answer != nullptr && answer->map_version() == wire::Fingerprint(map_))
                  NoteSameMap(server);
                done(unanswered ? nullptr : answer);
              });
}

struct Router::Commit {
  void Finish(wire::Message* answer) {
    timer->Cancel();
    if (done) std::exchange(done, nullptr)(answer);
  }

  uint64_t key_hash;
  wire::Caller& server;
  wire::Caller::Done done;
  std::unique_ptr<io::Timer> timer;
};

void Router::CallAboutKey(uint64_t key_hash, wire::Caller& server, wire::Message& call,
                          wire::Caller::Done done) {
  if (!call.has_commit()) return Call(server, call, kCallTimeout, std::move(done));
  auto commit = std::make_shared<Commit>(Commit{key_hash, server, std::move(done), loop_.NewTimer()});
  Call(server, call, kCommitTimeout, [commit](wire::Message* answer) { commit->Finish(answer); });
  WatchOwner(commit);
}

// If each commit fetched a map of its own, a slow server would get the more work the slower it was.
void Router::WatchOwner(const std::shared_ptr<Commit>& commit) {
  commit->timer->Set(loop_.Now() + kCallTimeout / 2, [this, &server = commit->server,
                                                      weak = std::weak_ptr(commit)] {
    Overdue& overdue = overdue_[&server];
    overdue.commits.push_back(weak);
    if (!overdue.timer) overdue.timer = loop_.NewTimer();
    if (overdue.commits.size() == 1)
      overdue.timer->Set(std::max(loop_.Now(), overdue.next_check), [this, &server] { CheckOwner(server); });
  });
}

void Router::CheckOwner(wire::Caller& server) {
  Overdue& overdue = overdue_[&server];
  overdue.next_check = loop_.Now() + kMinTimeBetweenOwnerChecks;
  auto answered = [this, &server, commits = std::exchange(overdue.commits, {})](wire::Message* answer) {
    const bool confirmed = answer != nullptr && SamePool(answer->map(), map_) && !answer->unconfirmed();
    if (confirmed) Adopt(*answer);
    for (const std::weak_ptr<Commit>& weak : commits) {
      const auto commit = weak.lock();
      if (!commit || !commit->done) continue;
      confirmed&& RouteFor(commit->key_hash).owner == &server ? WatchOwner(commit) : commit->Finish(nullptr);
    }
  };
  wire::Message call = MapCall(server);
  server.Call(call, kCallTimeout / 2, std::move(answered));
}

void Router::Unheard(std::string reason, const Answered& done) {
  Refresh();
  wire::Response response;
  response.set_reason(std::move(reason));
  done(std::move(response), false);
}

void Router::AskOwner(uint64_t key_hash, wire::Message& call, Answered done, Listed listed) {
  wire::Caller* server = RouteFor(key_hash).owner;
  if (server == nullptr) return Unheard("no meta server is known to own the key", done);
  const bool forwarded = Avoids(*server) && !WaysRound(*server).empty();
  CallAboutKey(
      key_hash, *server, call,
      [this, key_hash, server, forwarded, done = std::move(done),
       listed = std::move(listed)](wire::Message* answer) {
        if (answer == nullptr) {
          const std::string& error = server->last_error();
          std::string reason = "the meta server " + server->address() + ": " +
                               (error.empty() ? "it may no longer own the key" : error);
          if (!server->denied() || forwarded) return Unheard(reason, done);
          Refresh();  // One whose certificate has expired hands its shards over.
          return done(wire::ResponseMessage(wire::DENIED, reason).response(), true);
        }
        if (listed && answer->has_listing()) return listed(std::move(*answer->mutable_listing()));
        if (answer->response().answer() != wire::NO_LEDGER)
          return done(std::move(*answer->mutable_response()), true);
        CheckForNewOwner(key_hash, server, [done, response = answer->response()](NewOwner next) mutable {
          if (next != NewOwner::kNone)
            response =
                wire::ResponseMessage(wire::RETRY, "the key's owner cannot reach the ledger").response();
          done(std::move(response), true);
        });
      });
}

Status Router::CheckOnePoolIsMeant() const {
  if (named_pool_ != 0) return {};
  if (stranger_ != 0) return {Code::kInvalid, TwoPoolsMessage()};
  std::set<uint64_t> pools;
  for (const std::string& seed : seeds_) {
    const auto has_seed = [&](const auto& servers) {
      return std::ranges::count(servers, seed, &wire::Member::address) > 0;
    };
    const auto answered = pool_at_.find(seed);
    if (has_seed(map_.members()) || has_seed(map_.departed())) {
      pools.insert(map_.pool_id());
    } else if (answered != pool_at_.end()) {
      pools.insert(answered->second);
    } else {
      return {
          Code::kUnavailable,
          fmt::format("no meta server answers at {}, which the others do not know, so it may be of another "
                      "pool: take it out of the address, or name your pool there, as in ID@{}",
                      seed, fmt::join(seeds_, ","))};
    }
  }
  return pools.size() > 1 ? Status(Code::kUnavailable, TwoPoolsMessage()) : Status();
}

// An idle client would otherwise not hear of new servers, and all that it knows might leave. If every server
// told every client, a server's death would cost a map for each pair.
void Router::ChooseInformants() {
  std::erase_if(informants_, [&](const auto& each) { return wire::FindMember(map_, each.first) == nullptr; });
  const uint64_t first = loop_.Random();
  for (int i = 0; i < map_.members_size() && informants_.size() < kInformants; ++i) {
    const wire::Member& member = map_.members(static_cast<int>((first + i) % map_.members_size()));
    wire::Caller& server = CallerFor(member.address());
    if (informants_.emplace(member.id(), &server).second) FetchMap(server, kCallTimeout, [](bool) {});
  }
  if (!in_touch_timer_->pending()) KeepInTouch();
}

void Router::KeepInTouch() {
  in_touch_timer_->Set(loop_.Now() + kKeepInTouchEvery, [this] {
    for (const auto& [member, server] : informants_) FetchMap(*server, kCallTimeout, [](bool) {});
    Refresh();
    KeepInTouch();
  });
}

wire::Message Router::MapCall(const wire::Caller& server) const {
  wire::Message call;
  call.mutable_get_map()->set_once(std::ranges::count(std::views::values(informants_), &server) == 0);
  return call;
}

bool Router::MayFetchMap() {
  if (loop_.Now() - last_fetch_ < kMinTimeBetweenFetches) return false;
  last_fetch_ = loop_.Now();
  return true;
}

void Router::CheckForNewOwner(uint64_t key_hash, const wire::Caller* owner,
                              std::function<void(NewOwner)> done) {
  waiting_for_all_.emplace_back([this, key_hash, owner, done = std::move(done)] {
    if (RouteFor(key_hash).owner != owner) return done(NewOwner::kFound);
    done(ledger_seen_ >= asked_all_ ? NewOwner::kExpected : NewOwner::kNone);
  });
  if (unanswered_by_all_ > 0) return;
  const auto conclude = [this] {
    if (--unanswered_by_all_ > 0) return;
    for (const io::Callback& waiting : std::exchange(waiting_for_all_, {})) waiting();
  };
  // While the ledger is down, every put and every absent key leads here.
  if (loop_.Now() < asked_all_ + kRenewalInterval) {
    ++unanswered_by_all_;
    return loop_.Post(conclude);
  }
  asked_all_ = loop_.Now();
  for (const std::string& address : KnownServers()) {
    ++unanswered_by_all_;
    FetchMap(CallerFor(address), kSecondOpinionTimeout, [conclude](bool) { conclude(); });
  }
}

void Router::Refresh() {
  // Every answer says which map its server has. But any one server may be cut off, and so behind.
  const Time now = loop_.Now();
  if (proven_ && now < two_had_same_map_ + 2 * kMinTimeBetweenFetches &&
      now < last_fetch_ + kMaxTimeBetweenFetches)
    return;
  if (!MayFetchMap()) return;
  std::vector<std::string> servers = KnownServers();
  if (!proven_) {
    for (const std::string& address : servers) FetchMap(CallerFor(address), kCallTimeout, [](bool) {});
    return;
  }
  if (next_server_ == 0) next_server_ = loop_.Random() % servers.size();
  wire::Caller* server = nullptr;
  for (size_t tried = 0; tried <= servers.size(); ++tried) {
    server = &CallerFor(servers[next_server_++ % servers.size()]);
    if (server->silent_since() == kNever) break;
  }
  FetchMap(*server, kCallTimeout, [](bool) {});
}

void Router::AskOutsiders() {
  if (loop_.Now() < outsiders_asked_ + kRenewalInterval) return;
  outsiders_asked_ = loop_.Now();
  std::set<std::string> outsiders(seeds_.begin(), seeds_.end());
  outsiders.insert(former_members_.begin(), former_members_.end());
  for (const wire::Member& member : map_.members()) outsiders.erase(member.address());
  for (const std::string& address : outsiders) FetchMap(CallerFor(address), kCallTimeout, [](bool) {});
}

void Router::Reach(Duration timeout, std::function<void(Status)> done) {
  struct Attempt {
    std::vector<std::string> waiting;
    std::function<void(Status)> done;
    std::unique_ptr<io::Timer> patience = nullptr;  // Set once there is an answer.
    std::string errors = {};
    bool denied = false;
    bool all_of_other_pools = true;

    void Succeed() {
      if (done) std::exchange(done, nullptr)(Status());
    }
  };
  std::vector<std::string> servers = KnownServers();
  auto attempt = std::make_shared<Attempt>(Attempt{servers, std::move(done)});
  for (const std::string& address : servers) {
    wire::Caller& server = CallerFor(address);
    FetchMap(server, timeout, [this, attempt, &server](bool answered) {
      if (!attempt->done) return;
      attempt->waiting.erase(std::ranges::find(attempt->waiting, server.address()));
      const bool last = attempt->waiting.empty();
      const bool rest_are_members = std::ranges::all_of(attempt->waiting, [&](const std::string& address) {
        return std::ranges::count(map_.members(), address, &wire::Member::address) > 0;
      });
      if (answered && !attempt->patience) {
        attempt->patience = loop_.NewTimer();
        attempt->patience->Set(loop_.Now() + kSecondOpinionTimeout,
                               [self = attempt.get()] { self->Succeed(); });
      }
      if (attempt->patience) return (proven_ && rest_are_members) || last ? attempt->Succeed() : void();
      std::string error = server.last_error().empty() ? "it is not a meta server" : server.last_error();
      const auto other = pool_at_.find(server.address());
      if (other != pool_at_.end()) {
        error = fmt::format("it is of the pool {}, not {}", FormatPoolId(other->second),
                            FormatPoolId(named_pool_));
      }
      attempt->all_of_other_pools &= other != pool_at_.end();
      attempt->errors += (attempt->errors.empty() ? "" : "; ") + server.address() + ": " + error;
      attempt->denied |= server.denied();
      if (!last) return;
      if (attempt->all_of_other_pools)
        return attempt->done({Code::kInvalid, attempt->errors + ". Check the address"});
      if (attempt->denied) return attempt->done({Code::kDenied, attempt->errors});
      attempt->done({Code::kUnavailable, "no pool answers (" + attempt->errors +
                                             "). Check the address, or start one with `rangewell up`, "
                                             "which `make` builds in the source's build/bin"});
    });
  }
}

// A server that restarts leaves the map, and only a member could say that it is back.
std::vector<std::string> Router::KnownServers() {
  std::vector<std::string> servers = seeds_;
  const auto add = [&](const std::string& address) {
    if (std::ranges::count(servers, address) == 0) servers.push_back(address);
  };
  bool any_answers = false;
  for (const wire::Member& member : map_.members()) {
    add(member.address());
    any_answers |= CallerFor(member.address()).silent_since() > loop_.Now() - kCallTimeout;
  }
  if (!any_answers) std::ranges::for_each(former_members_, add);
  return servers;
}

void Router::NoteFormerMember(const std::string& address) {
  std::erase(former_members_, address);
  former_members_.push_front(address);
  if (former_members_.size() > kMaxFormerMembers) former_members_.pop_back();
}

void Router::FetchMap(wire::Caller& server, Duration timeout, std::function<void(bool)> done) {
  wire::Message call = MapCall(server);
  const Time asked = loop_.Now();
  server.Call(call, timeout, [this, &server, asked, done = std::move(done)](wire::Message* answer) {
    bool answered = answer != nullptr && answer->has_map();
    // Even if this fetch failed, since the server that had the newer map may be gone.
    newer_map_exists_ = false;
    pool_at_.erase(server.address());
    if (!answered) return done(false);
    const uint64_t pool = pool_at_[server.address()] = answer->map().pool_id();
    if (named_pool_ != 0 && pool != 0 && pool != named_pool_) {
      std::erase(former_members_, server.address());
      return done(false);
    }
    if (!proven_ || SamePool(answer->map(), map_)) {
      if (!answer->unconfirmed() && !answer->unproven()) ledger_seen_ = std::max(ledger_seen_, asked);
      Adopt(*answer);
    } else if (std::ranges::count(seeds_, server.address()) == 0 &&
               std::ranges::count(map_.members(), server.address(), &wire::Member::address) == 0) {
      // Any pool may have taken a former member's address. It would be asked in place of the silent servers.
      if (answer->map().pool_id() != 0) std::erase(former_members_, server.address());
      return done(false);
    } else if (!answer->unconfirmed() && !answer->unproven()) {
      return ChangePool(*answer, [done] { done(true); });
    }
    done(true);
  });
  if (routes_.empty() && !io::Endpoint::Parse(server.address()))
    server.RepeatOnNewConnections(call,
                                  std::clamp(timeout / 4, kMinTimeBetweenFetches, kLongestWaitForAName));
}

// The other pool may have replaced this one, or have nothing to do with it, and would then call every object
// a miss. A successor never lives beside this pool. And it has taken the
// place of every server that the client was given.
void Router::ChangePool(wire::Message& other, io::Callback done) {
  waiting_for_change_.push_back(std::move(done));
  if (waiting_for_change_.size() > 1) return;
  struct NodeRequest {
    wire::Message other;
    uint64_t own;
    size_t unanswered;
    size_t seeds_in_other = 0;
  };
  const std::vector<std::string> servers = KnownServers();
  auto node_request =
      std::make_shared<NodeRequest>(NodeRequest{std::move(other), map_.pool_id(), servers.size()});
  for (size_t i = 0; i < servers.size(); ++i) {
    wire::Message call = MapCall(CallerFor(servers[i]));
    CallerFor(servers[i])
        .Call(call, kCallTimeout, [this, node_request, seed = i < seeds_.size()](wire::Message* answer) {
          if (node_request->unanswered == 0) return;
          const wire::PoolMap& other = node_request->other.map();
          const uint64_t pool = answer != nullptr ? answer->map().pool_id() : 0;
          const bool lives = pool == node_request->own && !answer->unconfirmed();
          node_request->seeds_in_other += seed && pool == other.pool_id() ? 1 : 0;
          node_request->unanswered = lives ? 0 : node_request->unanswered - 1;
          if (node_request->unanswered > 0) return;
          if (lives) {
            if (!answer->unproven()) stranger_ = other.pool_id();
            Adopt(*answer);
          } else if (other.pool_id() != stranger_ && node_request->seeds_in_other == seeds_.size()) {
            Adopt(node_request->other);
          }
          for (const io::Callback& waiting : std::exchange(waiting_for_change_, {})) waiting();
        });
  }
}

// A map that is not proven may come from a copy of the ledger, where its version can be anything.
void Router::Adopt(wire::Message& message) {
  wire::PoolMap& map = *message.mutable_map();
  if (map.shards().empty() || (proven_ && message.unproven())) return;
  const bool first_proven = !message.unproven() && !std::exchange(proven_, true);
  // A confirmed server would have read any later map by now, so its ledger has gone back, or is another copy.
  const bool gone_back = proven_ && !message.unconfirmed() &&
                         wire::Fingerprint(map) != wire::Fingerprint(map_) &&
                         loop_.Now() > adopted_at_ + kTakeoverWait;
  const auto age = [](const wire::PoolMap& of) { return std::pair(of.generation().number(), of.version()); };
  if (!first_proven && !gone_back && SamePool(map, map_) && age(map) <= age(map_)) return;
  adopted_at_ = loop_.Now();
  const wire::PoolMap before = std::exchange(map_, std::move(map));
  for (const wire::Member& member : map_.members()) CallerFor(member.address());
  ChooseInformants();
  routes_.assign(map_.shards_size(), std::nullopt);
  if (!SamePool(before, map_)) former_members_.clear();
  for (const wire::Member& member : before.members()) {
    if (std::ranges::count(map_.members(), member.address(), &wire::Member::address) > 0) continue;
    if (SamePool(before, map_)) NoteFormerMember(member.address());
    // Calls to a server that has been expelled would wait out their timeouts.
    wire::Caller& server = CallerFor(member.address());
    if (server.silent_since() != kNever && std::ranges::count(map_.stopped(), member.id()) == 0)
      server.HangUp("it does not answer, and has been replaced");
  }
}

}  // namespace rangewell::client
