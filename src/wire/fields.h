// Between the fields of messages and the types used everywhere else.
#pragma once

#include <algorithm>
#include <string>

#include "base/limits.h"
#include "rangewell/types.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

inline Version VersionOf(const VersionId& id) { return {id.high(), id.low()}; }

inline void SetVersion(VersionId* id, const Version& version) {
  id->set_high(version.high);
  id->set_low(version.low);
}

inline uint64_t ToMicros(Duration duration) { return std::max<int64_t>(duration / 1us, 0); }

inline Duration FromMicros(uint64_t micros) {
  return std::chrono::microseconds(std::min(micros, ToMicros(kMaxCallTime)));
}

inline Message VerdictMessage(Answer answer, std::string reason = {}) {
  Message message;
  message.mutable_verdict()->set_answer(answer);
  message.mutable_verdict()->set_reason(std::move(reason));
  return message;
}

inline Message ReceiptMessage(uint64_t bytes, Duration held) {
  Message message;
  message.mutable_receipt()->set_bytes(bytes);
  message.mutable_receipt()->set_held_us(ToMicros(held));
  return message;
}

inline Message RecheckMessage(const Version& version, size_t part) {
  Message message;
  SetVersion(message.mutable_recheck()->mutable_version(), version);
  message.mutable_recheck()->set_part(part);
  return message;
}

}  // namespace rangewell::wire
