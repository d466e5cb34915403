// A node: it lends its memory to the pool, and serves a version or refuses. It knows nothing of the ledger.
#pragma once

#include <memory>
#include <vector>

#include "io/loop.h"
#include "node/config.h"
#include "node/restart/kept_memory.h"
#include "node/serve/egress_tracker.h"
#include "node/serve/sharing.h"
#include "node/store.h"
#include "node/traffic.h"
#include "rangewell/status.h"

namespace rangewell::node {

class OwnerLinks;
class Worker;

// Made and destroyed while its loops are not running.
class Node {
 public:
  // Every loop serves transfers. The first also accepts connections and talks to the meta servers.
  static Result<std::unique_ptr<Node>> Start(std::vector<io::Loop*> loops, Config config);
  // The same in two steps, between which it has its port, refuses reads and writes, and dials nobody. Join
  // may be called on any thread but the loops', with what the process before this one left, if anything.
  static Result<std::unique_ptr<Node>> Open(std::vector<io::Loop*> loops, Config config);
  // What does not fit goes to the drives, and `pause` must let those work for about a millisecond.
  void Join(
      KeptMemory memory, const std::function<void()>& pause = [] {});
  ~Node();

  // Memory that was kept can be read at once, but takes no new objects until it has been copied. This copies
  // some, if there is any left. It takes long, so it is for the thread that called Join.
  bool Thaw() { return arena_->ThawOne(); }
  // For the same thread, afterwards. As Arena::WarmSome.
  bool Warm() { return arena_->WarmSome(); }

  // On the first loop, just before the process ends. It serves nothing more, and the pool does not wait for
  // it, though it expects what is on its drives to come back.
  void SayGoodbye();
  // The same, but it tells the pool that it will be back. False if it is empty, and has said goodbye instead.
  bool SayRestarting();
  // After either, on the same loop. It labels its drives, and says whether they have all answered.
  void CloseDisks(std::function<void(bool)> done);
  // After SayRestarting and CloseDisks, once its loops have stopped for good. It is then empty.
  Result<KeptMemory> Save();
  bool IsVacating(const Version& version) const;  // On the first loop. As in Repairer.

  // These may be used from any thread.
  const std::string& address() const { return address_; }
  std::string listen_address() const { return listener_->address(); }
  const Arena& arena() const { return *arena_; }
  StoreStats stats() const { return store_.stats(); }
  const Traffic& traffic() const { return traffic_; }
  const Sharing& sharing() const { return sharing_; }
  Store& store() { return store_; }

 private:
  Node(io::Loop& first_loop, std::shared_ptr<Arena> arena, const Config& config);

  io::Loop& first_loop_;
  const std::shared_ptr<Arena> arena_;
  const ReplicaObserver observer_;
  std::string address_;
  Sharing sharing_;
  Store store_;
  Traffic traffic_;
  EgressTracker egress_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::unique_ptr<OwnerLinks> owner_links_;
  std::unique_ptr<io::Listener> listener_;
  std::unique_ptr<io::Listener> local_listener_;
};

}  // namespace rangewell::node
