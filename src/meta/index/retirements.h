// The owner's part in a remove.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "meta/index/absent_holders.h"

namespace rangewell::meta {

// A remove is answered once each node that may hold the version has dropped it, or has lost its lease and
// will find a tombstone before it gets another. It always logs one, for holders of which the pool knows
// nothing yet, such as a node that an operator has just had kept.
class Retirements {
 public:
  Retirements(Catalog& catalog, const AbsentHolders& absent_holders)
      : catalog_(catalog), absent_holders_(absent_holders), services_(catalog.services()) {}

  // Is called only while the owner is confirmed.
  void Remove(const wire::Remove& remove, const Respond& respond);
  // The entry is live or retiring. If a tombstone is needed, it is for `key` and `before`, which must end the
  // entry's version. `done` may be called at once, and the entry is then gone.
  void Retire(Entry& entry, std::string key, Stamp before, io::Callback done);
  // Has the nodes that an order reaches drop their copies. Those of an entry that is lost can only be relays.
  void SendDrops(Entry& entry);
  // For when more is known about the nodes.
  void AdvanceAll();
  void AdvanceAllIn(Duration delay);

 private:
  struct Retirement {
    Entry* entry = nullptr;
    std::string key;  // Of its tombstone, as is the next.
    Stamp before;
    std::vector<io::Callback> waiting;
    bool decided = false;
  };

  void Advance(Retirement& retirement);
  void Finish(const std::string& key);

  Catalog& catalog_;
  const AbsentHolders& absent_holders_;
  Services& services_;
  std::map<std::string, Retirement> retirements_;
  Time advance_at_ = kNever;
  std::unique_ptr<io::Timer> timer_ = services_.loop.NewTimer();
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
