#include "node/relay_puller.h"

#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kPatience = 300ms;  // Longer than TCP's first retransmission timeout.
// If this node vanishes, the source keeps its copy pinned for this long. A slower pull takes more fetches.
constexpr Duration kPullTimeout = 10s;
constexpr Duration kCoolAfter = 40s;
constexpr Duration kCoolingInterval = 1s;

// The parent's own order may still be on its way to it.
constexpr int kMostEarlyTries = 4;
constexpr Duration kFirstEarlyPause = 4ms;

// One that relieves a hot holder does more good than one that spares a reader's link.
constexpr Duration kHotDisplacesAfter = 3s;

Time DisplacesIdleSince(wire::Spread::Reason reason, Time now) {
  if (reason == wire::Spread::CROWDED) return kNever;
  return now - (reason == wire::Spread::HOT ? kHotDisplacesAfter : RelayShelf::kIdleAfter);
}

}  // namespace

RelayPuller::RelayPuller(transfer::ConnectionPool& connections, RelayShelf& shelf)
    : connections_(connections), loop_(connections.loop()), shelf_(shelf), cool_timer_(loop_.NewTimer()) {}

bool RelayPuller::Open(const wire::Order& order) {
  Manifest::Ptr manifest = Manifest::Parse(order.manifest());
  if (!manifest || order.sources().empty() || order.depth() == 0) return false;
  auto extents = wire::DecodeExtents(order.first_read(), manifest->size());
  if (!extents) return false;
  const Time idle_since = DisplacesIdleSince(order.reason(), loop_.Now());
  Version version = wire::VersionOf(order.version());
  auto relay = shelf_.Open({order.key(),
                            version,
                            std::move(manifest),
                            {order.sources().begin(), order.sources().end()},
                            order.depth(),
                            order.reason() == wire::Spread::OFTEN},
                           loop_.Now(), idle_since);
  if (!relay) return false;
  if (!cool_timer_->pending()) Cool();
  if (relay->Want(*extents, idle_since)) return true;
  Drop(version);
  return false;
}

void RelayPuller::Drop(const Version& version) {
  jobs_.erase(version);
  shelf_.Drop(version);
}

void RelayPuller::Pull(const Version& version) {
  auto relay = shelf_.Peek(version);
  if (!relay) return;
  Job& job = jobs_[version];
  if (job.relay == relay) return;  // It looks for more when it has finished this batch.
  job = {.relay = std::move(relay), .pause = loop_.NewTimer()};
  NextBatch(job);
}

void RelayPuller::NextBatch(Job& job) {
  job.excerpt = job.relay->TakeWanted();
  if (!job.excerpt) {
    jobs_.erase(Version(job.relay->terms().version));
    return;
  }
  job.missing = job.excerpt->Pieces();
  job.verified_to = job.missing.front().offset;
  Fetch(job);
}

void RelayPuller::Fetch(Job& job) {
  const Relay::Terms& terms = job.relay->terms();
  if (job.source == terms.sources.size()) {
    shelf_.Lose(*job.relay);
    jobs_.erase(Version(terms.version));
    return;
  }
  job.fetch = std::make_unique<transfer::Fetch>(
      connections_,
      transfer::FetchRequest{
          .node = terms.sources[job.source],
          .version = terms.version,
          .manifest = terms.manifest,
          .pieces = job.missing,
          .deadline = loop_.Now() + kPullTimeout,
          .patience = kPatience,
          .insist = true,
          .relay_depth = terms.depth,
          .background = true,
          .at_leisure = terms.at_leisure && !job.relay->awaited(),
          .on_verified = [&job](uint64_t offset) { PassOn(job, offset); },
          .on_residue = [&job](size_t part, uint32_t residue) { job.excerpt->SetResidue(part, residue); }},
      [this, &job](const transfer::FetchResult& result) { Fetched(job, result); });
}

void RelayPuller::PassOn(Job& job, uint64_t verified_to) {
  if (verified_to <= job.verified_to) return;
  job.relay->Verified(*job.excerpt, std::exchange(job.verified_to, verified_to), verified_to);
}

void RelayPuller::Fetched(Job& job, const transfer::FetchResult& result) {
  job.fetch.reset();
  PassOn(job, result.verified_to);
  transfer::DropBefore(result.verified_to, job.missing);
  if (job.missing.empty()) return NextBatch(job);
  // Only the relay just below a stalled one should turn elsewhere. Asking again shows if that is this one.
  if (result.waited_on_relay()) return Fetch(job);
  if (result.outcome == transfer::FetchResult::kBroken && result.verified_to > 0) return Fetch(job);
  if (result.outcome == transfer::FetchResult::kLacks && job.source == 0 &&
      job.early_tries < kMostEarlyTries) {
    return job.pause->Set(loop_.Now() + kFirstEarlyPause * (1 << job.early_tries++),
                          [this, &job] { Fetch(job); });
  }
  const Relay::Terms& terms = job.relay->terms();
  const std::string& failed = terms.sources[job.source++];
  if (result.outcome != transfer::FetchResult::kCorrupt) return Fetch(job);
  job.recheck = std::make_unique<transfer::Inquiry>(connections_, failed,
                                                    wire::RecheckMessage(terms.version, result.failed_part),
                                                    kPatience, [this, &job](wire::Verdict*) { Fetch(job); });
}

void RelayPuller::Cool() {
  while (shelf_.Shed(loop_.Now() - kCoolAfter)) {
  }
  if (!shelf_.List().empty()) cool_timer_->Set(loop_.Now() + kCoolingInterval, [this] { Cool(); });
}

}  // namespace rangewell::node
