// All that the checks know of the ledger's records. The others hold without it, for a pool that has none.
//
// It checks the records themselves, and tells the History the exact moment at which each version ends. It
// also makes the two allowances that a pool with records needs: a replica that is published ahead of its
// record is only prepared, and a ledger that is wiped or rolled back ends its pool.
#pragma once

#include <optional>
#include <string>

#include "check/truth.h"
#include "meta/record_sum.h"
#include "wire/fields.h"

namespace rangewell::sim {

// The caller's key, if `cell` is the ledger's record of one in that namespace.
inline std::optional<std::string> KeyOfRecord(const std::string& cell,
                                              const std::string& name_space = kNamespace) {
  if (!cell.starts_with(meta::keys::kRecords)) return std::nullopt;
  return KeyIn(name_space, cell.substr(meta::keys::Records(0).size()));
}

class RecordWatch {
 public:
  // The time during which the ledger named one version of a key.
  struct Record {
    Version version;
    const Call* put;
    Instant from;
    Instant until = kForever;    // It was changed, or its pool is over.
    Instant changed = kForever;  // It was, or a later pool gave the key another.
  };

  RecordWatch(Pool& pool, Truth& truth, Violations& violations)
      : pool_(pool), truth_(truth), violations_(violations) {
    pool.ledger().on_commit = [this, before = pool.ledger().on_commit](Place from, const auto& transaction) {
      before(from, transaction);
      for (const ledger::Cell& write : transaction.writes) {
        if (write.key == meta::keys::kMap && write.value) MapChanged(*write.value);
        if (const auto key = KeyOfRecord(write.key)) Changed(from, *key, write.value);
      }
    };
    truth.only_prepared_ = [this](const Version& version) { return !recorded_.contains(version); };
    history_.replaced_ = [this](const Tenure& tenure) {
      return std::ranges::count(Of(tenure.key), tenure.until, &Record::from) > 0;
    };
  }

  const std::vector<Record>& Of(const std::string& key) { return records_[key]; }

  // The keys that the ledger names now.
  std::set<std::string> Keys(const std::string& name_space = kNamespace) const {
    std::set<std::string> keys;
    for (const auto& [cell, value] : pool_.ledger().contents().cells) {
      if (auto key = KeyOfRecord(cell, name_space)) keys.insert(std::move(*key));
    }
    return keys;
  }

  void LedgerReplaced() {
    truth_.PoolReplaced();
    for (auto& [key, records] : records_) {
      if (Record* record = Current(key))
        history_.Find(key, record->version)->until = record->until = pool_.now();
    }
  }

  bool PublishedAhead(const Tenure& tenure) const { return published_ahead_.contains(tenure.version); }

  // Replicas that were published ahead of their record do not show that the owner knows it has landed. This
  // is the longest that it waits for the ledger's answer, on a slow clock, before it asks again.
  Duration TimeToLearnOf(const Tenure& tenure) const { return PublishedAhead(tenure) ? 4500ms : 0ms; }

  void Check(const Call& call) {
    if (call.kind != Call::Kind::kRemove || !call.ok()) return;
    bool existed = false;
    for (Record& record : records_[call.key]) {
      existed |= record.changed >= call.start;
      if (record.from < call.start) End(call.key, record);
    }
    if (call.yes && !existed) violations_.Add("there was no record to remove: {}", call.ToString());
  }

  // At the end of the run.
  void CheckRefusals() {
    for (const auto& [key, records] : records_) {
      for (const Record& record : records) {
        if (record.put->refused())
          violations_.Add("said to have changed nothing, but has a record: {}", record.put->ToString());
      }
    }
  }

  // A sum that is wrong would close its shard for 11 s at the next takeover, and could bear out a removed
  // version.
  std::string WrongSum() {
    const wire::PoolMap map = pool_.Map();
    const auto& cells = pool_.ledger().contents().cells;
    for (uint32_t shard = 0; shard < static_cast<uint32_t>(map.shards_size()); ++shard) {
      uint64_t sum = SumOf(map.pool_id(), shard).value_or(0);
      const std::string prefix = meta::keys::Records(shard);
      for (auto cell = cells.upper_bound(prefix); cell != cells.end() && cell->first.starts_with(prefix);
           ++cell) {
        wire::Record record;
        if (meta::ParseChecked({cell->first, cell->second}, record) && record.pool_id() == map.pool_id())
          sum ^= meta::TermOf(cell->first.substr(prefix.size()), wire::VersionOf(record.version()));
      }
      if (sum != 0) return fmt::format("the records of shard {} do not make up its sum", shard);
    }
    return "";
  }

 private:
  // None if that pool has written none.
  std::optional<uint64_t> SumOf(uint64_t pool_id, uint32_t shard) {
    const auto& cells = pool_.ledger().contents().cells;
    const auto cell = cells.find(meta::keys::Sum(shard));
    wire::RecordSum sum;
    if (cell == cells.end() || !meta::ParseChecked({cell->first, cell->second}, sum) ||
        sum.pool_id() != pool_id)
      return std::nullopt;
    return sum.value();
  }

  bool Rebuilding(const std::string& key) {
    const wire::PoolMap map = pool_.Map();
    const uint32_t shard = ShardOf(StableHash(fmt::format("{}/{}", kNamespace, key)), map.shards_size());
    return map.inherits() && !SumOf(map.pool_id(), shard);
  }

  Record* Current(const std::string& key) {
    std::vector<Record>& records = records_[key];
    return !records.empty() && records.back().until == kForever ? &records.back() : nullptr;
  }

  void End(const std::string& key, Record& record) {
    for (Instant* limit : {&record.until, &record.changed}) *limit = std::min(*limit, pool_.now());
    history_.Find(key, record.version)->End(pool_.now());
  }

  // The map in the ledger may be damaged, and writing it again begins no new pool.
  void MapChanged(const std::string& value) {
    const wire::PoolMap before = pool_.Map();
    wire::PoolMap after;
    after.ParseFromString(value);
    const bool new_pool = std::exchange(pool_id_, after.pool_id()) != after.pool_id();
    if (new_pool && before.pool_id() != after.pool_id() && !before.shards().empty()) LedgerReplaced();
  }

  void Changed(Place from, const std::string& key, const std::optional<std::string>& value) {
    const Program* owner = pool_.OwnerOf(key);
    if (owner == nullptr || owner->id() != from.id)
      violations_.Add("the record of {} was written by a server that does not own it", key);
    truth_.Refresh();
    wire::Record record;
    record.ParseFromString(value.value_or(""));
    const Version version = wire::VersionOf(record.version());
    if (Record* old = Current(key)) {
      if (value && version == old->version && !Keys().contains(key)) return;  // Damage had taken it away.
      if (history_.Find(key, old->version)->KeptThroughout(pool_.now(), pool_.now()))
        violations_.Add("the record of {} was changed, though it was neither lost nor removed", key);
      End(key, *old);
      pool_.Tell("the ledger no longer names " + old->version.ToString() + " for " + key);
    }
    if (!value) return;

    Tenure* tenure = history_.Find(key, version);
    const auto put = history_.puts_by_digest_.find(record.digest());
    if (tenure == nullptr || put == history_.puts_by_digest_.end() || put->second != tenure->put)
      return violations_.Add("the ledger got a record of {} that nobody put", key);
    const uint64_t earlier_pool = std::exchange(recorded_[version], record.pool_id());
    if (earlier_pool == 0) return Added(key, *tenure);
    if (earlier_pool == record.pool_id() || !Rebuilding(key))
      return violations_.Add("a version of {} was recorded twice", key);
    // The server that rebuilds a shard of an earlier pool records each of its versions again, once. That
    // makes none readable that was removed or replaced.
    Record& last = records_[key].back();
    if (last.version == version && tenure->readable_until == kForever) tenure->until = last.until = kForever;
  }

  void Added(const std::string& key, Tenure& upload) {
    const Version version = upload.version;
    pool_.Tell(fmt::format("the ledger names {} for {}", version.ToString(), upload.put->ToString()));
    for (Record& older : records_[key]) End(key, older);
    records_[key].push_back({version, upload.put, pool_.now()});
    upload.ready = pool_.now();
    for (Program* holder : truth_.HoldersOf(upload)) {
      published_ahead_.insert(version);
      truth_.Committed(key, version);
      truth_.repair_causes_.Observe(*holder, {node::ReplicaEvent::kPublished, key, version, {version}});
    }
  }

  Pool& pool_;
  Truth& truth_;
  History& history_ = truth_.history();
  Violations& violations_;
  std::map<std::string, std::vector<Record>> records_;
  std::map<Version, uint64_t> recorded_;  // With the last pool that recorded it.
  std::set<Version> published_ahead_;
  uint64_t pool_id_ = pool_.Map().pool_id();  // Of the last map that was written.
};

}  // namespace rangewell::sim
