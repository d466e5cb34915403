#include "node/control/former_servers.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"

namespace rangewell::node {

FormerServers::FormerServers(io::Loop& loop, const Config& config, const kept::Control& kept,
                             std::function<void(Time)> on_alive)
    : loop_(loop),
      pool_id_(kept.allegiance().pool_id()),
      on_alive_(std::move(on_alive)),
      names_(kept.metas().begin(), kept.metas().end()) {
  for (const kept::Allegiance::Ledger& ledger : kept.allegiance().ledgers()) {
    names_.insert(ledger.server());
    if (std::ranges::count(config.metas, ledger.server()) == 0)
      servers_.push_back({std::make_unique<wire::Caller>(loop, config.credentials, ledger.server())});
  }
  still_named_ = std::ranges::find_first_of(config.metas, names_) != config.metas.end();
}

bool FormerServers::AreUnrelatedTo(const wire::MetaHeartbeat& heartbeat) const {
  return heartbeat.pool_id() != 0 && !still_named_ &&
         std::ranges::find_first_of(heartbeat.metas(), names_) == heartbeat.metas().end();
}

void FormerServers::Ask() {
  for (Server& server : servers_) {
    if (std::exchange(server.asking, true)) continue;
    wire::Message call;
    call.mutable_get_map();
    server.caller->Call(call, kSilenceLimit, [this, &server, asked = loop_.Now()](wire::Message* answer) {
      server.asking = false;
      server.may_have_pool = answer != nullptr && answer->map().pool_id() == pool_id_;
      if (server.may_have_pool && !answer->unconfirmed()) on_alive_(asked);
    });
  }
}

bool FormerServers::MayHaveThePool() const { return std::ranges::any_of(servers_, &Server::may_have_pool); }

}  // namespace rangewell::node
