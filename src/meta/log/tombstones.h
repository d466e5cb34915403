// What a shard's absent nodes have missed. A tombstone ends the versions of a key that are older than it.
// A clear's does so for every key with its prefix: see prefixes.h.
//
// The latest few are in the log's head, and the rest in cells of their own, which a new owner reads in the
// background. When they outgrow their budget the oldest go, and the log's base rises past them. Those
// of keys that have receipts are logged again instead.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>

#include "meta/log/ledger_scan.h"
#include "meta/log/prefixes.h"
#include "meta/log/receipts.h"
#include "meta/log/shard_log.h"

namespace rangewell::meta {

class Tombstones {
 public:
  Tombstones(Services& services, ShardLog& log) : services_(services), log_(log) {}

  // Once the log has begun. `leftovers` says that an earlier generation's may be in the ledger.
  void Load(bool leftovers, io::Callback on_loaded);
  bool loaded() const { return !loading_; }
  Receipts& receipts() { return receipts_; }
  const Receipts& receipts() const { return receipts_; }

  bool Ends(std::string_view key, Stamp version) const;
  // Whether the put with this very stamp has ended the key's older versions, and so must take effect.
  bool Commits(std::string_view key, Stamp version) const;

  // Changes that need a tombstone are refused meanwhile.
  bool full() const;
  bool ledger_is_full() const;
  // Whether receipts would keep a clear's tombstone, and keep too many like it already.
  bool FullFor(std::string_view prefix) const;
  // `key` may be a NameOfClear.
  void Add(std::string_view key, Stamp stamp, bool of_put, io::Callback counted);

  // How far the base must rise for them to fit their budget, but not beyond `limit`.
  Stamp BaseToFit(Stamp limit) const;
  void DropUpToBase();

 private:
  struct Latest {
    Stamp stamp;
    bool of_put = false;
    uint64_t batch = 0;
  };
  struct Batch {
    uint64_t number = 0;
    Stamp logged;
    uint64_t token = 0;
    std::vector<KeyHash> keys;
  };

  const Latest* Find(std::string_view key) const;
  bool Ends(KeyHash hash, Stamp version) const;
  void Note(const wire::Tombstone& tombstone, uint64_t batch);
  static Batch Summarize(uint64_t number, const wire::TombstoneBatch& stored);
  void Loaded(const wire::LogHead& head, std::deque<Batch> found);
  void Added(const wire::Tombstone& tombstone);
  void CarryForward(KeyHash key, const Latest& latest, const std::optional<Prefixes::Prefix>& prefix);
  void MoveOutOfHead(LogState& log);
  size_t MostBatches() const;
  size_t MostReceipts() const;

  Services& services_;
  ShardLog& log_;
  Receipts receipts_{services_, log_, [this] { return MostReceipts(); }};
  absl::btree_map<KeyHash, Latest> by_key_;
  Prefixes prefixes_;  // Some of those.
  // These two save most of the hashing in an inventory.
  Stamp newest_;
  mutable std::pair<std::string, KeyHash> last_namespace_;
  std::deque<Batch> batches_;
  bool loading_ = false;
  ScanTurns::Turn turn_;
  std::optional<LedgerScan> scan_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
