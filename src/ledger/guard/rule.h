// When an etcd member whose disk may be an old one can start.
//
// Raft loses nothing as long as every quorum has a member with every committed entry. A member that has
// forgotten some breaks that: with one that never had them, it can elect a leader without them. etcd votes
// from the moment it starts, so such a member is held back until no election can go that way.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

namespace rangewell::guard {

// Of a log's last entry. Raft compares logs in this order.
struct Position {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const Position&) const = default;
};

struct Sighting {
  enum State {
    kSilent,
    kHeldBack,  // By its guard, which says how far its log goes.
    kRunning,
    kCurrent,  // It has answered a linearizable read, so it has all that was committed before. `log` is that.
  };
  State state = kSilent;
  Position log = {};
  bool wins_ties = false;  // Against the member that asks.
};

inline ptrdiff_t Quorum(ptrdiff_t other_voters) { return (other_voters + 1) / 2 + 1; }

// A serving majority soon commits whatever its own leader has written. So a log that stays ahead of it is of
// an earlier cluster that had the same ids, and could win an election and overwrite this one.
inline bool IsAheadOfThoseThatServe(Position own, const std::vector<Sighting>& others) {
  const auto current = [](const Sighting& other) { return other.state == Sighting::kCurrent; };
  return std::ranges::any_of(others, current) && std::ranges::none_of(others, [&](const Sighting& other) {
           return current(other) && other.log >= own;
         });
}

// `others` has one for each of the other voters.
inline bool MayStart(Position own, const std::vector<Sighting>& others) {
  const auto count = [&](Sighting::State state) {
    return std::ranges::count(others, state, &Sighting::state);
  };
  const auto quorum = Quorum(std::ssize(others));
  if (count(Sighting::kCurrent) >= quorum) return !IsAheadOfThoseThatServe(own, others);
  // Any one member may have the only copy of an entry. So all must be there, and they start in the order of
  // their logs until they are just a quorum. Each of those then has a say in who leads.
  if (count(Sighting::kSilent) > 0 || count(Sighting::kRunning) + count(Sighting::kCurrent) >= quorum)
    return false;
  return std::ranges::none_of(others, [&](const Sighting& other) {
    return other.state == Sighting::kHeldBack && (other.log > own || (other.log == own && other.wins_ties));
  });
}

}  // namespace rangewell::guard
