#include <fmt/format.h>

#include "monitor/metrics.h"
#include "monitor/on_loop.h"
#include "monitor/sites.h"
#include "monitor/status_page.h"
#include "monitor/visitor.h"
#include "wire/figures.h"
#include "wire/pool_map.h"

namespace rangewell::monitor {
namespace {

struct Ownership {
  uint32_t owned = 0;
  uint32_t due = 0;  // Those that are this server's once every handover has ended.
  uint32_t ownerless = 0;
};

Ownership OwnershipOf(const meta::Membership& membership) {
  Ownership shards;
  const wire::PoolMap& map = membership.map();
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    const wire::Member* owner = wire::OwnerOf(map, shard);
    const wire::Member* heir = wire::PreferredFor(map, shard);
    shards.ownerless += owner == nullptr ? 1 : 0;
    shards.owned += owner != nullptr && owner->id() == membership.id() ? 1 : 0;
    shards.due += heir != nullptr && heir->id() == membership.id() ? 1 : 0;
  }
  return shards;
}

void AddNodes(const wire::Description& description, Metrics& metrics) {
  std::map<std::string, int> nodes = {{"up", 0}, {"draining", 0}, {"restarting", 0}, {"down", 0}};
  uint64_t stranded = 0;
  for (const auto& node : description.nodes()) {
    const char* const down = node.restarting() ? "restarting" : "down";
    ++nodes[!node.up() ? down : node.heartbeat().draining() ? "draining" : "up"];
    stranded += node.stranded();
  }
  for (const auto& [state, count] : nodes) {
    metrics.Gauge("nodes", "Nodes as this server sees them, and as `rangewell status` lists them.", count,
                  {{"state", state}});
  }
  metrics.Gauge("stranded_replicas", "Replicas on draining nodes that no other node can take.", stranded);
}

void AddServer(meta::Server& server, const wire::Description& description, const access::Grant& visitor,
               Metrics& metrics) {
  const meta::Membership& membership = server.membership();
  const meta::Stats& stats = server.stats();
  const Ownership shards = OwnershipOf(membership);
  metrics.Gauge("confirmed", "1 while this server's renewals are landing in the ledger.",
                membership.confirmed());
  metrics.Gauge("halted", "1 while this server cannot trust its ledger: see `rangewell recover`.",
                membership.halted());
  metrics.Gauge("unproved_nodes", "Nodes with replicas that stay out until `rangewell recover` is told.",
                description.unproved_size());
  metrics.Gauge("records_stalled", "1 while the ledger takes this server's renewals but not its logs.",
                server.logs_stalled());
  metrics.Gauge("ledger_used_share", "How much of etcd's quota is in use. Tombstones are refused from 0.9.",
                server.ledger_space().share_used());
  metrics.Gauge("awaited_servers",
                "Silent meta servers that hold up changes, and what to `rangewell forget`.",
                description.awaited_servers_size(),
                {{"addresses", fmt::to_string(fmt::join(description.awaited_servers(), " "))}});
  metrics.Counter("log_entries_total", "Entries written to the shards' logs.", stats.log_entries);
  metrics.Counter("tombstones_total", "Removes, and puts that were logged for nodes that are away.",
                  stats.tombstones);
  metrics.Counter("lease_renewals_total", "Nodes whose leases a poll renewed in an owner's place.",
                  server.lease_renewals());
  metrics.Counter("cold_takeovers_total", "Shards taken over without a mirror.", stats.cold_takeovers);
  metrics.Gauge("members", "Meta servers in the pool.", membership.map().members_size());
  metrics.Gauge("pool_shards", "Shards in the pool.", membership.map().shards_size());
  metrics.Gauge("ownerless_shards", "Shards in the pool that have no owner.", shards.ownerless);
  metrics.Gauge("owned_shards", "Shards that the ledger gives to this server.", shards.owned);
  metrics.Gauge("served_shards", "Owned shards that are rebuilt and confirmed.", description.shards_served());
  metrics.Counter("takeovers_total", "Shards taken or received from an earlier owner.", stats.takeovers);
  AddNodes(description, metrics);

  metrics.Gauge("objects", "Objects in this server's shards.", description.objects());
  metrics.Gauge("under_replicated_objects", "Objects that lost a replica to a failure and await a repair.",
                description.under_replicated());
  metrics.Gauge("single_copy_objects", "Objects with one replica, which become misses if its node dies.",
                description.single_copy());
  metrics.ByAnswer("lookups_total", "Keys looked up.", stats.lookup_answers,
                   {wire::OK, wire::MISS, wire::RETRY, wire::UNAVAILABLE, wire::NO_LEDGER});
  metrics.ByAnswer("refusals_total", "Steps of puts and removes that were refused.", stats.change_answers,
                   {wire::RETRY, wire::BUSY, wire::UNAVAILABLE, wire::NO_LEDGER, wire::INVALID});
  metrics.Counter("denials_total", "Calls that a token did not allow.", stats.denials);
  metrics.Counter("turned_away_total", "Connections closed before they proved a secret.", stats.turned_away);
  metrics.Counter("standby_answers_total", "Lookups answered in an owner's place.", stats.standby_answers);
  metrics.Counter("commits_total", "Puts decided.", stats.commits);
  metrics.Counter("retirements_total", "Versions removed, replaced or tidied away.", stats.retirements);
  metrics.Counter("repairs_total", "Replicas copied, for a repair or a drain.", stats.repairs);
  metrics.Counter("relays_total", "Relays ordered for hot objects.", stats.relays);
  metrics.Durations("commit_wait_seconds", "From a put's commit to its answer.", stats.commit_waits);
  metrics.Durations("remove_wait_seconds", "From a remove of a version to its answer.", stats.remove_waits);
  metrics.Durations("ledger_wait_seconds", "How long the ledger took over a renewal.",
                    membership.renewal_waits());
  for (const auto& quota : membership.map().settings().quotas()) {
    if (!visitor.Allows(access::Right::kWatch, quota.name_space())) continue;
    metrics.Gauge("namespace_quota_bytes", "The memory that a namespace may take in the whole pool.",
                  quota.bytes(), {{"namespace", wire::PrintableName(quota.name_space())}});
  }
}

// As OnLoop, once the server has described itself.
Response Described(const MetaThread& thread, const access::Grant& visitor,
                   const std::function<Response(const wire::Description&)>& look) {
  const auto description = std::make_shared<wire::Description>();
  const auto describe = [server = thread.server, description, visitor](const io::Callback& ready) {
    server->DescribeTo(visitor, [description, ready](wire::Description whole) {
      *description = std::move(whole);
      ready();
    });
  };
  return OnLoop(
      *thread.loop, [=] { return look(*description); }, describe);
}

Response Scrape(const std::vector<MetaThread>& threads, const access::Grant& visitor) {
  const auto metrics = std::make_shared<Metrics>("meta");
  metrics->Messages();
  for (size_t i = 0; i < threads.size(); ++i) {
    if (threads.size() > 1) metrics->SetCommonLabels({{"thread", std::to_string(i)}});
    Response added =
        Described(threads[i], visitor,
                  [server = threads[i].server, visitor, metrics](const wire::Description& description) {
                    AddServer(*server, description, visitor, *metrics);
                    return Response();
                  });
    if (added.status != Response().status) return added;
  }
  return metrics->Render();
}

// The first thread's that has trouble, if any has.
Response CheckAll(const std::vector<MetaThread>& threads, std::string (*trouble)(meta::Server&)) {
  for (const MetaThread& thread : threads) {
    Response result =
        OnLoop(*thread.loop, [server = thread.server, trouble] { return CheckResult(trouble(*server)); });
    if (result.status != Response().status) return result;
  }
  return CheckResult("");
}

// It costs the server's loop nothing, so it can be asked for often, and answers even when that is behind.
Response ScrapeMessages(const Request&) {
  Metrics metrics("meta");
  metrics.Messages();
  return metrics.Render();
}

// Once it is ready after a restart, it has its share of the shards again, and the next server may be stopped.
std::string WhyNotReady(meta::Server& server) {
  const meta::Membership& membership = server.membership();
  if (membership.leaving()) return "it is handing its shards over";
  if (membership.certificate_expired()) return "its certificate has expired: renew it";
  if (!membership.awaited_release().empty()) return membership.awaited_release();
  if (membership.halted()) return membership.WhyHalted();
  if (!membership.confirmed()) return "it has not joined the pool, or cannot write to the ledger";
  if (membership.cut_off())
    return "too few nodes reach it: check its --advertise, its secret and its network";
  if (membership.unproven()) return "no node has come to it: start one, or check its --pool-id";
  if (server.logs_stalled()) return "the ledger takes none of its logs' entries, so puts and removes fail";
  const Ownership shards = OwnershipOf(membership);
  const bool whole = shards.owned >= shards.due && server.Describe().shards_served() == shards.owned;
  if (!whole) return "it is still taking over its shards";
  return server.mirrors_caught_up() ? "" : "it is still copying the shards that it stands by for";
}

}  // namespace

Site MetaSite(const std::vector<MetaThread>& threads, access::CredentialsPtr credentials) {
  auto report = [first = threads.front(), credentials](const Request& request) {
    const access::Grant visitor = GrantOf(request, credentials);
    return Described(first, visitor, [=](const wire::Description& description) {
      return StatusReport(*first.server, description, visitor,
                          access::KeysOf(credentials)->secrets.has_value());
    });
  };
  auto scrape = [threads, credentials = std::move(credentials)](const Request& request) {
    return Scrape(threads, GrantOf(request, credentials));
  };
  return {
      {"/", [](const Request&) { return StatusPage(); }},
      {"/status.json", report},
      {"/metrics", scrape},
      {"/metrics/messages", ScrapeMessages},
      {"/healthz",
       [threads](const Request&) { return CheckAll(threads, [](meta::Server&) { return std::string(); }); }},
      {"/readyz", [threads](const Request&) { return CheckAll(threads, WhyNotReady); }}};
}

}  // namespace rangewell::monitor
