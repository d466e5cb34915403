// A shard's log at one position, but for its older tombstones, and the rules for trusting it.
#pragma once

#include <map>

#include "meta/log/node_lists.h"
#include "meta/log/stored.pb.h"
#include "wire/fields.h"

namespace rangewell::meta {

struct LogState {
  // As far as the mark tells: its history.
  static LogState Of(const wire::Mark& mark);
  static LogState FirstOf(const wire::Generation& generation);

  // The id 0 stands for the nodes that nobody can name, and gives none.
  const NodeList::Members& Nodes(uint64_t list) const;
  uint64_t Keep(const NodeListPtr& list);
  void ForgetUnusedLists();

  const wire::Position& position() const;
  Stamp base() const { return wire::StampOf(head.base()); }
  Stamp oldest_label() const;  // That is believed, if it has a checkpoint.
  void RaiseBase(Stamp to);
  void BarLabelsBefore(Stamp stamp);

  std::string DescribeHistory() const;  // As in a mark.
  // Only where the history has been forgotten does this go by the epochs' numbers.
  bool Has(const wire::Position& entry) const;
  // `all_present` says that every node on the roster has been seen to have no mark that the log lacks.
  void BeginEpoch(uint64_t epoch, uint64_t term, bool all_present);

  wire::LogHead head;
  std::map<uint64_t, NodeListPtr> lists;  // Those that the head refers to.
};

}  // namespace rangewell::meta
