#include "node/control/shard_state.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"
#include "wire/fields.h"
#include "wire/marks.h"

namespace rangewell::node {
namespace {

constexpr Duration kOverdueAfter = 2 * kHeartbeatInterval;

bool EndWithTheSameTombstone(const wire::Mark& one, const wire::Mark& other) {
  wire::LogBounds ours, theirs;
  return ours.ParseFromString(one.bounds()) && theirs.ParseFromString(other.bounds()) &&
         ours.end().entry().term() != 0 && ours.end().SerializeAsString() == theirs.end().SerializeAsString();
}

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
      changed_elsewhere_(saved.changed_elsewhere()),
      mark_(saved.mark()) {
  if (saved.has_memory_synced()) memory_synced_ = wire::StampOf(saved.memory_synced());
  mark_.MergeFrom(saved.past());
  if (saved.has_hold()) hold_ = saved.hold();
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
  saved.set_changed_elsewhere(changed_elsewhere_);
  if (memory_synced_) wire::SetStamp(saved.mutable_memory_synced(), *memory_synced_);
  *saved.mutable_mark() = mark_;
  *saved.mutable_past() = wire::TakePastFrom(*saved.mutable_mark());
  if (hold_) *saved.mutable_hold() = *hold_;
  return saved;
}

ShardState ShardState::Rejoined(const kept::Shard& joined) const {
  ShardState state(joined, /*damaged=*/true);
  state.view_ = view_;
  return state;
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
    unreported_ = offered_ = false;
    if (news.reset()) Reset(news.ousted());
    report.set_kind(wire::ShardReport::ATTACHED);
    report.set_from_disk(from_disk_);
    report.set_changed_elsewhere(changed_elsewhere_);
    if (memory_synced_) wire::SetStamp(report.mutable_memory_synced(), *memory_synced_);
    if (label_) wire::SetStamp(report.mutable_label(), *label_);
    report.set_empty(!listed_);
    report.set_emptied_in(emptied_in_);
    wire::SetStamp(report.mutable_synced(), synced_);
    *report.mutable_mark() = mark_;
    report.set_knows_gaps(true);
    owner_knows_gaps_ = news.knows_gaps();
    if (!owner_knows_gaps_) wire::TakePastFrom(*report.mutable_mark());
    if (hold_ && owner_knows_gaps_) *report.mutable_hold() = *hold_;
  }
  return report;
}

void ShardState::Reset(bool ousted) {
  emptied_in_ = epoch_;
  view_ = 0;
  EndLease();
  if (ousted) {
    hold_.emplace().set_before(epoch_);
    hold_->set_ousted(true);
    first_held_ = {};
    return;
  }
  listed_ = false;
  hold_.reset();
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
  // A new owner has yet to read the last batch.
  if (before.recent().size() > mark_.recent().size() && EndWithTheSameTombstone(before, mark_))
    mark_.mutable_recent()->swap(*before.mutable_recent());
  if (mark_.history().empty() && mark_.position().term() == before.position().term()) {
    mark_.mutable_history()->swap(*before.mutable_history());
    *mark_.mutable_gaps() = before.gaps();
  }
  for (wire::Gap& gap : *mark_.mutable_gaps())
    gap.set_has_this_node(wire::ShowsMembership(before, gap.view()));
  if (mark_.views().empty()) return mark_.mutable_views()->Swap(before.mutable_views());
  // An owner that has a view only from marks does not know its members.
  for (wire::View& view : *mark_.mutable_views()) {
    if (wire::ShowsMembership(before, wire::TagOf(view))) view.set_has_this_node(true);
  }
}

void ShardState::TakeLease(Time asked, int64_t owner_clock_ns) {
  Grant(asked);
  synced_at_ = asked;
  synced_ = last_lease_ = {epoch_, owner_clock_ns};
  from_disk_ = changed_elsewhere_ = false;
  memory_synced_.reset();
  if (offered_) EndHold();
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
  if (hold_ && owner_knows_gaps_) *report.mutable_hold() = *hold_;
  return report;
}

bool ShardState::BeginInventory(const wire::ShardNews& news, Time now) {
  was_away_ = std::exchange(listed_, true) && now >= lease_ends();
  const bool new_run = std::exchange(new_run_, false);
  const auto catch_up = [&](Stamp& synced, Stamp base) {
    const bool behind = was_away_ && synced < base;
    if (!behind || !news.takes_receipts())
      synced = std::max(synced, base);  // Or it stays behind, until a lease.
    if (behind && !new_run) emptied_in_ = epoch_;
    return behind;
  };
  const bool missed_changes = catch_up(synced_, wire::StampOf(news.list_from()));
  return memory_synced_ ? catch_up(*memory_synced_, wire::StampOf(news.memory_from())) : missed_changes;
}

uint64_t ShardState::TakeVerdict(const wire::ShardNews& news) {
  offered_ = hold_ && news.verdict() == wire::Hold::RELEASE;
  if (!hold_ || news.verdict() != wire::Hold::DROP) return 0;
  const uint64_t before = hold_->before();
  EndHold();
  return before;
}

bool ShardState::HoldIfInDoubt(const wire::ShardNews& news) {
  Stamp synced = std::min(synced_, memory_synced_.value_or(synced_));
  if (!was_away_ || synced.epoch >= news.doubted_before()) return false;
  if (hold_) synced = std::min(synced, wire::StampOf(hold_->synced()));
  const uint64_t before = std::max(news.doubted_before(), hold().before);
  if (!hold_) hold_.emplace();
  hold_->set_before(before);
  if (from_disk_ && synced_.epoch < news.doubted_before()) wire::NoteHeldLabel(*hold_, synced_);
  wire::SetStamp(hold_->mutable_synced(), synced);
  first_held_ = {};
  offered_ = false;
  emptied_in_ = epoch_;
  unreported_ = true;
  return true;
}

void ShardState::NoteForgottenFailures(uint64_t epoch) {
  unreported_ |= epoch > emptied_in_;
  emptied_in_ = std::max(emptied_in_, epoch);
}

void ShardState::EndHold() {
  hold_.reset();
  offered_ = false;
  unreported_ = true;
}

}  // namespace rangewell::node
