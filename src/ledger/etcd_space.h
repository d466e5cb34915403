// Watches how full etcd is, and discards its history.
//
// etcd keeps every old value until it is told to compact, and refuses all writes once its file has reached
// the quota. Nothing here reads history, so any revision is safe to compact to.
#pragma once

#include <atomic>
#include <deque>

#include "ledger/etcd_cluster.h"

namespace rangewell::ledger::etcd {

class SpaceKeeper {
 public:
  // It works on the thread of `context`, which `cluster` belongs to as well.
  SpaceKeeper(boost::asio::io_context& context, Cluster& cluster, const std::vector<Address>& addresses,
              Duration compaction_period);

  // May be called on any thread.
  Space space() const { return {quota_, used_, compacting_for_}; }

 private:
  boost::asio::awaitable<void> Watch();
  boost::asio::awaitable<void> CompactRegularly();
  boost::asio::awaitable<void> Compact(std::string revision);
  boost::asio::awaitable<void> ClearAlarms(Reply status);

  Cluster& cluster_;
  const Duration period_;
  std::deque<Member>
      members_;  // For the calls that are slow, or need no quorum, and would mislead `cluster_`.
  std::atomic<uint64_t> quota_ = Space().quota;
  std::atomic<uint64_t> used_ = 0;
  std::atomic<Duration> compacting_for_{};
  int fruitless_compactions_ = 0;  // Since there was last room.
};

}  // namespace rangewell::ledger::etcd
