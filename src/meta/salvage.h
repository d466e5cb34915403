// Rebuilds a shard's records from what its nodes hold: those that are damaged, or all of them, if the pool
// takes the place of one whose ledger lost writes.
//
// A node's word alone is not enough, since one that was away may hold a version that has been removed. It
// must be in step (see OwnerLinks::Standing), or the ledger must bear it out: a version is random, so one
// that can still be made out in a damaged record is that record's. Until then the record has a blank entry,
// which is kept, removed or replaced like any whose holders have not turned up.
#pragma once

#include <deque>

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

  void Begin(const RecordLoader::Records& records, uint64_t epoch);

  // Any key of the shard may exist. Meanwhile the shard says no "miss", and takes no change.
  bool under_way() const { return rebuilding() || (awaiting_nodes_ && !unclaimed_.empty()); }

  // Makes the item's entry, if its record is damaged or lost.
  void Offer(const wire::Inventory::Item& item, bool in_step);

 private:
  bool rebuilding() const;
  Entry* BlankAt(const std::string& key);
  wire::Record Adopt(const wire::Inventory::Item& item);
  void AwaitHolders();
  void WriteSome();

  Catalog& catalog_;
  Retirements& retirements_;
  Services& services_;
  uint64_t epoch_ = 0;
  bool awaiting_nodes_ = true;
  std::vector<ledger::Cell> unclaimed_;
  // These two are for when the whole shard is rebuilt.
  std::deque<std::pair<std::string, wire::Record>> unwritten_;
  std::vector<std::string> leftovers_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
