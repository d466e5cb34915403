// The little that needs consensus, behind two calls: a guarded transaction and a range read.
// Both are linearizable. Keys and values are arbitrary bytes, and values are never empty.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace rangewell::ledger {

// As a guard: the key must have this value, or be absent. As a write: give it this value, or delete it.
struct Cell {
  std::string key;
  std::optional<std::string> value;

  bool operator==(const Cell&) const = default;
};

// etcd refuses more guards or more writes than this in one transaction.
inline constexpr size_t kMaxCells = 128;

struct Transaction {
  std::vector<Cell> guards;
  std::vector<Cell> writes;  // No key twice.
  // Ownership depends on it, so it must not queue behind transactions and scans that are not urgent.
  bool urgent = false;
};

enum class Outcome {
  kCommitted,
  kRefused,  // A guard did not hold, and nothing was written.
  kUnknown,  // No answer. It may have landed, or may land at any later time, but at most once.
};

struct Commit {
  Outcome outcome = Outcome::kUnknown;
  // Unless unknown: the ledger's revision after the transaction. It rises with every change, so a lower one
  // than was seen before the call began means that the ledger was wiped or restored.
  uint64_t revision = 0;
  // With kUnknown: the ledger turned it down for its size, so sending it again will not help.
  bool too_large = false;
};

// What tells a ledger from a copy of it, and from itself once it has been restored. Whoever founds or
// recovers a pool records `id` and `lead` once. Files that are put back in place, as by a machine's snapshot,
// keep both.
struct Identity {
  // Of etcd's cluster, which outlasts its members. Or a hash of a file's inode and time of birth.
  uint64_t id = 0;
  // Raft's index less etcd's revision. Each revision takes an entry of Raft's log, so this never falls, but
  // at a restore, which keeps the revision and begins the log afresh.
  int64_t lead = 0;
  // The two cannot be read at one instant, so the true lead may be this much more. It is not recorded.
  int64_t slack = 0;

  // `recorded` must have been written to the ledger before this one's page was read.
  bool MayBe(const Identity& recorded) const { return id == recorded.id && lead + slack >= recorded.lead; }
};

struct Scan {
  std::string begin;  // The first key.
  std::string end;    // The first key that is not wanted.
  uint32_t limit = 1000;
  bool urgent = false;
  bool keys_only = false;  // The values may be left out, and are then empty.
  bool with_identity = false;
};

struct Page {
  std::vector<Cell> cells;  // In key order.
  bool more = false;        // The limit cut it short.
  uint64_t revision = 0;
  Identity identity = {};  // If it was asked for.
  // Only with the identity. Why there is no ledger at that address, for people. The page is then empty.
  std::string fault = {};
};

// How full the ledger is, in bytes. It keeps the history of changes too, until that is compacted.
struct Space {
  static constexpr uint64_t kDefaultQuota = uint64_t{2} << 30;  // etcd's
  // These are shares of the quota.
  static constexpr double kCompactFrom = 0.7;
  static constexpr double kCrowded = 0.75;
  static constexpr double kNearlyFull = 0.95;

  uint64_t quota = UINT64_MAX;  // Until it is known.
  uint64_t used = 0;
  bool quota_guessed = false;
  // Cells lie in the order of their writes, so one that is written again leaves a gap among those that stay.
  bool keeps_gaps = false;
  // Set while it is crowded and compaction has stopped helping: the least that was in use in the latest trial
  // of that. Each trial lasts long enough to show the effect of what was deleted after the one before.
  uint64_t incompressible = 0;
  uint64_t trial = 0;

  double share_used() const { return static_cast<double>(used) / static_cast<double>(quota); }
};

// A Ledger belongs to one io::Loop. It is called on that loop, and runs each `done` there exactly once, no
// later than the timeout and never from inside the call. Destroying it cancels the callbacks not yet run.
// Calls in flight at the same time may take effect in any order.
class Ledger {
 public:
  virtual ~Ledger() = default;
  virtual void Apply(Transaction transaction, Duration timeout, std::function<void(Commit)> done) = 0;
  // Gives no page if the ledger did not answer. The identity takes etcd up to three calls, and `timeout` is
  // for each.
  virtual void Read(Scan scan, Duration timeout, std::function<void(std::optional<Page>)> done) = 0;
  // As it was a moment ago.
  virtual Space space() const = 0;
};

}  // namespace rangewell::ledger
