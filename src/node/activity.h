// What a node has done in the last second, for those who watch the pool.
#pragma once

#include "node/store.h"
#include "node/traffic.h"

namespace rangewell::node {

class Activity {
 public:
  Activity(Store& store, const Traffic& traffic, Time now);

  // Ends one period, and begins the next.
  void Tick(Time now);

  // Has only the fields about the last period.
  const wire::NodeHeartbeat& heartbeat() const { return heartbeat_; }

 private:
  void AddHot(const Version& version, uint64_t reads);

  Store& store_;
  const Traffic& traffic_;
  Time since_;
  uint64_t bytes_read_ = 0;
  uint64_t bytes_written_ = 0;
  wire::NodeHeartbeat heartbeat_;
};

}  // namespace rangewell::node
