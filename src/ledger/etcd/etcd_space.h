// Watches how full etcd is, and discards its history.
//
// etcd keeps every old value until it is told to compact, and refuses all writes once its file has reached
// the quota. Nothing here reads history, so any revision is safe to compact to.
#pragma once

#include <deque>
#include <mutex>

#include "ledger/etcd/etcd_cluster.h"

namespace rangewell::ledger::etcd {

class SpaceKeeper {
 public:
  // It works on the thread of `context`, which `cluster` belongs to as well.
  SpaceKeeper(boost::asio::io_context& context, Cluster& cluster, const std::vector<Address>& addresses,
              Duration compaction_period);

  // May be called on any thread.
  Space space() const {
    const std::lock_guard lock(mutex_);
    return published_;
  }

 private:
  boost::asio::awaitable<void> Watch();
  boost::asio::awaitable<uint64_t> UsedByMost();
  bool TrialIsOver() const;
  void NoteUse(uint64_t bytes, bool trial_is_over);
  boost::asio::awaitable<void> CompactRegularly();
  boost::asio::awaitable<void> Compact(std::string revision);
  boost::asio::awaitable<void> ClearAlarms(Reply status);

  Cluster& cluster_;
  const Duration period_;
  std::deque<Member>
      members_;  // For the calls that are slow, or need no quorum, and would mislead `cluster_`.
  Space space_{.keeps_gaps = true};
  Deadline trial_began_ = std::chrono::steady_clock::now();
  uint64_t least_in_trial_ = UINT64_MAX;
  int compactions_in_trial_ = 0;
  mutable std::mutex mutex_;
  Space published_;
};

}  // namespace rangewell::ledger::etcd
