// The drives that a shard's log names, so that the pool waits for one that is left out as it does for a node.
//
// A drive is named from when a node reports it. It is struck off when its node is drained or stops with
// nothing on it, when an operator forgets it, or when the log has lost a change that it may have missed.
// In the last case one that has receipts stays named, and only ceases to hold the checkpoint back.
//
// An older release names no drives. A *placeholder* stands for those of each of its nodes, until a node at
// that address has shown that it lacks none.
#pragma once

#include "meta/log/receipts.h"
#include "meta/ownership/places.h"

namespace rangewell::meta {

class NamedDrives {
 public:
  // `counts` says whether a node's label holds the checkpoint back, and so stands for its drives.
  NamedDrives(Services& services, ShardLog& log, const Places& places, const Receipts& receipts,
              std::function<bool(const NodeInfo&)> counts)
      : services_(services), log_(log), places_(places), receipts_(receipts), counts_(std::move(counts)) {}

  void Update();
  const NodeList::Drives& Named() const;
  // A drive is *left out* if no such node had it at the last update.
  bool IsLeftOut(uint64_t id) const { return left_out_since_.contains(id); }
  bool hold_checkpoint() const { return hold_checkpoint_; }
  // Not those that a restart or a new stream explains, nor those of a node that is itself still awaited.
  std::vector<uint64_t> LongLeftOut() const;
  // Whether a node has been drained of all but a drive that may be its own: one that was last at its address,
  // or beside one that it has. Its address may have changed, so any other may be too, if it misses a drive.
  // So may one that went before it started, if it has a new drive or none.
  bool OutlastsDrainOf(const NodeInfo& node) const;

  // These two take the addresses that `rangewell forget` does, and Forget follows the keeper's.
  bool Names(const std::string& address) const;
  void Forget(const std::string& address);

 private:
  using Drive = NodeList::Drive;

  void AddPlaceholders();
  bool IsNeedless(const Drive& drive) const;
  NodeList::Drives Present() const;
  NodeList::Drives Emptied() const;
  NodeList::Drives ToForget(const std::string& address) const;
  void Log(NodeList::Drives drives);

  Services& services_;
  ShardLog& log_;
  const Places& places_;
  const Receipts& receipts_;
  const std::function<bool(const NodeInfo&)> counts_;
  std::map<uint64_t, Time> left_out_since_;  // By id.
  bool hold_checkpoint_ = false;
};

}  // namespace rangewell::meta
