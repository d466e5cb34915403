#include "transfer/peer_table.h"

#include <cmath>

#include "base/limits.h"

namespace rangewell::transfer {
namespace {

constexpr size_t kMaxPeers = 16384;
constexpr int kMostChunksOnProbation = 32;
constexpr int kMeetingsToTrust = 3;
constexpr int kDriftOverSamples = 256;
constexpr Duration kBacklogFadesOver = 5ms;

constexpr Duration kBulkTarget = 400us;
constexpr Duration kLowestTarget = 250us;
// A few packets. On a crowded link, where all windows are at their least, these decide the shares.
constexpr uint64_t kLeastLowestWindow = 2 * kKiB;
constexpr uint64_t kLeastBulkWindow = 8 * kKiB;

}  // namespace

Peer::Peer(std::string_view address)
    : address(address),
      probation{.most_chunks = kMostChunksOnProbation},
      bulk_in{DelayWindow(kBulkTarget, kLeastBulkWindow)},
      lowest_in{DelayWindow(kLowestTarget, kLeastLowestWindow)},
      out{DelayWindow(kLowestTarget, kLeastLowestWindow)} {}

// A long delay is remembered for longer, since the queue behind it takes longer to drain.
Duration Peer::Backlog(Time now) const {
  const Duration lasts = kBacklogFadesOver + 2 * backlog_;
  const Duration age = now - backlog_seen_;
  return age >= lasts ? 0s : FromSeconds(Seconds(backlog_) * Seconds(lasts - age) / Seconds(lasts));
}

void Peer::NoteBacklog(Duration delay, Time now) {
  backlog_ = std::max<Duration>(delay, 0s);
  backlog_seen_ = now;
}

std::shared_ptr<Peer> PeerTable::Find(std::string_view address) {
  if (const auto found = peers_.find(address); found != peers_.end()) return found->second;
  if (peers_.size() >= kMaxPeers)
    std::erase_if(peers_, [](const auto& entry) { return entry.second.use_count() == 1; });
  auto peer = std::make_shared<Peer>(address);
  peers_.emplace(peer->address, peer);
  return peer;
}

void PeerTable::AddRoundTrip(Peer& peer, Duration sample, bool behind_own_bytes, Time now) {
  peer.round_trip.Add(sample, behind_own_bytes, now);
  latest_ = peer.round_trip.least();
  nearest_ = latest_ < nearest_ ? latest_ : nearest_ + (latest_ - nearest_) / kDriftOverSamples;
  if (peer.round_trip.meetings() < kMeetingsToTrust || behind_own_bytes) return;
  furthest_ = std::max(latest_, furthest_ + (latest_ - furthest_) / kDriftOverSamples);
}

Duration PeerTable::Distance(const Peer& peer) const {
  return peer.round_trip.meetings() > 0 ? peer.round_trip.least() : std::max(latest_, furthest_);
}

Duration PeerTable::HopedDistance(const Peer& peer) const {
  if (nearest_ == Duration::max()) return 0s;
  const int doubted = std::clamp(kMeetingsToTrust - peer.round_trip.meetings(), 0, kMeetingsToTrust);
  return Distance(peer) - (Distance(peer) - nearest_) * doubted / kMeetingsToTrust;
}

Duration PeerTable::ProvenDistance(const Peer& peer) const {
  const bool believed = peer.round_trip.meetings() >= kMeetingsToTrust || furthest_ == 0s;
  return believed ? Distance(peer) : std::min(Distance(peer), furthest_);
}

std::vector<std::string> PeerTable::Distrusted(size_t most, Time now) const {
  std::vector<std::string> addresses;
  for (const auto& [address, peer] : peers_) {
    if (addresses.size() < most && peer->breaker.Distrusted(now)) addresses.push_back(peer->address);
  }
  return addresses;
}

}  // namespace rangewell::transfer
