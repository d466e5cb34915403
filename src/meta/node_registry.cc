#include "meta/node_registry.h"

#include <algorithm>

#include "base/ids.h"
#include "meta/cell_checksum.h"
#include "meta/ledger_keys.h"

namespace rangewell::meta {

NodeRegistry::NodeRegistry(io::Loop& loop, Roster& roster, RecordLog& records, uint64_t member,
                           io::Callback on_written)
    : loop_(loop),
      roster_(roster),
      records_(records),
      key_(keys::Registry(member)),
      on_written_(std::move(on_written)) {}

size_t NodeRegistry::CountUp() const {
  return std::ranges::count_if(registered_, [&](NodeId node) { return roster_[node].up(); });
}

void NodeRegistry::RegisterNodesThatAreUp() {
  if (writing_) return;
  std::set<NodeId> nodes = registered_;
  for (const NodeInfo& node : roster_.nodes()) {
    if (node.up()) nodes.insert(node.id);
  }
  if (nodes.size() > registered_.size()) Write(std::move(nodes));
}

void NodeRegistry::Unregister(const std::set<NodeId>& nodes) {
  if (writing_ || nodes.empty()) return;
  for (NodeId node : nodes) registered_.erase(node);
  Write(registered_);
}

void NodeRegistry::Write(std::set<NodeId> nodes) {
  wire::Registry registry;
  for (NodeId node : nodes) {
    registry.add_nodes(roster_[node].name_hash);
    registry.add_addresses(StableHash(roster_[node].address()));
  }
  ledger::Cell cell = nodes.empty() ? ledger::Cell{key_} : CheckedCell(key_, registry);
  writing_ = true;
  records_.Set(std::move(cell), lifetime_.Guard([this, nodes = std::move(nodes)] {
    writing_ = false;
    registered_ = nodes;
    written_at_ = loop_.Now();
    on_written_();
  }));
}

}  // namespace rangewell::meta
