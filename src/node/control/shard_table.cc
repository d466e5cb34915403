#include "node/control/shard_table.h"

#include <algorithm>

#include "wire/fields.h"

namespace rangewell::node {
namespace {

void BeginInventory(ShardState& state, const wire::ShardNews& news, Time now, ShardTable::Effects& effects) {
  if (now >= state.lease_ends()) effects.without_relays.insert(news.index());
  const Behind behind{state.BeginInventory(news, now), state.only_from_disk(),
                      wire::StampOf(news.list_from())};
  if (news.takes_receipts()) {
    if (behind.missed_changes || state.from_disk()) effects.behind[news.index()] = behind;
  } else if (behind.missed_changes) {
    (state.only_from_disk() ? effects.emptied_but_for_disks : effects.emptied).insert(news.index());
  }
  if (state.from_disk() && !news.takes_receipts())
    effects.oldest_labels[news.index()] = wire::StampOf(news.list_from());
  effects.to_list[news.index()] = state.term();
}

}  // namespace

ShardTable::ShardTable(const kept::Control& saved, bool damaged) {
  for (const kept::Shard& shard : saved.shards()) shards_.push_back({ShardState(shard, damaged)});
}

void ShardTable::Save(kept::Control& saved) const {
  for (const Shard& shard : shards_) *saved.add_shards() = shard.state.Save();
}

void ShardTable::Rejoin(const kept::Control& joined) {
  for (int i = 0; Shard & shard : shards_) shard = {shard.state.Rejoined(joined.shards(i++))};
}

void ShardTable::Enter(const kept::Control& entered) {
  for (int i = 0; Shard & shard : shards_) shard = {shard.state.Entered(entered.shards(i++))};
}

void ShardTable::AddTo(wire::NodeRoll& roll, Time now) const {
  for (const Shard& shard : shards_) *roll.add_shards() = shard.state.Roll(now);
}

size_t ShardTable::CountUnattached() const { return std::ranges::count(shards_, 0, &Shard::server); }

ShardState* ShardTable::AttachedTo(uint64_t server, uint32_t shard) {
  return shard < shards_.size() && shards_[shard].server == server ? &shards_[shard].state : nullptr;
}

ShardTable::Effects ShardTable::TakeHeartbeat(uint64_t server, const wire::MetaHeartbeat& heartbeat,
                                              Time now) {
  Effects effects;
  for (const wire::ShardNews& news : heartbeat.news()) {
    if (news.term() != 0 && news.index() < shards_.size()) Attach(server, news, now, effects);
    ShardState* state = AttachedTo(server, news.index());
    if (state == nullptr) continue;
    state->TakeNews(news);
    if (news.has_list_from()) BeginInventory(*state, news, now, effects);
  }

  const Time asked{Duration(heartbeat.node_clock_ns())};
  for (uint32_t index : heartbeat.leased()) {
    ShardState* state = AttachedTo(server, index);
    if (state == nullptr) continue;
    if (state->from_disk()) effects.recovered.insert(index);
    state->TakeLease(asked, heartbeat.clock_ns());
  }
  for (uint32_t index : heartbeat.extended()) {
    if (ShardState* state = AttachedTo(server, index)) state->ExtendLease(asked, now);
  }

  for (uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    if (!std::ranges::binary_search(heartbeat.shards(), index)) {
      shard.state.Release(server);
      if (shard.server != server) continue;
      shard.server = 0;
      effects.detached.insert(index);
    } else if (shard.server == server) {
      shard.state.NoteClaim(server, asked + wire::FromMicros(heartbeat.confirmed_for_us()));
      if (auto report = shard.state.TakeProgress())
        effects.reports[server].emplace_back(*report).set_index(index);
    }
  }
  return effects;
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
  shard.server = attached ? server : 0;
  if (!attached || !news.reset()) return;
  effects.without_relays.insert(news.index());
  effects.emptied.insert(news.index());
}

std::set<uint32_t> ShardTable::StreamClosed(uint64_t server) {
  std::set<uint32_t> detached;
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].server != server) continue;
    shards_[index].server = 0;
    detached.insert(index);
  }
  return detached;
}

wire::Vote ShardTable::Vote(const wire::Poll& poll) const {
  wire::Vote vote;
  vote.set_number(poll.number());
  for (const Shard& shard : shards_) vote.add_views(shard.state.view());
  return vote;
}

void ShardTable::TakeRenewal(const wire::Renewal& renewal) {
  for (int i = 0; i < std::min(renewal.shards_size(), renewal.views_size()); ++i) {
    if (renewal.shards(i) < shards_.size())
      shards_[renewal.shards(i)].state.TakeRenewal(renewal.views(i), Time(Duration(renewal.node_clock_ns())));
  }
}

void ShardTable::NoteLabel(const kept::Control* oldest) {
  if (oldest != nullptr && oldest->shards_size() != std::ssize(shards_)) return;
  for (int i = 0; Shard & shard : shards_)
    shard.state.NoteLabel(oldest != nullptr ? std::optional(wire::StampOf(oldest->shards(i++).last_lease()))
                                            : std::nullopt);
}

std::map<uint64_t, std::vector<wire::ShardReport>> ShardTable::NoteForgottenFailures(uint64_t epoch) {
  std::map<uint64_t, std::vector<wire::ShardReport>> reports;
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

void ShardTable::EndLeases() {
  for (Shard& shard : shards_) shard.state.EndLease();
}

std::vector<Time> ShardTable::LeaseEnds() const {
  std::vector<Time> ends;
  ends.reserve(shards_.size());
  for (const Shard& shard : shards_) ends.push_back(shard.state.lease_ends());
  return ends;
}

Time ShardTable::OldestSync() const {
  Time oldest = shards_.empty() ? kLongAgo : kNever;
  for (const Shard& shard : shards_)
    oldest = std::min(oldest, shard.server != 0 ? shard.state.synced_at() : kLongAgo);
  return oldest;
}

bool ShardTable::AnyLeaseIsOverdue(Time now) const {
  return std::ranges::any_of(shards_, [&](const Shard& shard) { return shard.state.LeaseIsOverdue(now); });
}

}  // namespace rangewell::node
