// The versions of each key, worked out from what nodes report and what callers are told.
//
// A commit does not prove that a version exists: an owner may have given it up while its order was on the way
// to a silent node. So a version begins with its first commit, but ends others only once a caller has seen
// it.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>
#include <string>

#include "check/call.h"
#include "check/violations.h"
#include "pool.h"

namespace rangewell::sim {

// The time during which one version may have been its key's.
struct Tenure {
  std::string key;
  Version version;
  const Call* put = nullptr;
  uint32_t replicas = 0;
  Instant ready{};                    // No owner could have taken it for the key's version before this.
  Instant from = kForever;            // A node first committed it.
  Instant until = kForever;           // It is known to be removed, replaced or given up, or its pool is over.
  Instant readable_until = kForever;  // No read that starts later may return it.
  Instant last_seen = -kForever;      // The start of the latest call that showed it to exist.
  Instant may_expire = kForever;
  bool given_up = false;  // Its writer started again with another version.
  bool intruder = false;  // It was committed while another version had to be kept.

  // In this stretch the pool had no excuse to lose it, or to call it a miss: the put had been acknowledged,
  // nobody had asked to remove it, and at every moment some node in `keepers` held it.
  Instant kept_from = kForever;
  Instant kept_until = kForever;
  std::set<Program*> keepers;

  std::set<const Process*> damaged_on;
  // A node that has missed a change to its shard, whose tombstone the log has lost since. It may drop its
  // replica once, unless that is the last. Only a story that has caused both says so.
  const Process* behind_the_log = nullptr;
  std::map<const Process*, Instant> lost_with_the_log;  // When nodes dropped it, as `recover` had ordered.
  std::optional<uint32_t> replaced_generation;  // Its generation, if `init --replace` is what ended it.
  bool remove_asked = false;

  bool seen() const { return last_seen != -kForever; }
  bool KeptThroughout(Instant start, Instant end) const { return kept_from <= start && end < kept_until; }
  void Excuse(Instant when) { kept_until = std::min(kept_until, when); }
  void End(Instant when) {
    for (Instant* limit : {&until, &readable_until, &kept_until}) *limit = std::min(*limit, when);
  }
};

class History {
 public:
  History(Pool& pool, Violations& violations) : pool_(pool), violations_(violations) {}

  // What nodes report. These look inside no node.
  void Sealed(const std::string& key, const Version& version, const std::string& digest);
  Tenure* Committed(const std::string& key, const Version& version);  // Null unless it is the first commit.
  void Damaged(const Program& node, const Version& version);

  // What the ledger takes. A put's tombstone ends older versions, even if no node lives to commit that put.
  void Logged(const wire::Tombstone& tombstone);

  // What callers ask, and are told.
  void Started(const Call& call);
  void Seen(Tenure& tenure, const Call& call);
  void Removed(const Call& remove);
  void Cleared(const Call& clear);

  // Ends every version so far. Each stays readable until the new pool changes its key. Nor need the new pool
  // keep a version that is ready by `overlap_until`, which an owner of the old one may yet acknowledge.
  void PoolReplaced(uint32_t generation, Instant overlap_until);
  bool OfAnEarlierPool(const Tenure& tenure) const { return tenure.ready <= earlier_pool_until_; }

  // In the order of their first commits, except that those which were given up by then come first.
  std::deque<Tenure>& TenuresOf(const std::string& key) { return keys_[key].tenures; }
  Tenure* Find(const std::string& key, const Version& version);  // Committed or not.
  Tenure* TenureOf(const Call& put);                             // Of its last attempt that was committed.
  std::vector<Tenure*> Open();                                   // Committed, and not known to be over.
  const Tenure& Latest(const std::string& key);  // The last to be committed, or else to be sealed.

  // Whether another put got far enough to take this one's place.
  bool MayBeReplaced(const Tenure& tenure);
  // Whether a put that was never told so may have taken effect, though no node has committed it.
  bool HasPutInDoubt(const std::string& key);
  bool RemoveMayTouch(const Tenure& tenure);  // Or a clear, of those that have begun.

 private:
  struct Key {
    std::list<Tenure> uploads;  // Sealed, but never committed.
    std::deque<Tenure> tenures;
    std::vector<const Call*> removes;
    size_t uploads_removed = 0;
    Instant last_upload_removed = -kForever;
  };

  Pool& pool_;
  Violations& violations_;
  std::map<std::string, Key> keys_;
  std::vector<const Call*> clears_;
  std::map<std::string, const Call*> puts_by_digest_;
  // When each put's tombstone was first logged, by the first half of its key's hash.
  std::map<uint64_t, std::map<Stamp, Instant>> put_tombstones_;
  Instant earlier_pool_until_ = -kForever;
};

}  // namespace rangewell::sim
