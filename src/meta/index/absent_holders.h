// Decides which versions get receipts (see meta/log/receipts.h), and when those are no longer needed.
//
// A node that has been away for a few seconds gets one for each copy that the index has on it. A drive goes
// away without its node, so the catalog also issues one for each copy that vanishes. Those reach the ledger
// only if some drive then stays away.
//
// Another run at a node's address proves nothing, so it ends no receipt. It only makes them the first to go.
#pragma once

#include <map>
#include <set>

#include "meta/index/catalog.h"

namespace rangewell::meta {

class AbsentHolders {
 public:
  explicit AbsentHolders(Catalog& catalog);

  // Stands for a version of the key that is alive, and would come back with a node or a drive that is away.
  // The index need not know of it.
  std::optional<Version> VersionAway(std::string_view key) const;

  // These two take the addresses that `rangewell forget` does, and Forget follows the keeper's.
  bool Names(const std::string& address) const { return !ToForget(address).empty(); }
  void Forget(const std::string& address);

 private:
  struct Away {
    Time since;
    Time listed;  // As in its attachment.
    bool passed = false;
  };

  bool IsAway(Receipts::Run run) const;
  void Tick();
  void FindNodesAway();
  void ContinuePass();
  void EndNeedless();
  void WriteSome();
  std::optional<Receipts::Run> NextToWrite() const;
  std::vector<Receipts::Run> ToForget(const std::string& address) const;

  Catalog& catalog_;
  Services& services_;
  Receipts& receipts_;
  std::map<NodeId, Away> away_;
  std::set<NodeId> passing_for_;    // The nodes whose entries are being visited,
  Catalog::ListPosition position_;  // and how far that has got with the first.
  bool writing_ = false;
  Time next_look_ = kLongAgo;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
