// Tells the other members, in this server's renewals, which nodes it hears, and takes in theirs.
//
// A standby tells its owners too, but the cut that hides a node from an owner may hide the standby as well.
// Every server that may say "miss" reaches the ledger. Mostly all hear the same nodes, and a digest shows
// that.
#pragma once

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>
#include <vector>

#include "meta/roster.h"

namespace rangewell::meta {

class Gossip {
 public:
  explicit Gossip(Roster& roster) : roster_(roster) {}

  void AddTo(wire::MemberRenewal& renewal) const {
    wire::Heard heard = roster_.Heard();
    const uint64_t digest = std::accumulate(heard.nodes().begin(), heard.nodes().end(), uint64_t{0});
    renewal.set_heard_digest(digest);
    if (std::ranges::any_of(digests_, [&](uint64_t other) { return other != digest; }))
      *renewal.mutable_heard() = std::move(heard);
  }

  // Whether that renewal's server hears every node that this one does, and some other.
  bool HearsMore(const wire::MemberRenewal& renewal) const {
    if (renewal.heard().nodes().empty()) return false;
    const std::set<uint64_t> theirs(renewal.heard().nodes().begin(), renewal.heard().nodes().end());
    const wire::Heard ours = roster_.Heard();
    return std::cmp_greater(theirs.size(), ours.nodes_size()) &&
           std::ranges::all_of(ours.nodes(), [&](uint64_t node) { return theirs.contains(node); });
  }

  // The other members' renewals, as a poll has just found them.
  void Take(const std::vector<wire::MemberRenewal>& renewals) {
    digests_.clear();
    for (const wire::MemberRenewal& renewal : renewals) {
      digests_.push_back(renewal.heard_digest());
      roster_.HeardElsewhere(renewal.heard());
    }
    roster_.RenewalsWereRead();
  }

 private:
  Roster& roster_;
  std::vector<uint64_t> digests_;
};

}  // namespace rangewell::meta
