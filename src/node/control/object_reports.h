// Tells the owners what becomes of a node's replicas: which are read, which are lost, and which have expired.
#pragma once

#include "node/control/meta_links.h"
#include "node/control/shard_table.h"

namespace rangewell::node {

class ObjectReports {
 public:
  ObjectReports(io::Loop& loop, Store& store, MetaLinks& links, const ShardTable& shards,
                const Incarnation& incarnation)
      : loop_(loop), store_(store), links_(links), shards_(shards), incarnation_(incarnation) {}

  std::vector<Link*> SendLosses();  // Says to whom.

  // A server sends the uses of this node's objects that it has heard of from elsewhere before each heartbeat,
  // and when it is asked. A stream that rests has its reports ride with the heartbeats, but for the first
  // word of frequent reads.
  enum class Uses : uint8_t {
    kFrequent,  // Only reports that have a frequently read object go. The others wait.
    kAll,
    kAsk,  // Each owner gets a report and answers it, even if there is nothing in either.
  };
  void SendUses(Uses which);
  void SendFrequentUsesSoon();
  static void SendWaitingUses(Link& link, bool asks = false);
  // Seconds matter to its evictions, so its streams must not rest.
  bool turns_over_quickly() const { return loop_.Now() < quick_until_; }
  void TakeUses(Link& link, const wire::Uses& uses);

  // `flush` sends the losses, and then a heartbeat to each server that has had any, and says to whom.
  void SweepExpired(const std::function<std::vector<Link*>()>& flush);

 private:
  Link* OwnerOf(const std::string& key) const;
  bool BeginsFrequentReads(const Usage& usage);

  io::Loop& loop_;
  Store& store_;
  MetaLinks& links_;
  const ShardTable& shards_;
  const Incarnation& incarnation_;
  std::unique_ptr<io::Timer> uses_timer_ = loop_.NewTimer();
  std::unique_ptr<io::Timer> sweep_timer_ = loop_.NewTimer();
  std::array<std::set<Version>, 2> frequent_;  // On resting streams, in this rest and in the one before.
  Time frequent_since_ = kLongAgo;
  Time asked_at_ = kLongAgo;
  Time quick_until_ = kLongAgo;
  Time swept_at_ = kNever;  // As in a Link, until each such heartbeat has been answered.
  Time sweeps_rest_until_ = kLongAgo;
};

}  // namespace rangewell::node
