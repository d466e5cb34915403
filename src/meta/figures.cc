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

void Add(const wire::NamespaceFigures& figures, wire::NamespaceFigures& sum) {
  sum.set_bytes(sum.bytes() + figures.bytes());
  sum.set_memory_bytes(sum.memory_bytes() + figures.memory_bytes());
  sum.set_replicas(sum.replicas() + figures.replicas());
  sum.set_hits(sum.hits() + figures.hits());
  sum.set_evictions(sum.evictions() + figures.evictions());
}

}  // namespace

void AddFigures(const std::deque<NodeInfo>& nodes, const wire::PoolMap& map, const access::Grant& grant,
                wire::Description& description) {
  const auto visible = [&](const std::string& name) { return grant.Allows(access::Right::kWatch, name); };
  std::map<std::string_view, wire::NamespaceFigures> sums;
  for (const auto& quota : map.settings().quotas()) {
    if (visible(quota.name_space())) sums[quota.name_space()].set_quota(quota.bytes());
  }
  std::vector<wire::TierFigures> memories, disks;
  for (const NodeInfo& node : nodes) {
    if (!node.up()) continue;
    memories.push_back(node.heartbeat.memory_tier());
    if (node.heartbeat.has_disk_tier()) disks.push_back(node.heartbeat.disk_tier());
    for (const wire::NamespaceFigures& figures : node.name_spaces) {
      if (visible(figures.name())) Add(figures, sums[figures.name()]);
    }
  }
  *description.mutable_memory_tier() = Sum(memories);
  if (!disks.empty()) *description.mutable_disk_tier() = Sum(disks);

  auto& listed = *description.mutable_name_spaces();
  for (auto& [name, sum] : sums) (*listed.Add() = std::move(sum)).set_name(std::string(name));
  std::stable_sort(listed.pointer_begin(), listed.pointer_end(),
                   [](const auto* a, const auto* b) { return a->bytes() > b->bytes(); });
  if (listed.size() > kMaxNamespaces) listed.DeleteSubrange(kMaxNamespaces, listed.size() - kMaxNamespaces);
}

}  // namespace rangewell::meta
