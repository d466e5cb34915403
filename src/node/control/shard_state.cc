#include "node/control/shard_state.h"

#include <algorithm>
#include <utility>

#include "wire/fields.h"

namespace rangewell::node {

ShardState::ShardState(const kept::Shard& saved, bool damaged)
    : epoch_(saved.epoch()),
      term_(saved.term()),
      claimed_until_(Duration(saved.claimed_until_ns())),
      listed_(saved.listed()),
      new_run_(saved.new_run()),
      current_(saved.current()),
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
  saved.set_current(current_);
  saved.set_emptied_in(emptied_in_);
  wire::SetStamp(saved.mutable_synced(), synced_);
  wire::SetStamp(saved.mutable_last_lease(), last_lease_);
  saved.set_from_disk(from_disk_);
  saved.set_kept_by_order(kept_by_order_);
  if (memory_synced_) wire::SetStamp(saved.mutable_memory_synced(), *memory_synced_);
  *saved.mutable_mark() = mark_;
  return saved;
}

wire::NodeRoll::Shard ShardState::Roll() const {
  wire::NodeRoll::Shard roll;
  *roll.mutable_mark() = mark_;
  roll.set_current(current_);
  if (!from_disk_) wire::SetStamp(roll.mutable_synced(), synced_);
  return roll;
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
    stage_ = Stage::kAttached;
    synced_at_ = kLongAgo;
    unreported_ = false;
    report.set_kind(wire::ShardReport::ATTACHED);
    report.set_current(current_);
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

void ShardState::Forfeit() {
  emptied_in_ = epoch_;
  listed_ = current_ = false;
  memory_synced_.reset();
}

void ShardState::Lapse() {
  current_ = false;
  (memory_synced_ ? *memory_synced_ : synced_) = kBeforeEveryBase;
}

void ShardState::NoteClaim(uint64_t server, Time until) {
  claimed_until_ = std::exchange(claimant_, server) == server ? std::max(claimed_until_, until) : until;
}

void ShardState::Release(uint64_t server) {
  if (claimant_ == server) claimed_until_ = kLongAgo;
}

void ShardState::TakeNews(const wire::ShardNews& news) {
  unreported_ |= news.witness();
  if (!news.has_mark()) return;
  wire::Mark before = std::exchange(mark_, news.mark());
  if (mark_.history().empty() && mark_.position().term() == before.position().term())
    mark_.mutable_history()->swap(*before.mutable_history());
}

bool ShardState::Sync() {
  if (stage_ == Stage::kAttached) return false;
  stage_ = Stage::kSynced;
  unreported_ |= !std::exchange(current_, true);
  from_disk_ = kept_by_order_ = false;
  memory_synced_.reset();
  return true;
}

void ShardState::NoteGrant(Time asked, int64_t owner_clock_ns) {
  if (stage_ != Stage::kSynced) return;
  synced_at_ = asked;
  synced_ = last_lease_ = {epoch_, owner_clock_ns};
}

std::optional<wire::ShardReport> ShardState::TakeProgress() {
  if (!std::exchange(unreported_, false)) return std::nullopt;
  wire::ShardReport report;
  report.set_term(term_);
  report.set_mark_held(mark_.position().term() == term_ ? mark_.position().index() : 0);
  if (label_) wire::SetStamp(report.mutable_label(), *label_);
  report.set_current(current_);
  report.set_emptied_in(emptied_in_);
  return report;
}

bool ShardState::BeginInventory(const wire::ShardNews& news) {
  stage_ = Stage::kListing;
  const bool was_away = std::exchange(listed_, true) && !current_;
  const bool new_run = std::exchange(new_run_, false);
  const auto catch_up = [&](Stamp& synced, Stamp base) {
    const bool behind = was_away && !kept_by_order_ && synced < base;
    if (!behind || !TakesReceipts(news))
      synced = std::max(synced, base);  // Or it stays behind, until a sync.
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
