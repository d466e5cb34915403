// Rebuilds a shard's records from what its nodes hold: those that are damaged or missing, or all of them, if
// the pool takes the place of one whose ledger lost writes.
//
// A node's word alone is not enough, since one that was away may hold a version that has been removed. It
// must be in step (see OwnerLinks::Standing), or the ledger must bear it out. A version is random, so one
// that makes up the shard's sum, or can still be made out in a damaged record, has not been removed. Until
// then such a record has a blank entry, which is kept, removed or replaced like any whose holders are away.
#pragma once

#include <deque>
#include <map>
#include <unordered_set>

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

  // A successor would have to begin again.
  bool under_way() const { return incomplete_; }
  // The shard takes no change. A new pool's opens before its records are written, which takes minutes for
  // millions, and does not stay closed for a node whose inventory gets no further.
  bool closed() const { return closed_; }
  // Whether a key that has no entry may exist all the same.
  bool MayTurnUp(const std::string& key) const;
  // The key is being put or removed, so no inventory that is still to come can speak for it.
  void NoteChange(const std::string& key);

  // More of the node's inventory is to come, for this shard or for those that it must list first.
  void NoteProgress(const NodeInfo& node);
  // Whether the shard will take no change without the node for over a lease.
  bool HeldFor(NodeId node) const;

  // Makes the item's entry, if its record is damaged or lost.
  void Offer(const wire::Inventory::Item& item, bool in_step);

 private:
  struct Progress {  // In messages.
    uint32_t stream = 0;
    uint64_t on_stream = 0;
    uint64_t furthest = 0;
    bool began_in_time = false;
    Time advanced = kLongAgo;  // When it last got further than it had before.
  };

  Entry* BlankAt(const std::string& key);
  wire::Record Adopt(const wire::Inventory::Item& item);
  bool Claim(const wire::Inventory::Item& item, bool known_to_exist);
  void AwaitHolders();
  Time AskingSince() const;
  bool Patient() const;
  bool Held() const;
  size_t BatchSize() const;
  void WriteSome();
  void WriteSum();
  void SweepSome();

  Catalog& catalog_;
  Retirements& retirements_;
  Services& services_;
  bool incomplete_ = false;  // The ledger's records do not make up its sum.
  bool closed_ = false;
  bool awaiting_nodes_ = false;
  bool inheriting_ = false;  // Nothing tells what is missing.
  uint64_t missing_ = 0;     // The sum, less the records that have been read or rebuilt.
  std::map<NodeId, Progress> progress_;
  Time loaded_ = kLongAgo;
  Time last_advance_ = kLongAgo;
  Time last_repeat_ = kLongAgo;           // When an inventory that had to begin again last made up ground.
  std::unordered_set<uint64_t> changed_;  // The keys' hashes.
  std::vector<ledger::Cell> unclaimed_;
  std::deque<std::pair<std::string, wire::Record>> unwritten_;
  std::vector<std::string> leftovers_;  // Keys whose cells are of no use, unless they are written again.
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
