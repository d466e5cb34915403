// All that a process has measured about the nodes that it exchanges bytes with.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "transfer/schedule/circuit_breaker.h"
#include "transfer/schedule/credit.h"
#include "transfer/schedule/delay_window.h"
#include "transfer/schedule/round_trip.h"

namespace rangewell::transfer {

// The background transfers in one direction, with one peer.
struct Flow {
  DelayWindow window;
  Credit credit{};
  Time last_active = kLongAgo;
};

struct Peer {
  explicit Peer(std::string_view address);

  const std::string address;
  RoundTrip round_trip;
  CircuitBreaker breaker;
  uint64_t bytes_in_flight = 0;
  // For its chunks while it is suspect, so that a flood of reads whose only holder is silent neither opens a
  // connection each nor holds up other reads.
  Credit probation;
  Flow in;
  Flow out;
};

// A process with several hundred peers meets each only now and then. So what is known of a new peer is
// weighed against what is known of the others.
class PeerTable {
 public:
  std::shared_ptr<Peer> Find(std::string_view address);

  void AddRoundTrip(Peer& peer, Duration sample, bool behind_own_bytes, Time now);
  void NoteLate(Peer& peer, Time sent, Time now);  // As in CircuitBreaker.

  // The round trip when no queue is in the way. A peer that has seldom been met may have been met behind a
  // queue, so it is taken to be no further than the others.
  Duration Distance(const Peer& peer) const;

  // As in CircuitBreaker.
  Duration Silence(std::string_view address, Time now) const;

  // The addresses of up to `most` peers that a put should avoid.
  std::vector<std::string> Distrusted(size_t most, Time now) const;

 private:
  const CircuitBreaker* SuspectAt(std::string_view address) const;  // Or null.

  boost::unordered_flat_map<std::string_view, std::shared_ptr<Peer>> peers_;
  std::set<std::string> suspects_;          // And some that no longer are. Every put asks about them.
  std::optional<Duration> usual_distance_;  // Of the peers that have been met several times.
};

}  // namespace rangewell::transfer
