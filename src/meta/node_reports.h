// Brings a shard's catalog into line with what nodes say that they hold, and with their silence.
#pragma once

#include <map>
#include <vector>

#include "meta/catalog.h"
#include "meta/puts.h"
#include "meta/retirements.h"
#include "meta/upkeep.h"

namespace rangewell::meta {

class NodeReports {
 public:
  NodeReports(Catalog& catalog, Retirements& retirements, Upkeep& upkeep, Puts& puts)
      : catalog_(catalog), retirements_(retirements), upkeep_(upkeep), puts_(puts) {}

  // An inventory may come in several messages. The last one attaches the node.
  void TakeInventory(NodeId node, const wire::Inventory& inventory);
  void TakeLoss(NodeId node, const wire::Losses::Loss& loss);
  void NodeDown(NodeId node);
  void ReviewCopiesOn(NodeId node);

 private:
  void TakeItem(NodeId node, const wire::Inventory::Item& item);

  Catalog& catalog_;
  Retirements& retirements_;
  Upkeep& upkeep_;
  Puts& puts_;
  std::map<NodeId, std::vector<wire::Inventory::Item>> partial_inventories_;
};

}  // namespace rangewell::meta
