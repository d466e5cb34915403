// The half of the scheduler that grants chunks. scheduler_feedback.cc has the half that hears how they went.
#include "transfer/schedule/scheduler.h"

#include <cmath>
#include <tuple>

#include "base/limits.h"

namespace rangewell::transfer {
namespace {

// The foreground keeps this much of the link's time asked for, on top of the round trips. Less would leave
// the link idle while chunks wait at their sources. More would move the queue into the network, where lookups
// and small reads would wait in it.
constexpr Duration kLinkTarget = 12ms;
// But sources with long queues can leave the link idle even so, and reads then pile up behind the credit. So
// it grows while the first in line falls behind (journal/where-the-peak-goes.md).
constexpr int kWaitPerExtraCredit = 2;
constexpr Duration kMaxLinkTarget = 3 * kLinkTarget;
constexpr size_t kMaxChunksPerJob = 6;
constexpr Duration kChunkTime = kLinkTarget / kMaxChunksPerJob;
// These two bounds come from processors and not from links. A request costs about as much as copying the
// least. Above the most, a faster path is better used by more streams, since one core must copy or decrypt
// each.
constexpr uint64_t kMinChunk = 32 * kKiB;
constexpr uint64_t kMaxChunk = 8 * kMiB;
// A slow drive takes as long for a small chunk as for this, which a node reads at once. One such chunk at a
// time leaves the link mostly idle.
constexpr uint64_t kChunkOfSlowDrive = 2 * kMiB;

// A call that takes this long on the link goes in the background, while it has time to spare.
constexpr Duration kLongFrom = 30ms;
constexpr int kTimeToSpare = 4;  // Times its length.
// After such a pause, a flow's window says less about the path than the process's other transfers do.
constexpr Duration kRestartFlowAfter = 100ms;
// Sources whose costs differ by about this much are both used.
constexpr Duration kHandicapScale = 250us;
// A node declines a chunk that it would delay by more than this, if another could be asked.
constexpr Duration kMaxDelay = 8ms;

}  // namespace

void Scheduler::SetSources(Job& job, std::span<const Provider> sources, Time now) {
  job.unlink();
  job.urgency = job.call.issued + LinkTime(job.call.bytes);
  job.sources.clear();
  for (const Provider& source : sources) {
    // The least of such draws falls to each source in proportion to its weight (the Gumbel trick).
    const double uniform = (static_cast<double>(random_() >> 11) + 0.5) * 0x1p-53;
    const double draw = sources.size() > 1 ? std::log(-std::log(uniform) / source.weight) : 0;
    job.sources.push_back({peers_.Find(source.address), source.local, source.rank,
                           FromSeconds(draw * Seconds(kHandicapScale))});
  }
  Dispatch(job, now);
}

void Scheduler::Cancel(Job& job, Time now) {
  job.unlink();
  job.sources.clear();
  for (InFlight& chunk : std::exchange(job.in_flight, {})) Finish(job, chunk, now);
}

// Grants the job all the chunks that it may have now. If it wants more, it is left in the queue of the credit
// that stopped it, or else waits for one of its own chunks to end.
void Scheduler::Dispatch(Job& job, Time now) {
  job.unlink();
  while (!job.queue.empty() && !job.sources.empty() && job.in_flight.size() < kMaxChunksPerJob) {
    const Candidate& source = BestSource(job, now);
    if (source.slow_drive && !job.in_flight.empty()) return;
    if (Credit& credit = CreditFor(job, source, now); !credit.Admits(job))
      return void(credit.queue.insert(job));
    Send(job, source, now);
  }
}

void Scheduler::Serve(Credit& credit, Time now) {
  while (!credit.queue.empty() && credit.HasRoom()) Dispatch(static_cast<Job&>(*credit.queue.begin()), now);
}

// Null in the foreground.
Flow* Scheduler::FlowFor(const Job& job, const Candidate& source, Time now) {
  const Duration length = LinkTime(job.call.bytes);
  const Duration spare = job.spec.deadline - now - kTimeToSpare * length;
  const bool can_wait = length > kLongFrom && spare > now - job.call.issued;
  if (source.local || (job.spec.kind == JobKind::kRead && !can_wait)) return nullptr;
  Flow& flow = job.spec.upload() ? source.peer->out : source.peer->in;
  if (flow.credit.chunks == 0 && now - flow.last_active > kRestartFlowAfter)
    flow.window.Restart(BackgroundRate(job).rate(), peers_.Distance(*source.peer));
  return &flow;
}

// A suspect's chunks may never come, so they take nothing from the others.
Credit& Scheduler::CreditFor(const Job& job, const Candidate& source, Time now) {
  if (source.peer->breaker.suspect()) return source.peer->probation;
  if (Flow* flow = FlowFor(job, source, now)) {
    flow->credit.max_bytes = flow->window.size();
    return flow->credit;
  }
  Path& path = PathTo(source);
  const Time first =
      path.credit.queue.empty() ? job.urgency : std::min(job.urgency, path.credit.queue.begin()->urgency);
  const Duration target =
      std::clamp(kLinkTarget + (now - first) / kWaitPerExtraCredit, kLinkTarget, kMaxLinkTarget);
  path.credit.max_bytes = std::max(path.capacity().BytesIn(target), 2 * kMinChunk);
  return path.credit;
}

const Candidate& Scheduler::BestSource(const Job& job, Time now) {
  int64_t all_in_flight = 1;
  for (const Candidate& source : job.sources)
    all_in_flight += static_cast<int64_t>(source.peer->bytes_in_flight);
  // The background has a window for each source, so a job can fall behind at one while another stands idle.
  const bool behind = now - job.submitted > kLongFrom + 2 * LinkTime(job.spec.bytes - job.queue.bytes());
  // What passes for the link's rate may be one slow source's. A call that can't afford that asks them all.
  const bool pressed =
      now + LinkTime(job.call.bytes) > job.call.issued + (job.spec.deadline - job.call.issued) / 2;
  return *std::ranges::min_element(job.sources, {}, [&](const Candidate& source) {
    const Peer& peer = *source.peer;
    const bool full = !CreditFor(job, source, now).Admits(job);
    if (peer.breaker.Open(now))
      return std::tuple(true, int{full}, &peer == job.last_abandoned, peer.breaker.trial_due() - now);
    if (pressed)
      return std::tuple(false, source.rank, source.declined,
                        LinkTime(peer.bytes_in_flight) + source.handicap);
    // Which source sends more hardly matters when this host's link is the limit. So this only shares a job
    // among equals, and never sends it to a far source.
    const Duration for_its_share =
        FlowFor(job, source, now) != nullptr
            ? kChunkTime / 2 * int{full}
            : kChunkTime * static_cast<int64_t>(peer.bytes_in_flight) / all_in_flight;
    return std::tuple(false, source.rank, source.declined || (full && behind),
                      peers_.Distance(peer) + for_its_share + source.handicap);
  });
}

// Only a node knows its own queue at this moment. It may say so if another source is as good and has not.
bool Scheduler::MayDecline(const Job& job, const Candidate& source, Time now) const {
  return !source.local && !source.declined && std::ranges::any_of(job.sources, [&](const Candidate& other) {
    return &other != &source && other.rank == source.rank && !other.declined &&
           !other.peer->breaker.Open(now) &&
           peers_.Distance(*other.peer) < peers_.Distance(*source.peer) + kMaxDelay;
  });
}

void Scheduler::Send(Job& job, const Candidate& source, Time now) {
  Peer& peer = *source.peer;
  const RateEstimator& rate = job.spec.upload() ? departures_ : PathTo(source).capacity();
  const Duration distance = peers_.Distance(peer);
  Credit& credit = CreditFor(job, source, now);
  const auto equals = std::ranges::count(job.sources, source.rank, &Candidate::rank);
  const uint64_t outlook = job.queue.bytes() / std::min<uint64_t>(equals, 2);
  InFlight& sent =
      job.in_flight.emplace_back(InFlight{.id = ++last_id_,
                                          .source = source,
                                          .granted = now,
                                          .credit = &credit,
                                          .flow = FlowFor(job, source, now),
                                          .aborts_before = job.aborts,
                                          .behind_own_bytes = peer.bytes_in_flight > 0 || credit.bytes > 0});
  if (sent.flow != nullptr) {
    sent.chunk = job.queue.Take(source.slow_drive ? kChunkOfSlowDrive : sent.flow->window.ChunkSize());
    sent.charge = sent.chunk.bytes;
    sent.window_in_use = !job.queue.empty() || 2 * (credit.bytes + sent.charge) >= sent.flow->window.size();
  } else {
    // A long path is filled by larger chunks, and not by more connections. Bytes on their way over it are in
    // no queue, so they are charged less.
    const double stretch = 1 + Seconds(distance) / Seconds(kLinkTarget);
    const uint64_t wanted = std::clamp(rate.BytesIn(kChunkTime), kMinChunk, kMaxChunk);
    sent.chunk = job.queue.Take(std::max(wanted, rate.BytesIn(distance / 2)));
    sent.charge = static_cast<uint64_t>(static_cast<double>(sent.chunk.bytes) / stretch);
  }
  sent.expected = now + distance + rate.TimeFor(credit.bytes + sent.chunk.bytes);
  credit.Take(sent.charge);
  peer.bytes_in_flight += sent.chunk.bytes;
  peer.breaker.OnRequest(now);
  const bool may_decline = sent.flow == nullptr && MayDecline(job, source, now);
  orders_.push_back({&job, Permit{sent.id, peer.address, sent.chunk, sent.expected + Timeout(job, sent),
                                  std::max(outlook, sent.chunk.bytes),
                                  may_decline ? kMaxDelay + 2 * distance : 0s, distance}});
}

}  // namespace rangewell::transfer
