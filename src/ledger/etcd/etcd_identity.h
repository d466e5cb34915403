// Measures etcd's Identity. See journal/ledger-identity.md.
#pragma once

#include "ledger/etcd/etcd_cluster.h"

namespace rangewell::ledger::etcd {

// Used on the thread of its Cluster.
class Identifier {
 public:
  static constexpr int kMaxCalls = 3;

  explicit Identifier(Cluster& cluster) : cluster_(cluster) {}

  // Makes a scan, and adds the identity to its page. That takes one more call, which needs no quorum, and
  // another when the ledger is new to it. Each has as long as the first.
  boost::asio::awaitable<std::optional<Reply>> Read(Request scan, Deadline deadline);

 private:
  Cluster& cluster_;
  std::optional<Identity> known_;  // The lead has been at least this.
};

}  // namespace rangewell::ledger::etcd
