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

// It knows all that its latest label does, and may have missed any change since its earliest.
void Merge(kept::Shard& shard, const kept::Shard& other) {
  const Stamp earliest = std::min(LastLeaseOf(shard), LastLeaseOf(other));
  const auto progress = [](const kept::Shard& of) {
    return std::tuple(of.epoch(), of.mark().position().epoch(), of.mark().position().index());
  };
  if (progress(other) > progress(shard)) shard = other;
  wire::SetStamp(shard.mutable_last_lease(), earliest);
}

// The process that wrote the label had another clock, and may still be running.
void PassToHeir(kept::Shard& shard) {
  shard.set_from_disk(true);
  shard.set_listed(true);
  *shard.mutable_synced() = shard.last_lease();
  shard.set_claimed_until_ns(kLongAgo.time_since_epoch().count());
  for (wire::View& view : *shard.mutable_mark()->mutable_views()) view.clear_has_this_node();
}

}  // namespace

DiskLabels::DiskLabels(io::Loop& loop, Store::Disk& disk, Hooks hooks)
    : loop_(loop),
      disk_(disk),
      hooks_(std::move(hooks)),
      logs_(disk.tier().logs()),
      timer_(loop.NewTimer()) {}

void DiskLabels::Recover() {
  disk_.Recover([this, &loop = loop_] {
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
  for (const auto& [log, number, control, replicas] : disk_.EndRecovery()) {
    Found& found = found_.emplace_back(Found{.log = log, .number = number, .replicas = replicas});
    if (!found.control.ParseFromString(control)) found.control.Clear();
    first_number_ = std::max(first_number_, number + 1);
    spdlog::info("found {} replicas on {}", replicas, log->name());
  }
  std::exchange(on_recovered_, nullptr)();
}

void DiskLabels::Disbelieve(absl::FunctionRef<bool(const Found&)> chosen, std::string_view why) {
  for (Found& found : found_) {
    if (found.replicas == 0 || !chosen(found)) continue;
    spdlog::warn("dropping the {} replicas on {}, since {}", std::exchange(found.replicas, 0),
                 found.log->name(), why);
    disk_.Disown(*found.log);
  }
  std::erase_if(found_, [](const Found& found) { return found.replicas == 0; });
}

void DiskLabels::Resume(const kept::Control& kept) {
  Disbelieve(
      [&](const Found& found) {
        return found.control.incarnation() != kept.incarnation() || found.number != kept.last_label();
      },
      "it is not as this node left it");
  found_.clear();
  first_number_ = std::max(first_number_, kept.last_label() + 1);
  next_label_ = loop_.Now();
}

std::optional<kept::Control> DiskLabels::Inherit(uint64_t pool_id, int shard_count) {
  next_label_ = loop_.Now() + kHeartbeatInterval;
  Disbelieve(
      [&](const Found& found) {
        return found.control.allegiance().pool_id() != pool_id || found.control.shards_size() != shard_count;
      },
      "they are of another pool");
  if (found_.empty()) return std::nullopt;
  const uint64_t latest = std::ranges::max_element(found_, {}, &Found::number)->number;
  Disbelieve([&](const Found& found) { return found.number + kMaxBehind / kLabelSavesEvery < latest; },
             "it is older than this node's other disks");

  kept::Control inherited = found_.front().control;
  for (const Found& found : std::exchange(found_, {})) {
    for (int i = 0; i < shard_count; ++i) Merge(*inherited.mutable_shards(i), found.control.shards(i));
  }
  std::ranges::for_each(*inherited.mutable_shards(), PassToHeir);
  return inherited;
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
  kept::Control& control = recent_.emplace_back(loop_.Now(), hooks_.control()).second;
  disk_.WriteLabels(last_number_, control.SerializeAsString());
  for (kept::Shard& shard : *control.mutable_shards()) shard.clear_mark();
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
