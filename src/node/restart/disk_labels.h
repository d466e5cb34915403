// Lets what is on a node's drives outlive its process. journal/disk-restarts.md has the reasons.
//
// Every second or few, each drive gets a *label*, which names its replicas, and has the state of each shard
// as kept memory does. A node that starts from labels alone is a new incarnation. It serves nothing until
// each shard's owner has judged each label, and had it drop what tombstones end. So does a node with kept
// memory, if a drive is not as it left it.
#pragma once

#include <deque>

#include "io/loop.h"
#include "node/restart/kept.pb.h"
#include "node/store.h"

namespace rangewell::node {

// For the node's first loop. It also watches for drives that have stalled.
class DiskLabels {
 public:
  struct Hooks {
    std::function<kept::Control()> control;  // The node's, now.
    // Is given that of the oldest label on any drive that takes labels, or null if none does.
    std::function<void(const kept::Control*)> labelled;
  };
  DiskLabels(io::Loop& loop, Store::Disk& disk, Hooks hooks);

  // Begins to add what the drives hold to the store. This alone is for any thread.
  void Recover();
  void WhenRecovered(io::Callback done);
  // One of these two follows, and drops what it does not believe. Labels are written from then on.
  // For a node that has taken over its predecessor's memory, and so is the same incarnation. Gives the state
  // that its shards must have instead, if a drive is not as the predecessor left it.
  std::optional<kept::Control> Resume(const kept::Control& kept);
  // For any other, as it joins its first pool. Gives the state that its shards inherit, if any.
  std::optional<kept::Control> Inherit(uint64_t pool_id, int shard_count);
  // Drops what the drives with an older label have brought of the shard.
  void Judge(uint32_t shard, Stamp oldest_label);
  bool Believes(uint32_t shard, const Version& version) const;  // Whether it is on one of the others.

  // Writes a last label, and says whether every drive has answered. Nothing is saved afterwards.
  void Close(std::function<void(bool)> done);
  uint64_t last_number() const { return last_number_; }  // 0 until it has begun one.

 private:
  struct Found {
    storage::DiskLog* log = nullptr;
    uint64_t number = 0;
    kept::Control control = {};
    size_t replicas = 0;
    bool refused = false;  // In any shard.
  };

  void Tick();
  void EndRecovery();
  void TakeFound(uint64_t pool_id, int shard_count);
  void Write();
  void ReportOldest();
  void AwaitLast(std::function<void(bool)> done, Time until);

  io::Loop& loop_;
  Store::Disk& disk_;
  const Hooks hooks_;
  const std::vector<storage::DiskLog*> logs_;
  const std::unique_ptr<io::Timer> timer_;
  io::Callback on_recovered_;
  size_t scanned_ = 0;
  std::vector<Found> found_;
  // Those of this pool. Where one's control says `from_disk`, its replicas rest on that label.
  std::vector<Found> taken_;
  uint64_t first_number_ = 1;
  uint64_t last_number_ = 0;
  Time next_label_ = kNever;  // Even if nothing is saved.
  Time next_report_ = kLongAgo;
  std::deque<std::pair<Time, kept::Control>> recent_;  // Of the last labels, without the marks.
};

}  // namespace rangewell::node
