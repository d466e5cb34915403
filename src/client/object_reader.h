// Reads the ranges of one object: resolve, pull each slice from a holder, and recover when one fails.
#pragma once

#include <optional>

#include "client/context.h"
#include "client/plan.h"
#include "client/source_failures.h"

namespace rangewell::client {

// Lives on its read's lane. The slices of a large read are fetched on other lanes too.
class ObjectReader {
 public:
  struct Terms {
    Time began;
    Time deadline;
    bool accept_expired = false;
    bool fail_fast = false;
    std::function<void(uint64_t bytes)> on_progress;
    // Called once, after which nothing writes to the caller's memory. It may destroy the reader.
    std::function<void(Status)> done;
  };

  ObjectReader(Context& context, Lane& home, ObjectPlan object, Terms terms);

  // Neither calls `done` before it returns. Start adds to `lookups` if it needs one, for the caller to send.
  void Start(std::vector<Resolver::Request>& lookups);
  void Stop(Status why);

  const Plan& plan() const { return object_.plan; }

 private:
  struct Slice {
    std::vector<Piece> pieces;  // Not yet verified. Untouched while a fetch runs.
    uint64_t verified_to = 0;
    Lane* lane = nullptr;  // Set while a fetch runs. Only one at a time may write to a slice's memory.
    uint64_t fetch = 0;
    std::string node;
    uint64_t bytes = 0;
    int attempts = 0;
    int silences = 0;
    std::vector<std::string> loaded{};  // Those that sent it elsewhere. They are left until last.
    bool diverted = false;              // By the latest attempt.
  };

  Resolver::Request LookupRequest(bool fresh);
  void Resolved(Result<PlacementPtr> placement);
  Status Unsuitable(const Placement& placement) const;
  void Advance();
  void Begin(PlacementPtr placement);
  bool StaysOnHost(std::string_view besides = {}) const;
  bool WorthSplitting(uint64_t bytes) const;
  bool WorthKeepingNearby(uint64_t bytes);
  void Deal();
  void TakeTurn(Duration link_time);
  void TurnCame();
  void HoldTurn();
  Duration Patience(const Slice& slice);
  bool StartFetch(size_t index);
  void Fetched(size_t index, const transfer::FetchResult& result);
  void TurnToTheLink();
  void NoteFailure(Slice& slice, const transfer::FetchResult& result);
  Duration PauseBefore(const SourceFailures::Retry& retry);
  void OutOfSources();
  void Spread(wire::Spread::Reason reason);
  void SpreadAnswered(PlacementPtr placement);
  void ReportProgress();
  void CancelFetches();

  Context& context_;
  Lane& home_;
  io::Loop& loop_;
  ObjectPlan object_;
  Terms terms_;

  PlacementPtr placement_;
  PlacementPtr next_placement_;  // Of another version. It is begun when the fetches have stopped.
  bool fresh_ = false;           // The latest lookup was sent after the read began.
  bool resolving_ = false;
  bool carrying_on_ = false;  // With the sources that it has, since the meta servers may be away.
  std::vector<Slice> slices_;
  size_t dealt_ = 0;  // How many of the plan's pieces have been in slices.
  size_t ways_ = 1;
  size_t running_ = 0;
  uint64_t announced_ = 0;
  bool all_fetched_ = false;  // From then on, the answer to a lookup changes nothing.

  std::optional<Intake::Turn> turn_;
  bool awaiting_turn_ = false;
  bool turn_is_free_ = false;  // The read was expected to stay on this host.
  std::unique_ptr<io::Timer> turn_timer_;

  SourceFailures failures_;
  bool spread_asked_ = false;
  bool spreading_ = false;
  bool insist_ = false;  // Spreading has been tried, so the read now takes its turn wherever it can.
  Backoff backoff_;
  std::optional<Status> ending_;
  std::unique_ptr<io::Timer> timer_;
  std::unique_ptr<io::Timer> spread_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
