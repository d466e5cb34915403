#include "meta/ownership/founding.h"

#include <algorithm>
#include <ranges>

#include "base/limits.h"
#include "meta/log/ledger_keys.h"
#include "meta/ownership/settings.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {
namespace {

constexpr Duration kTimeout = 2s;

}  // namespace

ledger::Transaction Founding(const StoredMap& old, const Identity& pool, Ground ground, uint64_t founding) {
  wire::PoolMap map;
  map.set_pool_id(pool.id);
  map.set_generation(pool.generation);
  map.set_founding(founding);
  map.set_settings_lost(old.map ? old.map->settings_lost() : ground != Ground::kJustCreated);
  map.set_restored_from(old.map ? old.map->restored_from() : 0);
  map.set_version(1);
  map.set_settled(ground == Ground::kJustCreated || ground == Ground::kWiped);
  for (uint32_t i = 0; i < pool.shards; ++i) map.add_shards()->set_logged(ground == Ground::kWiped);
  if (old.map) InheritSettings(map, *old.map);

  ledger::Transaction transaction{.urgent = true};
  old.Replace(map, transaction);
  if (old.map) {
    for (const auto& member : old.map->members())
      transaction.writes.push_back({keys::Membership(member.id())});
  }
  return transaction;
}

void FoundPool(io::Loop& loop, ledger::Ledger& ledger, uint32_t shards, uint64_t generation, Ground ground,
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
    const Identity pool{loop.Random() | 1, std::max(generation, old.map ? old.map->generation() + 1 : 1),
                        shards};
    ledger.Apply(Founding(old, pool, ground, /*founding=*/0), kTimeout, [=](ledger::Commit commit) {
      done(commit.outcome == ledger::Outcome::kCommitted ? Status()
                                                         : Status(Code::kTimeout, no_answer.message()));
    });
  });
}

}  // namespace rangewell::meta
