// What a server knew of its shards when it lost them, in case that was because the ledger had lost writes.
//
// Such a ledger names versions that were removed, and lacks some that were put, so a new pool must begin. But
// the owners that stayed up know better. While the new pool waits for the old one's leases, each claims its
// shards again and writes their records afresh. An owner may have been replaced without knowing it, so a node
// keeps a shard's objects only if it can rule that out: see OwnerLinks::Inherits.
#pragma once

#include <algorithm>
#include <map>

#include "meta/membership.h"
#include "meta/record_log.h"

namespace rangewell::meta {

class Legacy {
 public:
  using Records = std::vector<std::pair<std::string, wire::Record>>;

  void Add(uint32_t index, Membership::Offer offer, Records records) {
    shards_[index] = {offer, std::move(records)};
  }

  template <typename Predicate>
  void ForgetIf(Predicate spent) {
    std::erase_if(shards_,
                  [&](const auto& shard) { return shard.second.state != kWriting && spent(shard.first); });
  }

  std::map<uint32_t, Membership::Offer> Offers() const {
    std::map<uint32_t, Membership::Offer> offers;
    for (const auto& [index, shard] : shards_) offers[index] = shard.offer;
    return offers;
  }

  bool written(uint32_t index) const {
    return shards_.contains(index) && shards_.at(index).state == kWritten;
  }

  // Whether the shard's records are all in the ledger. If not, `on_written` is called when they are.
  bool Write(uint32_t index, RecordLog& log, const io::Callback& on_written) {
    const auto shard = shards_.find(index);
    if (shard == shards_.end() || shard->second.state == kWritten) return true;
    if (std::exchange(shard->second.state, kWriting) == kUnwritten) WriteSome(index, 0, log, on_written);
    return false;
  }

  // The log is about to go, and perhaps the new pool with it. The next one will need every record again.
  void Rewind() {
    for (auto& [index, shard] : shards_) shard.state = kUnwritten;
  }

 private:
  enum State { kUnwritten, kWriting, kWritten };
  struct Shard {
    Membership::Offer offer;
    Records records;
    State state = kUnwritten;
  };

  // A few at a time, since the log's queue is not made for millions.
  void WriteSome(uint32_t index, size_t next, RecordLog& log, const io::Callback& on_written) {
    const Records& records = shards_.at(index).records;
    for (const size_t end = std::min(records.size(), next + ledger::kMaxCells / 4); next < end; ++next)
      log.Put(index, records[next].first, records[next].second, [] {});
    log.WhenWritten(lifetime_.Guard([this, index, next, &log, on_written] {
      Shard& shard = shards_.at(index);
      if (next < shard.records.size()) return WriteSome(index, next, log, on_written);
      shard.state = kWritten;
      on_written();
    }));
  }

  std::map<uint32_t, Shard> shards_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
