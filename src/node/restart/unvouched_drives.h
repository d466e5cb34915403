// Drives whose replicas the pool's ledger cannot vouch for, though nobody has ordered them to go: a server
// has founded the pool in an empty ledger since they were labelled.
//
// The node does not list those replicas. But their drive keeps its old label until its room is needed, so
// they are all there if the node comes under the ledger that knows them.
#pragma once

#include <vector>

#include "node/restart/kept.pb.h"
#include "storage/disk/disk_log.h"

namespace rangewell::node {

bool IsUnvouched(const kept::Control& label, const kept::Allegiance& pool);

class UnvouchedDrives {
 public:
  struct Held {
    storage::DiskLog* log = nullptr;
    kept::Control control;
    storage::LiveSet live;
    std::vector<storage::Listing> listings;
  };

  void Add(Held held);
  std::optional<Held> Take(const storage::DiskLog& log);  // It is then held here no longer.
  // Writes the old label again, under this number, and says so. False if the drive is not held, or no longer.
  // `now` is the node's own state.
  bool Relabel(storage::DiskLog& log, uint64_t number, const kept::Control& now);
  // A running node may rejoin the pool of a held label, whose ledger then judges it.
  const kept::Control* LabelAwaitedBy(const kept::Allegiance& pool, const storage::DiskLog& log) const;
  void KeepOnlyThoseAwaitedBy(const kept::Allegiance& pool);
  size_t replicas() const;

 private:
  std::vector<Held> held_;
};

}  // namespace rangewell::node
