// Asks the meta servers that a node's kept memory remembers whether they still have its pool.
//
// A node that restarts with another --pool hears none of them, though they may be well. A server on an empty
// ledger would then take that live pool's id, and whoever met both pools would mix their objects.
#pragma once

#include <functional>
#include <list>

#include "node/config.h"
#include "node/restart/kept.pb.h"
#include "wire/caller.h"

namespace rangewell::node {

class FormerServers {
 public:
  // It leaves out those that the node dials anyway. `on_alive` says that one was confirmed then or later.
  FormerServers(io::Loop& loop, const Config& config, const kept::Allegiance& pool,
                std::function<void(Time)> on_alive);

  void Ask();
  // Whether any said so in its last answer, or has yet to answer or fail.
  bool MayHaveThePool() const;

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
};

}  // namespace rangewell::node
