// Keeps namespaces within their quotas. See journal/quotas.md.
//
// A quota is for the whole pool, and no node has a fixed part of it: among many nodes that part would be
// smaller than an object. So one server adds up what the nodes hold. It is the owner of the shard that the
// namespace's name would have as a key. While the sum is too large, it has the node with the least recently
// used replica evict. No put waits for any of this, and nothing is evicted for a quota that is not exceeded.
//
// Replicas that can cease to count without being lost *yield* first, on whichever node: see
// node/store/quota_account.cc.
//
// Reports are of different moments, so their sum may count a replica on both the node that it left and the
// one that took it. A sum that is too large therefore only begins a *census*: every holder is asked again,
// and what it has lost by the time it answers is taken off. What remains was all held when the census began.
#pragma once

#include <map>
#include <set>

#include "meta/ownership/announcer.h"
#include "meta/ownership/membership.h"
#include "meta/roster.h"

namespace rangewell::meta {

class Quotas {
 public:
  Quotas(io::Loop& loop, access::CredentialsPtr credentials, Membership& membership, Roster& roster)
      : loop_(loop),
        membership_(membership),
        roster_(roster),
        announcer_(loop, std::move(credentials), membership) {}

  wire::Message Answer(const wire::QuotaCall& call);

  // Says whether the nodes should be told.
  bool FollowMap();
  void FillHeartbeat(const NodeInfo& node, wire::MetaHeartbeat& heartbeat) const;
  // `census` is the latest that the node had been asked for.
  void TakeUse(const NodeInfo& node, const wire::QuotaUses::Use& use, uint64_t census);
  void StopCounting(NodeId node);  // It is down, or has begun to drain.
  void NoteHeartbeat(const wire::NodeHeartbeat& heartbeat, bool copies_wait);

 private:
  struct Holder {
    uint64_t bytes = 0;  // These four are as it last reported.
    uint64_t gone = 0;
    uint64_t victim_bytes = 0;
    uint64_t yielding_bytes = 0;
    uint64_t kept = 0;          // At least so many of `bytes` have counted since before the census began.
    bool awaited = false;       // It has yet to answer the census.
    Time victim_used = kNever;  // kLongAgo if it yields.
    Time ordered = kNever;      // Unless it has reported since,
    uint64_t cut = 0;           // and to evict how much.
  };
  struct Account {
    uint64_t quota = 0;
    uint64_t lowered = 0;        // As in the map,
    Time lowered_at = kLongAgo;  // and when this server read that.
    std::map<NodeId, Holder> holders;
    std::set<std::pair<Time, NodeId>> by_victim;
    std::set<NodeId> yielders;
    uint64_t total = 0;    // Of all holders' bytes.
    uint64_t by_puts = 0;  // The part of its excess that puts have caused.
    Time waiver_reported = kLongAgo;
    // Sums over the holders that are not awaited.
    uint64_t bytes = 0;
    uint64_t kept = 0;
    uint64_t cut = 0;
    size_t awaited = 0;

    uint64_t census = 0;  // The latest.
    Time census_began = kLongAgo;
    int censuses = 0;  // Since `timer_` last fired.

    void Add(NodeId node, const Holder& holder);
    Holder Remove(NodeId node);  // Empty, if it was none.
  };

  bool Enforces(std::string_view name_space) const;
  void CheckRevision(const wire::NodeHeartbeat& heartbeat);
  bool InDoubt() const;
  bool TellOtherServers(const Account& account);
  void Enforce(uint64_t mark, Account& account);
  void Trim(uint64_t mark, Account& account);
  void Order(uint64_t mark, Account& account, NodeId node, uint64_t excess, bool to_yield);
  bool CopiesMayAdd() const;
  void BeginCensus(uint64_t mark, Account& account);
  void EnforceAll();

  io::Loop& loop_;
  Membership& membership_;
  Roster& roster_;
  std::map<uint64_t, Account> accounts_;         // By mark.
  std::map<uint64_t, uint64_t> revisions_read_;  // By member.
  uint64_t last_census_ = 0;                     // Of any account.
  // A node's, that was later than the map's. Nothing is evicted until a poll has shown which is right.
  uint64_t doubted_revision_ = 0;
  bool checking_revision_ = false;
  Time disks_mattered_ = loop_.Now();
  Time disk_reported_ = kLongAgo;
  Time last_heartbeat_ = kLongAgo;
  std::unique_ptr<io::Timer> timer_ = loop_.NewTimer();
  Announcer announcer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
