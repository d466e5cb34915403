#include "node/activity.h"

#include <cmath>

#include "wire/fields.h"

namespace rangewell::node {

Activity::Activity(Store& store, const Traffic& traffic, Time now)
    : store_(store), traffic_(traffic), since_(now) {}

void Activity::Tick(Time now) {
  const double seconds = Seconds(now - std::exchange(since_, now));
  auto rate = [&](uint64_t count) { return std::llround(static_cast<double>(count) / seconds); };
  auto growth = [](uint64_t& before, uint64_t total) { return total - std::exchange(before, total); };
  heartbeat_.Clear();
  heartbeat_.set_read_rate(rate(growth(bytes_read_, traffic_.bytes_read)));
  heartbeat_.set_write_rate(rate(growth(bytes_written_, traffic_.bytes_written)));
  for (const auto& [version, reads] : store_.TakeMostUsed()) AddHot(version, rate(reads));
}

void Activity::AddHot(const Version& version, uint64_t reads) {
  Pin replica = store_.Peek(version);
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
