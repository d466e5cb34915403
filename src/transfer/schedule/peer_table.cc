#include "transfer/schedule/peer_table.h"

namespace rangewell::transfer {
namespace {

constexpr size_t kMaxPeers = 16384;
constexpr int kMaxChunksOnProbation = 24;
constexpr int kMeetingsToTrust = 3;
constexpr int kAverageOverSamples = 64;

}  // namespace

Peer::Peer(std::string_view address) : address(address), probation{.max_chunks = kMaxChunksOnProbation} {}

std::shared_ptr<Peer> PeerTable::Find(std::string_view address) {
  if (const auto found = peers_.find(address); found != peers_.end()) return found->second;
  if (peers_.size() >= kMaxPeers)
    erase_if(peers_, [](const auto& entry) { return entry.second.use_count() == 1; });
  auto peer = std::make_shared<Peer>(address);
  peers_.emplace(peer->address, peer);
  return peer;
}

void PeerTable::AddRoundTrip(Peer& peer, Duration sample, bool behind_own_bytes, Time now) {
  peer.round_trip.Add(sample, behind_own_bytes, now);
  if (peer.round_trip.meetings() < kMeetingsToTrust) return;
  const Duration usual = usual_distance_.value_or(peer.round_trip.least());
  usual_distance_ = usual + (peer.round_trip.least() - usual) / kAverageOverSamples;
}

Duration PeerTable::Distance(const Peer& peer) const {
  const RoundTrip& measured = peer.round_trip;
  if (measured.meetings() == 0) return usual_distance_.value_or(0s);
  if (measured.meetings() >= kMeetingsToTrust) return measured.least();
  return std::min(measured.least(), usual_distance_.value_or(Duration::max()));
}

const CircuitBreaker* PeerTable::SuspectAt(std::string_view address) const {
  const auto found = peers_.find(address);
  return found != peers_.end() && found->second->breaker.suspect() ? &found->second->breaker : nullptr;
}

void PeerTable::NoteLate(Peer& peer, Time sent, Time now) {
  if (!peer.breaker.suspect()) {
    std::erase_if(suspects_, [&](const std::string& address) { return SuspectAt(address) == nullptr; });
    suspects_.insert(peer.address);
  }
  peer.breaker.OnLate(sent, now);
}

Duration PeerTable::Silence(std::string_view address, Time now) const {
  const CircuitBreaker* suspect = SuspectAt(address);
  return suspect == nullptr ? 0s : suspect->Silence(now);
}

std::vector<std::string> PeerTable::Distrusted(size_t most, Time now) const {
  std::vector<std::string> addresses;
  for (const std::string& address : suspects_) {
    const CircuitBreaker* suspect = SuspectAt(address);
    if (addresses.size() < most && suspect != nullptr && suspect->Distrusted(now))
      addresses.push_back(address);
  }
  return addresses;
}

}  // namespace rangewell::transfer
