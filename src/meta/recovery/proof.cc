#include "meta/recovery/proof.h"

#include <algorithm>
#include <optional>

#include "meta/log/log_state.h"
#include "meta/views/view_log.h"
#include "wire/generation.h"
#include "wire/pool_mark.h"

namespace rangewell::meta {
namespace {

using Rolls = std::vector<const RolledNode*>;

uint64_t EntryOf(const RolledNode* node) { return node->roll.mark().position().index(); }

// A mark from before the terms that the latest remembers proves nothing, either way. But in one history
// no node that is leased has such a mark.
bool Contradicts(const wire::NodeRoll& roll, const wire::PoolMark& latest) {
  const wire::Position& entry = roll.mark().position();
  const bool too_old = !roll.leased() && std::cmp_equal(latest.history_size(), wire::kTermsInAMark) &&
                       entry.index() < latest.history(0).index();
  return entry.index() != 0 && !too_old && !wire::Remembers(latest, entry);
}

// Stricter than a server's test, which has a ledger that nothing has yet cast doubt on.
bool ShowTwoHistories(const Rolls& rolls, int shard) {
  const auto mark_of = [&](const RolledNode* node) -> const wire::Mark& {
    return node->roll.shards(shard).mark();
  };
  const LogState latest = LogState::Of(mark_of(std::ranges::max(rolls, {}, [&](const RolledNode* node) {
    return std::pair(mark_of(node).position().epoch(), mark_of(node).position().index());
  })));
  return std::ranges::any_of(rolls, [&](const RolledNode* node) {
    const wire::Position& entry = mark_of(node).position();
    return entry.term() != 0 && std::ranges::none_of(latest.head.history(), [&](const wire::Position& last) {
             return last.term() == entry.term() && last.index() >= entry.index();
           });
  });
}

// A node with an earlier mark cannot say whether the latest counts it. The likeliest are taken to be members,
// and the sum of their names shows whether they are.
size_t CountMissing(const wire::PoolMark& latest, Rolls rolls) {
  std::erase_if(rolls, [&](const RolledNode* node) {
    return EntryOf(node) == latest.position().index() && !node->roll.mark().has_this_node();
  });
  std::ranges::stable_sort(rolls, std::greater(), [](const RolledNode* node) {
    return std::pair(node->roll.mark().has_this_node(), EntryOf(node));
  });
  rolls.resize(std::min<size_t>(rolls.size(), latest.members()));
  uint64_t sum = 0;
  size_t sure = 0;
  for (const RolledNode* node : rolls) {
    sum += HashOf(node->address, node->incarnation);
    sure += node->roll.mark().has_this_node() ? 1 : 0;
  }
  if (rolls.size() == latest.members() && sum == latest.members_sum()) return 0;
  return std::max<size_t>(latest.members() - sure, 1);
}

// An operator cannot speak for a node that has lost its marks: its earlier run may have served with others.
bool KnowsItsPast(const RolledNode* node) {
  return EntryOf(node) != 0 && std::ranges::all_of(node->roll.shards(), &wire::NodeRoll::Shard::has_synced);
}

bool HasMissedNothing(const wire::NodeRoll& roll, const std::optional<wire::PoolMark>& last_mark) {
  return !roll.memory().doubted() && std::ranges::all_of(roll.shards(), &wire::NodeRoll::Shard::current) &&
         (roll.leased() || (last_mark && wire::Remembers(*last_mark, roll.mark().position()) &&
                            roll.leased_under() >= last_mark->floor()));
}

}  // namespace

std::vector<const wire::Stock*> StocksOf(const wire::NodeRoll& roll) {
  std::vector<const wire::Stock*> stocks;
  if (roll.has_memory()) stocks.push_back(&roll.memory());
  for (const wire::Stock& drive : roll.drives()) stocks.push_back(&drive);
  return stocks;
}

Proof Prove(std::span<const RolledNode> nodes, uint32_t latest_known, bool operators_word, uint64_t counted) {
  Proof proof;
  for (const RolledNode& node : nodes) {
    for (const wire::Stock* stock : StocksOf(node.roll)) {
      if (proof.shards != 0 && stock->generation().number() <= proof.generation.number()) continue;
      proof.generation = stock->generation();
      proof.shards = stock->shard_count();
    }
  }
  Rolls rolls;
  for (const RolledNode& node : nodes) {
    for (const wire::Stock* stock : StocksOf(node.roll))
      proof.two_histories |= wire::Contradicts(stock->generation(), proof.generation);
    const bool of_it = node.roll.memory().generation().id() == proof.generation.id();
    if (of_it && proof.shards > 0 && std::cmp_equal(node.roll.shards_size(), proof.shards))
      rolls.push_back(&node);
    proof.two_histories |= !of_it && node.roll.leased();
  }
  if (rolls.empty() || latest_known > proof.generation.number()) return proof;

  const wire::PoolMark& latest = std::ranges::max(rolls, {}, EntryOf)->roll.mark();
  for (const RolledNode* node : rolls) proof.two_histories |= Contradicts(node->roll, latest);
  for (int shard = 0; std::cmp_less(shard, proof.shards); ++shard)
    proof.two_histories |= ShowTwoHistories(rolls, shard);
  proof.members_missing = CountMissing(latest, rolls);
  if (proof.two_histories) return proof;

  const bool leased = std::ranges::any_of(rolls, [](const RolledNode* node) { return node->roll.leased(); });
  proof.witness_missing = !leased && proof.members_missing == 0 && counted > latest.position().index();
  operators_word &=
      !proof.witness_missing && rolls.size() == nodes.size() && std::ranges::all_of(rolls, KnowsItsPast);
  if (latest.members() > 0 && proof.members_missing == 0 && (leased || operators_word)) {
    proof.last_mark = latest;
    proof.needs_operators_word = !leased;
  }
  for (const RolledNode* node : rolls) {
    if (HasMissedNothing(node->roll, proof.last_mark)) proof.proved.insert(node->roll.memory().name());
  }
  return proof;
}

}  // namespace rangewell::meta
