// The lists of nodes, or of their drives, that shards' logs refer to. A server's shards mostly have the same
// ones, so each is a cell of its own in the ledger, which never changes.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "meta/log/log_writer.h"
#include "meta/log/stored.pb.h"
#include "meta/roster.h"

namespace rangewell::meta {

struct NodeList {
  struct Member {
    NodeId node = 0;

    auto operator<=>(const Member&) const = default;
  };
  using Members = std::vector<Member>;
  // As in wire::NodeNames.
  struct Drive {
    uint64_t id = 0;
    uint64_t address = 0;
    Incarnation incarnation = 0;

    auto operator<=>(const Drive&) const = default;
  };
  using Drives = std::vector<Drive>;

  uint64_t id = 0;
  Members members;  // In order, as is the next.
  Drives drives = {};
};
using NodeListPtr = std::shared_ptr<const NodeList>;

class NodeLists {
 public:
  NodeLists(io::Loop& loop, Roster& roster, LogWriter& writer)
      : loop_(loop), roster_(roster), writer_(writer) {}

  // The list is in the ledger before anything that is written after this call.
  NodeListPtr Make(NodeList::Members members, NodeList::Drives drives = {});
  // Null if the cell is damaged.
  NodeListPtr Parse(const ledger::Cell& cell);

  // Whether this server made that list, and may yet write a log that refers to it.
  bool InUse(uint64_t id) const;
  void MarkNamed(std::vector<bool>& nodes) const;  // By any list that this server has in memory.
  // For when writes have been given up.
  void ForgetAll() { made_.clear(); }

 private:
  std::shared_ptr<NodeList> Track(NodeList list);

  io::Loop& loop_;
  Roster& roster_;
  LogWriter& writer_;
  std::map<std::pair<NodeList::Members, NodeList::Drives>, std::weak_ptr<const NodeList>> made_;
  std::vector<std::weak_ptr<const NodeList>> all_;
};

}  // namespace rangewell::meta
