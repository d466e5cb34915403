// Settings as they are typed, or saved from an editor. What a parser gives must parse to the same again.
#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "base/values.h"
#include "fuzzing.h"
#include "wire/figures.h"

namespace rangewell::fuzz {

void Fuzz(Input input) {
  const std::string text(input.Rest());
  RW_CHECK(Trimmed(Trimmed(text)) == Trimmed(text));
  for (const std::string& line : LinesOf(text)) RW_CHECK(line.find_first_of("\r\n") == std::string::npos);
  RW_CHECK(std::ranges::none_of(wire::PrintableName(text), [](unsigned char c) { return c < ' '; }));
  if (CheckNamespace(text).ok()) RW_CHECK(text.find('/') == std::string::npos);
  if (ParseSwitch(text).ok()) RW_CHECK(!Trimmed(text).empty());
  if (const auto seconds = ParseSeconds(text); seconds.ok()) RW_CHECK(std::isfinite(*seconds));
  if (const auto count = ParseCount(text); count.ok())
    RW_CHECK(*ParseCount(std::to_string(*count)) == *count);
  if (const auto domain = ParseDomain(text); domain.ok()) RW_CHECK(*ParseDomain(*domain) == *domain);
  if (const auto address = ParseListeningAddress(text); address.ok()) {
    const auto again = ParseListeningAddress(address->ToString());
    RW_CHECK(again.ok() && again->ToString() == address->ToString());
  }
  if (const auto addresses = ParseAddresses(text); addresses.ok()) {
    const auto again = ParseAddresses(absl::StrJoin(*addresses, ","));
    RW_CHECK(again.ok() && *again == *addresses);
  }
}

}  // namespace rangewell::fuzz
