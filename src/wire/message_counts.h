// What this process's channels have carried, by kind of message. Any thread may count, and any may look.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "wire/messages.pb.h"

namespace rangewell::wire {

enum class Direction : uint8_t { kSent, kReceived };

struct MessageCount {
  std::string_view kind;  // The name of the message's body.
  Direction direction = Direction::kSent;
  uint64_t messages = 0;
  uint64_t bytes = 0;
};

void CountMessage(Direction direction, Message::BodyCase kind, size_t frame_bytes);

// Leaves out the kinds of which there were none.
std::vector<MessageCount> MessageCounts();

}  // namespace rangewell::wire
