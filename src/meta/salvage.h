// Rebuilds a shard's damaged records from what its nodes hold.
//
// A node's word is not enough, since one that was away may hold a version that has been removed. But a
// version is random, so one that can still be made out in a damaged record is that record's. Until then the
// record has a blank entry, which is kept, removed or replaced like any whose holders have not turned up.
#pragma once

#include "meta/catalog.h"
#include "meta/retirements.h"

namespace rangewell::meta {

class Salvage {
 public:
  Salvage(Catalog& catalog, Retirements& retirements)
      : catalog_(catalog),
        retirements_(retirements),
        services_(catalog.services()),
        timer_(services_.loop.NewTimer()) {}

  // The cells' keys are the objects', without the shard's prefix.
  void Begin(std::vector<ledger::Cell> damaged);

  // A record's key may be what was damaged, so at first any key of the shard may exist. Meanwhile the shard
  // says no "miss", and takes no change.
  bool under_way() const { return under_way_ && !unclaimed_.empty(); }

  // Makes the item's entry, if it is of a damaged record.
  void Offer(const wire::Inventory::Item& item, bool in_step);

 private:
  Entry* BlankAt(const std::string& key);
  void AwaitHolders();

  Catalog& catalog_;
  Retirements& retirements_;
  Services& services_;
  std::vector<ledger::Cell> unclaimed_;
  bool under_way_ = true;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
