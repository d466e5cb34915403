#include "node/activity.h"

#include <cmath>

#include "node/store/use_reports.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kWearFadesOver = 1h;

}  // namespace

Activity::Activity(Store& store, const Traffic& traffic, double writes_per_day_limit, Time now)
    : store_(store), traffic_(traffic), writes_per_day_limit_(writes_per_day_limit), since_(now) {
  AddFigures(0s);
}

void Activity::Tick(Time now) {
  const double seconds = Seconds(now - std::exchange(since_, now));
  auto rate = [&](uint64_t count) { return std::llround(static_cast<double>(count) / seconds); };
  auto growth = [](uint64_t& before, uint64_t total) { return total - std::exchange(before, total); };
  heartbeat_.Clear();
  heartbeat_.set_read_rate(rate(growth(bytes_read_, traffic_.bytes_read)));
  heartbeat_.set_write_rate(rate(growth(bytes_written_, traffic_.bytes_written)));
  for (const auto& [version, reads] : store_.uses().TakeMostUsed()) AddHot(version, rate(reads));
  AddFigures(FromSeconds(seconds));
}

void Activity::Tier::AddTo(wire::TierFigures& figures) const {
  figures.set_wait_p50_s(waits.Quantile(0.5));
  figures.set_wait_p99_s(waits.Quantile(0.99));
  figures.set_eviction_age_s(eviction_ages.Quantile(0.5));
}

void Activity::AddFigures(Duration elapsed) {
  for (NamespaceStatus& held : store_.ListNamespaces()) {
    wire::NamespaceFigures& figures = *heartbeat_.add_name_spaces();
    figures.set_name(std::move(held.name));
    figures.set_bytes(held.bytes);
    figures.set_memory_bytes(held.memory_bytes);
    figures.set_replicas(held.replicas);
    figures.set_hits(held.hits);
    figures.set_evictions(held.evictions);
  }
  const StoreStats stats = store_.stats();
  wire::TierFigures& memory = *heartbeat_.mutable_memory_tier();
  memory.set_capacity(store_.capacity());
  memory.set_bytes(stats.used);
  memory.set_hits(stats.memory_hits);
  memory.set_evictions(stats.memory_evictions());
  memory_.waits.Follow(traffic_.read_waits, elapsed);
  memory_.eviction_ages.Follow(store_.memory_eviction_ages(), elapsed);
  memory_.AddTo(memory);
  if (const storage::DiskCounters* disk = store_.disk_counters())
    AddDisk(stats, disk->bytes_written, elapsed);
}

void Activity::AddDisk(const StoreStats& stats, uint64_t written, Duration elapsed) {
  wire::TierFigures& disk = *heartbeat_.mutable_disk_tier();
  disk.set_capacity(stats.disk_capacity);
  disk.set_bytes(stats.disk_bytes);
  disk.set_hits(stats.disk_hits);
  disk.set_evictions(stats.disk_evictions);
  disk_.waits.Follow(traffic_.disk_read_waits, elapsed);
  disk_.eviction_ages.Follow(store_.disk_eviction_ages(), elapsed);
  disk_.AddTo(disk);
  const double bytes = recently_written_.Add(
      since_, kWearFadesOver, static_cast<double>(written - std::exchange(disk_written_, written)));
  const double days = recent_seconds_.Add(since_, kWearFadesOver, Seconds(elapsed)) / Seconds(24h);
  if (days > 0 && stats.disk_capacity > 0)
    disk.set_writes_per_day(static_cast<float>(bytes / days / static_cast<double>(stats.disk_capacity)));
  disk.set_writes_per_day_limit(static_cast<float>(writes_per_day_limit_));
}

void Activity::AddHot(const Version& version, uint64_t reads) {
  ObjectRef replica = store_.Peek(version);
  auto relay = store_.relays().Peek(version);
  auto key = relay ? relay->options().key : store_.KeyOf(version);
  if (!key || (!replica && !relay)) return;
  wire::NodeHeartbeat::Hot& hot = *heartbeat_.add_hot();
  hot.set_key(std::move(*key));
  wire::SetVersion(hot.mutable_version(), version);
  hot.set_size(replica ? replica->size() : relay->parts().object_size());
  hot.set_reads(reads);
}

}  // namespace rangewell::node
