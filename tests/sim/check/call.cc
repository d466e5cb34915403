#include "check/call.h"

#include <spdlog/fmt/fmt.h>

#include <algorithm>
#include <array>

namespace rangewell::sim {

bool Call::refused() const {
  constexpr std::array kRefusals = {Code::kBusy, Code::kInvalid, Code::kCorrupt, Code::kDenied};
  return ok() ? !yes : std::ranges::count(kRefusals, status.code()) > 0;
}

const char* Call::verb() const {
  constexpr const char* kVerbs[] = {"put",     "read", "stat",     "remove",     "clear",
                                    "listing", "pin",  "prefetch", "explanation"};
  return kVerbs[static_cast<int>(kind)];
}

std::string Call::ToString() const {
  std::string text = fmt::format("client {}'s {} of {}", client, verb(), key.empty() ? "all keys" : key);
  if (ttl) text += " for " + sim::ToString(*ttl);
  if (kind == Kind::kPin) text += " for " + sim::ToString(pin_for);
  if (!prefix.empty()) text += " that begin with " + prefix;
  for (size_t i = 1; i < pieces.size(); ++i) text += "+" + pieces[i].key;
  text += fmt::format(" (from {}, timeout {})", sim::ToString(start), sim::ToString(timeout));
  if (!ended()) return text;
  if (!status.ok()) return text + " = " + status.ToString();
  return text + (kind != Kind::kPut && kind != Kind::kRemove ? " = ok" : yes ? " = true" : " = false");
}

}  // namespace rangewell::sim
