#include "meta/founding.h"

#include <algorithm>
#include <ranges>

#include "base/limits.h"
#include "meta/ledger_keys.h"
#include "meta/settings.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {
namespace {

constexpr Duration kTimeout = 2s;
constexpr int kMostEarlierPools = 16;

}  // namespace

void AddEarlierPool(wire::PoolMap& map, uint64_t pool_id) {
  if (map.earlier_pools_size() < kMostEarlierPools && std::ranges::count(map.earlier_pools(), pool_id) == 0)
    map.add_earlier_pools(pool_id);
}

ledger::Transaction Founding(io::Loop& loop, const StoredMap& old, uint32_t shards, Ground ground,
                             bool inherits) {
  wire::PoolMap map;
  map.set_pool_id(loop.Random() | 1);
  map.set_version(1);
  map.set_settled(ground == Ground::kJustCreated);
  map.set_replaces(ground == Ground::kReplace);
  map.set_inherits(inherits);
  for (uint32_t i = 0; i < shards; ++i) map.add_shards();
  if (old.map) {
    InheritSettings(map, *old.map);
    AddEarlierPool(map, old.map->pool_id());
    for (uint64_t earlier : old.map->earlier_pools() | std::views::take(kMostEarlierPools / 2))
      AddEarlierPool(map, earlier);
  }
  ledger::Transaction transaction{.urgent = true};
  old.Replace(map, transaction);
  if (old.map) {
    for (const auto& member : old.map->members())
      transaction.writes.push_back({keys::Membership(member.id())});
  }
  return transaction;
}

void FoundPool(io::Loop& loop, ledger::Ledger& ledger, uint32_t shards, Ground ground,
               const std::function<void(Status)>& done) {
  if (shards == 0 || shards > kMaxShards) {
    return done({Code::kInvalid, fmt::format("a pool has 1 to {} shards", kMaxShards)});
  }
  ledger.Read(keys::Under(keys::kWatched), kTimeout, [=, &loop, &ledger](std::optional<ledger::Page> page) {
    const Status no_answer(Code::kUnavailable, "the ledger does not answer: check that it is running");
    if (!page) return done(no_answer);
    const StoredMap old = StoredMap::In(*page);
    if (!old.absent() && ground != Ground::kReplace) {
      return done({Code::kInvalid,
                   "the ledger already holds a pool: start meta servers on it, or add --replace to forget "
                   "every object"});
    }
    ledger.Apply(Founding(loop, old, shards, ground), kTimeout, [=](ledger::Commit commit) {
      done(commit.outcome == ledger::Outcome::kCommitted ? Status() : no_answer);
    });
  });
}

}  // namespace rangewell::meta
