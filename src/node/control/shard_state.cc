#include "node/control/shard_state.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kOverdueAfter = 2 * kHeartbeatInterval;

}  // namespace

ShardState::ShardState(const kept::Shard& saved, bool damaged)
    : epoch_(saved.epoch()),
      term_(saved.term()),
      claimed_until_(Duration(saved.claimed_until_ns())),
      listed_(saved.listed()),
      new_run_(saved.new_run()),
      emptied_in_(damaged ? epoch_ : saved.emptied_in()),
      synced_(wire::StampOf(saved.synced())),
      last_lease_(wire::StampOf(saved.last_lease())),
      from_disk_(saved.from_disk()),
      kept_by_order_(saved.kept_by_order()),
      mark_(saved.mark()) {
  if (saved.has_memory_synced()) memory_synced_ = wire::StampOf(saved.memory_synced());
}

kept::Shard ShardState::Save() const {
  kept::Shard saved;
  saved.set_epoch(epoch_);
  saved.set_term(term_);
  saved.set_claimed_until_ns(claimed_until_.time_since_epoch().count());
  saved.set_listed(listed_);
  saved.set_new_run(new_run_);
  saved.set_emptied_in(emptied_in_);
  wire::SetStamp(saved.mutable_synced(), synced_);
  wire::SetStamp(saved.mutable_last_lease(), last_lease_);
  saved.set_from_disk(from_disk_);
  saved.set_kept_by_order(kept_by_order_);
  if (memory_synced_) wire::SetStamp(saved.mutable_memory_synced(), *memory_synced_);
  *saved.mutable_mark() = mark_;
  return saved;
}

ShardState ShardState::Rejoined(const kept::Shard& joined) const {
  ShardState state(joined, /*damaged=*/true);
  state.view_ = view_;
  return state;
}

ShardState ShardState::Entered(const kept::Shard& entered) const {
  ShardState state(entered, /*damaged=*/false);
  state.granted_ = granted_;
  state.renewed_until_ = renewed_until_;
  return state;
}

wire::NodeRoll::Shard ShardState::Roll(Time now) const {
  wire::NodeRoll::Shard roll;
  *roll.mutable_mark() = mark_;
  if (from_disk_) return roll;
  wire::SetStamp(roll.mutable_synced(), synced_);
  roll.set_leased(now < lease_ends());
  return roll;
}

Time ShardState::lease_ends() const { return std::max(granted_ + kLease, renewed_until_); }

bool ShardState::LeaseIsOverdue(Time now) const {
  return now > granted_ + kOverdueAfter && now < granted_ + outage_limit_;
}

wire::ShardReport ShardState::Attach(uint64_t server, const wire::ShardNews& news, Time now) {
  wire::ShardReport report;
  report.set_index(news.index());
  report.set_term(news.term());
  if (news.term() != term_ && now < claimed_until_ && claimant_ != server) {
    report.set_kind(wire::ShardReport::CLAIMED);
  } else if (news.term() != term_ && news.epoch() <= epoch_) {
    report.set_kind(wire::ShardReport::SUPERSEDED);
    report.set_epoch(epoch_);
  } else {
    epoch_ = news.epoch();
    term_ = news.term();
    offered_view_ = held_view_ = 0;
    synced_at_ = kLongAgo;
    unreported_ = false;
    if (news.reset()) Reset();
    report.set_kind(wire::ShardReport::ATTACHED);
    report.set_from_disk(from_disk_);
    report.set_kept_by_order(kept_by_order_);
    if (memory_synced_) wire::SetStamp(report.mutable_memory_synced(), *memory_synced_);
    if (label_) wire::SetStamp(report.mutable_label(), *label_);
    report.set_empty(!listed_);
    report.set_emptied_in(emptied_in_);
    wire::SetStamp(report.mutable_synced(), synced_);
    *report.mutable_mark() = mark_;
  }
  return report;
}

void ShardState::Reset() {
  emptied_in_ = epoch_;
  view_ = 0;
  EndLease();
  listed_ = false;
  memory_synced_.reset();
}

void ShardState::NoteClaim(uint64_t server, Time until) {
  claimed_until_ = std::exchange(claimant_, server) == server ? std::max(claimed_until_, until) : until;
}

void ShardState::Release(uint64_t server) {
  if (claimant_ == server) claimed_until_ = kLongAgo;
}

void ShardState::TakeNews(const wire::ShardNews& news) {
  if (news.view() != 0) {
    offered_view_ = news.view();
    offered_limit_ = std::chrono::seconds(news.outage_limit_s());
  }
  if (!news.has_mark()) return;
  wire::Mark before = std::exchange(mark_, news.mark());
  unreported_ = true;
  if (mark_.history().empty() && mark_.position().term() == before.position().term())
    mark_.mutable_history()->swap(*before.mutable_history());
  if (mark_.views().empty()) mark_.mutable_views()->Swap(before.mutable_views());
}

void ShardState::TakeLease(Time asked, int64_t owner_clock_ns) {
  Grant(asked);
  synced_at_ = asked;
  synced_ = last_lease_ = {epoch_, owner_clock_ns};
  from_disk_ = kept_by_order_ = false;
  memory_synced_.reset();
}

void ShardState::ExtendLease(Time asked, Time now) {
  if (now < lease_ends()) Grant(asked);
}

void ShardState::Grant(Time asked) {
  granted_ = std::max(granted_, asked);
  view_ = term_ + offered_view_;
  outage_limit_ = offered_limit_;
  unreported_ |= std::exchange(held_view_, offered_view_) != offered_view_;
}

void ShardState::TakeRenewal(uint64_t view, Time asked) {
  if (view != view_) return;
  renewed_until_ = std::max(renewed_until_, std::min(asked + kRenewal, granted_ + outage_limit_));
}

std::optional<wire::ShardReport> ShardState::TakeProgress() {
  if (!std::exchange(unreported_, false)) return std::nullopt;
  wire::ShardReport report;
  report.set_term(term_);
  report.set_mark_held(mark_.position().term() == term_ ? mark_.position().index() : 0);
  if (label_) wire::SetStamp(report.mutable_label(), *label_);
  report.set_view_held(held_view_);
  report.set_emptied_in(emptied_in_);
  return report;
}

bool ShardState::BeginInventory(const wire::ShardNews& news, Time now) {
  const bool was_away = std::exchange(listed_, true) && now >= lease_ends();
  const bool new_run = std::exchange(new_run_, false);
  const auto catch_up = [&](Stamp& synced, Stamp base) {
    const bool behind = was_away && !kept_by_order_ && synced < base;
    if (!behind || !news.takes_receipts())
      synced = std::max(synced, base);  // Or it stays behind, until a lease.
    if (behind && !new_run) emptied_in_ = epoch_;
    return behind;
  };
  const bool missed_changes = catch_up(synced_, wire::StampOf(news.list_from()));
  return memory_synced_ ? catch_up(*memory_synced_, wire::StampOf(news.memory_from())) : missed_changes;
}

void ShardState::NoteForgottenFailures(uint64_t epoch) {
  unreported_ |= epoch > emptied_in_;
  emptied_in_ = std::max(emptied_in_, epoch);
}

}  // namespace rangewell::node
