// Counts the messages of all the programs together.
#pragma once

#include "wire/message_counts.h"

namespace rangewell::sim {

inline wire::MessageCount CountOf(std::string_view kind, wire::Direction direction = wire::Direction::kSent) {
  for (const wire::MessageCount& count : wire::MessageCounts()) {
    if (count.kind == kind && count.direction == direction) return count;
  }
  return {};
}

inline uint64_t Messages(std::string_view kind, wire::Direction direction = wire::Direction::kSent) {
  return CountOf(kind, direction).messages;
}

}  // namespace rangewell::sim
