// What a Store has yet to report of its reads, and when reports are due.
//
// Use at any copy counts for the object. So a node reports its own, and Store::NoteUseElsewhere is told of
// the rest.
#pragma once

#include <set>

#include "node/serve/heavy_hitters.h"
#include "node/store.h"

namespace rangewell::node {

// How often a replica or a relay was read since the last report.
struct Usage {
  std::string key;
  Version version;
  uint32_t reads = 0;
  ReplicaSet replica_set = {};  // A relay knows none,
  uint64_t bytes = 0;           // and does not count these.
  bool frequent = true;         // As for TakeFrequentUsage.
};

class Store::UseReports {
 public:
  explicit UseReports(Store& store) : store_(store) {}

  std::vector<Usage> TakeUsage();
  std::vector<Usage> TakeFrequentUsage();           // Only that of relays, and of what is often read.
  std::vector<HeavyHitters::Count> TakeMostUsed();  // Since the last call.
  void NoteUsesHeardUntil(Time when) { heard_until_ = when; }  // From every owner.
  Time heard_until() const { return heard_until_; }

  // The rest are for the store and its other parts, which hold its lock.
  // A read begins, perhaps of a relay, which has no replica. If TakeFrequentUsage is then soon due, this
  // calls `on_frequent_read`, once for each taking.
  void NoteRead(const Version& version, const Replica* replica) {
    most_used_.Add(version);
    if (replica != nullptr && !IsOftenRead(*replica)) return;
    if (replica != nullptr) often_read_.insert(version);
    if (!std::exchange(report_due_, true)) hooks_.on_frequent_read();
  }
  void Add(Replica& replica, uint32_t reads, uint64_t bytes) {
    const bool listed = replica.HasUnreportedUse();
    replica.unreported_reads += reads;
    replica.AddUnreportedBytes(bytes);
    if (!listed && replica.HasUnreportedUse()) unreported_.push_back(replica.version);
  }
  bool IsOftenRead(const Replica& replica) const {
    return replica.RecentReads(hooks_.now()) >= kFrequentFromReads;
  }
  void CountHits(std::string_view key, const Version& version, uint32_t hits);
  // These two call `on_turnover` if it is time to exchange uses.
  void NoteTurnover(const Replica& published);
  void AskForUsesIfFresh(const Replica* victim);
  uint64_t memory_hits() const { return memory_hits_; }  // As of the last TakeUsage.

 private:
  // As ReadHistory counts them. Other holders will take silence about such an object for the end of its
  // reads.
  static constexpr double kFrequentFromReads = 1.5;

  std::vector<Usage> TakeUsage(bool all);

  // The store, and what this uses of it.
  Store& store_;
  const Hooks& hooks_ = store_.hooks_;
  std::mutex& mutex_ = store_.mutex_;
  const std::shared_ptr<Arena>& arena_ = store_.arena_;
  storage::Namespaces& namespaces_ = store_.namespaces_;
  RelayCache& relays_ = store_.relays_;
  const std::unique_ptr<Disk>& disk_ = store_.disk_;

  // The store's lock guards all that is not atomic.
  std::vector<Version> unreported_;  // Those that have had unreported reads since the last TakeUsage.
  std::set<Version> often_read_;     // Those of them whose reads are urgent.
  bool report_due_ = false;
  HeavyHitters most_used_;
  size_t pages_since_report_ = 0;
  Time uses_asked_at_ = kLongAgo;  // For a victim's sake.
  std::atomic<Time> heard_until_ = kLongAgo;
  uint64_t hits_ = 0;
  uint64_t memory_hits_ = 0;
};

}  // namespace rangewell::node
