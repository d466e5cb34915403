// Whether this server's ledger is the one that the pool goes by.
//
// A backup, or a file that a move left behind, looks sound from inside, and only nodes know better. One that
// has just been in the pool's service settles it, since no other pool can have begun meanwhile. Any other
// would take an old ledger too, so those that may know better get time to come first.
#pragma once

#include <optional>
#include <set>

#include "meta/reception.h"
#include "meta/roster.h"

namespace rangewell::meta {

class Proof {
 public:
  explicit Proof(Roster& roster) : roster_(roster) {}

  // The ledger has shown another pool or site. If that has never had a node, nobody can know better.
  void Begin(const wire::PoolMap& map, Time now);

  // A node of this pool was in its service at that time.
  void Served(Time at) { served_at_ = std::max(served_at_, at); }
  // The hashes of the addresses of the nodes in the ledger's registries.
  void Registered(const std::set<uint64_t>& addresses);

  // Says whether the ledger has just been proven.
  bool Weigh(const wire::PoolMap& map, const Reception::Count& count, Time now);

  // It does not while the ledger is behind what the nodes that proved it had heard.
  bool HoldsAt(uint64_t revision) const { return proven_from_ && revision >= *proven_from_ && !overtaken(); }

  // Another pool has served from the same place since this one last did, and may have removed its objects.
  bool overtaken() const { return overtaken_since_ != kNever; }
  // For so long that the nodes would have said if that pool were only a stranger. But they cannot
  // while that pool's servers are away, so it also takes a node that has itself left this pool.
  bool Refuted(const Reception::Count& count, Time now) const;

 private:
  bool AllHaveHadTime(const Reception::Count& count, Time now) const;

  Roster& roster_;
  Time began_ = kLongAgo;  // No node can have judged the pool before it was told of it.
  bool had_nodes_ = true;
  Time served_at_ = kLongAgo;
  Time overtaken_since_ = kNever;
  std::optional<std::set<uint64_t>> registered_;
  std::optional<uint64_t> proven_from_;  // A revision.
};

}  // namespace rangewell::meta
