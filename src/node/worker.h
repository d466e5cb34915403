// One of a node's threads: the connections that it serves, and the writes that wait to be published.
#pragma once

#include <map>
#include <memory>

#include "io/loop.h"
#include "node/serve/egress_tracker.h"
#include "node/serve/sharing.h"
#include "node/store.h"
#include "node/traffic.h"
#include "wire/acceptor.h"
#include "wire/fair_queue.h"

namespace rangewell::node {

class Session;

class Worker {
 public:
  Worker(io::Loop& loop, access::CredentialsPtr credentials, wire::ServerIdentity identity,
         wire::ConnectionBudgets budgets, Store& store, Sharing& sharing, Traffic& traffic,
         EgressTracker& egress);
  ~Worker();

  void Serve(std::unique_ptr<io::Stream> stream);
  // For a connection from this host, with which memory is shared.
  void ServeLocally(std::unique_ptr<io::Stream> socket);

  // Closes the connections that hold memory which is wanted for a put.
  void ClosePreempted();

  // For sessions.
  void Close(Session& session);
  void WithdrawAt(Time deadline, const Version& version, std::weak_ptr<StoredObject> object);
  io::Loop& loop() const { return loop_; }
  Store& store() const { return store_; }
  Sharing& sharing() const { return sharing_; }
  Traffic& traffic() const { return traffic_; }
  EgressTracker& egress() const { return egress_; }
  wire::FairQueue& turns() { return turns_; }

 private:
  bool CloseIdleFor(uint64_t tenant);
  void WithdrawExpired();

  io::Loop& loop_;
  Store& store_;
  Sharing& sharing_;
  Traffic& traffic_;
  EgressTracker& egress_;
  wire::FairQueue turns_{loop_};
  wire::Acceptor acceptor_;
  std::map<uint64_t, std::unique_ptr<Session>> sessions_;
  uint64_t last_session_ = 0;
  std::multimap<Time, std::pair<Version, std::weak_ptr<StoredObject>>> expiries_;
  size_t sweep_expiries_at_ = 0;
  std::unique_ptr<io::Timer> expiry_timer_;
};

}  // namespace rangewell::node
