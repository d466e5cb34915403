// The kinds of value that options take. Each has its parser rewrite the text in a plain form, or refuse it.
// Give one to CLI::Option::transform.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/pool_address.h"
#include "base/text.h"
#include "base/values.h"
#include "cli/settings/settings.h"
#include "cli/settings/units.h"

namespace rangewell::cli {

inline std::string PlainForm(const HostAndPort& address) { return address.ToString(); }
inline std::string PlainForm(const PoolAddress& address) { return address.ToString(); }
inline std::string PlainForm(const std::vector<std::string>& list) {
  return fmt::format("{}", fmt::join(list, ","));
}
std::string PlainForm(const auto& value) { return fmt::to_string(value); }

template <typename T>
CLI::Validator Kind(Result<T> (*parse)(std::string_view)) {
  const auto rewrite = [parse](std::string& text) {
    const Result<T> value = parse(text);
    if (value.ok()) text = PlainForm(*value);
    return value.status().message();
  };
  return {rewrite, ""};
}

template <typename T>
CLI::Validator Kind(Result<T> (*parse)(std::string_view), std::type_identity_t<T> least,
                    std::type_identity_t<T> most) {
  const auto rewrite = [=](std::string& text) {
    const Result<T> value = parse(text);
    if (value.ok() && *value < least) return fmt::format("{} is too small: the least is {}", *value, least);
    if (value.ok() && *value > most) return fmt::format("{} is too large: the most is {}", *value, most);
    return Kind(parse)(text);
  };
  return {rewrite, ""};
}

// For an option that is off while it is empty.
inline CLI::Validator OrEmpty(const CLI::Validator& kind) {
  return {[kind](std::string& text) { return (text = Unwrapped(text)).empty() ? "" : kind(text); }, ""};
}

inline const CLI::Validator kText =
    Kind<std::string>([](std::string_view text) { return Result(Unwrapped(text)); });
inline const CLI::Validator kList(
    [](const std::string& text) -> std::string { return MembersOf(text).empty() ? "the list is empty" : ""; },
    "");
inline const CLI::Validator kPoolId(
    [](const std::string& text) { return ParsePoolId(text).status().message(); }, "");
inline const CLI::Validator kSwitch = Kind(ParseSwitch);
inline const CLI::Validator kCount = Kind(ParseCount, 1, 1 << 16);
inline const CLI::Validator kSeconds = Kind(ParseSeconds, 0.001, 86400);
inline const CLI::Validator kSize = Kind(ParseSize, 4096, UINT64_MAX);

}  // namespace rangewell::cli
