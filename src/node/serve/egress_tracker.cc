#include "node/serve/egress_tracker.h"

#include <cmath>

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr double kKeptPerTransfer = 31.0 / 32;
// A reader can send its acknowledgement as late as it likes, so one transfer may say only so much against the
// link.
constexpr double kMaxSlowdown = 8;
// A transfer whose reader has stopped takes none of the link, and must not make the node look busy.
constexpr Duration kStalledAfter = 250ms;
// With this much of one version still to send, a further reader is better off at a relay.
constexpr Duration kCrowdedFrom = 20ms;
// What is owed for one version is paid off at this share of the link, since other objects need the rest.
constexpr double kMaxShareOfLink = 0.25;
constexpr Duration kHeatFadesOver = 1s;
constexpr double kHotShareOfLink = 0.06;
constexpr double kMinHotReads = 5;  // One large read is not heat.
constexpr size_t kMaxVersionsTracked = 16384;
// An acknowledgement wakes the node once more, which doubles its cost for a small read. Brief transfers that
// take no more than one part in kLinkPerSpared of the link make no queue worth knowing of.
constexpr Duration kBrief = 3ms;
constexpr int kLinkPerSpared = 5;
// A smaller piece of a larger read is one that gives way to others, so its time is mostly theirs.
constexpr uint64_t kMinChunkToTime = 20 * kKiB;

uint64_t ReaderOf(const wire::Read& read) { return read.read_id() >> 32; }

}  // namespace

Time EgressTracker::Advance() {
  Time now = clock_.Now();
  if (!flows_.empty()) share_ += Seconds(now - advanced_) / static_cast<double>(flows_.size());
  return advanced_ = now;
}

EgressTracker::Demand& EgressTracker::DemandFor(const Version& version, Time now) {
  if (now - swept_ > 2 * kHeatFadesOver) {
    swept_ = now;
    std::erase_if(demands_, [&](const auto& entry) { return now - entry.second.as_of > 2 * kHeatFadesOver; });
  }
  if (demands_.size() >= kMaxVersionsTracked && !demands_.contains(version))
    return untracked_ = {.as_of = now};
  Demand& demand = demands_.try_emplace(version, Demand{.as_of = now}).first->second;
  const double passed = Seconds(now - std::exchange(demand.as_of, now));
  const double kept = std::exp(-passed / Seconds(kHeatFadesOver));
  demand.bytes_owed = std::max(0.0, demand.bytes_owed - kMaxShareOfLink * passed / seconds_per_byte());
  demand.owed_to_latest = std::min(demand.owed_to_latest, demand.bytes_owed);
  demand.bytes *= kept;
  demand.reads *= kept;
  return demand;
}

// How much longer `bytes` will take for sharing the link with what is in flight.
Duration EgressTracker::DelayFor(double bytes, Time now) const {
  double delay = 0;
  for (const Flow& flow : flows_) {
    if (now - flow.last_sent.load(std::memory_order_relaxed) > kStalledAfter) continue;
    const double left = std::max(0.0, flow.bytes * seconds_per_byte() - (share_ - flow.share_at_start));
    delay += std::min(left, bytes * seconds_per_byte());
  }
  return FromSeconds(delay);
}

bool EgressTracker::Crowded(const wire::Read& read, const Demand& demand) const {
  const double own = ReaderOf(read) == demand.latest_reader ? demand.owed_to_latest : 0;
  return !read.copy() && !read.insist() &&
         (demand.bytes_owed - own) * seconds_per_byte() > Seconds(kCrowdedFrom);
}

void EgressTracker::Admit(const wire::Read& read, double bytes, Demand& demand) {
  reads_.Add(read.read_id());
  const bool same_reader = std::exchange(demand.latest_reader, ReaderOf(read)) == ReaderOf(read);
  const uint64_t offset = read.patterns().empty() ? 0 : read.patterns(0);
  const bool further_on = std::exchange(demand.latest_offset, offset) < offset;
  if (!same_reader) demand.owed_to_latest = 0;
  if (!same_reader || !further_on) demand.reads += 1;
  const double owed = std::max(bytes, static_cast<double>(std::min(read.read_bytes(), kMaxObjectBytes)));
  demand.bytes_owed += owed;
  demand.owed_to_latest += owed;
}

bool EgressTracker::SpareAck(double bytes, Time now) {
  const Time until = std::max(now, spared_until_) + kLinkPerSpared * FromSeconds(bytes * seconds_per_byte());
  if (until - now > kLinkPerSpared * kBrief || spared_in_a_row_ == kMaxSparedInARow) return false;
  spared_until_ = until;
  ++spared_in_a_row_;
  return true;
}

void EgressTracker::Learn(const Flow& flow, Duration held, Time now) {
  if (flow.bytes == 0) return;  // Such reads would bring the rate ever closer to nothing.
  // The reader's clock may have been set meanwhile, so it is believed only so far.
  const Duration whole = std::max<Duration>(now - flow.began, 1ns);
  const Duration on_link = std::max(whole - held, whole / 16);
  const double seconds = std::min((share_ - flow.share_at_start) * Seconds(on_link) / Seconds(whole),
                                  kMaxSlowdown * flow.bytes * seconds_per_byte() + Seconds(kBrief));
  recent_bytes_ = recent_bytes_ * kKeptPerTransfer + flow.bytes;
  recent_seconds_ = recent_seconds_ * kKeptPerTransfer + seconds;
  spared_in_a_row_ = 0;
}

// Looking at the link and admitting a read are one step, or several threads could admit a crowd together.
EgressTracker::Transfer::Transfer(EgressTracker& egress, const wire::Read& read, uint64_t bytes)
    : egress_(egress) {
  const std::lock_guard lock(egress_.mutex_);
  const Time now = egress_.Advance();
  const auto size = static_cast<double>(bytes);
  Demand& demand = egress_.DemandFor(wire::VersionOf(read.version()), now);
  const bool admitted = egress_.reads_.Contains(read.read_id());
  const Duration max_delay = wire::FromMicros(read.max_delay_us());
  if (!admitted && egress_.Crowded(read, demand)) {
    answer_ = wire::CROWDED;
  } else if (max_delay > 0s && egress_.DelayFor(size, now) > max_delay) {
    answer_ = wire::QUEUED;
  } else {
    if (!admitted) egress_.Admit(read, size, demand);
    hot_ = demand.reads > kMinHotReads &&
           demand.bytes * egress_.seconds_per_byte() >= kHotShareOfLink * Seconds(kHeatFadesOver);
    demand.bytes += size;
    wants_ack_ = bytes >= std::min(read.read_bytes(), kMinChunkToTime) && !egress_.SpareAck(size, now);
  }
  flow_ = egress_.flows_.emplace(egress_.flows_.end());
  flow_->bytes = size;
  flow_->share_at_start = egress_.share_;
  flow_->last_sent = flow_->began = now;
}

EgressTracker::Transfer::~Transfer() {
  const std::lock_guard lock(egress_.mutex_);
  const Time now = egress_.Advance();
  if (held_) egress_.Learn(*flow_, *held_, now);
  egress_.flows_.erase(flow_);
}

}  // namespace rangewell::node
