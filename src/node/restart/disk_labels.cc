#include "node/restart/disk_labels.h"

#include <spdlog/spdlog.h>

#include "node/control/allegiance.h"
#include "node/restart/label_control.h"
#include "node/restart/merged_labels.h"
#include "node/store_disk.h"

namespace rangewell::node {
namespace {

constexpr Duration kTick = 250ms;
constexpr Duration kLabelEvery = 5s;
constexpr Duration kLabelSavesEvery = 1s;
// Stalls are counted in ticks, since the clock runs on while the node is paused.
constexpr Duration kHeldAfter = kLease;
constexpr Duration kScanStalledAfter = 30s;
constexpr Duration kAwaitLastLabelFor = 10s;

std::vector<Stamp> LastLeasesIn(const std::string& label) {
  const kept::Control control = DecodeLabelControl(label);
  std::vector<Stamp> leases;
  std::ranges::transform(control.shards(), std::back_inserter(leases), LastLeaseOf);
  return leases;
}

bool AreOfOnePool(const kept::Control& one, const kept::Control& other) {
  return one.allegiance().pool_id() == other.allegiance().pool_id() &&
         one.shards_size() == other.shards_size();
}

void WarnOfAnotherPool(size_t replicas, const storage::DiskLog& log) {
  spdlog::warn("dropping the {} replicas on {}, since they are of another pool", replicas, log.name());
}

// A drive's label gets no later until its shard has a lease. Meanwhile kept memory may be saved to it too.
void HoldBack(kept::Shard& shard, const kept::Shard& found) {
  if (!shard.from_disk() || !found.from_disk()) return;
  if (!shard.has_memory_synced() || LastLeaseOf(found) < LastLeaseOf(shard))
    *shard.mutable_last_lease() = found.last_lease();
}

}  // namespace

DiskLabels::DiskLabels(io::Loop& loop, Store::Disk& disk, Hooks hooks)
    : loop_(loop), disk_(disk), hooks_(std::move(hooks)), logs_(disk.tier().logs()), timer_(loop.NewTimer()) {
  for (storage::DiskLog* log : logs_) drives_.push_back({log, log->id()});
}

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
  for (const storage::DiskLog* log : logs_) {
    if (scanned_ == logs_.size() || !log->recovering()) continue;
    spdlog::error("{} does not answer, so this node starts without it. What it has is held until it does",
                  log->name());
    if (!log->opened()) awaits_until_ = loop_.Now() + kLease;
  }
  for (const auto& [log, number, control, replicas, stamps, kept] : disk_.EndRecovery()) {
    Found& found = found_.emplace_back(Found{.log = log, .replicas = replicas, .kept = kept});
    found.control = DecodeLabelControl(control);
    stand_ins_.Read(found.control);
    first_number_ = std::max(first_number_, number + 1);
    spdlog::info("found {} replicas on {}, which is the drive {:016x}", replicas, log->name(), log->id());
  }
  std::exchange(on_recovered_, nullptr)();
}

const kept::Control* DiskLabels::FullestFound() const {
  const auto fullest = std::ranges::max_element(found_, {}, &Found::replicas);
  return fullest != found_.end() && fullest->replicas > 0 ? &fullest->control : nullptr;
}

void DiskLabels::Describe(wire::NodeHeartbeat& heartbeat) const {
  for (const Drive& drive : drives_) {
    if (!drive.log->recovering() && drive.log->id() == drive.id_if_blank) heartbeat.set_blank_drive(true);
    heartbeat.set_held_shards(std::max(heartbeat.held_shards(), CountShardsInDoubt(drive)));
  }
}

void DiskLabels::NameDrives(wire::NodeHeartbeat& heartbeat) const {
  for (const storage::DiskLog* log : logs_) {
    if (!log->recovering()) heartbeat.add_drives(log->id());
  }
}

void DiskLabels::TakeFound(const kept::Allegiance& pool, int shard_count) {
  taken_.clear();
  doubted_before_.clear();
  if (IsOrdered(pool)) unvouched_.KeepOnlyThoseAwaitedBy(pool);
  for (Found& found : std::exchange(found_, {})) {
    if (found.replicas == 0) continue;
    found.held = IsUnvouched(found.control, pool);
    if (found.held)
      unvouched_.Add({found.log, found.control, disk_.LiveOn(*found.log), disk_.ListOn(*found.log)});
    if (found.control.allegiance().pool_id() == pool.pool_id() &&
        found.control.shards_size() == shard_count) {
      taken_.push_back(std::move(found));
    } else {
      if (!found.held) WarnOfAnotherPool(found.replicas, *found.log);
      disk_.Disown(*found.log);
    }
  }
}

std::optional<kept::Control> DiskLabels::Resume(const kept::Control& kept) {
  first_number_ = std::max(first_number_, kept.last_label() + 1);
  next_label_ = loop_.Now();
  TakeFound(kept.allegiance(), kept.shards_size());
  memory_rests_on_labels_ = std::ranges::any_of(kept.shards(), [](const kept::Shard& shard) {
    return shard.from_disk() && !shard.has_memory_synced();
  });
  std::optional<kept::Control> joined = kept;
  if (!stand_ins_.HandOver(*joined)) joined.reset();
  for (Found& found : taken_) {
    for (int i = 0; i < kept.shards_size(); ++i) {
      kept::Shard& label = *found.control.mutable_shards(i);
      label.set_from_disk(!found.kept || kept.shards(i).from_disk());
      if (!label.from_disk()) continue;
      if (!joined) joined = kept;
      Merge(*joined->mutable_shards(i), label);
    }
  }
  return joined;
}

std::optional<kept::Control> DiskLabels::Inherit(const kept::Allegiance& pool, int shard_count) {
  next_label_ = loop_.Now() + kHeartbeatInterval;
  TakeFound(pool, shard_count);
  kept::Control inherited;
  *inherited.mutable_allegiance() = pool;
  for (int i = 0; i < shard_count; ++i) {
    kept::Shard& shard = *inherited.add_shards();
    shard.set_claimed_until_ns(kLongAgo.time_since_epoch().count());
    for (Found& found : taken_) {
      found.control.mutable_shards(i)->set_from_disk(true);
      Merge(shard, found.control.shards(i));
    }
    *shard.mutable_last_lease() = shard.synced();
    shard.set_new_run(true);
  }
  return stand_ins_.HandOver(inherited) || !taken_.empty() ? std::optional(inherited) : std::nullopt;
}

bool DiskLabels::HoldThoseInDoubt(const wire::MetaHeartbeat& heartbeat) {
  std::optional<kept::Control> control;
  std::set<const storage::DiskLog*> doubted;
  for (const wire::ShardNews& news : heartbeat.news()) {
    if (news.has_list_from() || news.has_doubted_before())
      doubted_before_[news.index()] = news.doubted_before();
    if (!news.has_list_from() || news.list_from().epoch() >= news.doubted_before() || memory_rests_on_labels_)
      continue;
    if (!control) control = hooks_.control();
    if (std::cmp_less(news.index(), control->shards_size()))
      doubted.merge(InDoubtAlone(news, control->shards(static_cast<int>(news.index()))));
  }
  for (const Drive& drive : drives_) {
    if (drive.held_by_shard) doubted.erase(drive.log);
  }
  if (doubted.empty()) return false;

  for (Drive& drive : drives_) {
    if (doubted.contains(drive.log)) HoldInDoubt(drive, *control);
  }
  for (int i = 0; i < control->shards_size(); ++i) {
    if (control->shards(i).from_disk()) Unmerge(*control->mutable_shards(i), OldestUnjudged(i));
  }
  hooks_.rejoin(*control);
  return true;
}

// None if all that the node has of the shard is in doubt. It then holds the shard, and can use its drives.
std::set<const storage::DiskLog*> DiskLabels::InDoubtAlone(const wire::ShardNews& news,
                                                           const kept::Shard& shard) const {
  if (!shard.from_disk()) return {};
  std::set<const storage::DiskLog*> doubted;
  bool others_are_sound = false;
  for (const Found& found : taken_) {
    const kept::Shard& label = found.control.shards(static_cast<int>(news.index()));
    if (!label.from_disk()) continue;
    if (LastLeaseOf(label).epoch >= news.doubted_before()) {
      others_are_sound = true;
    } else if (!found.held || LastLeaseOf(label) >= wire::StampOf(news.list_from())) {
      doubted.insert(found.log);
    }
  }
  if (shard.has_memory_synced()) others_are_sound = shard.memory_synced().epoch() >= news.doubted_before();
  if (!others_are_sound) return {};
  return doubted;
}

void DiskLabels::HoldInDoubt(Drive& drive, const kept::Control& control) {
  storage::DiskLog& log = *drive.log;
  log.Hold();
  if (!drive.held) {
    kept::Control label = LabelFor(log, control);
    drive.held = Held{label};
    stand_ins_.Note(label);
    HideAllLeases(label);
    last_number_ = std::max(first_number_, last_number_ + 1);
    disk_.WriteLabel(log, last_number_, EncodeLabelControl(label, log.geometry()));
  }
  drive.held->in_doubt = true;
  disk_.Withhold(log, drive.held->listings);
  unvouched_.Take(log);
  std::erase_if(taken_, [&](const Found& found) { return found.log == &log; });
  CountHeld();
  spdlog::warn(
      "holding the {} replicas on {}, since the ledger may have lost their removes. See `rangewell status`",
      drive.held->listings.size(), log.name());
}

std::optional<Stamp> DiskLabels::OldestUnjudged(int shard) const {
  std::optional<Stamp> oldest;
  for (const Found& found : taken_) {
    const kept::Shard& label = found.control.shards(shard);
    if (label.from_disk() && (!oldest || LastLeaseOf(label) < *oldest)) oldest = LastLeaseOf(label);
  }
  return oldest;
}

uint32_t DiskLabels::CountShardsInDoubt(const Drive& drive) const {
  if (!drive.held || !drive.held->in_doubt || drive.held->listings.empty()) return 0;
  const auto& labels = drive.held->control.shards();
  return static_cast<uint32_t>(std::ranges::count_if(doubted_before_, [&](const auto& doubt) {
    return std::cmp_less(doubt.first, labels.size()) &&
           LastLeaseOf(labels[static_cast<int>(doubt.first)]).epoch < doubt.second;
  }));
}

void DiskLabels::Judge(uint32_t shard, Stamp oldest_label) {
  for (Found& found : taken_) {
    kept::Shard& label = *found.control.mutable_shards(static_cast<int>(shard));
    if (!label.from_disk()) continue;
    if (label.has_last_lease() && LastLeaseOf(label) >= oldest_label) {
      // The ledger vouches for it after all, as for an older release's label, which names no founding.
      if (std::exchange(found.held, false)) unvouched_.Take(*found.log);
      continue;
    }
    if (!found.held && !std::exchange(found.refused, true)) {
      spdlog::warn(
          "dropping replicas on {}, since the pool no longer knows which changes that disk has missed",
          found.log->name());
    }
    disk_.Disown(*found.log, shard);
    label.set_from_disk(false);
  }
}

bool DiskLabels::Believes(uint32_t shard, const Version& version) const {
  return LabelOver(shard, version).has_value();
}

std::optional<Stamp> DiskLabels::LabelOver(uint32_t shard, const Version& version) const {
  const auto found = std::ranges::find(taken_, disk_.LogOf(version), &Found::log);
  if (found == taken_.end()) return std::nullopt;
  const kept::Shard& label = found->control.shards(static_cast<int>(shard));
  return label.from_disk() ? std::optional(LastLeaseOf(label)) : std::nullopt;
}

void DiskLabels::Tick() {
  timer_->Set(loop_.Now() + kTick, [this] { Tick(); });
  bool scanning = false;
  for (Drive& drive : drives_) {
    const Duration still = kTick * drive.log->CountStill();
    if (still >= storage::DiskLog::kStalledAfter) drive.log->GiveUpReads();
    scanning |= drive.log->recovering() && drive.log->opened() && still < kScanStalledAfter;
    if (next_label_ != kNever && !drive.log->recovering()) Watch(drive, still);
  }
  if (on_recovered_ && !scanning) EndRecovery();
  if (scanning && AwaitsDrive()) awaits_until_ = std::max(awaits_until_, loop_.Now() + kLease / 2);
  CountHeld();
  if (last_number_ != 0) ReportOldest();
  const bool saved = unvouched_.replicas() > 0 || std::ranges::any_of(logs_, [](auto* log) {
                       return log->has_unlabelled() && !log->away();
                     });
  if (loop_.Now() + (saved ? kLabelEvery - kLabelSavesEvery : 0s) >= next_label_) Write();
}

void DiskLabels::Watch(Drive& drive, Duration still) {
  storage::DiskLog& log = *drive.log;
  if (std::optional<storage::Scanned> late = disk_.TakeLateScan(log)) {
    drive.held = Held{.listings = std::move(late->listings), .live = std::move(late->label->live)};
    drive.held->control = DecodeLabelControl(late->label->control);
    stand_ins_.Read(drive.held->control);
  }
  if (!drive.held && drive.awaited && hooks_.in_touch()) {
    if (auto own = unvouched_.Take(log)) {
      log.Hold();
      drive.held = Held{std::move(own->control), std::move(own->listings)};
    }
    drive.awaited = false;
  }
  const bool newly_held = !drive.held && still >= kHeldAfter;
  if (newly_held) {
    log.Hold();
    drive.held = Held{LabelFor(log, hooks_.control())};
  }
  if (!drive.held) return;
  disk_.Withhold(log, drive.held->listings);  // Each time, since a save that was under way may end.
  if (newly_held) {
    spdlog::error("the {} replicas on {} are held: they are kept, but count as lost until it answers",
                  drive.held->listings.size(), log.name());
  }
  // Without the ledger, the node could not get back the leases and the votes that it gives up for this.
  if (log.stalled() || !hooks_.in_touch()) return;
  const uint32_t doubted = CountShardsInDoubt(drive);
  if (std::cmp_greater(2 * doubted, drive.held->control.shards_size())) return;
  drive.held_by_shard = doubted > 0;
  TakeBack(drive);
}

// The pool has logged the changes since the drive's label, since that has held its checkpoints back.
void DiskLabels::TakeBack(Drive& drive) {
  storage::DiskLog& log = *drive.log;
  kept::Control joined = hooks_.control();
  Held held = *std::exchange(drive.held, std::nullopt);
  memory_rests_on_labels_ = false;
  if (stand_ins_.HandOver(joined)) hooks_.rejoin(joined);
  if (held.listings.empty()) return log.EndReturn();
  const bool unvouched = held.live && IsUnvouched(held.control, joined.allegiance());
  if (unvouched) unvouched_.Add({&log, held.control, std::move(*held.live), held.listings});
  if (!AreOfOnePool(held.control, joined)) {
    if (!unvouched) WarnOfAnotherPool(held.listings.size(), log);
    return log.EndReturn();
  }
  spdlog::info("taking back the {} replicas that were held on {}", held.listings.size(), log.name());
  std::erase_if(taken_, [&](const Found& found) { return found.log == &log; });
  for (int i = 0; i < joined.shards_size(); ++i) {
    if (!joined.shards(i).from_disk()) {  // The other drives have been judged already.
      for (Found& other : taken_) other.control.mutable_shards(i)->set_from_disk(false);
    }
    held.control.mutable_shards(i)->set_from_disk(true);
    Merge(*joined.mutable_shards(i), held.control.shards(i));
  }
  taken_.push_back(
      {.log = &log, .control = std::move(held.control), .replicas = held.listings.size(), .held = unvouched});
  hooks_.rejoin(joined);
  log.BeginReturn();
  disk_.Readmit(log, std::move(held.listings));
  log.EndReturn();
}

void DiskLabels::CountHeld() {
  uint64_t drives = 0, replicas = 0;
  for (const Drive& drive : drives_) {
    drives += (drive.log->away() && !on_recovered_) || drive.awaited ? 1 : 0;
    replicas += drive.held ? drive.held->listings.size() : 0;
  }
  logs_.front()->counters().held_drives = drives;
  logs_.front()->counters().held_replicas = replicas;
}

kept::Control DiskLabels::LabelFor(const storage::DiskLog& log, kept::Control control) const {
  const auto found = std::ranges::find(taken_, &log, &Found::log);
  for (int i = 0; found != taken_.end() && i < control.shards_size(); ++i)
    HoldBack(*control.mutable_shards(i), found->control.shards(i));
  return control;
}

// The shards' state is taken first. So the label names nothing that was dropped before the leases in that.
void DiskLabels::Write() {
  next_label_ = loop_.Now() + kLabelEvery;
  last_number_ = std::max(first_number_, last_number_ + 1);
  kept::Control control = hooks_.control();
  stand_ins_.Note(control);
  for (Drive& drive : drives_) {
    if (drive.log->away()) continue;
    kept::Control label = LabelFor(*drive.log, control);
    const auto found = std::ranges::find(taken_, drive.log, &Found::log);
    const bool vouched = found != taken_.end() && !found->held;
    if (vouched || !unvouched_.Relabel(*drive.log, last_number_, control))
      disk_.WriteLabel(*drive.log, last_number_, EncodeLabelControl(label, drive.log->geometry()));
    const kept::Control* awaited =
        vouched ? nullptr : unvouched_.LabelAwaitedBy(control.allegiance(), *drive.log);
    drive.awaited = awaited != nullptr;
    if (awaited != nullptr) label = *awaited;  // It holds the checkpoint back.
    for (kept::Shard& shard : *label.mutable_shards()) {
      shard.clear_mark();
      shard.clear_past();
    }
    // One that takes no labels need hold nothing back if nothing rests on its last.
    if (drive.begun && !disk_.HasCopiesOn(*drive.log)) drive.fallback = drive.durable = label;
    if (!drive.begun) drive.begun.emplace(last_number_, std::move(label));
  }
}

// A drive that takes no labels, or is held, stays at its last for as long as it has replicas.
void DiskLabels::ReportOldest() {
  for (Drive& drive : drives_) {
    if (drive.begun && drive.log->labelled() >= drive.begun->first)
      drive.fallback = std::exchange(drive.durable, std::exchange(drive.begun, std::nullopt)->second);
  }
  if (loop_.Now() < next_report_) return;
  std::optional<kept::Control> oldest;
  for (const Drive& drive : drives_) {
    if (drive.held && drive.held->listings.empty()) continue;
    if (!drive.fallback || (oldest && !AreOfOnePool(*oldest, *drive.fallback)))
      return;  // The last report holds.
    if (!oldest) oldest = drive.fallback;
    for (int i = 0; i < oldest->shards_size(); ++i) {
      if (LastLeaseOf(drive.fallback->shards(i)) < LastLeaseOf(oldest->shards(i)))
        *oldest->mutable_shards(i) = drive.fallback->shards(i);
    }
  }
  next_report_ = loop_.Now() + kLabelEvery;  // Each costs a report on every shard.
  hooks_.labelled(oldest ? &*oldest : nullptr);
}

void DiskLabels::Close(std::function<void(bool)> done) {
  on_recovered_ = nullptr;
  for (storage::DiskLog* log : logs_) log->Close();
  std::vector<storage::DiskLog*> awaited;
  std::ranges::copy_if(logs_, std::back_inserter(awaited), [](auto* log) { return !log->away(); });
  if (next_label_ != kNever) Write();
  AwaitLast(std::move(awaited), std::move(done), loop_.Now() + kAwaitLastLabelFor);
}

void DiskLabels::AwaitLast(std::vector<storage::DiskLog*> awaited, std::function<void(bool)> done,
                           Time until) {
  const bool answered =
      std::ranges::all_of(awaited, [&](auto* log) { return log->label_tried() == last_number_; });
  timer_->Cancel();
  if (answered || loop_.Now() >= until) return done(answered && awaited.size() == logs_.size());
  timer_->Set(loop_.Now() + 2ms, [this, awaited = std::move(awaited), done = std::move(done), until] {
    AwaitLast(awaited, done, until);
  });
}

}  // namespace rangewell::node
