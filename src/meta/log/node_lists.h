// The lists of nodes that shards' logs refer to. A server's shards mostly have the same ones, so each is a
// cell of its own in the ledger, which never changes.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "meta/log/log_writer.h"
#include "meta/roster.h"

namespace rangewell::meta {

struct NodeList {
  struct Member {
    NodeId node = 0;
    Incarnation incarnation = 0;

    auto operator<=>(const Member&) const = default;
  };
  using Members = std::vector<Member>;

  uint64_t id = 0;
  Members members;  // In order.
};
using NodeListPtr = std::shared_ptr<const NodeList>;

class NodeLists {
 public:
  NodeLists(io::Loop& loop, Roster& roster, LogWriter& writer)
      : loop_(loop), roster_(roster), writer_(writer) {}

  // The list is in the ledger before anything that is written after this call.
  NodeListPtr Make(NodeList::Members members);
  // Null if the cell is damaged.
  NodeListPtr Parse(const ledger::Cell& cell);

  // Whether this server made that list, and may yet write a log that refers to it.
  bool InUse(uint64_t id) const;
  // For when writes have been given up.
  void ForgetAll() { made_.clear(); }

 private:
  io::Loop& loop_;
  Roster& roster_;
  LogWriter& writer_;
  std::map<NodeList::Members, std::weak_ptr<const NodeList>> made_;
};

}  // namespace rangewell::meta
