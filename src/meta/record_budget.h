// Keeps one shard's records within its share of the ledger, and says which object must go when they are not.
//
// Nodes evict when their memory is full, but they can hold more small objects than the ledger can hold
// records. A ledger that fills up takes no more writes, not even beats, and the pool then stops until an
// operator steps in. So the namespace with the most records gives up those that have gone unused for longest.
#pragma once

#include <list>
#include <map>
#include <set>
#include <string>

#include "ledger/ledger.h"

namespace rangewell::meta {

struct Entry;

class RecordBudget {
  struct Tenant {
    uint64_t bytes = 0;
    std::list<Entry*> by_last_use;
  };
  using Tenants = std::map<std::string, Tenant, std::less<>>;

 public:
  // An entry's place here. It has one while it is live.
  struct Place {
    Tenants::iterator tenant;
    std::list<Entry*>::iterator in_order;
  };

  // Over all of a server's shards.
  struct Totals {
    uint64_t bytes = 0;
    size_t shards = 0;
  };

  RecordBudget(const ledger::Ledger& ledger, size_t shard_count, Totals& totals)
      : ledger_(ledger), shard_count_(shard_count), totals_(totals) {
    ++totals_.shards;
  }
  RecordBudget(const RecordBudget&) = delete;
  ~RecordBudget() {
    --totals_.shards;
    totals_.bytes -= bytes_;
  }

  // Uses are forgotten at a takeover, so each record has a number by which the next owner can order them.
  uint64_t NextSequence() { return ++last_sequence_; }
  void NoteSequence(uint64_t sequence) { last_sequence_ = std::max(last_sequence_, sequence); }

  void Add(Entry& entry);
  void Remove(Entry& entry);
  static void NoteUse(Entry& entry);

  // The next object to evict, or null if the records are within their budget.
  Entry* Victim();

  // About how much of the ledger a record takes.
  static uint64_t CostOf(std::string_view key, size_t replicas);

 private:
  double Budget();
  void Resize(Tenants::iterator tenant, uint64_t bytes);

  const ledger::Ledger& ledger_;
  const size_t shard_count_;
  Totals& totals_;
  uint64_t last_sequence_ = 0;
  uint64_t bytes_ = 0;
  uint64_t records_ = 0;
  uint64_t trial_ = 0;  // The ledger's, for which `lowered_` was worked out.
  double lowered_ = 0;
  Tenants tenants_;
  std::set<std::pair<uint64_t, std::string_view>> by_size_;
};

}  // namespace rangewell::meta
