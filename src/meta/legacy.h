// What a server knew of its shards when it lost them, in case that was because the ledger had lost writes.
//
// Such a ledger names versions that were removed, and lacks some that were put, so a new pool must begin. But
// the owners that stayed up know better. While the new pool waits for the old one's leases, each claims its
// shards again and writes their records afresh. An owner may have been replaced without knowing it, so a node
// keeps a shard's objects only if it can rule that out: see OwnerLinks::Inherits.
#pragma once

#include <algorithm>
#include <map>

#include "meta/record_log.h"

namespace rangewell::meta {

class Legacy {
 public:
  using Records = std::vector<std::pair<std::string, wire::Record>>;

  explicit Legacy(uint64_t pool_id) : pool_id_(pool_id) {}

  uint64_t pool_id() const { return pool_id_; }
  void Add(uint32_t shard, uint64_t tenure, Records records) {
    shards_[shard] = {tenure, std::move(records)};
  }

  std::map<uint32_t, uint64_t> Tenures() const {
    std::map<uint32_t, uint64_t> tenures;
    for (const auto& [index, shard] : shards_) tenures[index] = shard.tenure;
    return tenures;
  }

  bool writing() const {
    return std::ranges::any_of(shards_, [](const auto& shard) { return shard.second.writing; });
  }

  // Whether the shard's records are all in the ledger. If not, `on_written` is called when they are.
  bool Write(uint32_t index, RecordLog& log, const io::Callback& on_written) {
    const auto shard = shards_.find(index);
    if (shard == shards_.end()) return true;
    if (!std::exchange(shard->second.writing, true)) WriteSome(index, log, on_written);
    return false;
  }

 private:
  struct Shard {
    uint64_t tenure = 0;
    Records records;
    bool writing = false;
  };

  // A few at a time, since the log's queue is not made for millions.
  void WriteSome(uint32_t index, RecordLog& log, const io::Callback& on_written) {
    Records& records = shards_.at(index).records;
    for (size_t i = 0; i < ledger::kMaxCells / 4 && !records.empty(); ++i, records.pop_back())
      log.Put(index, records.back().first, std::move(records.back().second), [] {});
    log.WhenWritten(lifetime_.Guard([this, index, &log, on_written] {
      if (!shards_.at(index).records.empty()) return WriteSome(index, log, on_written);
      shards_.erase(index);
      on_written();
    }));
  }

  const uint64_t pool_id_;
  std::map<uint32_t, Shard> shards_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
