// Brings a holder that has missed a pin, or its end, into line with the entry. See journal/pins.md.
//
// An entry learns of a pin from the call that is acknowledged, or from an inventory. When a holder lists
// something else, the owner makes that call again.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "meta/index/object_calls.h"

namespace rangewell::meta {

class PinMender {
 public:
  PinMender(Catalog& catalog, ObjectCalls& calls)
      : catalog_(catalog), loop_(catalog.services().loop), calls_(calls) {}

  // The node has listed its replica, with so much of a pin left.
  void TakeListing(Entry& entry, NodeId node, Duration pinned_for);

 private:
  struct Due {
    std::string key;
    uint64_t serial = 0;
  };

  void Enqueue(Due due);
  void MendSome();
  void Mend(const Due& due);

  Catalog& catalog_;
  io::Loop& loop_;
  ObjectCalls& calls_;
  std::deque<Due> due_;
  absl::flat_hash_set<uint64_t> serials_due_;
  std::unique_ptr<io::Timer> timer_ = loop_.NewTimer();
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
