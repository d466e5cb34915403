// Drives whose replicas the pool's ledger cannot vouch for, though nobody has ordered them to go: a server
// has founded the pool in an empty ledger since they were labelled.
//
// The node does not list those replicas. But their drive keeps its old label until its room is needed, so
// they are all there if the node starts again under the ledger that knows them.
#pragma once

#include <vector>

#include "node/restart/kept.pb.h"
#include "storage/disk/disk_log.h"

namespace rangewell::node {

bool IsUnvouched(const kept::Control& label, const kept::Allegiance& pool);

class UnvouchedDrives {
 public:
  void Add(storage::DiskLog& log, kept::Control control, storage::LiveSet live, size_t replicas);
  // Writes the old label again, under this number, and says so. False if the drive is not held, or no longer.
  // `now` is the node's own state.
  bool Relabel(storage::DiskLog& log, uint64_t number, const kept::Control& now);
  // A running node may rejoin the pool of a held label, whose ledger then judges it at the node's next start.
  const kept::Control* LabelAwaitedBy(const kept::Allegiance& pool, const storage::DiskLog& log) const;
  void KeepOnlyThoseAwaitedBy(const kept::Allegiance& pool);
  size_t replicas() const;

 private:
  struct Held {
    storage::DiskLog* log = nullptr;
    kept::Control control;
    storage::LiveSet live;
    size_t replicas = 0;
  };
  std::vector<Held> held_;
};

}  // namespace rangewell::node
