// `rangewell recover`. journal/lost-ledger.md has the reasons.
//
// A server never founds a pool and never repairs a log. It halts, and this begins the pool's next
// *generation*: it writes one map, whose shards have no logs yet. The map *admits* the stocks of replicas
// that are proved to have missed no change, and those that an operator has ordered to be kept or dropped. Any
// other stays out, whole, until this is run again and told what to do with it.
#pragma once

#include <memory>
#include <optional>

#include "meta/ownership/founding.h"
#include "meta/recovery/decision.h"

namespace rangewell::meta {

struct RecoveryOptions {
  enum Unproved : uint8_t { kAsk, kKeep, kDrop };

  uint64_t pool_id = 0;              // 0 for that of the servers.
  std::vector<std::string> servers;  // Any one is enough. With none, those in the ledger are asked.
  std::vector<std::string> dead = {};
  Unproved unproved = kAsk;
  std::vector<std::string> only = {};  // If there are any, the order is for these nodes, and others stay out.
  access::CredentialsPtr credentials = nullptr;
  // The operator cannot say that no other nodes have served, so only a running lease proves anything.
  bool leases_only = false;
  uint32_t shards = kDefaultShards;  // If nobody remembers the pool.
  // The address of the ledger that it is given, and a way to any other in which the nodes last served. That
  // gives null for an address that it cannot use.
  std::string ledger = {};
  std::function<std::unique_ptr<ledger::Ledger>(const std::string&)> open_ledger = {};
};

struct RecoveryPlan {
  enum Step : uint8_t { kNothingToDo, kNeedsOrder, kReady };

  Step step = kNothingToDo;
  std::string text;  // In lines. To carry the plan out is to confirm all that they say.
  // These three are for a caller that is no person.
  bool halted = false;
  bool needs_operators_word = false;       // That no other nodes have served.
  std::vector<std::string> unproved = {};  // The nodes that have something to be kept or dropped.
};

// For one loop. Destroying it cancels the callbacks.
class Recovery {
 public:
  Recovery(io::Loop& loop, ledger::Ledger& ledger, RecoveryOptions options)
      : loop_(loop), ledger_(ledger), options_(std::move(options)) {}

  void Plan(const std::function<void(Result<RecoveryPlan>)>& done);  // It changes nothing.
  // Follows a plan that is ready. If it fails, the pool is no less halted than before, and may be planned for
  // again.
  void CarryOut(std::function<void(Status)> done);

 private:
  Result<RecoveryPlan> MakePlan(const Survey& survey);
  void AwaitKnock(const std::string& knock, Time until);
  void Fence();
  Result<Decision> DecideAgain(const Survey& survey) const;
  Status PrepareGeneration(const Survey& survey);
  void Admit(wire::Admissions& admissions, const std::set<uint64_t>& proved) const;
  void RetireOldLedgers();
  void Write(int attempts_left);

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  const RecoveryOptions options_;
  std::unique_ptr<Surveyor> surveyor_;
  std::unique_ptr<io::Timer> timer_ = loop_.NewTimer();
  bool has_waited_ = false;
  std::function<void(Status)> done_;

  // As the operator was shown them.
  Surveyor::Options servers_;
  Guess guess_;
  std::optional<Decision> planned_;
  std::set<uint64_t> ordered_;  // The names of stocks.
  std::set<std::string> old_ledgers_;

  std::unique_ptr<ledger::Ledger> old_ledger_;  // The one that is being retired.
  std::optional<wire::PoolMap> next_;           // The first map of the generation that is to begin.
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
