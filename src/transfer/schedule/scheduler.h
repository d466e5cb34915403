// Decides when each chunk of each transfer moves, and from which node. A process has one scheduler for its
// reads, puts, relay fills and repairs. It is a state machine: it does no I/O, has no clock, and takes no
// lock. journal/fewer-rules.md says what each of its rules is worth.
//
// - A job is cut into chunks, and a chunk's source is chosen when it is sent. That is all that splits a read,
//   or moves it off a slow node.
// - A chunk needs credit. The foreground shares one window on the host's link. The background has a window
//   for each peer, which shrinks when it meets a queue.
// - A chunk that is overdue is aborted if the job has another source, and its rest is queued again. But one
//   that has nearly arrived is kept, and deliveries must have paid for the hedge.
#pragma once

#include <memory>
#include <random>
#include <vector>

#include "base/hedge_budget.h"
#include "transfer/schedule/job_state.h"
#include "transfer/schedule/peer_table.h"
#include "transfer/schedule/rate_estimator.h"

namespace rangewell::transfer {

class Scheduler {
 public:
  using Job = JobState;

  // Tells the owner of a job to move a chunk.
  struct Order {
    Job* job;
    Permit permit;
  };

  explicit Scheduler(uint64_t seed) : random_(seed) {}

  // Submits a job, or replaces its sources. With none it waits. The caller owns the job, and must Cancel it
  // before destroying it.
  void SetSources(Job& job, std::span<const Provider> sources, Time now);
  // Every grant ends in a reply, unless its job is cancelled. A source that fails is taken off the job.
  void OnReply(Job& job, uint64_t permit, const Reply& reply, Time now);
  // For a chunk that is still under way at its `check_at`. One that is aborted is then replied to as usual.
  Decision OnTick(Job& job, uint64_t permit, const Progress& progress, Time now);
  void Cancel(Job& job, Time now);

  // What the calls above have decided. The caller carries these out, and clears the list.
  std::vector<Order>& orders() { return orders_; }

  const PeerTable& peers() const { return peers_; }
  // How long these bytes take to arrive over the host's link.
  Duration LinkTime(uint64_t bytes) const { return link_.capacity().TimeFor(bytes); }
  // How many bytes this process uploads in `time`, while it is uploading.
  uint64_t UploadedIn(Duration time) const { return departures_.BytesIn(time); }

 private:
  // The way in to this process: the host's link, or its memory for a node on the same host.
  struct Path {
    // What has been seen of its rate by transfers that gave way is only a lower bound.
    const RateEstimator& capacity() const {
      return background.rate() > foreground.rate() ? background : foreground;
    }

    RateEstimator foreground;
    RateEstimator background = foreground;
    Credit credit{};
    Duration usual_lateness{};
  };

  Path& PathTo(const Candidate& source) { return source.local ? host_ : link_; }
  RateEstimator& BackgroundRate(const Job& job) { return job.spec.upload() ? departures_ : link_.background; }

  void Dispatch(Job& job, Time now);
  void Serve(Credit& credit, Time now);
  Flow* FlowFor(const Job& job, const Candidate& source, Time now);
  Credit& CreditFor(const Job& job, const Candidate& source, Time now);
  const Candidate& BestSource(const Job& job, Time now);
  bool MayDecline(const Job& job, const Candidate& source, Time now) const;
  void Send(Job& job, const Candidate& source, Time now);

  void Finish(Job& job, InFlight& chunk, Time now);
  void Learn(const Job& job, const InFlight& chunk, const Reply& reply, Time now);
  void NoteLateness(const Job& job, const InFlight& chunk, Duration lateness);
  Duration Timeout(const Job& job, const InFlight& chunk);
  bool WaitsOn(const Job& job, const InFlight& chunk, const Progress& progress, Duration timeout, Time now);
  Decision RuleOnUpload(const Job& job, const InFlight& chunk, const Progress& progress, Time now);

  PeerTable peers_;
  HedgeBudget hedges_;
  Path link_{RateEstimator(kFirstGuessOfLink)};
  Path host_{RateEstimator(kFirstGuessOfHost)};
  RateEstimator departures_{kFirstGuessOfLink};  // Of uploads.
  // Fading sums over whole uploads, their waits included.
  double upload_bytes_ = 1;
  double upload_seconds_ = 0;
  std::vector<Order> orders_;
  uint64_t last_id_ = 0;
  std::mt19937_64 random_;

  // These size only the very first chunks, as TCP's initial window does.
  static constexpr double kFirstGuessOfLink = 10e6;
  static constexpr double kFirstGuessOfHost = 1e9;
};

}  // namespace rangewell::transfer
