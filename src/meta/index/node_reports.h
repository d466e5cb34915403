// Brings a shard's index into line with what nodes say that they hold.
#pragma once

#include <map>
#include <set>

#include "meta/index/catalog.h"
#include "meta/index/pin_mender.h"
#include "meta/index/puts.h"
#include "meta/repair/reconciler.h"

namespace rangewell::meta {

class NodeReports {
 public:
  NodeReports(Catalog& catalog, Reconciler& reconciler, Puts& puts, PinMender& pins)
      : catalog_(catalog), reconciler_(reconciler), puts_(puts), pins_(pins) {}

  // The items of an inventory take effect as they arrive, and losses may come between them.
  void TakeItem(NodeId node, const wire::Inventory::Item& item);
  void TakeLoss(NodeId node, const wire::Losses::Loss& loss);
  // An inventory takes time in proportion to the objects. So that no call waits that long, this asks the
  // nodes that have yet to list their copies of the key for just those.
  enum class For { kReader, kChange };
  void AskAbout(Entry* entry, For caller);

 private:
  // A node's failures, since it was last attached, that may have no entry when another holder reports.
  struct Failures {
    uint32_t attachment = 0;
    std::set<std::pair<Version, uint64_t>> replicas;  // With the hash of the key and the digest.
  };

  // Each says whether the node may keep the copy.
  enum class Verdict { kKept, kEnded, kUnproved };
  Verdict TakeReplica(NodeId node, const wire::Inventory::Item& item);
  bool IsAlive(NodeId node, const wire::Inventory::Item& item, const Entry* entry);
  void CountAsHeld(Entry& entry, NodeId node, const wire::Inventory::Item& item);
  bool TakeRelay(NodeId node, const wire::Inventory::Item& item);
  void TakeFailure(NodeId node, const wire::Inventory::Item& item);

  void TakeAnswer(Entry& entry, NodeId node, uint32_t attachment, const wire::Response* response);
  void RememberFailure(NodeId node, const Version& version, const std::string& key,
                       const std::string& digest);
  void RecallFailures(Entry& entry);
  bool IsListed(const Entry& entry, NodeId node) const;

  Catalog& catalog_;
  Reconciler& reconciler_;
  Puts& puts_;
  PinMender& pins_;
  std::map<NodeId, Failures> failures_;
};

}  // namespace rangewell::meta
