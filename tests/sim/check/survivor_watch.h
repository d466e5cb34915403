// Holds every miss, drop and acknowledgement against the replicas that really existed.
//
// Unlike a Tenure's, its excuses do not last, and only a node's own trouble is one: a holder that is healthy
// again protects its object again, whatever has happened to the meta servers.
#pragma once

#include <map>
#include <set>

#include "check/call.h"
#include "check/history.h"
#include "check/violations.h"
#include "pool.h"

namespace rangewell::sim {

class SurvivorWatch {
 public:
  static constexpr Duration kPollInterval = 250ms;

  SurvivorWatch(Pool& pool, History& history, Violations& violations)
      : pool_(pool), history_(history), violations_(violations) {}

  void Poll();
  void Observe(Program& node, const node::ReplicaEvent& event);
  void Killed(Program& node);
  void Ended(const Call& call);

  // Whether `node` has lost a replica of this version since then.
  bool LostSince(const Program& node, const Version& version, Instant since);

  // In a run with one fault, which struck this server, a replica on any other node must stay readable.
  void OnlyFaultStrikes(const Program& server) { only_victim_ = &server; }

 private:
  struct Replica {
    Program* node;
    const Process* process;
    Instant from;  // When it became readable.
    Instant until = kForever;
    Instant doubted_until = -kForever;  // At the latest.
  };

  const Tenure* Kept(const std::string& key, const Version& version);
  std::vector<const Replica*> SoundThroughout(const Tenure& tenure, Instant since);
  Duration TroubleOf(const Program& node, Instant from, Instant to);
  void CheckDrop(const Replica& dropped, const Tenure& tenure);
  void CheckAcknowledgement(const Call& put);
  void CheckMiss(const Call& call, const Tenure& tenure);

  Pool& pool_;
  History& history_;
  Violations& violations_;
  std::map<Version, std::vector<Replica>> replicas_;
  std::map<int, std::vector<Instant>> troubles_;  // The polls at which each node was paused or cut off.
  const Program* only_victim_ = nullptr;
};

}  // namespace rangewell::sim
