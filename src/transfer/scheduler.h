// Decides when each chunk of each transfer moves, and from which node. A process has one scheduler for its
// reads, puts, relay fills and repairs. It is a state machine: it does no I/O, has no clock, and takes no
// lock.
//
// - A job is cut into chunks of a couple of milliseconds each, and a chunk's source is chosen when it is
// sent: the
//   one from which it is expected soonest. That is all that splits a read, or moves it off a slow node.
// - A chunk needs credit. Jobs of high priority share a window on the host's link, in order of urgency. The
// others
//   have a window for each peer, which shrinks when they meet a queue.
// - A chunk that is far overdue is aborted if another source promises better, and its rest is queued again.
// - A job that has waited until it can no longer finish in time is refused before any work is done for it.
#pragma once

#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "transfer/job_state.h"
#include "transfer/peer_table.h"

namespace rangewell::transfer {

class Scheduler {
 public:
  using Job = JobState;

  // An order to the owner of a job: to move a chunk, or, without a grant, to give the job up as busy.
  struct Order {
    Job* job;
    std::optional<Grant> grant;
  };

  explicit Scheduler(uint64_t seed) : random_(seed) {}

  // Submits a job, or replaces its sources. With none it waits. The caller owns the job, and must Cancel it
  // before destroying it.
  void SetSources(Job& job, std::span<const Source> sources, Time now);
  void SetPriority(Job& job, Priority priority, Time now);
  // Every grant ends in a reply, unless its job is cancelled. A source that fails is taken off the job.
  void OnReply(Job& job, uint64_t grant, const Reply& reply, Time now);
  // For a chunk that is still under way at its `check_at`. One that is aborted is then replied to as usual.
  Ruling OnTick(Job& job, uint64_t grant, const Progress& progress, Time now);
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
    const RateEstimator& capacity() const { return yielding.rate() > urgent.rate() ? yielding : urgent; }

    RateEstimator urgent;
    RateEstimator yielding = urgent;
    Credit credit{};
    Duration usual_lateness{};
  };

  Path& PathTo(const Candidate& source) { return source.local ? host_ : link_; }
  const RateEstimator& RateFor(const Job& job, const Candidate& source);
  Priority PriorityAt(const Job& job, const Candidate& source, Time now);

  void Dispatch(Job& job, Time now);
  void Serve(Credit& credit, bool unbounded, Time now);
  Duration FixedCost(const Candidate& source, Time now) const;
  Candidate* BestSource(Job& job, const Peer* except, Time now);
  Candidate* EqualWithCredit(Job& job, const Candidate& best, Time now);
  Credit* CreditFor(const Job& job, const Candidate& source, Time now);
  Credit* Obstacle(const Job& job, const Candidate& source, Time now);
  bool Hopeless(const Job& job, const Candidate& source, Time now);
  void Send(Job& job, const Candidate& source, Time now);
  static uint64_t RoomIn(const DelayWindow& window);

  void Finish(Job& job, InFlight& chunk, Time now);
  void Learn(Job& job, const InFlight& chunk, const Reply& reply, Time now);
  static void NoteLateness(Path& path, Duration lateness);
  Duration Timeout(const Job& job, const InFlight& chunk);
  Ruling RuleOnUpload(Job& job, const InFlight& chunk, const Progress& progress, Time now);

  PeerTable peers_;
  Path link_{RateEstimator(kFirstGuessOfLink)};
  Path host_{RateEstimator(kFirstGuessOfHost)};
  RateEstimator departures_{kFirstGuessOfLink};  // Of uploads.
  // Fading sums over whole uploads, their waits included.
  double upload_bytes_ = 1;
  double upload_seconds_ = 0;
  std::vector<Order> orders_;
  Time last_urgent_chunk_ = kLongAgo;
  uint64_t last_id_ = 0;
  std::mt19937_64 random_;

  // A node declines a chunk that it would delay by more than this, if another could be asked.
  static constexpr Duration kMostDelay = 8ms;
  // These size only the very first chunks, as TCP's initial window does.
  static constexpr double kFirstGuessOfLink = 10e6;
  static constexpr double kFirstGuessOfHost = 1e9;
};

}  // namespace rangewell::transfer
