#include "client/source_picker.h"

#include <tuple>
#include <utility>

namespace rangewell::client {
namespace {

constexpr Duration kLeastPatience = 30ms;
constexpr Duration kMostPatience = 500ms;
constexpr Duration kAvoidFirstFor = 250ms;
constexpr Duration kOverloadedFor = 500ms;
constexpr int kMostDoublings = 5;
constexpr int kFailuresOfTheDead = 8;  // In a row.
// Each has a connection, and closing thousands as their deadlines come would make the rest late.
constexpr int kMostRequestsToSilentNode = 256;
constexpr Duration kStuckAfter = 100ms;
constexpr Duration kProbeInterval = 100ms;
constexpr uint64_t kDraws = 1 << 24;

Duration PatienceAfter(Duration usual_silence) {
  return std::clamp(4 * usual_silence, kLeastPatience, kMostPatience);
}

}  // namespace

const Source& SourcePicker::Pick(io::Loop& loop, std::span<const Source* const> sources, uint64_t bytes) {
  Time now = loop.Now();
  std::lock_guard lock(mutex_);
  const Source* best = nullptr;
  std::tuple<bool, bool, bool, bool, uint64_t> least;
  double weight_of_equals = 0;
  for (const Source* source : sources) {
    const Node& node = nodes_[source->address];
    const bool avoided = now < node.avoid_until;
    const std::tuple cost(avoided, avoided && node.mute, !source->nearby, !source->assigned,
                          node.bytes_in_flight);
    if (best == nullptr || cost < least) {
      std::tie(best, least, weight_of_equals) = std::tuple(source, cost, source->weight);
    } else if (cost == least) {
      // Each of the equals ends up chosen in proportion to its weight.
      weight_of_equals += source->weight;
      if (static_cast<double>(loop.Random() % kDraws) * weight_of_equals < source->weight * kDraws)
        best = source;
    }
  }
  ++requests_;
  Node& chosen = nodes_[best->address];
  chosen.bytes_in_flight += bytes;
  if (chosen.requests++ == 0) chosen.silent_since = now;
  chosen.last_asked = now;
  return *best;
}

bool SourcePicker::Jammed(const std::string& address, Time now) {
  if (requests_.load(std::memory_order_relaxed) < kMostRequestsToSilentNode && jammed_nodes_ == 0)
    return false;
  std::lock_guard lock(mutex_);
  Node& node = nodes_[address];
  if (!node.jammed && node.requests >= kMostRequestsToSilentNode &&
      (node.failures > 0 || now - node.silent_since > kStuckAfter)) {
    node.jammed = true;
    ++jammed_nodes_;
  }
  return node.jammed && now - node.last_asked < kProbeInterval;
}

bool SourcePicker::Mute(const std::string& address) {
  std::lock_guard lock(mutex_);
  return nodes_[address].mute;
}

bool SourcePicker::Avoided(const std::string& address, Time now) {
  std::lock_guard lock(mutex_);
  return now < nodes_[address].avoid_until;
}

uint64_t SourcePicker::CountStuck(Time now) {
  std::lock_guard lock(mutex_);
  uint64_t stuck = 0;
  for (const auto& [address, node] : nodes_)
    stuck += now - node.silent_since > kStuckAfter ? node.requests : 0;
  return stuck;
}

void SourcePicker::Finished(const std::string& address, uint64_t bytes, const transfer::FetchResult& result,
                            Time now) {
  using Outcome = transfer::FetchResult;
  std::lock_guard lock(mutex_);
  Node& node = nodes_[address];
  node.bytes_in_flight -= bytes;
  --node.requests;
  --requests_;
  // A request that only timed out does not end a jam, or each would be replaced by another as hopeless.
  if ((result.header || node.requests == 0) && std::exchange(node.jammed, false)) --jammed_nodes_;
  if (result.header) {
    node.silent_since = node.last_answered = now;
    node.mute = false;
  } else if (result.shook_hands) {
    node.mute = false;
  } else if (result.outcome != Outcome::kCancelled && node.last_answered <= now - result.longest_silence) {
    node.mute = true;
  }
  if (result.outcome == Outcome::kBusy) overloaded_until_ = now + kOverloadedFor;
  if (result.outcome == Outcome::kSilent && !result.waited_on_relay()) retries_.Spend();
  if (result.outcome == Outcome::kDone) {
    node.failures = 0;
    retries_.Earn();
    if (result.header->crosses_link()) inbound_.Saw(result.bytes_received, result.took);
    // A read that sat out a cut says nothing about what is usual.
    const Duration silence = std::min(result.longest_silence, PatienceAfter(usual_silence_));
    if (!result.header->filling() && !result.header->windowed())
      usual_silence_ += (silence - usual_silence_) / 8;
  } else if ((result.outcome == Outcome::kSilent && !result.waited_on_relay()) ||
             result.outcome == Outcome::kBroken) {
    node.avoid_until = now + kAvoidFirstFor * (1 << std::min(node.failures++, kMostDoublings));
  }
}

Duration SourcePicker::Patience(const std::string& address, std::span<const Source> sources, Time now) {
  std::lock_guard lock(mutex_);
  auto dead = [&](const std::string& which) {
    const Node& node = nodes_[which];
    return node.mute && node.failures >= kFailuresOfTheDead;
  };
  if (!retries_.Allows(now) && (!dead(address) || std::ranges::all_of(sources, dead, &Source::address)))
    return kMostPatience;
  return PatienceAfter(usual_silence_);
}

}  // namespace rangewell::client
