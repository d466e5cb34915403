// Lets nodes send the next messages of their inventories, a few at a time.
//
// After a takeover every node lists at once. If each went on as soon as it could, one turn of the server's
// loop would take a message from all of them, and every call would wait that long at each of its steps.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "meta/roster.h"

namespace rangewell::meta {

class InventoryPacer {
 public:
  InventoryPacer(io::Loop& loop, Roster& roster) : loop_(loop), roster_(roster), timer_(loop.NewTimer()) {}

  // The node is up. The answer queues behind the orders that the items have caused, so a node cannot cause
  // them faster than it obeys.
  void Answer(const NodeInfo& node, const wire::Inventory& taken);

 private:
  struct Waiting {
    NodeId node = 0;
    uint32_t stream = 0;
  };
  struct Sending {
    NodeId node = 0;
    int ticks_left = 0;
  };

  void AnswerNext();
  void Tick();

  io::Loop& loop_;
  Roster& roster_;
  std::deque<Waiting> waiting_;
  std::vector<Sending> sending_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace rangewell::meta
