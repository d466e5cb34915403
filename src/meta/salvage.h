// Rebuilds a shard's records from what its nodes hold: those that are damaged or missing, or all of them, if
// the pool takes the place of one whose ledger lost writes.
//
// A node's word alone is not enough, since one that was away may hold a version that has been removed. It
// must be in step (see OwnerLinks::Standing), or the ledger must bear it out. A version is random, so one
// that makes up the shard's sum, or can still be made out in a damaged record, has not been removed. Until
// then such a record has a blank entry, which is kept, removed or replaced like any whose holders are away.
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

  void Begin(const RecordLoader::Records& records);

  // Any key of the shard may exist. Meanwhile the shard says no "miss", and takes no change.
  bool under_way() const { return incomplete_; }

  // Makes the item's entry, if its record is damaged or lost.
  void Offer(const wire::Inventory::Item& item, bool in_step);

 private:
  Entry* BlankAt(const std::string& key);
  wire::Record Adopt(const wire::Inventory::Item& item);
  bool Claim(const wire::Inventory::Item& item, bool known_to_exist);
  void AwaitHolders();
  size_t BatchSize() const;
  void WriteSome();
  void SweepSome();

  Catalog& catalog_;
  Retirements& retirements_;
  Services& services_;
  bool incomplete_ = false;  // The ledger's records do not make up its sum.
  bool awaiting_nodes_ = false;
  bool inheriting_ = false;  // Nothing tells what is missing.
  uint64_t missing_ = 0;     // The sum, less the records that have been read or rebuilt.
  std::vector<ledger::Cell> unclaimed_;
  std::deque<std::pair<std::string, wire::Record>> unwritten_;
  std::vector<std::string> leftovers_;  // Keys whose cells are of no use, unless they are written again.
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
