// What the members' renewals have shown, from one poll of the ledger to the next.
#pragma once

#include <map>
#include <string>

#include "ledger/ledger.h"
#include "meta/ownership/gossip.h"

namespace rangewell::meta {

// Only time in which this server could itself reach the ledger counts against a member. Otherwise every
// election in the ledger would end with the servers expelling each other.
struct Watch {
  static constexpr Duration kGap = 900ms;  // Between renewals.

  std::string cell;  // Its renewal's value.
  wire::MemberRenewal renewal =
      {};  // Empty if that is damaged. This server's own is as it would write it now.
  Duration unchanged_for{};
  Duration watched_for{};
  Duration without_nodes_for{};
  Duration behind_for{};  // It has lacked the latest entry of the view log, and has read no other.
  Lead lead = {};
  Time gap_ended = kLongAgo;
  // By its renewals. A moment with none, as after a stall of the ledger, does not count.
  uint32_t nodes = 0;
  bool flaps = false;  // Its renewals have a gap now, soon after another.

  // It has renewed well after this server first saw it, so it is no earlier run of this one.
  bool lives() const { return watched_for > unchanged_for + kTakeoverWait / 2; }
  bool silent() const { return unchanged_for >= kTakeoverWait; }
};

class Watches {
 public:
  Watches(io::Loop& loop, Roster& roster) : loop_(loop), roster_(roster), last_poll_(loop.Now()) {}

  // `page` is from a poll that began at `asked`, and so are the next two. It also tells the roster whom the
  // others hear.
  void Take(const ledger::Page& page, Time asked, const wire::PoolMap& map, const ViewLog* log, uint64_t self,
            const wire::MemberRenewal& own);
  void Clear() { watches_.clear(); }

  const std::map<uint64_t, Watch>& all() const { return watches_; }
  const Watch* Find(uint64_t member) const;
  Time last_poll() const { return last_poll_; }
  uint64_t read_by_all() const { return read_by_all_; }  // An entry of the view log.
  Time vouched_at() const { return vouched_at_; }        // Another member has renewed, and acted, since then.
  // The member that writes the view log, or 0. While the servers disagree on that, its guard decides.
  uint64_t keeper() const { return keeper_; }

 private:
  void Follow(const Watch& before, Duration watched, const ViewLog* log, Watch& watch) const;

  io::Loop& loop_;
  Roster& roster_;
  std::map<uint64_t, Watch> watches_;
  Time last_poll_;
  Time last_asked_ = kLongAgo;
  uint64_t read_by_all_ = 0;
  Time vouched_at_ = kLongAgo;
  uint64_t keeper_ = 0;
};

}  // namespace rangewell::meta
