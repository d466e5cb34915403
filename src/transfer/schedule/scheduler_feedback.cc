// The half of the scheduler that hears how chunks went: it learns from their times, and gives up on those
// that are overdue. scheduler.cc has the half that grants them.
#include <algorithm>

#include "base/check.h"
#include "base/limits.h"
#include "transfer/schedule/scheduler.h"

namespace rangewell::transfer {
namespace {

// A chunk is overdue when it is this many times later than is usual on its path, and at least as late as a
// busy host may make a healthy node.
constexpr int kTimeoutsPerLateness = 8;
constexpr Duration kMinTimeout = 15ms;
// A call for many objects is sure to meet a node that is silent, so it must have time to wait for several.
constexpr int kTimeoutsInAChain = 6;
constexpr int kMinTimeoutsPerLateness = 2;
// After a silence as long as this, the connection may be dead although the node is not.
constexpr Duration kMaxTimeout = 500ms;
// The background expects to be held up, and would otherwise make suspects of healthy peers.
constexpr int kLongerInBackground = 3;
// A node that is overloaded is seldom silent for this long, so leaving it then needs no budget.
constexpr Duration kFreeToLeaveAfter = 100ms;
constexpr int kMaxDoublings = 8;
constexpr int kAverageOver = 16;  // Chunks, or uploads.
// A relay that is filling may be waiting for its own source. Asking it again shows whether it is alive.
// The wait doubles each time, since a request for what is on a busy drive loses its place in the queue.
constexpr Duration kAskFillingRelayAfter = 200ms;

auto FindChunk(JobState& job, uint64_t permit) {
  const auto found = std::ranges::find(job.in_flight, permit, &InFlight::id);
  RW_CHECK(found != job.in_flight.end());
  return found;
}

// The job's other sources are tried before it waits for this one.
void NoteSlowDrive(JobState& job, const Peer& peer) {
  for (Candidate& source : job.sources) {
    if (source.peer.get() == &peer && !std::exchange(source.slow_drive, true))
      source.rank += static_cast<int>(job.sources.size());
  }
}

// The time for which bytes lay in a host comes from a clock that may have been set meanwhile, so it is
// believed only so far.
Duration OnPath(Duration trip, Duration held) { return std::max(trip - held, trip / 16); }

}  // namespace

void Scheduler::OnReply(Job& job, uint64_t permit, const Reply& reply, Time now) {
  const auto found = FindChunk(job, permit);
  InFlight chunk = std::move(*found);
  job.in_flight.erase(found);
  Peer& peer = *chunk.source.peer;
  if (reply.bytes > 0) {
    peer.breaker.OnHeard(reply.last_byte);
    Learn(job, chunk, reply, now);
  }
  if (reply.outcome == Reply::kUnreachable) peers_.NoteLate(peer, chunk.granted, now);
  if (reply.outcome == Reply::kUnreachable || reply.outcome == Reply::kRefused) {
    const auto failed = [&](const Candidate& source) { return source.peer.get() == &peer; };
    job.sources.erase(std::remove_if(job.sources.begin(), job.sources.end(), failed), job.sources.end());
  }
  if (reply.outcome == Reply::kDeclined) {
    for (Candidate& source : job.sources) source.declined |= source.peer.get() == &peer;
  }
  if (reply.outcome == Reply::kDelivered) {
    job.aborts = 0;
    hedges_.Earn();
    if (chunk.source.slow_drive && !chunk.awaited_drive) {
      for (Candidate& source : job.sources) source.slow_drive &= source.peer.get() != &peer;
    }
  } else {
    job.queue.PutBack(chunk.chunk, reply.good_to);
  }
  if (job.spec.upload() && job.complete()) {
    upload_bytes_ += static_cast<double>(job.spec.bytes) - upload_bytes_ / kAverageOver;
    upload_seconds_ += Seconds(now - job.submitted) - upload_seconds_ / kAverageOver;
  }
  Finish(job, chunk, now);
}

// The job asks first, but gets the room only if no more urgent one is waiting for it.
void Scheduler::Finish(Job& job, InFlight& chunk, Time now) {
  chunk.source.peer->bytes_in_flight -= chunk.chunk.bytes;
  chunk.credit->GiveBack(chunk.charge);
  Dispatch(job, now);
  Serve(*chunk.credit, now);
}

void Scheduler::Learn(const Job& job, const InFlight& chunk, const Reply& reply, Time now) {
  Peer& peer = *chunk.source.peer;
  const bool delivered = reply.outcome == Reply::kDelivered;
  if (delivered) peer.breaker.OnDelivered(job.spec.upload() ? job.submitted : chunk.granted);
  if (!chunk.source.local && reply.outcome != Reply::kAborted && reply.outcome != Reply::kUnreachable)
    peers_.AddRoundTrip(peer, OnPath(reply.first_byte - reply.sent, reply.first_held), chunk.behind_own_bytes,
                        now);
  // A relay that is filling sends at its own source's pace, which says nothing of it or of the path.
  if (reply.filling || (!delivered && reply.good_to == 0 && !reply.advanced)) return;
  const Duration trip = reply.last_byte - reply.sent;
  if (delivered) NoteLateness(job, chunk, trip - (chunk.expected - chunk.granted));
  if (chunk.flow == nullptr)
    return PathTo(chunk.source).foreground.Add(reply.bytes, reply.first_byte, reply.last_byte);
  // These chunks are too small to show the rate by their own length, so their time in queues counts too.
  const Duration distance = peers_.Distance(peer);
  const Duration on_path = OnPath(trip, reply.last_held);
  BackgroundRate(job).Add(reply.bytes, reply.last_byte - std::max<Duration>(0s, on_path - distance),
                          reply.last_byte);
  chunk.flow->window.Update(chunk.chunk.bytes, on_path, distance, chunk.window_in_use,
                            std::max(link_.capacity().rate(), departures_.rate()));
  chunk.flow->last_active = now;
}

void Scheduler::NoteLateness(const Job& job, const InFlight& chunk, Duration lateness) {
  if (job.spec.upload()) return;
  // One chunk that sat out a cut must not make all the next ones wait long.
  Duration& usual = PathTo(chunk.source).usual_lateness;
  const Duration most = 2 * std::max(kMinTimeout, kTimeoutsPerLateness * usual);
  usual += (std::clamp<Duration>(lateness, 0s, most) - usual) / kAverageOver;
}

// It follows the lateness that has been usual, so that a pool that is slow all over is not asked for
// everything twice, and doubles while a job gets nothing. The round trips allow for a new connection and for
// TCP's slow start.
Duration Scheduler::Timeout(const Job& job, const InFlight& chunk) {
  const Duration lateness = PathTo(chunk.source).usual_lateness;
  Duration usual = kTimeoutsPerLateness * lateness;
  if (job.call.bytes > job.spec.bytes)
    usual = std::clamp((job.spec.deadline - chunk.granted) / kTimeoutsInAChain,
                       kMinTimeoutsPerLateness * lateness, usual);
  const Duration timeout = std::max(std::min(usual, kMaxTimeout), kMinTimeout * (1 << chunk.aborts_before));
  return std::max(timeout * (chunk.flow != nullptr ? kLongerInBackground : 1), job.spec.min_timeout) +
         3 * peers_.Distance(*chunk.source.peer);
}

// Another node would have to be sent everything again. So an upload is judged as a whole: it is overdue once
// it has taken as long as a usual one, and at its present pace needs twice that for the rest.
Decision Scheduler::RuleOnUpload(const Job& job, const InFlight& chunk, const Progress& progress, Time now) {
  const Duration timeout = Timeout(job, chunk);
  const double usual_pace =
      std::max(upload_seconds_ / upload_bytes_, Seconds(departures_.TimeFor(kMiB)) / kMiB);
  const Duration afresh = FromSeconds(usual_pace * static_cast<double>(job.spec.bytes)) + timeout;
  const Duration taken = now - job.submitted - progress.excused;
  const auto done = static_cast<double>(chunk.chunk.begin + progress.bytes);
  const double left = static_cast<double>(job.spec.bytes) - done;
  const bool slow = taken > afresh && Seconds(taken) * left > 2 * Seconds(afresh) * done;
  const bool silent = now - progress.last_byte - progress.excused > afresh;
  if (!slow && !silent) return {.check_at = now + timeout / 2};
  peers_.NoteLate(*chunk.source.peer, job.submitted, now);
  return {.abort = true};
}

// Giving up on an overdue chunk closes its connection, and wastes the work that has been done for it.
bool Scheduler::WaitsOn(const Job& job, const InFlight& chunk, const Progress& progress, Duration timeout,
                        Time now) {
  const Duration silence = now - progress.last_byte;
  const bool arriving = progress.bytes > 0 && silence < timeout;
  const double left = static_cast<double>(chunk.chunk.bytes) - static_cast<double>(progress.bytes);
  // At its pace so far, the rest needs less than another timeout.
  if (arriving && Seconds(now - chunk.granted - progress.excused) * left <
                      Seconds(timeout) * static_cast<double>(progress.bytes))
    return true;
  // A node's fault costs one hedge, however many chunks meet it.
  const bool is_free = !arriving && (chunk.source.peer->breaker.suspect() ||
                                     silence >= std::min(kFreeToLeaveAfter, job.spec.deadline - now));
  return !is_free && !hedges_.Spend();
}

Decision Scheduler::OnTick(Job& job, uint64_t permit, const Progress& progress, Time now) {
  InFlight& chunk = *FindChunk(job, permit);
  if (job.spec.upload()) return RuleOnUpload(job, chunk, progress, now);
  Peer& peer = *chunk.source.peer;
  if (progress.bytes > 0) peer.breaker.OnHeard(progress.last_byte);
  const Duration timeout = Timeout(job, chunk);
  const Duration late = now - chunk.expected - progress.excused;
  if (late < timeout) return {.check_at = now + timeout - late};

  const Duration silence = now - progress.last_byte;
  const Duration time_left = job.spec.deadline - now;
  Decision decision{.check_at = now + std::max(timeout, std::min(late, time_left)) / 2};
  if (progress.filling && chunk.source.slow_drive) {
    // Asking again would begin the read anew. The repair's own idle limit ends this wait.
    chunk.awaited_drive |= silence > kAskFillingRelayAfter;
  } else if (progress.filling && time_left > now - job.submitted) {
    decision.abort =
        silence > timeout + std::min(kAskFillingRelayAfter * (1 << chunk.aborts_before), time_left / 4);
    if (decision.abort && job.spec.kind == JobKind::kRepair) NoteSlowDrive(job, peer);
  } else if (WaitsOn(job, chunk, progress, timeout, now)) {
    return {.check_at = now + std::min(timeout, kFreeToLeaveAfter) / 2};
  } else {
    peers_.NoteLate(peer, chunk.granted, now);
    const auto shunned = [&](const Candidate& source) { return source.peer->breaker.Open(now); };
    // Every abandoned answer still crosses the link. If chunks kept moving between silent sources, those
    // answers alone could keep it jammed, and the sources silent.
    const auto another = [&](const Candidate& source) {
      const Duration theirs = shunned(source) ? source.peer->breaker.Silence(now) : 0s;
      return source.peer.get() != &peer && silence >= std::min({theirs, kMaxTimeout, time_left});
    };
    decision.stalled = std::ranges::all_of(job.sources, shunned);
    decision.abort =
        std::ranges::any_of(job.sources, another) || silence >= std::max(kMaxTimeout, 2 * timeout);
    if (decision.abort) job.last_abandoned = &peer;
  }
  if (decision.abort) job.aborts = std::min(chunk.aborts_before + 1, kMaxDoublings);
  // A chunk that is this late is not using the link, so others may.
  if (!decision.abort && chunk.credit != &peer.probation) {
    Credit& freed = *std::exchange(chunk.credit, &peer.probation);
    freed.GiveBack(chunk.charge);
    peer.probation.Take(chunk.charge);
    Serve(freed, now);
  }
  return decision;
}

}  // namespace rangewell::transfer
