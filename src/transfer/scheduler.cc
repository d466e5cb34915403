// The half of the scheduler that grants chunks. scheduler_feedback.cc has the half that hears how they went.
#include "transfer/scheduler.h"

#include <cmath>
#include <tuple>

#include "base/limits.h"

namespace rangewell::transfer {
namespace {

constexpr Duration kChunkTime = 2ms;
// These two bounds come from processors and not from links. A request costs about as much as copying the
// least. Above the most, a faster path is better used by more streams, since one core must copy or decrypt
// each.
constexpr uint64_t kLeastChunk = 32 * kKiB;
constexpr uint64_t kMostChunk = 8 * kMiB;
constexpr size_t kMostChunksPerJob = 6;
// A chunk that gives way is a burst that cannot, so it is smaller.
constexpr uint64_t kLeastLowChunk = 8 * kKiB;

// Jobs of high priority keep this much of the link's time asked for, on top of the round trips. More would
// move the queue into the network, where nothing can reorder it, and lookups and small reads would wait in
// it.
constexpr Duration kLinkTarget = 6ms;
// But chunks also wait at their sources, so on a busy pool that little would leave the link idle at times.
// The window therefore grows with the lateness that is usual.
constexpr double kTargetPerLateness = 4;
constexpr Duration kMostLinkTarget = 16ms;

// A job waits behind later ones for up to this many times its own length, so a short one passes a long one.
constexpr double kYieldPerLength = 2;
constexpr Duration kLongFrom = 30ms;
constexpr int kTimeToSpare = 4;  // Times the job's length.
// A job this brief delays nobody by much, so its window does not cut it up.
constexpr Duration kBrief = 1ms;
// After such a pause, a flow's window says less about the path than the process's other transfers do.
constexpr Duration kRestartFlowAfter = 100ms;

// Sources whose costs differ by about this much are both used.
constexpr Duration kHandicapScale = 250us;

Flow& FlowOf(Peer& peer, const JobSpec& spec, Priority priority) {
  return spec.upload ? peer.out : priority == Priority::kBulk ? peer.bulk_in : peer.lowest_in;
}

}  // namespace

void Scheduler::SetSources(Job& job, std::span<const Source> sources, Time now) {
  job.unlink();
  job.urgency = job.submitted + FromSeconds(kYieldPerLength * Seconds(LinkTime(job.spec.bytes)));
  job.sources.clear();
  for (const Source& source : sources) {
    // The least of such draws falls to each source in proportion to its weight (the Gumbel trick).
    const double uniform = (static_cast<double>(random_() >> 11) + 0.5) * 0x1p-53;
    const double draw = sources.size() > 1 ? std::log(-std::log(uniform) / source.weight) : 0;
    job.sources.push_back({peers_.Find(source.address), source.local, source.rank,
                           FromSeconds(draw * Seconds(kHandicapScale))});
  }
  Dispatch(job, now);
}

void Scheduler::SetPriority(Job& job, Priority priority, Time now) {
  job.spec.priority = priority;
  Dispatch(job, now);
}

void Scheduler::Cancel(Job& job, Time now) {
  job.unlink();
  job.sources.clear();
  for (InFlight& chunk : std::exchange(job.in_flight, {})) Finish(job, chunk, now);
}

const RateEstimator& Scheduler::RateFor(const Job& job, const Candidate& source) {
  return job.spec.upload ? departures_ : PathTo(source).capacity();
}

Priority Scheduler::PriorityAt(const Job& job, const Candidate& source, Time now) {
  const Duration time_left = job.spec.deadline - now;
  const bool yields = job.spec.bulk_if_long && !source.local && LinkTime(job.spec.bytes) > kLongFrom &&
                      kTimeToSpare * LinkTime(job.queue.bytes()) < time_left &&
                      time_left > now - job.submitted;
  return yields ? Priority::kBulk : job.spec.priority;
}

// Grants the job all the chunks that it may have now. If it wants more, it is left in the queue of the credit
// that stopped it, or else waits for one of its own chunks to end.
void Scheduler::Dispatch(Job& job, Time now) {
  job.unlink();
  while (!job.queue.empty() && job.in_flight.size() < kMostChunksPerJob) {
    Candidate* source = BestSource(job, nullptr, now);
    if (source == nullptr) return;
    if (Credit* obstacle = Obstacle(job, *source, now)) {
      source = EqualWithCredit(job, *source, now);
      if (source == nullptr) return void(obstacle->queue.insert(job));
    }
    if (Hopeless(job, *source, now)) {
      job.sources.clear();
      return orders_.push_back({&job, std::nullopt});
    }
    Send(job, *source, now);
  }
}

void Scheduler::Serve(Credit& credit, bool unbounded, Time now) {
  while (!credit.queue.empty() && (unbounded || credit.HasRoom()))
    Dispatch(static_cast<Job&>(*credit.queue.begin()), now);
}

// What a chunk from this source would wait for, apart from the job's own bytes.
Duration Scheduler::FixedCost(const Candidate& source, Time now) const {
  const Peer& peer = *source.peer;
  return peers_.HopedDistance(peer) + std::max(peer.Backlog(now), peer.breaker.Penalty(now));
}

Candidate* Scheduler::BestSource(Job& job, const Peer* except, Time now) {
  int64_t all_in_flight = 1;
  for (const Candidate& source : job.sources)
    all_in_flight += static_cast<int64_t>(source.peer->bytes_in_flight);
  Candidate* best = nullptr;
  std::tuple<bool, bool, int, Duration> least;
  for (Candidate& source : job.sources) {
    const Peer& peer = *source.peer;
    if (&peer == except) continue;
    const bool unhealthy = peer.breaker.Open(now);
    // Which source sends more hardly matters when this host's link is the limit. So bytes in flight only
    // share a job among equals, and never send it to a far source.
    const Duration for_its_share = kChunkTime * static_cast<int64_t>(peer.bytes_in_flight) / all_in_flight;
    const std::tuple cost(unhealthy, unhealthy && !peer.probation.HasRoom(),
                          unhealthy ? int{&peer == job.last_abandoned} : source.rank,
                          FixedCost(source, now) + for_its_share + source.handicap);
    if (best == nullptr || cost < least) std::tie(best, least) = std::tuple(&source, cost);
  }
  return best;
}

Candidate* Scheduler::EqualWithCredit(Job& job, const Candidate& best, Time now) {
  for (Candidate& source : job.sources) {
    if (&source != &best && source.rank == best.rank && !source.peer->breaker.Open(now) &&
        FixedCost(source, now) <= FixedCost(best, now) + kChunkTime / 2 &&
        Obstacle(job, source, now) == nullptr)
      return &source;
  }
  return nullptr;
}

// Null for a peer that is down, since a chunk that will probably not come takes nothing from the others.
Credit* Scheduler::CreditFor(const Job& job, const Candidate& source, Time now) {
  Peer& peer = *source.peer;
  const Priority priority = PriorityAt(job, source, now);
  if (priority == Priority::kHigh) {
    if (peer.breaker.state() == CircuitBreaker::State::kDown) return nullptr;
    Path& path = PathTo(source);
    const Duration target = kLinkTarget + FromSeconds(kTargetPerLateness * Seconds(path.usual_lateness));
    path.credit.most_bytes =
        std::max(path.capacity().BytesIn(std::min(target, kMostLinkTarget)), 2 * kLeastChunk);
    return &path.credit;
  }
  Flow& flow = FlowOf(peer, job.spec, priority);
  if (flow.credit.chunks == 0 && now - flow.last_active > kRestartFlowAfter)
    flow.window.Restart((job.spec.upload ? departures_ : PathTo(source).yielding).rate(),
                        peers_.ProvenDistance(peer));
  flow.credit.most_bytes = RoomIn(flow.window);
  return &flow.credit;
}

// A chunk is sent while there is any room, so part of one may lie beyond it.
uint64_t Scheduler::RoomIn(const DelayWindow& window) { return window.size() - window.size() / 8; }

Credit* Scheduler::Obstacle(const Job& job, const Candidate& source, Time now) {
  Peer& peer = *source.peer;
  if (peer.breaker.state() != CircuitBreaker::State::kHealthy && !peer.probation.Admits(job))
    return &peer.probation;
  Credit* credit = CreditFor(job, source, now);
  return credit == nullptr || credit->Admits(job) ? nullptr : credit;
}

// Starting a job that will not finish would only make the next one late too. A new job always gets its
// chance, since the estimates may be poor.
bool Scheduler::Hopeless(const Job& job, const Candidate& source, Time now) {
  const Duration left = job.spec.deadline - now;
  if (job.spec.upload || job.queue.bytes() < job.spec.bytes || left >= now - job.submitted) return false;
  const Path& path = PathTo(source);
  const Duration needed =
      peers_.Distance(*source.peer) + path.capacity().TimeFor(path.credit.bytes + job.spec.bytes);
  return left < needed + needed / 4;
}

void Scheduler::Send(Job& job, const Candidate& source, Time now) {
  Peer& peer = *source.peer;
  const RateEstimator& rate = RateFor(job, source);
  const Duration distance = peers_.Distance(peer);
  const Priority priority = PriorityAt(job, source, now);
  const auto equals = std::ranges::count(job.sources, source.rank, &Candidate::rank);
  const uint64_t outlook = job.queue.bytes() / std::min<uint64_t>(equals, 2);
  InFlight& sent = job.in_flight.emplace_back(InFlight{.id = ++last_id_,
                                                       .source = source,
                                                       .granted = now,
                                                       .credit = CreditFor(job, source, now),
                                                       .behind_own_bytes = peer.bytes_in_flight > 0});
  Time start = now;
  if (priority == Priority::kHigh) {
    if (!source.local) last_urgent_chunk_ = now;
    // A long path is filled by larger chunks, and not by more connections.
    sent.chunk = job.queue.Take(
        std::max(std::clamp(rate.BytesIn(kChunkTime), kLeastChunk, kMostChunk), rate.BytesIn(distance / 2)));
    // Bytes on their way over a long path are in no queue, so they are charged less.
    const double queued = Seconds(kLinkTarget) / Seconds(distance + std::max(distance, kLinkTarget));
    sent.charge = static_cast<uint64_t>(static_cast<double>(sent.chunk.bytes) * queued);
    const uint64_t ahead = PathTo(source).credit.bytes;
    sent.behind_own_bytes |= ahead > 0;
    sent.expected = now + distance + rate.TimeFor(ahead + sent.chunk.bytes);
  } else {
    Flow& flow = FlowOf(peer, job.spec, priority);
    const bool brief = rate.TimeFor(job.spec.bytes) <= kBrief;
    sent.chunk =
        job.queue.Take(brief ? job.spec.bytes
                             : std::max(kLeastLowChunk, flow.window.ChunkSize(peers_.ProvenDistance(peer))));
    sent.charge = sent.chunk.bytes;
    sent.flow = &flow;
    sent.window_in_use = !job.queue.empty() || 2 * (flow.credit.bytes + sent.charge) >= flow.window.size();
    if (flow.credit.chunks == 0)
      start = std::max(now, flow.last_active + flow.window.PauseBefore(sent.charge));
    sent.expected = start + flow.window.AllowedTrip(distance) + rate.TimeFor(sent.chunk.bytes);
    flow.last_active = now;
  }
  if (sent.credit != nullptr) {
    sent.credit->bytes += sent.charge;
    ++sent.credit->chunks;
  }
  peer.bytes_in_flight += sent.chunk.bytes;
  ++peer.probation.chunks;
  peer.breaker.OnRequest(now);
  // Only a node knows its own queue at this moment. It may say so if another source is as good and is still
  // unasked.
  const bool may_decline = priority == Priority::kHigh && !source.local && !source.declined &&
                           std::ranges::any_of(job.sources, [&](const Candidate& other) {
                             return &other != &source && other.rank == source.rank && !other.declined &&
                                    !other.peer->breaker.Open(now) &&
                                    FixedCost(other, now) < FixedCost(source, now) + kMostDelay;
                           });
  orders_.push_back({&job, Grant{sent.id, peer.address, sent.chunk, start, sent.expected + Timeout(job, sent),
                                 std::max(outlook, sent.chunk.bytes), may_decline ? kMostDelay : 0s}});
}

}  // namespace rangewell::transfer
