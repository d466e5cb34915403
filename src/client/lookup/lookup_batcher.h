// Makes the lookups for one server that arise in one turn of the loop travel together.
#pragma once

#include <atomic>
#include <map>

#include "base/hedge_budget.h"
#include "base/recycling.h"
#include "client/lookup/router.h"
#include "client/runtime/tallies.h"

namespace rangewell::client {

class LookupBatcher {
 public:
  static constexpr Duration kTimeout = 500ms;

  // Is given a placement that says RETRY if the server did not answer.
  using Done = std::function<void(wire::Placement&)>;

  LookupBatcher(io::Loop& loop, Router& router, Tallies& tallies)
      : loop_(loop), router_(router), tallies_(tallies), timer_(loop.NewTimer()) {}

  // The caller fills the result in at once.
  wire::Lookup::Key& Add(wire::Caller& server, Done done);

  // Rises whenever lookups are sent.
  uint64_t flushes() const { return flushes_; }

  // How long to wait for an owner before asking its standby too. It follows how long answers have been
  // taking, so that a storm of lookups is not doubled.
  Duration HedgeDelay() const;
  // For a lookup that has waited that long since it was `asked`. Gives the time when it may be hedged, which
  // is now if that can be paid for.
  Time PayForHedge(const wire::Caller& owner, Time asked);

  // Whether two servers have lately been very slow, which one server's fault cannot explain. Safe to call
  // from any thread. See journal/slow-lookups.md.
  bool ServersOverloaded(Time now) const;

 private:
  struct Batch {
    wire::Caller* server = nullptr;
    wire::Message call;
    RecycledVector<Done> done;
  };

  void Flush();
  void NoteSlow(const wire::Caller& server);

  io::Loop& loop_;
  Router& router_;
  Tallies& tallies_;
  // Those beyond the `gathered_` are kept for the memory of their messages.
  std::vector<Batch> batches_;
  size_t gathered_ = 0;
  uint64_t flushes_ = 0;
  Duration usual_wait_{};
  HedgeBudget hedges_;
  std::map<const wire::Caller*, Time> paid_silences_;  // When each began.
  const wire::Caller* last_slow_ = nullptr;
  Time one_was_slow_ = kLongAgo;
  std::atomic<Time> two_were_slow_ = kLongAgo;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace rangewell::client
