// A meta server's place in the pool: joining, renewing, expelling the silent, and moving shards.
//
// There is no coordinator. The PoolMap is one value in the ledger, and any server that sees something to put
// right in it does so by compare-and-swap. A shard changes hands in only two ways: its owner releases it, or
// its owner is expelled, in a transaction that holds only if the owner has not renewed for kTakeoverWait.
// So a server that cannot serve must see to it that one of the two happens.
//
// A server that cannot trust its ledger is *halted*. It then acts as if the ledger did not answer.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/histogram.h"
#include "base/lifetime.h"
#include "base/limits.h"
#include "io/loop.h"
#include "ledger/ledger.h"
#include "meta/config.h"
#include "meta/ownership/earlier_servers.h"
#include "meta/ownership/halt.h"
#include "meta/ownership/settings.h"
#include "meta/ownership/steadiness.h"
#include "meta/ownership/stored_map.h"
#include "meta/ownership/watches.h"
#include "meta/views/closings.h"
#include "meta/views/view_reader.h"
#include "wire/pool_map.h"

namespace rangewell::meta {

class Membership {
 public:
  struct Hooks {
    io::Callback on_change;  // The map, the id, confirmed() or halted() may have changed.
    io::Callback on_read;    // A poll has been answered, whatever it has shown.
    // Adds to a renewal, or to what one would say now, what this class does not know.
    std::function<void(wire::MemberRenewal&)> describe;
  };

  Membership(io::Loop& loop, ledger::Ledger& ledger, const Config& config, Roster& roster, Hooks hooks);

  // Changes when this server finds itself expelled, after which it owns nothing and joins afresh.
  uint64_t id() const { return id_; }
  uint64_t pool_id() const { return pool_id_; }
  const std::string& address() const { return address_; }
  const wire::PoolMap& map() const { return map_; }  // The latest that it could trust.
  // These are from the same poll as the map.
  const ViewReader& views() const { return views_; }
  const Watches& watches() const { return watches_; }
  const Closings& closings() const { return closings_; }
  uint64_t read_by_all() const { return watches_.read_by_all(); }
  // Whether a member that has gathered its nodes has gone by this ledger since listening_since().
  bool vouched() const { return watches_.vouched_at() >= listening_since_; }

  // While confirmed, no other server can have taken the shards that the map gives to this one.
  bool confirmed() const { return loop_.Now() < confirmed_until_; }
  Time confirmed_until() const { return confirmed_until_; }
  // Since when it has been confirmed without a gap, or kNever if it is not confirmed.
  Time confirmed_since() const { return confirmed() ? confirmed_since_ : kNever; }
  // The same, but for gaps between renewals that a node's stream would have outlasted.
  Time in_touch_since() const;
  // Since when it has been in touch for a lease in all, whatever the gaps, or kLongAgo.
  Time in_touch_for_a_lease_since() const;

  // True once the ledger has been away for longer than an election takes, and while this server is halted.
  bool ledger_lost() const;
  bool halted() const { return !halt_.why().empty(); }
  std::string WhyHalted() const;  // And what to do about it. Empty if it is not.
  // Why it leaves the ledger alone, if that is for the sake of an earlier release's servers.
  const std::string& awaited_release() const { return awaited_release_; }
  void NoteRelease(
      const wire::NodeHeartbeat& heartbeat);  // Of any node that dials, even one that is refused.
  const Halt& halt() const { return halt_; }
  const std::string& knock() const { return knock_; }  // As in the ledger.
  uint32_t next_generation() const {
    return std::max(halt_.until(), map_.shards().empty() ? 0 : map_.generation().number() + 1);
  }
  // Halts every server until a generation of that number, or by default any later one, has begun.
  void HaltPool(const std::string& finding, uint32_t until = 0);
  void NoteGeneration(const wire::Generation& seen);  // That of a node's memory or drive.
  // True from when this server wakes from a long pause until it has asked the ledger what happened meanwhile.
  bool waking() const;
  // Since when it has been running without a pause. It is long ago if no node can know more than the ledger.
  Time listening_since() const { return listening_since_; }
  // Whether that pause was too short for an owner on another copy of the ledger to have changed anything.
  bool only_dozed() const { return only_dozed_; }
  const Histogram& renewal_waits() const { return renewal_waits_; }

  // The shard is no longer served here and its writes have landed, so it may go to whoever should have it.
  void Release(uint32_t shard, uint64_t assignment);
  // The shard has opened. From then on, a log that is missing has been lost.
  void NoteLogged(uint32_t shard);
  // A shard's view names no standby, though the map has one. It is said again every second.
  void NoteUnmirrored() { unmirrored_until_ = loop_.Now() + 2 * kHeartbeatInterval; }

  // Tries to write it into the map, until the revision that it follows has passed or another is proposed.
  void ProposeQuota(const wire::QuotaCall& call);
  // Reads the map, unless it has that revision of the quotas, and says whether it has it then.
  void ReadQuotas(uint64_t revision, const std::function<void(bool)>& done);

  // Asks for no shards from now on, and leaves the map once it has none. `done` is called then.
  void Leave(io::Callback done);
  bool leaving() const { return leaving_; }
  // It has asked the ledger to take it out of the map. The others may then see that while it is confirmed.
  bool may_have_left() const { return withdrew_from_ == wire::Fingerprint(map_); }

  // The groups of writes that this member has made. If the ledger shows fewer, it has lost some.
  uint64_t groups_landed() const { return groups_landed_; }
  void NoteGroupLanded() { ++groups_landed_; }

  // Whether it is kept from owning shards, since another member is steadier, or is reached by far more nodes.
  bool cut_off() const;
  bool certificate_expired() const { return certificate_expired_(); }
  bool OwnsShards(const wire::PoolMap& map) const;
  void set_nodes_up(size_t count);

  // Until a node has come, nothing would show that its ledger has gone back.
  bool unproven() const { return !proven_; }
  static constexpr char kUnproven[] =
      "no node has come to the key's meta server: start one, or check that server's --pool-id";

  // Of a node that has been heard from.
  void NoteNode(const wire::NodeHeartbeat& heartbeat);
  bool has_had_disks() const { return has_had_disks_ || map_.has_had_disks(); }

  // The ledger, at that revision, has turned down a write that this member had the right to make.
  void Refused(uint64_t revision);
  void PollNow();
  // There is news for the keeper. This server tells it soon, and for a moment polls more often.
  void RenewSoon();
  // `done` is told whether the map and the views now have all that the ledger had at this call.
  void AfterNextPoll(std::function<void(bool read)> done);

 private:
  struct Poll {
    Time began;
    uint64_t id = 0;
    uint64_t groups = 0;
    uint64_t revision = 0;
    std::vector<std::function<void(bool)>> waiting;
  };

  void Tick();
  void Renewal();
  wire::MemberRenewal Describe(size_t nodes);
  ledger::Cell NextRenewal(size_t nodes);
  void Hurry();
  void Probe();
  void Answered();
  bool MayRenew() const;
  size_t UsableNodes() const { return confirmed() ? nodes_up_ : 0; }
  // No new connection reaches a server whose certificate has expired. If all have, none is steadier than
  // another.
  bool Steady() const { return steadiness_.Steady(loop_.Now()) && !certificate_expired(); }
  bool AwaitsEarlierServers(const StoredMap& stored, const ledger::Page& page);
  void ReadViews(Poll poll, ledger::Page page);
  void EndPoll(const Poll& poll, bool answered);
  void Polled(const Poll& poll, const ledger::Page& page, const StoredMap& stored, ViewReader::Found views);
  void Follow(const Poll& poll, const ledger::Page& page, const StoredMap& stored, ViewReader::Found views);
  void WriteHalt(const StoredMap& stored, const std::string& why);
  void Lapse();
  void StartOver();
  void Adopt(wire::PoolMap map);
  void FenceLaggards();
  void Swap(ledger::Transaction transaction);

  // These are in map_amendments.cc.
  bool Outdone(const wire::PoolMap& map) const;
  bool IsBetterInformed(const Watch& other) const;
  const wire::Member* Namesake(const wire::PoolMap& map) const;
  void Amend(const StoredMap& stored);
  void ExpelSilent(wire::PoolMap& next, ledger::Transaction& transaction) const;
  std::string WhyCutOff() const;
  void UpdateSelf(wire::PoolMap& next, ledger::Transaction& transaction);
  void AssignShards(wire::PoolMap& next) const;

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  const uint64_t pool_id_;
  const std::string address_;
  std::string domain_;
  uint64_t process_;
  const std::function<bool()> certificate_expired_;
  const wire::PoolMap::Settings wishes_;
  Roster& roster_;
  const Hooks hooks_;
  ViewReader views_{ledger_};
  Watches watches_{loop_, roster_};
  Closings closings_{loop_, roster_};

  uint64_t id_ = 0;
  bool joined_ = false;
  bool ever_joined_ = false;
  uint64_t renewals_ = 0;
  uint64_t groups_landed_ = 0;
  Time last_answer_ = kLongAgo;  // Of the ledger's, to any call that had not timed out.
  size_t nodes_up_ = 0;
  EarlierServers earlier_servers_;
  std::string awaited_release_;
  Halt halt_;
  std::string knock_;
  std::string halt_told_;  // In the log.
  bool proven_ = false;
  std::set<uint32_t> logged_;
  Time listening_since_;
  bool only_dozed_ = false;
  Time outdone_since_ = kNever;
  Time unmirrored_until_ = kLongAgo;
  Steadiness steadiness_;
  Histogram renewal_waits_;
  Time confirmed_since_ = kNever;
  Time in_touch_since_ = kNever;
  std::deque<Time> renewals_sent_;  // The latest that have landed.
  Time confirmed_until_ = kLongAgo;
  std::map<uint32_t, uint64_t> released_;  // Shard to assignment.
  bool leaving_ = false;
  std::optional<uint64_t> withdrew_from_;  // The map, by its fingerprint. That write can land on no other.
  io::Callback on_left_;

  wire::PoolMap map_;
  std::optional<wire::QuotaCall> proposed_quota_;
  DepartureClock departures_;
  Time admissions_seen_ = kNever;  // When the names in the map last changed.
  uint64_t revision_ = 0;
  bool has_had_disks_ = false;

  bool polling_ = false;
  bool poll_again_ = false;
  std::vector<std::function<void(bool)>> awaiting_poll_;
  bool swapping_ = false;
  bool renewal_due_ = false;
  Time hurried_until_ = kLongAgo;
  Time last_hurried_ = kLongAgo;
  Time last_tick_;
  Time woke_at_ = kLongAgo;
  Time last_poll_began_ = kLongAgo;  // Of those that have ended, with or without an answer.
  int failed_polls_ = 0;
  Time next_complaint_ = kLongAgo;
  std::unique_ptr<io::Timer> timer_;
  std::unique_ptr<io::Timer> hurry_timer_ = loop_.NewTimer();
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
