// Tells the other members, in this server's beats, which nodes it hears, and takes in theirs.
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

class Hearsay {
 public:
  explicit Hearsay(Roster& roster) : roster_(roster) {}

  void AddTo(wire::Beat& beat) const {
    wire::Heard heard = roster_.Heard();
    const uint64_t digest = std::accumulate(heard.nodes().begin(), heard.nodes().end(), uint64_t{0});
    beat.set_heard_digest(digest);
    if (std::ranges::any_of(digests_, [&](uint64_t other) { return other != digest; }))
      *beat.mutable_heard() = std::move(heard);
  }

  // Whether that beat's server hears every node that this one does, and some other.
  bool HearsMore(const wire::Beat& beat) const {
    if (beat.heard().nodes().empty()) return false;
    const std::set<uint64_t> theirs(beat.heard().nodes().begin(), beat.heard().nodes().end());
    const wire::Heard ours = roster_.Heard();
    return std::cmp_greater(theirs.size(), ours.nodes_size()) &&
           std::ranges::all_of(ours.nodes(), [&](uint64_t node) { return theirs.contains(node); });
  }

  // The other members' beats, as a poll has just found them.
  void Take(const std::vector<wire::Beat>& beats) {
    digests_.clear();
    for (const wire::Beat& beat : beats) {
      digests_.push_back(beat.heard_digest());
      roster_.HeardElsewhere(beat.heard());
    }
    roster_.BeatsWereRead();
  }

 private:
  Roster& roster_;
  std::vector<uint64_t> digests_;
};

}  // namespace rangewell::meta
