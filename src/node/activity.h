// What a node has lately done, for those who watch the pool.
#pragma once

#include "node/recent_durations.h"
#include "node/store.h"
#include "node/traffic.h"

namespace rangewell::node {

class Activity {
 public:
  Activity(Store& store, const Traffic& traffic, double writes_per_day_limit, Time now);

  // Ends one period, and begins the next.
  void Tick(Time now);

  // Has only the fields about the last period, and the figures by namespace and tier.
  const wire::NodeHeartbeat& heartbeat() const { return heartbeat_; }

 private:
  struct Tier {
    RecentDurations waits;
    RecentDurations eviction_ages;

    void AddTo(wire::TierFigures& figures) const;
  };

  void AddFigures(Duration elapsed);
  void AddDisk(const StoreStats& stats, uint64_t written, Duration elapsed);
  void AddHot(const Version& version, uint64_t reads);

  Store& store_;
  const Traffic& traffic_;
  const double writes_per_day_limit_;
  Time since_;
  uint64_t bytes_read_ = 0;
  uint64_t bytes_written_ = 0;
  Tier memory_;
  Tier disk_;
  uint64_t disk_written_ = 0;
  FadingCount recently_written_;  // To the drives,
  FadingCount recent_seconds_;    // in so long.
  wire::NodeHeartbeat heartbeat_;
};

}  // namespace rangewell::node
