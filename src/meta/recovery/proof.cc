#include "meta/recovery/proof.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "meta/log/log_state.h"
#include "wire/generation.h"

namespace rangewell::meta {
namespace {

using Rolls = std::vector<const wire::NodeRoll*>;

bool HasALease(const wire::NodeRoll& roll) {
  return std::ranges::any_of(roll.shards(), &wire::NodeRoll::Shard::leased);
}

bool ShowsMembership(const wire::Mark& mark, const wire::View& view) {
  return std::ranges::any_of(mark.views(), [&](const wire::View& own) {
    return own.has_this_node() && wire::TagOf(own) == wire::TagOf(view);
  });
}

// None if the mark has no view with members. A view is known to have counted only if its own epoch, or a
// later one, has gone on. Otherwise the members of the one before may have witnessed the next entry.
std::optional<size_t> CountMissing(const wire::Mark& latest, const Rolls& rolls, int shard) {
  const wire::Position& last = latest.position();
  std::optional<size_t> missing;
  for (const wire::View& view : std::views::reverse(latest.views())) {
    if (view.size() == 0) continue;
    const size_t present = std::ranges::count_if(
        rolls, [&](const wire::NodeRoll* roll) { return ShowsMembership(roll->shards(shard).mark(), view); });
    const bool is_first = !missing;
    missing = std::max(missing.value_or(0), view.size() - std::min<size_t>(view.size(), present));
    if (!is_first || (wire::TagOf(view) != last.term() + last.index() && last.index() > 1)) break;
  }
  return missing;
}

// Stricter than a server's test, which has a ledger that nothing has yet cast doubt on.
bool Remembers(const LogState& log, const wire::Position& entry) {
  return entry.term() == 0 || std::ranges::any_of(log.head.history(), [&](const wire::Position& last) {
           return last.term() == entry.term() && last.index() >= entry.index();
         });
}

const wire::Mark& LatestMark(const Rolls& rolls, int shard) {
  const auto progress = [&](const wire::NodeRoll* roll) {
    const wire::Position& position = roll->shards(shard).mark().position();
    return std::pair(position.epoch(), position.index());
  };
  return std::ranges::max(rolls, {}, progress)->shards(shard).mark();
}

// Gives the shard's floor, if that is known. An operator cannot speak for a node that has lost its marks: its
// earlier run may have served with others.
std::optional<Stamp> CallRoll(const Rolls& rolls, int shard, bool operators_word, Proof& proof) {
  const wire::Mark& latest = LatestMark(rolls, shard);
  const LogState log = LogState::Of(latest);
  bool leased = false;
  for (const wire::NodeRoll* roll : rolls) {
    proof.two_histories |= !Remembers(log, roll->shards(shard).mark().position());
    leased |= roll->shards(shard).leased();
    operators_word &= roll->shards(shard).has_synced() && roll->shards(shard).mark().position().term() != 0;
  }
  const std::optional<size_t> missing = CountMissing(latest, rolls, shard);
  proof.members_missing = std::max(proof.members_missing, missing.value_or(0));
  if (missing != 0U || !(leased || operators_word)) return std::nullopt;
  proof.needs_operators_word |= !leased;
  Stamp floor = wire::StampOf(latest.floor());
  for (const wire::Gap& gap : latest.gaps()) floor = std::max(floor, StampAt(gap.epoch(), kLongAgo));
  return floor;
}

bool HasMissedNothing(const wire::NodeRoll& roll, std::span<const std::optional<Stamp>> floors) {
  for (size_t i = 0; const wire::NodeRoll::Shard& shard : roll.shards()) {
    const std::optional<Stamp>& floor = floors[i++];
    if (!shard.leased() && !(floor && shard.has_synced() && wire::StampOf(shard.synced()) >= *floor))
      return false;
  }
  return !roll.memory().doubted();
}

}  // namespace

std::vector<const wire::Stock*> StocksOf(const wire::NodeRoll& roll) {
  std::vector<const wire::Stock*> stocks;
  if (roll.has_memory()) stocks.push_back(&roll.memory());
  for (const wire::Stock& drive : roll.drives()) stocks.push_back(&drive);
  return stocks;
}

Proof Prove(std::span<const RolledNode> nodes, uint32_t latest_known, bool operators_word) {
  Proof proof;
  for (const RolledNode& node : nodes) {
    for (const wire::Stock* stock : StocksOf(node.roll)) {
      if (proof.shards != 0 && stock->generation().number() <= proof.generation.number()) continue;
      proof.generation = stock->generation();
      proof.shards = stock->shard_count();
    }
  }
  Rolls rolls;
  for (const auto& [address, roll] : nodes) {
    for (const wire::Stock* stock : StocksOf(roll))
      proof.two_histories |= wire::Contradicts(stock->generation(), proof.generation);
    const bool of_it = roll.memory().generation().id() == proof.generation.id();
    if (of_it && proof.shards > 0 && std::cmp_equal(roll.shards_size(), proof.shards)) rolls.push_back(&roll);
    proof.two_histories |= !of_it && HasALease(roll);
  }
  if (rolls.empty() || latest_known > proof.generation.number()) return proof;

  std::vector<std::optional<Stamp>> floors;
  floors.reserve(proof.shards);
  for (int shard = 0; std::cmp_less(shard, proof.shards); ++shard)
    floors.push_back(CallRoll(rolls, shard, operators_word && rolls.size() == nodes.size(), proof));
  if (proof.two_histories) {
    proof.needs_operators_word = false;
    return proof;
  }
  for (const wire::NodeRoll* roll : rolls) {
    if (HasMissedNothing(*roll, floors)) proof.proved.insert(roll->memory().name());
  }
  if (std::ranges::count(floors, std::optional<Stamp>()) > 0) return proof;
  for (int shard = 0; std::cmp_less(shard, proof.shards); ++shard) {
    const Stamp last_epoch = StampAt(LatestMark(rolls, shard).position().epoch(), kLongAgo);
    proof.floors.push_back(std::max(floors[shard].value_or(Stamp()), last_epoch));
  }
  return proof;
}

}  // namespace rangewell::meta
