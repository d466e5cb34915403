// The exception in promise 10: a node may drop a shard if the ledger has lost a change to it that the node
// missed, and no witness can be expected to have it. It goes by the ledger's contents and the nodes' leases,
// and not by any log's base or floor.
#pragma once

#include <map>
#include <set>

#include "pool.h"

namespace rangewell::sim {

google::protobuf::RepeatedPtrField<wire::Tombstone> TombstonesIn(const ledger::Cell& cell);

class MissedChanges {
 public:
  explicit MissedChanges(Pool& pool) : pool_(pool) {}

  void Written(const ledger::Cell& cell);
  void LedgerReplaced();
  // To be called several times a second.
  void Poll();

  // Whether the node has no lease for the key's shard, and has asked for none that it got since a tombstone
  // was logged there which the ledger now lacks, and which no witness need have. It takes no node's lock.
  bool MayDrop(const Program& node, std::string_view qualified_key);

 private:
  using TombstoneId = std::tuple<uint32_t, uint64_t, Stamp>;  // Its shard, and half of its key's hash.
  struct Missed {
    TombstoneId tombstone;
    Time logged;  // On the node's clock.
    bool lost = false;
    bool witnessed = true;  // Every other node has been in touch with every server ever since.
  };

  static std::set<TombstoneId> IdsIn(const ledger::Cell& cell);
  bool IsInTouch(const Program& node);

  Pool& pool_;
  std::set<TombstoneId> logged_;
  std::set<uint32_t> with_batches_;          // Shards. Witnesses keep all tombstones until the first batch.
  std::map<int, const Process*> last_seen_;  // By node.
  std::map<const Process*, std::vector<Missed>> missed_;  // By a node's first process.
};

}  // namespace rangewell::sim
