// A shard's log at one position, but for its older tombstones, and the rules for trusting it.
#pragma once

#include <map>

#include "meta/log/node_lists.h"
#include "wire/fields.h"

namespace rangewell::meta {

struct LogState {
  // As far as the mark tells: its history, and its views without their members.
  static LogState Of(const wire::Mark& mark);
  static LogState FirstOf(const wire::Generation& generation);

  // The id 0 stands for the nodes that nobody can name, and gives none.
  const NodeList::Members& Nodes(uint64_t list) const;
  const NodeList::Members& LatestMembers() const;
  uint64_t Keep(const NodeListPtr& list);
  void ForgetUnusedLists();

  const wire::Position& position() const;
  Stamp base() const { return wire::StampOf(head.base()); }
  Stamp floor() const { return wire::StampOf(head.floor()); }
  Stamp oldest_label() const;  // That is believed, if it has a checkpoint.
  bool HasUnnamed() const;     // Whether changes leave tombstones for nodes that nobody can name.
  void RaiseFloor(Stamp to);
  void RaiseBase(Stamp to);
  void BarLabelsBefore(Stamp stamp);

  std::string DescribeHistory() const;  // As in a mark.
  // Only where the history has been forgotten does this go by the epochs' numbers.
  bool Has(const wire::Position& entry) const;
  // False if the node that has this mark knows of an entry that the log has lost.
  bool Contains(const wire::Mark& mark) const;
  void BeginEpoch(uint64_t epoch, uint64_t term);

  wire::LogHead head;
  std::map<uint64_t, NodeListPtr> lists;  // Those that the head refers to.
};

}  // namespace rangewell::meta
