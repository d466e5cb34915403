#include "meta/recovery/decision.h"

#include <fmt/format.h>

#include <algorithm>

#include "meta/ownership/founding.h"
#include "meta/ownership/settings.h"
#include "meta/ownership/stored_map.h"
#include "wire/fields.h"
#include "wire/figures.h"
#include "wire/pool_map.h"

namespace rangewell::meta {
namespace {

constexpr size_t kMostListed = 20;

Status CheckServers(const Survey& survey) {
  if (const auto serving = std::ranges::find_if(survey.servers, &wire::ServerRoll::confirmed);
      serving != survey.servers.end()) {
    return {
        Code::kInvalid,
        fmt::format("the meta server {} is serving the pool, from another ledger than this: check --ledger, "
                    "or stop that server if its ledger is the wrong one",
                    serving->address())};
  }
  if (!survey.silent.empty()) {
    return {Code::kUnavailable,
            fmt::format("no answer from the meta servers {}, which may still be serving. Mend that, or make "
                        "sure that they are stopped, and name each with --dead",
                        fmt::join(survey.silent, ", "))};
  }
  if (survey.nodes.empty())
    return {Code::kUnavailable,
            "no node has answered, and only the nodes know the pool's history: start them"};
  return {};
}

// The latest of the pool's maps that anyone has, with the latest quotas.
wire::PoolMap LatestMap(const Survey& survey, const StoredMap& stored) {
  std::vector<const wire::PoolMap*> maps;
  maps.reserve(survey.servers.size() + 1);
  for (const wire::ServerRoll& server : survey.servers) maps.push_back(&server.map());
  if (stored.map && stored.map->pool_id() == survey.pool_id) maps.push_back(&*stored.map);
  wire::PoolMap latest = *std::ranges::max(maps, {}, [](const wire::PoolMap* map) {
    return std::pair(map->generation().number(), map->version());
  });
  const auto take_quotas = [&](const wire::PoolMap::Settings& settings) {
    if (settings.quotas_revision() > latest.settings().quotas_revision())
      CopyQuotas(settings, *latest.mutable_settings());
  };
  for (const wire::PoolMap* map : maps) {
    take_quotas(map->settings());
    latest.set_version(std::max(latest.version(), map->version()));
  }
  for (const RolledNode& node : survey.nodes) take_quotas(node.roll.quotas());
  return latest;
}

wire::PoolMap NextMap(const Survey& survey, const wire::PoolMap& latest, const Proof& proof, Guess guess) {
  const bool nodes_know_best = proof.shards != 0 && proof.generation.number() >= latest.generation().number();
  const uint32_t shards = nodes_know_best ? std::min(proof.shards, kMaxShards) : latest.shards_size();
  wire::Generation generation;
  generation.set_waits(true);
  generation.set_number(shards == 0 ? guess.generation
                                    : std::max(latest.generation().number(), proof.generation.number()) + 1);
  for (const wire::ServerRoll& server : survey.servers)
    generation.set_number(std::max(generation.number(), server.next_generation()));
  // Never a stock's, which may be of an earlier pool that had this id.
  generation.set_first_kept(latest.generation().first_kept());
  wire::PoolMap next = FirstMapOf(survey.pool_id, generation, shards != 0 ? shards : guess.shards, latest);
  next.set_has_had_disks(latest.has_had_disks());
  next.mutable_admissions()->set_parent(proof.generation.id());
  if (proof.last_mark) {
    *next.mutable_admissions()->mutable_last_mark() = *proof.last_mark;
    next.mutable_admissions()->mutable_last_mark()->clear_ledger();
  }
  return next;
}

using Stocks = std::vector<Decision::Unproved>;

// Sorts the stocks that have replicas, and that do not enter the decision's generation.
void ListTheRest(const Survey& survey, Decision& decision,
                 const std::function<bool(const wire::Stock&)>& enters) {
  for (const auto& [address, roll, incarnation] : survey.nodes) {
    for (const wire::Stock* stock : StocksOf(roll)) {
      if (stock->replicas() == 0) continue;
      if (stock->generation().number() < decision.map.generation().first_kept()) {
        decision.replaced.push_back({address, *stock});
      } else if (!enters(*stock)) {
        decision.unproved.push_back({address, *stock});
      }
    }
  }
  for (Stocks* stocks : {&decision.unproved, &decision.replaced})
    std::ranges::stable_sort(*stocks, {}, &Decision::Unproved::node);
}

std::string ExplainStocks(const char* heading, const Stocks& stocks) {
  std::string text = stocks.empty() ? "" : heading;
  for (size_t i = 0; i < std::min(stocks.size(), kMostListed); ++i) {
    const auto& [node, stock] = stocks[i];
    text += fmt::format("  {}: {} replicas{}{}\n", node, stock.replicas(),
                        stock.drive().empty() ? "" : " on ", stock.drive());
  }
  if (stocks.size() > kMostListed) text += fmt::format("  and {} more\n", stocks.size() - kMostListed);
  return text;
}

std::string ExplainProof(const Survey& survey, const Decision& decision) {
  const Proof& proof = decision.proof;
  std::string text = fmt::format(
      "The pool {:016x} is halted, since {}.\n{} meta servers and {} nodes have answered. {} of "
      "those nodes are proved to have missed no change.\n",
      survey.pool_id, decision.why_halted, survey.servers.size(), survey.nodes.size(), proof.proved.size());
  if (proof.shards == 0)
    text += fmt::format(
        "None of those nodes remembers the pool, so it will be empty, with {} shards. If any of its nodes or "
        "disks may still come, start one first, or give its number as --shards.\n",
        decision.map.shards_size());
  if (proof.two_histories) text += "The nodes have followed two histories, so neither proves anything.\n";
  for (const auto& [address, roll, incarnation] : survey.nodes) {
    if (!decision.unproved.empty() && roll.memory().generation().id() != proof.generation.id())
      text += fmt::format(
          "{} is not in the pool's last generation, so only leases prove anything while it answers.\n",
          address);
  }
  std::set<std::string> down;
  for (const wire::ServerRoll& server : survey.servers)
    down.insert(server.nodes_down().begin(), server.nodes_down().end());
  for (const RolledNode& node : survey.nodes) down.erase(node.address);
  if (proof.witness_missing)
    text += "A meta server has served with nodes that are missing, and that know more than these.\n";
  if ((proof.needs_operators_word || proof.witness_missing) && !down.empty())
    text += fmt::format("These other nodes have been up, and are down: {}.\n", fmt::join(down, ", "));
  if (proof.members_missing > 0) {
    text +=
        fmt::format("{} of the nodes that last served are missing, or have lost their memory{}{}.\n",
                    proof.members_missing, down.empty() ? "" : ". These are down: ", fmt::join(down, ", "));
  }
  for (const auto& quota : decision.map.settings().quotas()) {
    text += fmt::format("The namespace {} has a quota of {} bytes.\n",
                        wire::PrintableName(quota.name_space()), quota.bytes());
  }
  return text;
}

}  // namespace

Result<Decision> Decide(const Survey& survey, bool operators_word, Guess guess) {
  if (survey.servers.empty())
    return Status(Code::kUnavailable, "no meta server of the pool answers: start them, or check --pool");
  const StoredMap stored = StoredMap::In(survey.page);
  Decision decision{.why_halted = stored.FaultFor(survey.pool_id)};
  if (stored.OfLaterRelease()) return Status(Code::kInvalid, decision.why_halted);
  if (stored.map && stored.map->pool_id() != survey.pool_id && !stored.IsACopy()) {
    return Status(Code::kInvalid,
                  decision.why_halted + ". That pool may be using it, so give this one an empty ledger");
  }
  if (stored.map && decision.why_halted.empty()) {
    decision.why_halted = stored.map->halted();
    if (decision.why_halted.empty()) {
      const auto goes_by_it = [&](const wire::ServerRoll& server) {
        return server.halted().empty() && server.map().generation().id() == stored.map->generation().id();
      };
      if (std::ranges::none_of(survey.servers, goes_by_it)) {
        return Status(Code::kUnavailable,
                      "this ledger has no fault, but no meta server goes by it: check --ledger, or give them "
                      "this ledger");
      }
      decision.map = *stored.map;
      const wire::Generation& generation = stored.map->generation();
      ListTheRest(survey, decision, [&](const wire::Stock& stock) {
        return stock.generation().id() == generation.id() && !stock.doubted();
      });
      return decision;
    }
  }

  if (Status servers = CheckServers(survey); !servers.ok()) return servers;
  const wire::PoolMap latest = LatestMap(survey, stored);
  const uint64_t counted =
      std::ranges::max_element(survey.servers, {}, &wire::ServerRoll::counted)->counted();
  decision.proof = Prove(survey.nodes, latest.generation().number(), operators_word, counted);
  decision.map = NextMap(survey, latest, decision.proof, guess);
  ListTheRest(survey, decision,
              [&](const wire::Stock& stock) { return decision.proof.proved.contains(stock.name()); });
  return decision;
}

std::string Explain(const Survey& survey, const Decision& decision) {
  std::string text = decision.why_halted.empty()
                         ? fmt::format("The ledger of the pool {:016x} is sound.\n", survey.pool_id)
                         : ExplainProof(survey, decision);
  return text +
         ExplainStocks("These are from before `rangewell init --replace`, and will be destroyed:\n",
                       decision.replaced) +
         ExplainStocks("Nothing proves that these have missed no remove:\n", decision.unproved);
}

}  // namespace rangewell::meta
