#include "replay/monitor.h"

#include "common/clock.h"

namespace rangewell::bench {
namespace {

constexpr double kReportDelay = 1.5;  // Nodes send their counts to the meta servers once a second.

}  // namespace

Monitor::Monitor(Client& client, double interval, std::map<std::string, uint32_t> watched)
    : client_(client),
      watched_(std::move(watched)),
      last_answered_(Now()),
      thread_([this, interval](const std::stop_token& stop) {
        for (; !stop.stop_requested(); SleepFor(interval)) Ask();
      }) {}

void Monitor::Ask() {
  const double asked = Now();
  const Result<PoolStatus> status = client_.Describe(std::chrono::seconds(1));
  if (!status.ok()) return;
  bool evicted = false;
  for (const NodeStatus& node : status->nodes) {
    const uint64_t count = node.evictions + node.sheds;
    if (node.up) evicted |= std::exchange(evictions_[node.address], count) < count;
  }
  const Interval since{std::exchange(last_answered_, asked) - kReportDelay, Now()};
  if (evicted && !evicting_.empty() && evicting_.back().Overlaps(since)) {
    evicting_.back().to = since.to;
  } else if (evicted) {
    evicting_.push_back(since);
  }
  PoolSample& sample = samples_.emplace_back(PoolSample{.t = Now()});
  for (const MetaStatus& meta : status->metas) sample.under_replicated += meta.under_replicated;
  for (const NodeStatus& node : status->nodes) {
    sample.relaying += node.up && node.relay_bytes > 0;
    if (node.up && watched_.contains(node.address))
      sample.bytes_read[watched_.at(node.address)] = node.bytes_read;
  }
}

void Monitor::Finish(double zero, Record& record) {
  thread_.request_stop();
  SleepFor(kReportDelay);
  thread_.join();
  Ask();
  for (const Interval& spell : evicting_) record.evicting.push_back({spell.from - zero, spell.to - zero});
  for (PoolSample& sample : samples_) sample.t -= zero;
  record.pool_samples = std::move(samples_);
}

double MemoryUse(Client& client, const PoolShape& shape) {
  uint64_t bytes = 0;
  if (const Result<PoolStatus> status = client.Describe(); status.ok()) {
    for (const NodeStatus& node : status->nodes) bytes += node.object_bytes;
  }
  return 1.0 * bytes / (shape.nodes * shape.node_bytes);
}

}  // namespace rangewell::bench
