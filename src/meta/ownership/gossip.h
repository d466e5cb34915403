// Tells the other members, in this server's renewals, which nodes it hears, and takes in theirs.
//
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

  void AddTo(wire::MemberRenewal& renewal) {
    heard_ = roster_.Heard();
    const uint64_t digest = DigestOf(heard_);
    renewal.set_found(roster_.found());
    renewal.set_heard_digest(digest);
    if (std::ranges::any_of(digests_, [&](uint64_t other) { return other != digest; }))
      *renewal.mutable_heard() = heard_;
  }

  // For how long another server has heard nodes that this one does not, and has missed none that it hears.
  class Lead {
   public:
    Duration length() const { return length_; }

   private:
    friend Gossip;
    Duration length_{};
    Duration missing_for_{};
  };

  // `before`, as it is `elapsed` later, by that server's renewal and this one's last.
  Lead Follow(const Lead& before, Duration elapsed, const wire::MemberRenewal& renewal) const {
    // A node that starts or stops is heard by one server a moment longer than by another.
    constexpr Duration kMoment = kLongestRedialPause + kHeartbeatInterval;
    const std::vector<uint64_t> own = HeardWell(heard_);
    const std::vector<uint64_t> theirs = HeardWell(renewal.heard());
    Lead lead;
    if (std::ranges::includes(own, theirs)) return lead;
    if (!std::ranges::includes(theirs, own)) lead.missing_for_ = before.missing_for_ + elapsed;
    if (lead.missing_for_ < kMoment) lead.length_ = before.length_ + (lead.missing_for_ > 0s ? 0s : elapsed);
    return lead;
  }

  // The other members' renewals, as a poll has just found them.
  void Take(const std::vector<wire::MemberRenewal>& renewals) {
    digests_.clear();
    std::set<uint64_t> taken;
    for (const wire::MemberRenewal& renewal : renewals) {
      digests_.push_back(renewal.heard_digest());
      // Mostly they list the same nodes.
      if (renewal.has_heard() && taken.insert(renewal.heard_digest()).second)
        roster_.HeardElsewhere(renewal.heard());
    }
    roster_.RenewalsWereRead();
  }

  // Another member's renewal that has changed since the last poll. Without this, a server that has just
  // started would hold up misses and puts for a node that has long been absent.
  void TakeChanged(const wire::MemberRenewal& renewal, Duration since_last_poll) {
    if (since_last_poll < 2 * kRenewalInterval && renewal.found() &&
        renewal.heard_digest() == DigestOf(heard_))
      roster_.NoteFound();
  }

 private:
  static uint64_t DigestOf(const wire::Heard& heard) {
    return std::accumulate(heard.nodes().begin(), heard.nodes().end(), uint64_t{0});
  }

  // A node is listed twice if only its small packets arrive. It is not silent, but its owner learns nothing.
  static std::vector<uint64_t> HeardWell(const wire::Heard& heard) {
    std::vector<uint64_t> well;
    for (const uint64_t node : heard.nodes())
      !well.empty() && well.back() == node ? well.pop_back() : well.push_back(node);
    return well;
  }

  Roster& roster_;
  wire::Heard heard_;
  std::vector<uint64_t> digests_;
};

}  // namespace rangewell::meta
