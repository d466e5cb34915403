#include "node/restart/disk_labels.h"

#include <spdlog/spdlog.h>

#include "node/store_disk.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kTick = 250ms;
constexpr Duration kLabelEvery = 5s;
constexpr Duration kLabelSavesEvery = 1s;
// A drive that is further behind no longer holds the pool's checkpoints back, nor its fellows with it.
constexpr Duration kMaxBehind = 60s;
// These two are counted in ticks, since the clock runs on while the node is paused.
constexpr Duration kStalledAfter = 5s;
constexpr Duration kScanStalledAfter = 30s;
constexpr Duration kAwaitLastLabelFor = 10s;

Stamp LastLeaseOf(const kept::Shard& shard) { return wire::StampOf(shard.last_lease()); }

std::vector<Stamp> LastLeasesIn(const std::string& label) {
  kept::Control control;
  std::vector<Stamp> leases;
  if (control.ParseFromString(label))
    std::ranges::transform(control.shards(), std::back_inserter(leases), LastLeaseOf);
  return leases;
}

// The shard knows all that its latest label does, and may have missed any change since its earliest.
void Merge(kept::Shard& shard, const kept::Shard& label) {
  if (shard.listed() && !shard.from_disk()) *shard.mutable_memory_synced() = shard.synced();
  if (!shard.from_disk() || LastLeaseOf(label) < wire::StampOf(shard.synced()))
    *shard.mutable_synced() = label.last_lease();
  shard.set_from_disk(true);
  shard.set_listed(true);
  const auto progress = [](const kept::Shard& of) {
    return std::tuple(of.epoch(), of.mark().position().epoch(), of.mark().position().index());
  };
  if (progress(label) <= progress(shard)) return;
  shard.set_epoch(label.epoch());
  shard.set_term(label.term());
  shard.set_emptied_in(std::max(shard.emptied_in(), label.emptied_in()));
  *shard.mutable_mark() = label.mark();
  // The process that wrote the label may still be running.
  for (wire::View& view : *shard.mutable_mark()->mutable_views()) view.clear_has_this_node();
}

// A drive's label gets no later until its shard has a lease. Meanwhile kept memory may be saved to it too.
void HoldBack(kept::Shard& shard, const kept::Shard& found) {
  if (!shard.from_disk() || !found.from_disk()) return;
  if (!shard.has_memory_synced() || LastLeaseOf(found) < LastLeaseOf(shard))
    *shard.mutable_last_lease() = found.last_lease();
}

}  // namespace

DiskLabels::DiskLabels(io::Loop& loop, Store::Disk& disk, Hooks hooks)
    : loop_(loop),
      disk_(disk),
      hooks_(std::move(hooks)),
      logs_(disk.tier().logs()),
      timer_(loop.NewTimer()) {}

void DiskLabels::Recover() {
  disk_.Recover(LastLeasesIn, [this, &loop = loop_] {
    loop.Post([this] {
      if (++scanned_ == logs_.size() && on_recovered_) EndRecovery();
    });
  });
}

void DiskLabels::WhenRecovered(io::Callback done) {
  on_recovered_ = std::move(done);
  timer_->Set(loop_.Now(), [this] { Tick(); });
}

void DiskLabels::EndRecovery() {
  for (const auto& [log, number, control, replicas, stamps] : disk_.EndRecovery()) {
    Found& found = found_.emplace_back(Found{.log = log, .number = number, .replicas = replicas});
    if (!found.control.ParseFromString(control)) found.control.Clear();
    first_number_ = std::max(first_number_, number + 1);
    spdlog::info("found {} replicas on {}", replicas, log->name());
  }
  std::exchange(on_recovered_, nullptr)();
}

void DiskLabels::TakeFound(uint64_t pool_id, int shard_count) {
  taken_.clear();
  for (Found& found : std::exchange(found_, {})) {
    if (found.replicas == 0) continue;
    if (found.control.allegiance().pool_id() == pool_id && found.control.shards_size() == shard_count) {
      taken_.push_back(std::move(found));
    } else {
      spdlog::warn("dropping the {} replicas on {}, since they are of another pool", found.replicas,
                   found.log->name());
      disk_.Disown(*found.log);
    }
  }
}

std::optional<kept::Control> DiskLabels::Resume(const kept::Control& kept) {
  first_number_ = std::max(first_number_, kept.last_label() + 1);
  next_label_ = loop_.Now();
  TakeFound(kept.allegiance().pool_id(), kept.shards_size());
  std::optional<kept::Control> joined;
  for (Found& found : taken_) {
    const bool other = found.control.incarnation() != kept.incarnation() || found.number != kept.last_label();
    for (int i = 0; i < kept.shards_size(); ++i) {
      kept::Shard& label = *found.control.mutable_shards(i);
      label.set_from_disk(other || kept.shards(i).from_disk());
      if (!label.from_disk()) continue;
      if (!joined) joined = kept;
      Merge(*joined->mutable_shards(i), label);
    }
  }
  return joined;
}

std::optional<kept::Control> DiskLabels::Inherit(uint64_t pool_id, int shard_count) {
  next_label_ = loop_.Now() + kHeartbeatInterval;
  TakeFound(pool_id, shard_count);
  if (taken_.empty()) return std::nullopt;
  kept::Control inherited;
  for (int i = 0; i < shard_count; ++i) {
    kept::Shard& shard = *inherited.add_shards();
    shard.set_claimed_until_ns(kLongAgo.time_since_epoch().count());
    for (Found& found : taken_) {
      found.control.mutable_shards(i)->set_from_disk(true);
      Merge(shard, found.control.shards(i));
    }
    *shard.mutable_last_lease() = shard.synced();
  }
  return inherited;
}

void DiskLabels::Judge(uint32_t shard, Stamp oldest_label) {
  for (Found& found : taken_) {
    kept::Shard& label = *found.control.mutable_shards(static_cast<int>(shard));
    if (!label.from_disk() || LastLeaseOf(label) >= oldest_label) continue;
    if (!std::exchange(found.refused, true)) {
      spdlog::warn(
          "dropping replicas on {}, since the pool no longer knows which changes that disk has missed",
          found.log->name());
    }
    disk_.Disown(*found.log, shard);
    label.set_from_disk(false);
  }
}

bool DiskLabels::Believes(uint32_t shard, const Version& version) const {
  const auto found = std::ranges::find(taken_, disk_.LogOf(version), &Found::log);
  return found != taken_.end() && found->control.shards(static_cast<int>(shard)).from_disk();
}

void DiskLabels::Tick() {
  timer_->Set(loop_.Now() + kTick, [this] { Tick(); });
  bool scanning = false;
  for (storage::DiskLog* log : logs_) {
    const Duration still = kTick * log->CountStill();
    if (still >= kStalledAfter) log->GiveUpReads();
    scanning |= log->recovering() && still < kScanStalledAfter;
    if (log->recovering() && still == kScanStalledAfter)
      spdlog::error("{} has stalled, so this node starts without what it held", log->name());
  }
  if (on_recovered_ && !scanning) EndRecovery();
  if (!recent_.empty() && loop_.Now() >= next_report_) ReportOldest();
  const bool saved = std::ranges::any_of(logs_, &storage::DiskLog::has_unlabelled);
  if (loop_.Now() + (saved ? kLabelEvery - kLabelSavesEvery : 0s) >= next_label_) Write();
}

// The shards' state is taken first. So the label names nothing that was dropped before the leases in that.
void DiskLabels::Write() {
  next_label_ = loop_.Now() + kLabelEvery;
  last_number_ = std::max(first_number_, last_number_ + 1);
  while (!recent_.empty() && recent_.front().first + kMaxBehind < loop_.Now()) recent_.pop_front();
  const kept::Control control = hooks_.control();
  kept::Control& oldest = recent_.emplace_back(loop_.Now(), control).second;
  for (storage::DiskLog* log : logs_) {
    kept::Control label = control;
    const auto found = std::ranges::find(taken_, log, &Found::log);
    for (int i = 0; found != taken_.end() && i < label.shards_size(); ++i) {
      HoldBack(*label.mutable_shards(i), found->control.shards(i));
      if (LastLeaseOf(label.shards(i)) < LastLeaseOf(oldest.shards(i)))
        *oldest.mutable_shards(i) = label.shards(i);
    }
    disk_.WriteLabel(*log, last_number_, label.SerializeAsString());
  }
  for (kept::Shard& shard : *oldest.mutable_shards()) shard.clear_mark();
}

void DiskLabels::ReportOldest() {
  std::optional<uint64_t> furthest_behind;
  for (const storage::DiskLog* log : logs_) {
    const uint64_t behind = last_number_ - std::max(log->labelled(), first_number_ - 1);
    if (behind <= recent_.size()) furthest_behind = std::max(behind, furthest_behind.value_or(0));
  }
  if (furthest_behind == recent_.size()) return;  // What was last reported still holds.
  next_report_ = loop_.Now() + kLabelEvery;       // Each costs a report on every shard.
  hooks_.labelled(furthest_behind ? &recent_[recent_.size() - 1 - *furthest_behind].second : nullptr);
}

void DiskLabels::Close(std::function<void(bool)> done) {
  on_recovered_ = nullptr;
  for (storage::DiskLog* log : logs_) log->Close();
  if (next_label_ != kNever) Write();
  AwaitLast(std::move(done), loop_.Now() + kAwaitLastLabelFor);
}

void DiskLabels::AwaitLast(std::function<void(bool)> done, Time until) {
  const bool answered =
      std::ranges::all_of(logs_, [&](auto* log) { return log->label_tried() == last_number_; });
  timer_->Cancel();
  if (answered || loop_.Now() >= until)
    return done(answered && std::ranges::none_of(logs_, &storage::DiskLog::recovering));
  timer_->Set(loop_.Now() + 2ms, [this, done = std::move(done), until] { AwaitLast(done, until); });
}

}  // namespace rangewell::node
