#include "meta/log/node_lists.h"

#include <algorithm>

#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::meta {

std::shared_ptr<NodeList> NodeLists::Track(NodeList list) {
  std::erase_if(all_, [](const auto& tracked) { return tracked.expired(); });
  const auto tracked = std::make_shared<NodeList>(std::move(list));
  all_.push_back(tracked);
  return tracked;
}

void NodeLists::MarkNamed(std::vector<bool>& nodes) const {
  for (const auto& tracked : all_) {
    const NodeListPtr list = tracked.lock();
    if (!list) continue;
    for (const NodeList::Member& member : list->members) nodes[member.node] = true;
  }
}

NodeListPtr NodeLists::Make(NodeList::Members members, NodeList::Drives drives) {
  std::ranges::sort(members);
  std::erase_if(made_, [](const auto& made) { return made.second.expired(); });
  std::weak_ptr<const NodeList>& known = made_[{members, drives}];
  if (NodeListPtr list = known.lock()) return list;

  const auto list = Track({loop_.Random() | 1, std::move(members), std::move(drives)});
  wire::NodeNames names;
  for (const NodeList::Member& member : list->members) *names.add_nodes() = roster_[member.node].Name();
  for (const NodeList::Drive& drive : list->drives) {
    wire::NodeNames::Drive& name = *names.add_drives();
    name.set_id(drive.id);
    name.set_address(drive.address);
    name.set_incarnation(drive.incarnation);
  }
  writer_.Write(CheckedCell(keys::List(writer_.member(), list->id), names));
  known = list;
  return list;
}

NodeListPtr NodeLists::Parse(const ledger::Cell& cell) {
  wire::NodeNames names;
  if (!ParseChecked(cell, names)) return nullptr;
  const auto list = Track({keys::LastNumberOf(cell.key), {}});
  for (const wire::NodeName& name : names.nodes()) {
    NodeInfo* node = roster_.Enrol(name.address(), name.incarnation());
    if (node == nullptr) return nullptr;
    list->members.push_back({node->id});
  }
  std::ranges::sort(list->members);
  for (const wire::NodeNames::Drive& name : names.drives())
    list->drives.push_back({name.id(), name.address(), name.incarnation()});
  return list;
}

bool NodeLists::InUse(uint64_t id) const {
  return std::ranges::any_of(made_, [&](const auto& made) {
    const NodeListPtr list = made.second.lock();
    return list && list->id == id;
  });
}

}  // namespace rangewell::meta
