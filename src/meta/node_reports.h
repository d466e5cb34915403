// Brings a shard's catalog into line with what nodes say that they hold, and with their silence.
#pragma once

#include "meta/catalog.h"
#include "meta/puts.h"
#include "meta/retirements.h"
#include "meta/upkeep.h"

namespace rangewell::meta {

class NodeReports {
 public:
  NodeReports(Catalog& catalog, Retirements& retirements, Upkeep& upkeep, Puts& puts)
      : catalog_(catalog), retirements_(retirements), upkeep_(upkeep), puts_(puts) {}

  // The items of an inventory take effect as they arrive, and losses may come between them. Its end attaches
  // the node.
  void TakeItem(NodeId node, const wire::Inventory::Item& item);
  void EndInventory(NodeId node);

  void TakeLoss(NodeId node, const wire::Losses::Loss& loss);
  void NodeDown(NodeId node);

 private:
  void TakeCopy(Entry& entry, NodeId node, const wire::Inventory::Item& item);
  void DropStray(NodeId node, const wire::Inventory::Item& item);

  Catalog& catalog_;
  Retirements& retirements_;
  Upkeep& upkeep_;
  Puts& puts_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
