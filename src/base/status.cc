#include "rangewell/status.h"

#include "rangewell/keeping.h"

namespace rangewell {

std::string_view ToString(Code code) {
  switch (code) {
    case Code::kOk:
      return "ok";
    case Code::kMiss:
      return "miss";
    case Code::kBusy:
      return "busy";
    case Code::kTimeout:
      return "timeout";
    case Code::kUnavailable:
      return "unavailable";
    case Code::kCorrupt:
      return "corrupt";
    case Code::kDenied:
      return "denied";
    case Code::kInvalid:
      return "invalid";
  }
  return "unknown";
}

std::string_view ToString(MissReason reason) {
  switch (reason) {
    case MissReason::kUnknown:
      break;
    case MissReason::kEvicted:
      return "evicted";
    case MissReason::kExpired:
      return "expired";
    case MissReason::kRemoved:
      return "removed";
    case MissReason::kNodeLost:
      return "node_lost";
  }
  return "unknown";
}

std::string_view ToString(Tier tier) {
  return tier == Tier::kMemory ? "memory" : tier == Tier::kDisk ? "disk" : "unknown";
}

std::string Status::ToString() const {
  std::string text(rangewell::ToString(code_));
  return message_.empty() ? text : text + ": " + message_;
}

}  // namespace rangewell
