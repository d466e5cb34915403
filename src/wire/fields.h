// Between the fields of messages and the types used everywhere else.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/limits.h"
#include "base/stamp.h"
#include "rangewell/status.h"
#include "rangewell/types.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

inline Version VersionOf(const VersionId& id) { return {id.high(), id.low()}; }

inline void SetVersion(VersionId* id, const Version& version) {
  id->set_high(version.high);
  id->set_low(version.low);
}

inline Stamp StampOf(const StampId& id) { return {id.epoch(), id.time()}; }

inline void SetStamp(StampId* id, const Stamp& stamp) {
  id->set_epoch(stamp.epoch);
  id->set_time(stamp.time);
}

inline Origin OriginOf(const PutOrigin& origin) {
  return {StampOf(origin.stamp()), static_cast<uint8_t>(origin.replicas()), origin.may_shed(),
          origin.expires_ms()};
}

inline void SetOrigin(PutOrigin* message, const Origin& origin) {
  SetStamp(message->mutable_stamp(), origin.stamp);
  message->set_replicas(origin.replicas);
  message->set_may_shed(origin.may_shed);
  message->set_expires_ms(origin.expires_ms);
}

inline std::string AdviceToForget(const std::vector<std::string>& servers) {
  std::string advice =
      "most of the nodes have fallen silent together with a meta server, and may still be serving reads. If "
      "that server is dead, start it again at its address, or run `rangewell forget";
  for (const std::string& server : servers) advice += " " + server;
  return advice + "`";
}

inline uint64_t ToMicros(Duration duration) { return std::max<int64_t>(duration / 1us, 0); }

inline Duration FromMicros(uint64_t micros) {
  return std::chrono::microseconds(std::min(micros, ToMicros(kMaxCallTime)));
}

// Rounded up, so that a pin neither shortens nor ends on its way.
inline uint64_t ToPinMillis(Duration span) {
  return std::chrono::ceil<std::chrono::milliseconds>(span).count();
}

inline Duration FromPinMillis(uint64_t millis) {
  return std::chrono::milliseconds(std::min(millis, ToPinMillis(2 * kMaxPin)));
}

inline MissReason ReasonOf(Fate fate) {
  return static_cast<MissReason>(Fate_IsValid(fate) ? fate : FATE_UNKNOWN);
}

inline Message ResponseMessage(Answer answer, std::string reason = {}) {
  Message message;
  message.mutable_response()->set_answer(answer);
  if (!reason.empty()) message.mutable_response()->set_reason(std::move(reason));
  return message;
}

inline Message AckMessage(uint64_t bytes, Duration held) {
  Message message;
  message.mutable_ack()->set_bytes(bytes);
  message.mutable_ack()->set_held_us(ToMicros(held));
  return message;
}

inline Message RecheckMessage(const Version& version, size_t part) {
  Message message;
  SetVersion(message.mutable_recheck()->mutable_version(), version);
  message.mutable_recheck()->set_part(part);
  return message;
}

}  // namespace rangewell::wire
