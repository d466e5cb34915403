// Brings a holder that has missed a pin, or its end, into line with the others. See journal/pins.md.
//
// An owner learns of a pin from the call that it acknowledges, or from an inventory. When a holder lists
// something else, the owner makes that call again.
#pragma once

#include <deque>

#include "meta/index/object_calls.h"

namespace rangewell::meta {

class PinMender {
 public:
  PinMender(Catalog& catalog, ObjectCalls& calls)
      : catalog_(catalog), loop_(catalog.services().loop), calls_(calls) {}

  // Gives a way to answer a client's pin that also notes it, if it succeeds.
  Respond Noting(const wire::ObjectCall& pin, const Entry& entry, Respond respond);
  // The node has listed its replica, with so much of a pin left.
  void TakeListing(const Entry& entry, NodeId node, Duration pinned_for);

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
  std::unique_ptr<io::Timer> timer_ = loop_.NewTimer();
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
