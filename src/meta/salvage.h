// Rebuilds a shard's damaged records from what its nodes hold.
//
// A node's word is not enough, since one that was away may hold a version that has been removed. But a
// version is random, so one that can still be made out in a damaged record is that record's. Its key may be
// what was damaged, so until the record is mended or given up, any key of the shard may exist.
#pragma once

#include "meta/catalog.h"

namespace rangewell::meta {

class Salvage {
 public:
  explicit Salvage(Catalog& catalog)
      : catalog_(catalog), services_(catalog.services()), timer_(services_.loop.NewTimer()) {}

  // The cells' keys are the objects', without the shard's prefix.
  void Begin(std::vector<ledger::Cell> damaged);
  // Meanwhile the shard says no "miss", and takes no change.
  bool under_way() const { return !cells_.empty(); }

  // Makes the item's entry, if it is of a damaged record.
  void Offer(const wire::Inventory::Item& item, bool in_step);

 private:
  void Advance();

  Catalog& catalog_;
  Services& services_;
  std::vector<std::string> cells_;  // Their keys.
  std::vector<ledger::Cell> unclaimed_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
