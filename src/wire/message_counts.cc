#include "wire/message_counts.h"

#include <algorithm>
#include <array>
#include <atomic>

namespace rangewell::wire {
namespace {

struct Kind {
  std::string_view name;
  size_t number;
};

constexpr std::array kKinds = {
    Kind{"none", Message::BODY_NOT_SET},
#include "wire/message_kinds.inc"
};

struct Tally {
  std::atomic<uint64_t> messages = 0;
  std::atomic<uint64_t> bytes = 0;
};

// By number, and then by direction.
std::array<std::array<Tally, 2>, std::ranges::max(kKinds, {}, &Kind::number).number + 1> tallies;

}  // namespace

void CountMessage(Direction direction, Message::BodyCase kind, size_t frame_bytes) {
  Tally& tally = tallies.at(kind)[static_cast<size_t>(direction)];
  tally.messages.fetch_add(1, std::memory_order_relaxed);
  tally.bytes.fetch_add(frame_bytes, std::memory_order_relaxed);
}

std::vector<MessageCount> MessageCounts() {
  std::vector<MessageCount> counts;
  for (const Kind& kind : kKinds) {
    for (const Direction direction : {Direction::kSent, Direction::kReceived}) {
      const Tally& tally = tallies[kind.number][static_cast<size_t>(direction)];
      if (tally.messages > 0) counts.push_back({kind.name, direction, tally.messages, tally.bytes});
    }
  }
  return counts;
}

}  // namespace rangewell::wire
