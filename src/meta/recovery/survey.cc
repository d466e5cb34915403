#include "meta/recovery/survey.h"

#include <algorithm>

#include "meta/ownership/stored_map.h"
#include "meta/roster.h"

namespace rangewell::meta {
namespace {

constexpr Duration kTimeout = 2s;
constexpr Duration kAskAgainAfter = 200ms;
constexpr size_t kNodesAtOnce = 64;
constexpr size_t kAttemptsPerNode = 2;

}  // namespace

std::optional<uint64_t> GenerationIn(const ledger::Page& page) {
  const std::optional<wire::PoolMap> map = StoredMap::In(page).map;
  return map ? std::optional(map->generation().id()) : std::nullopt;
}

Surveyor::Surveyor(io::Loop& loop, ledger::Ledger& ledger, Options options,
                   std::function<void(Result<Survey>)> done)
    : loop_(loop),
      options_(std::move(options)),
      done_(std::move(done)),
      patient_until_(loop.Now() + 2 * Roster::kReconnectTime),
      survey_{.pool_id = options_.pool_id} {
  ledger.Read(StoredMap::Scan(), kTimeout, lifetime_.Guard([this](std::optional<ledger::Page> page) {
    if (!page) return End(Status(Code::kUnavailable, "the ledger does not answer: check that it is running"));
    if (options_.fence != 0 && GenerationIn(*page) != options_.generation)
      return End(
          Status(Code::kUnavailable, "the ledger has changed meanwhile: run `rangewell recover` again"));
    survey_.page = std::move(*page);
    for (const std::string& address : options_.servers) AddServer(address);
    if (const auto map = StoredMap::In(survey_.page).map; map && options_.servers.empty()) {
      if (survey_.pool_id == 0) survey_.pool_id = map->pool_id();
      for (const auto& member : map->members()) AddServer(member.address());
    }
    Advance();
  }));
}

void Surveyor::AddServer(const std::string& address) {
  if (std::ranges::count(options_.dead, address) > 0 ||
      std::ranges::count(survey_.servers, address, &wire::ServerRoll::address) > 0)
    return;
  const auto [server, added] = servers_.try_emplace(address, loop_, options_.credentials, address);
  if (!added) return;
  ++servers_awaited_;
  AskServer(server->second);
}

void Surveyor::AskServer(wire::Caller& server) {
  wire::Message call;
  call.mutable_roll_call()->set_fence(options_.fence);
  if (options_.fence != 0) call.set_for_pool(survey_.pool_id);
  server.Call(call, kTimeout, [this, &server](const wire::Message* answer) {
    if (answer != nullptr && answer->has_response() && answer->response().answer() == wire::RETRY &&
        loop_.Now() < patient_until_) {
      return retries_.emplace_back(loop_.NewTimer())->Set(loop_.Now() + kAskAgainAfter, [this, &server] {
        AskServer(server);
      });
    }
    TakeServer(server, answer);
    --servers_awaited_;
    Advance();
  });
}

void Surveyor::TakeServer(wire::Caller& server, const wire::Message* answer) {
  const std::string& address = server.address();
  if (answer == nullptr && server.denied())
    return End(Status(Code::kDenied, address + ": " + server.last_error()));
  if (answer == nullptr)
    return void((server.nobody_listens() ? survey_.refusing : survey_.silent).insert(address));
  if (answer->has_response()) {
    return End(Status(answer->response().answer() == wire::DENIED ? Code::kDenied : Code::kUnavailable,
                      address + ": " + answer->response().reason()));
  }
  const wire::ServerRoll& roll = answer->server_roll();
  if (survey_.pool_id == 0) survey_.pool_id = roll.pool_id();
  if (roll.pool_id() != survey_.pool_id) {
    // Another pool may have taken the address of a server that has gone.
    if (options_.fence != 0 || std::ranges::count(options_.servers, address) == 0) return;
    return End(
        Status(Code::kInvalid, fmt::format("the meta server {} is of the pool {:016x}, and not of {:016x}",
                                           address, roll.pool_id(), survey_.pool_id)));
  }
  if (roll.control_version() != wire::kControlVersion) {
    return End(
        Status(Code::kInvalid, fmt::format("the meta server {} is of another release than this program: "
                                           "use its program, or upgrade or stop that server",
                                           address)));
  }
  if (std::ranges::count(survey_.servers, roll.address(), &wire::ServerRoll::address) > 0) return;
  survey_.servers.push_back(roll);
  for (const auto& member : roll.map().members()) AddServer(member.address());
  for (const wire::ServerRoll::Node& node : roll.nodes()) {
    const auto [routes, added] = routes_.try_emplace({node.address(), node.incarnation()});
    routes->second.push_back({&server, node.peer()});
    if (added) unasked_.push_back(routes->first);
  }
}

void Surveyor::AskNode(const RunName& run, size_t attempt) {
  const std::vector<Route>& routes = routes_.at(run);
  const Route& route = routes[(run.second + attempt) % routes.size()];
  wire::Message call;
  call.mutable_roll_call()->set_peer(route.peer);
  const bool was_mute = options_.mute.contains(run);
  const bool is_last = was_mute || attempt + 1 >= std::min(kAttemptsPerNode, routes.size());
  const Duration timeout = was_mute ? kTimeout / 8 : is_last ? kTimeout : kTimeout / 2;
  route.server->Call(call, timeout, [this, run, attempt, is_last](wire::Message* answer) {
    const bool answered = answer != nullptr && answer->has_node_roll();
    if (!answered && !is_last) return AskNode(run, attempt + 1);
    if (!answered) survey_.mute.insert(run);
    if (answered) {
      survey_.nodes.push_back({run.first, std::move(*answer->mutable_node_roll()), run.second});
      for (const std::string& server : survey_.nodes.back().roll.servers()) AddServer(server);
    }
    --nodes_awaited_;
    Advance();
  });
}

void Surveyor::Advance() {
  if (!done_ || servers_awaited_ > 0) return;
  for (; !unasked_.empty() && nodes_awaited_ < kNodesAtOnce; unasked_.pop_front()) {
    ++nodes_awaited_;
    AskNode(unasked_.front(), 0);
  }
  if (nodes_awaited_ == 0) End(std::move(survey_));
}

// In a turn of its own, since `done` may destroy this.
void Surveyor::End(Result<Survey> result) {
  if (!done_) return;
  loop_.Post(lifetime_.Guard([done = std::exchange(done_, nullptr), result = std::move(result)]() mutable {
    done(std::move(result));
  }));
}

}  // namespace rangewell::meta
