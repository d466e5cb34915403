#include "meta/ownership/founding.h"

#include "base/limits.h"
#include "meta/ownership/settings.h"
#include "meta/ownership/stored_map.h"
#include "meta/views/view_cells.h"

namespace rangewell::meta {
namespace {

constexpr Duration kTimeout = 2s;

Result<wire::PoolMap> NewPool(const StoredMap& old, const Founding& founding, io::Loop& loop) {
  if (!old.absent()) {
    return Status(Code::kInvalid,
                  old.map
                      ? fmt::format("the ledger already holds the pool {:016x}: start meta servers on it, "
                                    "or add --replace to forget every object",
                                    old.map->pool_id())
                      : "the ledger holds a damaged pool: run `rangewell recover`");
  }
  wire::Generation generation;
  generation.set_id(loop.Random() | 1);
  generation.set_waits(founding.pool_id != 0 && !founding.id_is_new);
  return FirstMapOf(founding.pool_id != 0 ? founding.pool_id : loop.Random() | 1, generation,
                    founding.shards != 0 ? founding.shards : kDefaultShards, {});
}

// Only a sound ledger is sure to know the latest generation, which the next one must outnumber.
Result<wire::PoolMap> EmptiedPool(const StoredMap& old, const Founding& founding, io::Loop& loop) {
  if (old.absent()) return Status(Code::kInvalid, "the ledger holds no pool to replace: check --ledger");
  if (old.OfEarlierRelease()) {
    return Status(Code::kInvalid,
                  "the pool is of an earlier release: upgrade its servers first, or use their program");
  }
  std::string fault = old.FaultFor(founding.pool_id != 0 || !old.map ? founding.pool_id : old.map->pool_id());
  if (fault.empty() && !old.map->halted().empty()) fault = "the pool is halted, since " + old.map->halted();
  if (!fault.empty())
    return Status(Code::kInvalid, fault + ": check --ledger, or run `rangewell recover` first");
  wire::Generation generation;
  generation.set_id(loop.Random() | 1);
  generation.set_number(old.map->generation().number() + 1);
  generation.set_first_kept(generation.number());
  generation.set_waits(true);
  return FirstMapOf(old.map->pool_id(), generation,
                    founding.shards != 0 ? founding.shards : old.map->shards_size(), *old.map);
}

}  // namespace

wire::PoolMap FirstMapOf(uint64_t pool_id, const wire::Generation& generation, uint32_t shards,
                         const wire::PoolMap& earlier) {
  wire::PoolMap map;
  map.set_pool_id(pool_id);
  *map.mutable_generation() = generation;
  map.set_version(earlier.version());
  map.set_settled(true);
  map.set_has_view_log(true);
  for (uint32_t i = 0; i < shards; ++i) map.add_shards();
  if (earlier.has_settings()) InheritSettings(map, earlier);
  return map;
}

ledger::Transaction BeginGeneration(const ledger::Page& page, const wire::PoolMap& first, uint64_t random) {
  ledger::Transaction transaction{.urgent = true};
  transaction.writes.push_back(HeadCell(ViewLog::FirstOf(first.generation())));
  transaction.writes.push_back({keys::kKnock});
  for (const ledger::Cell& cell : page.cells) {
    if (cell.key.starts_with(keys::kRenewals) && transaction.writes.size() < ledger::kMaxCells - 2)
      transaction.writes.push_back({keys::Membership(keys::LastNumberOf(cell.key))});
  }
  StoredMap::In(page).Replace(first, random, transaction);
  return transaction;
}

void RetireLedger(io::Loop& loop, ledger::Ledger& ledger, uint64_t pool_id, uint32_t generation,
                  const io::Callback& done) {
  ledger.Read(StoredMap::Scan(), kTimeout, [=, &loop, &ledger](const std::optional<ledger::Page>& page) {
    const StoredMap old = page ? StoredMap::In(*page) : StoredMap();
    if (!old.map || old.map->pool_id() != pool_id || old.map->generation().number() >= generation ||
        !old.map->halted().empty())
      return done();
    wire::PoolMap retired = *old.map;
    retired.set_halted("`rangewell recover` has moved the pool from this ledger to another");
    ledger::Transaction transaction{.urgent = true};
    old.Replace(std::move(retired), loop.Random(), transaction);
    ledger.Apply(std::move(transaction), kTimeout, [=, &loop, &ledger](ledger::Commit commit) {
      commit.outcome == ledger::Outcome::kRefused ? RetireLedger(loop, ledger, pool_id, generation, done)
                                                  : done();
    });
  });
}

void FoundPool(io::Loop& loop, ledger::Ledger& ledger, const Founding& founding,
               const std::function<void(Result<uint64_t>)>& done) {
  if (founding.shards > kMaxShards)
    return done(Status(Code::kInvalid, fmt::format("a pool has 1 to {} shards", kMaxShards)));
  ledger.Read(StoredMap::Scan(), kTimeout, [=, &loop, &ledger](std::optional<ledger::Page> page) {
    const Status no_answer(Code::kUnavailable, "the ledger does not answer: check that it is running");
    if (!page) return done(no_answer);
    const StoredMap old = StoredMap::In(*page);
    if (old.OfLaterRelease()) return done(Status(Code::kInvalid, old.FaultFor(founding.pool_id)));
    if (!founding.replace && old.map && old.map->pool_id() == founding.pool_id) return done(founding.pool_id);
    const Result<wire::PoolMap> first = (founding.replace ? EmptiedPool : NewPool)(old, founding, loop);
    if (!first.ok()) return done(first.status());
    ledger.Apply(BeginGeneration(*page, *first, loop.Random()), kTimeout,
                 [done, no_answer, id = first->pool_id()](ledger::Commit commit) {
                   if (commit.outcome == ledger::Outcome::kCommitted) return done(id);
                   done(commit.outcome == ledger::Outcome::kRefused
                            ? Status(Code::kUnavailable, "the pool's map has just changed")
                            : Status(Code::kTimeout, no_answer.message()));
                 });
  });
}

}  // namespace rangewell::meta
