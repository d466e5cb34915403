// How every connection opens. Each side's first bytes name the protocol and its version, so that a stranger
// or an incompatible peer is turned away with a reason. They travel with the first message.
#pragma once

#include <memory>
#include <string>

#include "io/loop.h"

namespace rangewell::wire {

inline constexpr uint32_t kProtocolVersion = 1;

// A stream that sends and checks greetings, and otherwise is `stream`.
std::unique_ptr<io::Stream> Greet(std::unique_ptr<io::Stream> stream);

inline std::unique_ptr<io::Stream> Dial(io::Loop& loop, const std::string& address) {
  return Greet(loop.Connect(address));
}

}  // namespace rangewell::wire
