// Reads the records of the shards that a member has taken over, a few pages at a time.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/lifetime.h"
#include "io/loop.h"
#include "ledger/ledger.h"
#include "meta/membership.h"

namespace rangewell::meta {

class RecordLoader {
 public:
  struct Records {
    std::vector<std::pair<std::string, wire::Record>> current;
    std::vector<std::string> leftovers;  // Keys with a record from the pool that this one replaced.
    std::vector<ledger::Cell> damaged;
    std::optional<uint64_t> sum;  // None until this pool has written one, or if it is damaged.
  };

  RecordLoader(io::Loop& loop, ledger::Ledger& ledger, const Membership& membership)
      : loop_(loop), ledger_(ledger), membership_(membership), retry_timer_(loop.NewTimer()) {}

  // Keeps trying until `wanted` expires: while servers join, a shard may move on before its turn comes.
  void Load(uint32_t shard, std::weak_ptr<void> wanted, std::function<void(Records)> loaded);

 private:
  struct Loading {
    uint32_t shard;
    std::weak_ptr<void> wanted;
    ledger::Scan scan;
    Records records;
    std::function<void(Records)> loaded;
  };

  void StartLoads();
  void PageLoaded(const std::shared_ptr<Loading>& loading, std::optional<ledger::Page> page);

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  const Membership& membership_;
  std::deque<std::shared_ptr<Loading>> loads_;
  int pages_in_flight_ = 0;
  std::unique_ptr<io::Timer> retry_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
