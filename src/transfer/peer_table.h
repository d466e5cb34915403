// All that a process has measured about the nodes that it exchanges bytes with.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "transfer/circuit_breaker.h"
#include "transfer/credit.h"
#include "transfer/delay_window.h"
#include "transfer/round_trip.h"

namespace rangewell::transfer {

// The transfers of one low priority, in one direction, with one peer.
struct Flow {
  DelayWindow window;
  Credit credit{};
  Time last_active = kLongAgo;
};

struct Peer {
  explicit Peer(std::string_view address);

  // How much later than an idle peer's its last chunks were. That soon stops being news.
  Duration Backlog(Time now) const;
  void NoteBacklog(Duration delay, Time now);

  const std::string address;
  RoundTrip round_trip;
  CircuitBreaker breaker;
  uint64_t bytes_in_flight = 0;
  // Counts all its chunks, but bounds them only while it is unhealthy, so that a flood of reads whose only
  // holder is silent does not open a connection each.
  Credit probation;
  Flow bulk_in;
  Flow lowest_in;
  Flow out;

 private:
  Duration backlog_{};
  Time backlog_seen_ = kLongAgo;
};

// A process with several hundred peers meets each only now and then. So what is known of a new peer is
// weighed against what is known of the others.
class PeerTable {
 public:
  std::shared_ptr<Peer> Find(std::string_view address);

  void AddRoundTrip(Peer& peer, Duration sample, bool behind_own_bytes, Time now);

  // The best estimate, for predicting when a chunk will end.
  Duration Distance(const Peer& peer) const;
  // For choosing a source. It flatters a peer that has seldom been met, so that a near one is found.
  Duration HopedDistance(const Peer& peer) const;
  // For telling a queue from distance. It does not believe at once that a new peer is further than all
  // others.
  Duration ProvenDistance(const Peer& peer) const;

  // The addresses of up to `most` peers that a put should avoid.
  std::vector<std::string> Distrusted(size_t most, Time now) const;

 private:
  std::map<std::string_view, std::shared_ptr<Peer>> peers_;
  // Of the peers that have been met several times. They drift towards each new estimate, so as to stay
  // recent.
  Duration nearest_ = Duration::max();
  Duration furthest_{};
  Duration latest_{};  // Of any peer.
};

}  // namespace rangewell::transfer
