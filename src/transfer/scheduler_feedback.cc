// The half of the scheduler that hears how chunks went: it learns from their times, and gives up on those
// that are overdue. scheduler.cc has the half that grants them.
#include <algorithm>

#include "base/check.h"
#include "base/limits.h"
#include "transfer/scheduler.h"

namespace rangewell::transfer {
namespace {

using State = CircuitBreaker::State;

// A chunk is overdue when it is this many times later than is usual on its path, and at least as late as a
// busy host may make a healthy node.
constexpr double kTimeoutsPerLateness = 8;
constexpr Duration kLeastTimeout = 15ms;
constexpr Duration kMostTimeout = 500ms;
constexpr double kUploadRestOverAfresh = 2;
constexpr double kKeptPerUpload = 15.0 / 16;
constexpr int kLatenessOverChunks = 16;
// Without an equal source, giving a chunk up costs more, or gains nothing. A transfer of low priority expects
// to be held up.
constexpr int kLongerTimeouts = 3;

// After such a silence, the connection may be dead although the node is not. It doubles with each new
// connection.
constexpr Duration kReconnectAfter = 500ms;
constexpr int kMostReconnectDoublings = 4;
// A relay that is filling may be waiting for its own source. Asking it again shows whether it is alive.
constexpr Duration kAskFillingRelayAfter = 200ms;
constexpr Duration kPenaltyOfUnreachable = 1s;
// If neither this process nor the node has seen an urgent read for this long, there is nobody to give way to.
constexpr Duration kIdleAfter = 1s;
constexpr Duration kSlackWhenIdle = 12ms;
constexpr double kUsualSlowdown = 3;  // Of a healthy peer, against the best that the link has done.
constexpr Duration kMostHeld = 10ms;  // The clock that it comes from may have been set meanwhile.

auto FindChunk(JobState& job, uint64_t grant) {
  const auto found = std::ranges::find(job.in_flight, grant, &InFlight::id);
  RW_CHECK(found != job.in_flight.end());
  return found;
}

// Gives the credit that has gained room, or null.
Credit* GiveBack(InFlight& chunk) {
  Credit* credit = std::exchange(chunk.credit, nullptr);
  if (credit != nullptr) {
    credit->bytes -= chunk.charge;
    --credit->chunks;
  }
  return credit;
}

}  // namespace

void Scheduler::OnReply(Job& job, uint64_t grant, const Reply& reply, Time now) {
  const auto found = FindChunk(job, grant);
  InFlight chunk = std::move(*found);
  job.in_flight.erase(found);
  Peer& peer = *chunk.source.peer;
  if (reply.bytes > 0) Learn(job, chunk, reply, now);
  if (reply.outcome == Reply::kUnreachable)
    peer.breaker.OnLate(chunk.granted, kPenaltyOfUnreachable, /*silent=*/true, now);
  if (reply.outcome == Reply::kUnreachable || reply.outcome == Reply::kRefused) {
    const auto failed = [&](const Candidate& source) { return source.peer.get() == &peer; };
    job.sources.erase(std::remove_if(job.sources.begin(), job.sources.end(), failed), job.sources.end());
  }
  if (reply.outcome == Reply::kDeclined) {
    peer.NoteBacklog(kMostDelay, now);
    for (Candidate& source : job.sources) source.declined |= source.peer.get() == &peer;
  }
  if (reply.outcome != Reply::kDelivered) job.queue.PutBack(chunk.chunk, reply.good_to);
  if (job.spec.upload && job.complete()) {
    upload_bytes_ = upload_bytes_ * kKeptPerUpload + static_cast<double>(job.spec.bytes);
    upload_seconds_ = upload_seconds_ * kKeptPerUpload + Seconds(now - job.submitted);
  }
  Finish(job, chunk, now);
}

// The job asks first, but gets the room only if no more urgent one is waiting for it.
void Scheduler::Finish(Job& job, InFlight& chunk, Time now) {
  Peer& peer = *chunk.source.peer;
  peer.bytes_in_flight -= chunk.chunk.bytes;
  --peer.probation.chunks;
  Credit* credit = GiveBack(chunk);
  Dispatch(job, now);
  if (credit != nullptr) Serve(*credit, /*unbounded=*/false, now);
  Serve(peer.probation, peer.breaker.state() == State::kHealthy, now);
}

void Scheduler::Learn(Job& job, const InFlight& chunk, const Reply& reply, Time now) {
  Peer& peer = *chunk.source.peer;
  peer.breaker.OnAnswer();
  // If the link has become much slower, no chunk that was sized for the old rate is ever delivered.
  if (reply.outcome == Reply::kAborted && reply.good_to > 0 && chunk.flow == nullptr && !reply.filling)
    PathTo(chunk.source).urgent.Add(reply.bytes, reply.first_byte, reply.last_byte);
  if (reply.outcome == Reply::kAborted || reply.outcome == Reply::kUnreachable) return;
  if (!chunk.source.local) {
    const Duration first_trip = reply.first_byte - reply.sent;
    peers_.AddRoundTrip(peer, std::max(first_trip - reply.first_held, first_trip / 16),
                        chunk.behind_own_bytes, now);
  }
  // A relay that is filling sends at its own source's pace, which says nothing of it or of the path.
  if (reply.outcome != Reply::kDelivered) return;
  if (reply.filling) return peer.breaker.OnDeliveredInTime(chunk.granted);

  const Duration trip = reply.last_byte - reply.sent;
  const Duration lateness = std::max<Duration>(0s, trip - (chunk.expected - chunk.granted));
  // A low priority keeps so little in flight that even a sick peer delivers it in time.
  if (lateness < Timeout(job, chunk) && (chunk.flow == nullptr || job.complete()))
    peer.breaker.OnDeliveredInTime(chunk.flow == nullptr ? chunk.granted : job.submitted);
  Path& path = PathTo(chunk.source);
  if (chunk.flow == nullptr) {
    path.urgent.Add(reply.bytes, reply.first_byte, reply.last_byte);
    NoteLateness(path, lateness);
    return peer.NoteBacklog(lateness, now);
  }
  // These chunks are too small to show the rate by their own length, so their time in queues counts too.
  const Duration distance = peers_.ProvenDistance(peer);
  const Duration on_path = std::max(trip - std::min(reply.last_held, kMostHeld), trip / 16);
  RateEstimator& rate = job.spec.upload ? departures_ : path.yielding;
  rate.Add(reply.bytes, reply.last_byte - std::max<Duration>(0s, on_path - distance), reply.last_byte);
  // A chunk may be larger than its window wanted, since it ends on a part. Its own length is then no queue.
  const uint64_t oversize =
      chunk.chunk.bytes - std::min(chunk.chunk.bytes, chunk.flow->window.ChunkSize(distance));
  const Duration own_length =
      std::min({path.capacity().TimeFor(oversize), rate.TimeFor(oversize), on_path * 3 / 4});
  const bool nobody_reads = reply.node_is_idle && !job.spec.copy && now - last_urgent_chunk_ > kIdleAfter;
  // A long read that has lost a source to sickness may take that source's share from the other.
  const bool lost_one = std::ranges::any_of(job.sources, [&](const Candidate& other) {
    return other.peer.get() != &peer && other.rank == chunk.source.rank && other.peer->breaker.Open(now);
  });
  chunk.flow->window.SetWeight(lost_one ? 2 : 1);
  chunk.flow->window.SetSlack(nobody_reads ? kSlackWhenIdle : 0s);
  chunk.flow->window.Update(chunk.chunk.bytes, on_path - own_length, distance, chunk.window_in_use);
  chunk.flow->credit.most_bytes = RoomIn(chunk.flow->window);
  chunk.flow->last_active = now;
  if (job.spec.upload) return;
  // The window keeps the queue at a slow peer short, so its slowness shows in how little the window holds.
  const double slowdown =
      Seconds(on_path) / Seconds(path.capacity().TimeFor(chunk.flow->window.size()) + 1ns);
  peer.NoteBacklog(std::max(lateness, FromSeconds(Seconds(1ms) * std::min(slowdown - kUsualSlowdown, 16.0))),
                   now);
}

void Scheduler::NoteLateness(Path& path, Duration lateness) {
  // One chunk that sat out a cut must not make all the next ones wait long.
  lateness =
      std::min(lateness,
               2 * std::max(kLeastTimeout, FromSeconds(kTimeoutsPerLateness * Seconds(path.usual_lateness))));
  path.usual_lateness += (lateness - path.usual_lateness) / kLatenessOverChunks;
}

// It follows the lateness that has been usual, so that a pool that is slow all over is not asked for
// everything twice. The round trips allow for a new connection and for TCP's slow start.
Duration Scheduler::Timeout(const Job& job, const InFlight& chunk) {
  const Candidate& source = chunk.source;
  const Duration usual = FromSeconds(kTimeoutsPerLateness * Seconds(PathTo(source).usual_lateness));
  const Duration timeout = std::clamp(usual, kLeastTimeout, kMostTimeout);
  const bool has_equal = std::ranges::any_of(job.sources, [&](const Candidate& other) {
    return other.peer != source.peer && other.rank <= source.rank;
  });
  const Duration least = has_equal && chunk.flow == nullptr ? 0s : kLongerTimeouts * kLeastTimeout;
  return std::max({timeout, least, job.spec.least_timeout}) + 3 * peers_.Distance(*source.peer);
}

// Another node would have to be sent everything again. So an upload is judged as a whole: it is overdue once
// it has taken as long as a usual one, and at its present pace needs longer still for the rest.
Ruling Scheduler::RuleOnUpload(Job& job, const InFlight& chunk, const Progress& progress, Time now) {
  const Duration timeout = Timeout(job, chunk);
  const double usual_pace =
      std::max(upload_seconds_ / upload_bytes_, Seconds(departures_.TimeFor(kMiB)) / kMiB);
  const Duration afresh = FromSeconds(usual_pace * static_cast<double>(job.spec.bytes)) + timeout;
  const Duration taken = now - job.submitted - progress.excused;
  const auto done = static_cast<double>(chunk.chunk.begin + progress.bytes);
  const double left = static_cast<double>(job.spec.bytes) - done;
  const bool slow = taken > afresh && Seconds(taken) * left > kUploadRestOverAfresh * Seconds(afresh) * done;
  const bool silent = now - progress.last_byte - progress.excused > afresh;
  if (!slow && !silent) return {.check_at = now + timeout / 2};
  chunk.source.peer->breaker.OnLate(job.submitted, taken, silent, now);
  return {.abort = true};
}

Ruling Scheduler::OnTick(Job& job, uint64_t grant, const Progress& progress, Time now) {
  InFlight& chunk = *FindChunk(job, grant);
  if (job.spec.upload) return RuleOnUpload(job, chunk, progress, now);
  Peer& peer = *chunk.source.peer;
  const Duration timeout = Timeout(job, chunk);
  const Duration late = now - chunk.expected - progress.excused;
  if (progress.answered) peer.breaker.OnAnswer();
  if (late < timeout) return {.check_at = now + timeout - late};

  const Duration silence = now - progress.last_byte;
  const Duration time_left = job.spec.deadline - now;
  const bool nearly_there =
      progress.bytes > 0 && silence < timeout / 2 &&
      Seconds(now - chunk.granted) *
              static_cast<double>(chunk.chunk.bytes - std::min(chunk.chunk.bytes, progress.bytes)) <
          Seconds(timeout) * static_cast<double>(progress.bytes);
  Ruling ruling{.check_at = now + std::max(timeout, late) / 2};
  if (progress.filling && time_left > now - job.submitted) {
    ruling.abort = silence > timeout + std::min(kAskFillingRelayAfter, time_left / 4);
  } else if (!nearly_there) {
    if (chunk.flow == nullptr) NoteLateness(PathTo(chunk.source), late);
    peer.breaker.OnLate(chunk.granted, late, /*silent=*/!progress.answered, now);
    // A source that has been late itself is worth a try once this one has been twice as late, so a job whose
    // sources are all slow changes between them ever more rarely. But it leaves time for one more change.
    const Candidate* other = BestSource(job, &peer, now);
    const Duration penalty = other != nullptr ? other->peer->breaker.Penalty(now) : 0s;
    ruling.stalled = other == nullptr || penalty > 0s;
    const bool has_room = other != nullptr && (penalty == 0s || other->peer->probation.HasRoom());
    if (has_room && late >= std::min(2 * penalty, time_left)) {
      ruling.abort = true;
      job.last_abandoned = &peer;
    } else if (silence >= kReconnectAfter * (1 << std::min(job.reconnections, kMostReconnectDoublings))) {
      ruling.abort = true;
      ++job.reconnections;
    }
    ruling.check_at = std::min(ruling.check_at, now + std::max(timeout, time_left) / 2);
  }
  // A chunk that is this late is not using the link, so others may.
  if (Credit* credit = chunk.flow == nullptr && !nearly_there && !ruling.abort ? GiveBack(chunk) : nullptr)
    Serve(*credit, /*unbounded=*/false, now);
  return ruling;
}

}  // namespace rangewell::transfer
