#include "node/control/shard_table.h"

#include <algorithm>
#include <numeric>

#include "base/ids.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

void BeginInventory(ShardState& state, const wire::ShardNews& news, ShardTable::Effects& effects) {
  if (!state.current()) effects.without_relays.insert(news.index());
  const Behind behind{state.BeginInventory(news), state.only_from_disk(), wire::StampOf(news.list_from())};
  if (state.TakesReceipts(news)) {
    if (behind.missed_changes || state.from_disk()) effects.behind[news.index()] = behind;
  } else if (behind.missed_changes) {
    (state.only_from_disk() ? effects.emptied_but_for_disks : effects.emptied).insert(news.index());
  }
  if (state.from_disk() && !state.TakesReceipts(news))
    effects.oldest_labels[news.index()] = wire::StampOf(news.list_from());
  effects.to_list[news.index()] = state.term();
}

}  // namespace

ShardTable::ShardTable(size_t shards) : shards_(shards) {
  if (shards == 0) return;
  std::vector<uint32_t>& unattached = servers_[0].shards = std::vector<uint32_t>(shards);
  std::iota(unattached.begin(), unattached.end(), 0);
}

ShardTable::ShardTable(const kept::Control& saved, bool damaged) : ShardTable(saved.shards_size()) {
  lease_ = Lease(saved);
  Load(saved, damaged);
}

void ShardTable::Load(const kept::Control& saved, bool damaged) {
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    Move(index, 0);
    shards_[index].state = ShardState(saved.shards(static_cast<int>(index)), damaged);
  }
}

void ShardTable::Save(kept::Control& saved) const {
  lease_.Save(saved);
  for (const Shard& shard : shards_) *saved.add_shards() = shard.state.Save();
}

void ShardTable::Rejoin(const kept::Control& joined) {
  lease_.TakeMark(joined.mark());
  Load(joined, /*damaged=*/true);
}

void ShardTable::Enter(const kept::Control& entered, Time now) {
  lease_ = lease_.Entered(entered);
  Load(entered, /*damaged=*/false);
  if (now < lease_.ends()) return;
  for (Shard& shard : shards_) shard.state.EndStay();
}

void ShardTable::AddTo(wire::NodeRoll& roll, Time now) const {
  lease_.AddTo(roll, now);
  for (const Shard& shard : shards_) *roll.add_shards() = shard.state.Roll();
}

const std::vector<uint32_t>& ShardTable::ShardsOf(uint64_t server) const {
  static const std::vector<uint32_t> none;
  const auto found = servers_.find(server);
  return found != servers_.end() ? found->second.shards : none;
}

std::vector<bool> ShardTable::Current() const {
  std::vector<bool> current;
  current.reserve(shards_.size());
  for (const Shard& shard : shards_) current.push_back(shard.state.current());
  return current;
}

Time ShardTable::OldestSync() const {
  Time oldest = servers_.empty() ? kLongAgo : kNever;
  for (const auto& [number, server] : servers_) oldest = std::min(oldest, server.oldest_sync);
  return oldest;
}

ShardState* ShardTable::AttachedTo(uint64_t server, uint32_t shard) {
  return shard < shards_.size() && shards_[shard].server == server ? &shards_[shard].state : nullptr;
}

void ShardTable::Move(uint32_t shard, uint64_t server) {
  const uint64_t before = std::exchange(shards_[shard].server, server);
  if (before == server) return;
  std::vector<uint32_t>& from = servers_.at(before).shards;
  from.erase(std::ranges::lower_bound(from, shard));
  if (from.empty()) servers_.erase(before);
  std::vector<uint32_t>& to = servers_[server].shards;
  to.insert(std::ranges::lower_bound(to, shard), shard);
}

ShardTable::Effects ShardTable::TakeHeartbeat(uint64_t server, const wire::MetaHeartbeat& heartbeat,
                                              Time now) {
  Effects effects;
  const Time asked{Duration(heartbeat.node_clock_ns())};
  lease_.TakeMark(heartbeat.mark());
  const bool granted = TakeGrant(heartbeat.grant(), asked, now, effects);
  if (heartbeat.lists_shards()) TakeShards(server, heartbeat, granted, now, effects);

  const auto found = servers_.find(server);
  if (found == servers_.end()) return effects;
  Time& oldest_sync = found->second.oldest_sync = kNever;
  for (const uint32_t index : found->second.shards) {
    ShardState& state = shards_[index].state;
    state.NoteClaim(server, asked + wire::FromMicros(heartbeat.confirmed_for_us()));
    if (granted) state.NoteGrant(asked, heartbeat.clock_ns());
    oldest_sync = std::min(oldest_sync, state.synced_at());
    if (auto report = state.TakeProgress()) effects.reports[server].emplace_back(*report).set_index(index);
  }
  return effects;
}

bool ShardTable::HasLapsed(uint64_t server, const std::string& key) const {
  if (shards_.empty()) return false;
  const Shard& shard = shards_[ShardOf(StableHash(key), shards_.size())];
  return shard.server == server && shard.state.has_lapsed();
}

// While a lease runs no change passes the node by, so its shards stay current. That is for a new generation.
bool ShardTable::TakeGrant(const wire::Grant& grant, Time asked, Time now, Effects& effects) {
  if (!lease_.Accepts(grant, asked, now)) return false;
  const bool stranger = lease_.WasStranger(grant);
  for (uint32_t index = 0; grant.stay() != lease_.stay() && index < shards_.size(); ++index) {
    ShardState& state = shards_[index].state;
    const bool was_current = state.current();
    if (now >= lease_.ends()) state.EndStay();
    const bool was_passed_by = stranger && state.RestsOnRoster();
    if (was_passed_by && grant.may_have_lapsed()) {
      state.Lapse();
    } else if (was_passed_by) {
      state.Forfeit();
      effects.without_relays.insert(index);
      effects.emptied.insert(index);
    }
    // Its owner goes by what the node has told it.
    if (was_passed_by || state.current() != was_current || state.listing_began()) Lapse(index, effects);
    effects.current_changed = true;
  }
  lease_.TakeGrant(grant, asked);
  return true;
}

void ShardTable::TakeShards(uint64_t server, const wire::MetaHeartbeat& heartbeat, bool granted, Time now,
                            Effects& effects) {
  for (const wire::ShardNews& news : heartbeat.news()) {
    if (news.term() != 0 && news.index() < shards_.size()) Attach(server, news, now, effects);
    ShardState* state = AttachedTo(server, news.index());
    if (state == nullptr) continue;
    state->TakeNews(news);
    if (!news.has_list_from()) continue;
    if (!heartbeat.has_grant()) {
      effects.to_list[news.index()] = state->term();  // A trial, whose items are ignored.
    } else {
      granted ? BeginInventory(*state, news, effects) : Lapse(news.index(), effects);
    }
  }
  for (const uint32_t index : heartbeat.synced()) {
    ShardState* state = AttachedTo(server, index);
    if (state == nullptr) continue;
    const bool from_disk = state->from_disk();
    effects.current_changed |= !state->current();
    if (!granted || !state->Sync()) {
      Lapse(index, effects);
    } else if (from_disk) {
      effects.recovered.insert(index);
    }
  }
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    if (std::ranges::binary_search(heartbeat.shards(), index)) continue;
    shards_[index].state.Release(server);
    if (shards_[index].server != server) continue;
    Move(index, 0);
    effects.detached.insert(index);
  }
}

void ShardTable::Attach(uint64_t server, const wire::ShardNews& news, Time now, Effects& effects) {
  Shard& shard = shards_[news.index()];
  const uint64_t term_before = shard.state.term();
  const wire::ShardReport& report =
      effects.reports[server].emplace_back(shard.state.Attach(server, news, now));
  const bool attached = report.kind() == wire::ShardReport::ATTACHED;
  if (!attached && shard.server != server) return;

  if (shard.server != 0) effects.detached.insert(news.index());
  if (shard.server != 0 && shard.server != server) {
    wire::ShardReport& notice = effects.reports[shard.server].emplace_back();
    notice.set_index(news.index());
    notice.set_term(term_before);
    notice.set_kind(wire::ShardReport::SUPERSEDED);
    notice.set_epoch(news.epoch());
  }
  Move(news.index(), attached ? server : 0);
}

void ShardTable::Lapse(uint32_t shard, Effects& effects) {
  if (shards_[shard].server == 0) return;
  wire::ShardReport& notice = effects.reports[shards_[shard].server].emplace_back();
  notice.set_index(shard);
  notice.set_term(shards_[shard].state.term());
  notice.set_kind(wire::ShardReport::LAPSED);
  Move(shard, 0);
  effects.detached.insert(shard);
}

void ShardTable::ExtendClaims(uint64_t server, Time until) {
  for (const uint32_t index : ShardsOf(server)) shards_[index].state.NoteClaim(server, until);
}

std::set<uint32_t> ShardTable::StreamClosed(uint64_t server) {
  const std::set<uint32_t> detached(ShardsOf(server).begin(), ShardsOf(server).end());
  for (const uint32_t index : detached) Move(index, 0);
  return detached;
}

void ShardTable::NoteLabel(const kept::Control* oldest) {
  if (oldest != nullptr && oldest->shards_size() != std::ssize(shards_)) return;
  for (int i = 0; Shard & shard : shards_)
    shard.state.NoteLabel(oldest != nullptr ? std::optional(wire::StampOf(oldest->shards(i++).last_lease()))
                                            : std::nullopt);
}

ShardTable::Reports ShardTable::NoteForgottenFailures(uint64_t epoch) {
  Reports reports;
  if (std::exchange(forgotten_epoch_, epoch) == epoch) return reports;
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    shard.state.NoteForgottenFailures(epoch);
    if (shard.server == 0) continue;
    if (auto report = shard.state.TakeProgress())
      reports[shard.server].emplace_back(*report).set_index(index);
  }
  return reports;
}

}  // namespace rangewell::node
