#include "meta/figures.h"

#include <algorithm>

namespace rangewell::meta {
namespace {

constexpr int kMaxNamespaces = 10'000;

// Of the nodes that have something to go by.
float Median(const std::vector<wire::TierFigures>& tiers, float (wire::TierFigures::*figure)() const) {
  std::vector<float> values;
  for (const wire::TierFigures& tier : tiers) {
    if ((tier.*figure)() > 0) values.push_back((tier.*figure)());
  }
  std::ranges::sort(values);
  return values.empty() ? 0 : values[values.size() / 2];
}

wire::TierFigures Sum(const std::vector<wire::TierFigures>& tiers) {
  wire::TierFigures sum;
  for (const wire::TierFigures& tier : tiers) sum.set_capacity(sum.capacity() + tier.capacity());
  for (const wire::TierFigures& tier : tiers) {
    sum.set_bytes(sum.bytes() + tier.bytes());
    sum.set_hits(sum.hits() + tier.hits());
    sum.set_evictions(sum.evictions() + tier.evictions());
    sum.set_wait_p99_s(std::max(sum.wait_p99_s(), tier.wait_p99_s()));
    const float share =
        static_cast<float>(tier.capacity()) / static_cast<float>(std::max<uint64_t>(sum.capacity(), 1));
    sum.set_writes_per_day(sum.writes_per_day() + share * tier.writes_per_day());
    sum.set_writes_per_day_limit(sum.writes_per_day_limit() + share * tier.writes_per_day_limit());
  }
  sum.set_wait_p50_s(Median(tiers, &wire::TierFigures::wait_p50_s));
  sum.set_eviction_age_s(Median(tiers, &wire::TierFigures::eviction_age_s));
  return sum;
}

void AddUp(const wire::NamespaceFigures& figures, wire::NamespaceFigures& sum) {
  sum.set_bytes(sum.bytes() + figures.bytes());
  sum.set_memory_bytes(sum.memory_bytes() + figures.memory_bytes());
  sum.set_replicas(sum.replicas() + figures.replicas());
  sum.set_hits(sum.hits() + figures.hits());
  sum.set_evictions(sum.evictions() + figures.evictions());
}

}  // namespace

double RoomOverUse(const Roster::Nodes& nodes) {
  constexpr double kLastCopiesInAFullPool = 0.85;
  constexpr size_t kNodesSampled = 32;
  double memory = 0, in_memory = 0, disk = 0, on_disk = 0;
  for (size_t i = 0; i < nodes.size(); i += 1 + nodes.size() / kNodesSampled) {
    const NodeInfo& node = nodes.Nth(i);
    memory += kLastCopiesInAFullPool * static_cast<double>(node.heartbeat.memory());
    in_memory +=
        static_cast<double>(node.heartbeat.used() - std::min(node.heartbeat.used(), node.spare_bytes));
    disk += static_cast<double>(node.heartbeat.disk_tier().capacity());
    on_disk += static_cast<double>(node.heartbeat.disk_tier().bytes());
  }
  const double use = std::max(in_memory, on_disk);
  return use > 0 ? std::max(1.0, std::max(memory, disk) / use) : 1;
}

void Figures::Add(const NodeInfo& node) {
  memories_.push_back(node.heartbeat.memory_tier());
  if (node.heartbeat.has_disk_tier()) disks_.push_back(node.heartbeat.disk_tier());
  for (const wire::NamespaceFigures& figures : node.name_spaces) {
    if (grant_.Allows(access::Right::kWatch, figures.name())) AddUp(figures, sums_[figures.name()]);
  }
}

void Figures::MoveTo(wire::Description& description, const wire::PoolMap& map) {
  for (const auto& quota : map.settings().quotas()) {
    if (grant_.Allows(access::Right::kWatch, quota.name_space()))
      sums_[quota.name_space()].set_quota(quota.bytes());
  }
  *description.mutable_memory_tier() = Sum(memories_);
  if (!disks_.empty()) *description.mutable_disk_tier() = Sum(disks_);

  auto& listed = *description.mutable_name_spaces();
  for (auto& [name, sum] : sums_) (*listed.Add() = std::move(sum)).set_name(name);
  std::stable_sort(listed.pointer_begin(), listed.pointer_end(),
                   [](const auto* a, const auto* b) { return a->bytes() > b->bytes(); });
  if (listed.size() > kMaxNamespaces) listed.DeleteSubrange(kMaxNamespaces, listed.size() - kMaxNamespaces);
}

}  // namespace rangewell::meta
