// Asks the meta servers that a node's kept memory remembers whether they still have its pool.
//
// A node that restarts with another --pool hears none of them, though they may be well. A server on an empty
// ledger would then take that live pool's id, and whoever met both pools would mix their objects. Their
// silence does not show that they are gone, so a server needs some tie to them as well.
#pragma once

#include <functional>
#include <list>
#include <set>

#include "node/config.h"
#include "node/restart/kept.pb.h"
#include "wire/caller.h"

namespace rangewell::node {

class FormerServers {
 public:
  // It leaves out those that the node dials anyway. `on_alive` says that one was confirmed then or later.
  FormerServers(io::Loop& loop, const Config& config, const kept::Control& kept,
                std::function<void(Time)> on_alive);

  void Ask();
  // Whether any said so in its last answer, or has yet to answer or fail.
  bool MayHaveThePool() const;
  // Whether that server has a pool, and neither its members nor this node's --pool have any of their names.
  bool AreUnrelatedTo(const wire::MetaHeartbeat& heartbeat) const;

 private:
  struct Server {
    std::unique_ptr<wire::Caller> caller;
    bool asking = false;
    bool may_have_pool = true;
  };

  io::Loop& loop_;
  const uint64_t pool_id_;
  const std::function<void(Time)> on_alive_;
  std::list<Server> servers_;
  std::set<std::string> names_;  // Their addresses, and the former --pool.
  bool still_named_ = false;     // By the present one.
};

}  // namespace rangewell::node
