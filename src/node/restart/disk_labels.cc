#include "node/restart/disk_labels.h"

#include <spdlog/spdlog.h>

#include "node/restart/label_control.h"
#include "node/restart/merged_labels.h"
#include "node/store/disk.h"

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

bool AreOfOneGeneration(const kept::Control& one, const kept::Control& other) {
  return one.pool().id() == other.pool().id() &&
         one.pool().generation().id() == other.pool().generation().id() &&
         one.shards_size() == other.shards_size();
}

wire::Stock StockOn(const storage::DiskLog& log, const kept::Control& label, size_t replicas, uint64_t salt) {
  wire::Stock stock = StockOf(label, replicas, log.id() ^ salt);
  stock.set_drive(log.name());
  return stock;
}

// Lets the label enter the server's generation if that admits it. False if its replicas must go.
bool KeepsReplicas(const storage::DiskLog& log, kept::Control& label, size_t replicas,
                   const wire::MetaHeartbeat& server, uint64_t salt) {
  if (replicas == 0 || IsIn(label, server.generation())) return true;
  const Entry entry = EntryOf(StockOn(log, label, replicas, salt), label, server);
  if (entry > Entry::kEmpty) Enter(label, server.generation(), entry);
  if (entry == Entry::kEmpty)
    spdlog::warn("dropping the {} replicas on {}, as an operator has ordered", replicas, log.name());
  return entry != Entry::kEmpty;
}

// A drive's label gets no later until its shard has a lease. Meanwhile kept memory may be saved to it too.
void HoldBack(kept::Shard& shard, const kept::Shard& found) {
  if (!shard.from_disk() || !found.from_disk()) return;
  if (!shard.has_memory_synced() || LastLeaseOf(found) < LastLeaseOf(shard))
    *shard.mutable_last_lease() = found.last_lease();
}

}  // namespace

DiskLabels::DiskLabels(io::Loop& loop, Store::Disk& disk, uint64_t pool_id, Hooks hooks)
    : loop_(loop),
      disk_(disk),
      pool_id_(pool_id),
      hooks_(std::move(hooks)),
      logs_(disk.tier().logs()),
      timer_(loop.NewTimer()) {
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
  Tick();  // Not from the timer: a stop that came first would leave kept memory's overflow without a label.
}

void DiskLabels::EndRecovery() {
  for (const storage::DiskLog* log : logs_) {
    if (scanned_ == logs_.size() || !log->recovering()) continue;
    spdlog::error("{} does not answer, so this node starts without it. What it has is held until it does",
                  log->name());
    if (!log->opened()) awaits_until_ = loop_.Now() + kLease;
  }
  for (const auto& [log, number, control, replicas, stamps, kept] : disk_.EndRecovery()) {
    first_number_ = std::max(first_number_, number + 1);
    spdlog::info("found {} replicas on {}, which is the drive {:016x}", replicas, log->name(), log->id());
    if (replicas == 0) continue;
    Found found{.log = log, .control = DecodeLabelControl(control), .replicas = replicas, .kept = kept};
    found.control.pool().id() == pool_id_ ? found_.push_back(std::move(found))
                                          : SetApart(DriveOf(log), std::move(found.control));
  }
  std::exchange(on_recovered_, nullptr)();
}

void DiskLabels::SetApart(Drive& drive, kept::Control label, std::vector<storage::Listing> listings) {
  drive.log->Hold();
  if (label.pool().id() == pool_id_) {
    disk_.Withhold(*drive.log, listings);
    drive.held = Held{std::move(label), std::move(listings)};
    return;
  }
  spdlog::error(
      "{} has objects of the pool {:016x}, and not of {:016x}, so it is left as it is. Check --pool-id, or "
      "delete that file to give them up",
      drive.log->name(), label.pool().id(), pool_id_);
  disk_.Disown(*drive.log);
  drive.held = Held{.control = {}, .foreign = true};
}

void DiskLabels::Describe(wire::NodeHeartbeat& heartbeat) const {
  for (const Drive& drive : drives_) {
    if (drive.log->recovering() || (drive.held && drive.held->foreign)) continue;
    heartbeat.add_drives(drive.log->id());
    if (drive.log->id() == drive.id_if_blank) heartbeat.set_blank_drive(true);
  }
  heartbeat.set_awaits_drive(AwaitsDrive());
  ListApart(*heartbeat.mutable_apart());
}

void DiskLabels::ListApart(google::protobuf::RepeatedPtrField<wire::Stock>& stocks) const {
  for (const Found& found : found_) *stocks.Add() = StockOn(*found.log, found.control, found.replicas, salt_);
  for (const Drive& drive : drives_) {
    if (drive.held && !drive.held->listings.empty())
      *stocks.Add() = StockOn(*drive.log, drive.held->control, drive.held->listings.size(), salt_);
  }
}

void DiskLabels::TakeAdmissions(const wire::MetaHeartbeat& server) {
  for (Found& found : std::exchange(found_, {})) {
    KeepsReplicas(*found.log, found.control, found.replicas, server, salt_)
        ? found_.push_back(std::move(found))
        : disk_.Disown(*found.log);
  }
  for (Drive& drive : drives_) {
    if (drive.held &&
        !KeepsReplicas(*drive.log, drive.held->control, drive.held->listings.size(), server, salt_))
      drive.held->listings.clear();
  }
}

void DiskLabels::EnterWithMemory(const wire::Generation& generation, Entry entry) {
  if (entry == Entry::kEmpty) taken_.clear();
  for (Found& found : taken_) Enter(found.control, generation, entry);
  next_label_ = loop_.Now();
}

void DiskLabels::TakeFound(const kept::Pool& pool, int shard_count) {
  for (Found& found : std::exchange(found_, {})) {
    IsIn(found.control, pool.generation()) && found.control.shards_size() == shard_count
        ? taken_.push_back(std::move(found))
        : SetApart(DriveOf(found.log), std::move(found.control));
  }
}

std::optional<kept::Control> DiskLabels::Resume(const kept::Control& kept) {
  first_number_ = std::max(first_number_, kept.last_label() + 1);
  next_label_ = loop_.Now();
  TakeFound(kept.pool(), kept.shards_size());
  std::optional<kept::Control> joined;
  for (Found& found : taken_) {
    for (int i = 0; i < kept.shards_size(); ++i) {
      kept::Shard& label = *found.control.mutable_shards(i);
      label.set_from_disk(!found.kept || kept.shards(i).from_disk());
      if (!label.from_disk()) continue;
      if (!joined) joined = kept;
      Merge(*joined->mutable_shards(i), label);
    }
    if (joined) MergeMark(*joined, found.control);
  }
  return joined;
}

std::optional<kept::Control> DiskLabels::Inherit(const kept::Pool& pool, int shard_count) {
  next_label_ = loop_.Now() + kHeartbeatInterval;
  TakeFound(pool, shard_count);
  kept::Control inherited;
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
  for (const Found& found : taken_) MergeMark(inherited, found.control);
  return !taken_.empty() ? std::optional(inherited) : std::nullopt;
}

void DiskLabels::Judge(uint32_t shard, Stamp oldest_label) {
  for (Found& found : taken_) {
    kept::Shard& label = *found.control.mutable_shards(static_cast<int>(shard));
    if (!label.from_disk()) continue;
    if (label.kept_by_order() || (label.has_last_lease() && LastLeaseOf(label) >= oldest_label)) continue;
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
  return LabelOver(shard, version).has_value();
}

std::optional<Stamp> DiskLabels::LabelOver(uint32_t shard, const Version& version) const {
  const auto found = std::ranges::find(taken_, disk_.LogOf(version), &Found::log);
  if (found == taken_.end()) return std::nullopt;
  const kept::Shard& label = found->control.shards(static_cast<int>(shard));
  if (!label.from_disk()) return std::nullopt;
  return label.kept_by_order() ? Stamp{UINT64_MAX, 0} : LastLeaseOf(label);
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
  const bool saved =
      std::ranges::any_of(logs_, [](auto* log) { return log->has_unlabelled() && !log->away(); });
  if (loop_.Now() + (saved ? kLabelEvery - kLabelSavesEvery : 0s) >= next_label_) Write();
}

void DiskLabels::Watch(Drive& drive, Duration still) {
  storage::DiskLog& log = *drive.log;
  if (std::optional<storage::Scanned> late = disk_.TakeLateScan(log))
    SetApart(drive, DecodeLabelControl(late->label->control), std::move(late->listings));
  const bool newly_held = !drive.held && still >= kHeldAfter;
  if (newly_held) {
    log.Hold();
    drive.held = Held{LabelFor(log, hooks_.control())};
  }
  if (!drive.held || drive.held->foreign) return;
  disk_.Withhold(log, drive.held->listings);  // Each time, since a save that was under way may end.
  if (newly_held) {
    spdlog::error("the {} replicas on {} are held: they are kept, but count as lost until it answers",
                  drive.held->listings.size(), log.name());
  }
  // Without the ledger, the node could not get back the leases and the votes that it gives up for this.
  if (!log.stalled() && hooks_.in_touch()) TakeBack(drive);
}

bool DiskLabels::MayBeTakenBack(const Held& held, const kept::Control& node) {
  return AreOfOneGeneration(held.control, node) && !held.control.doubted();
}

// The pool has logged the changes since the drive's label, since that has held its checkpoints back.
void DiskLabels::TakeBack(Drive& drive) {
  storage::DiskLog& log = *drive.log;
  kept::Control joined = hooks_.control();
  if (!drive.held->listings.empty() && !MayBeTakenBack(*drive.held, joined)) return;
  Held held = *std::exchange(drive.held, std::nullopt);
  if (held.listings.empty()) return log.EndReturn();
  spdlog::info("taking back the {} replicas that were held on {}", held.listings.size(), log.name());
  std::erase_if(taken_, [&](const Found& found) { return found.log == &log; });
  for (int i = 0; i < joined.shards_size(); ++i) {
    if (!joined.shards(i).from_disk()) {  // The other drives have been judged already.
      for (Found& other : taken_) other.control.mutable_shards(i)->set_from_disk(false);
    }
    held.control.mutable_shards(i)->set_from_disk(true);
    Merge(*joined.mutable_shards(i), held.control.shards(i));
  }
  MergeMark(joined, held.control);
  taken_.push_back({.log = &log, .control = std::move(held.control), .replicas = held.listings.size()});
  hooks_.rejoin(joined);
  log.BeginReturn();
  disk_.Readmit(log, std::move(held.listings));
  log.EndReturn();
}

void DiskLabels::CountHeld() {
  uint64_t drives = 0, silent = 0, replicas = 0;
  for (const Drive& drive : drives_) {
    const bool away = drive.log->away() && !on_recovered_;
    drives += away ? 1 : 0;
    silent += away && (drive.log->recovering() || drive.log->stalled()) ? 1 : 0;
    replicas += drive.held ? drive.held->listings.size() : 0;
  }
  logs_.front()->counters().silent_drives = silent;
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
  const kept::Control control = hooks_.control();
  for (Drive& drive : drives_) {
    if (drive.log->away()) continue;
    kept::Control label = LabelFor(*drive.log, control);
    disk_.WriteLabel(*drive.log, last_number_, EncodeLabelControl(label));
    for (kept::Shard& shard : *label.mutable_shards()) shard.clear_mark();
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
    if (!drive.fallback || (oldest && !AreOfOneGeneration(*oldest, *drive.fallback)))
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
  for (const Drive& drive : drives_) {
    if (drive.held && !drive.held->listings.empty() && MayBeTakenBack(*drive.held, hooks_.control()))
      disk_.KeepHeld(*drive.log, EncodeLabelControl(drive.held->control), drive.held->listings);
  }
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
