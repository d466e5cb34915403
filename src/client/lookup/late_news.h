// A reader may find a node gone before the meta servers know of that, and so before they can say whether it
// is only restarting.
#pragma once

#include "base/limits.h"
#include "base/time.h"

namespace rangewell::client {

// Whether a reader that found so at `since` still waits for their word. It leaves time to say why it fails.
inline bool AwaitsLateNews(Time since, Time now, Time deadline) {
  constexpr Duration kLastTry = 400ms;
  return now < since + kSilenceLimit && now + kLastTry < deadline;
}

}  // namespace rangewell::client
