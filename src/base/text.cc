#include "base/text.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <fstream>
#include <system_error>

#include "base/limits.h"

namespace rangewell {
namespace {

constexpr size_t kMaxFileBytes = 1 * kMiB;

constexpr std::string_view kBlanks[] = {" ", "\t", "\r", "\n", "\u00a0", "\u200b", "\ufeff"};
constexpr std::pair<std::string_view, std::string_view> kQuotes[] = {
    {"\"", "\""}, {"'", "'"}, {"\u201c", "\u201d"}, {"\u2018", "\u2019"}};

}  // namespace

std::string_view Trimmed(std::string_view text) {
  for (size_t before = 0; before != text.size();) {
    before = text.size();
    for (const std::string_view blank : kBlanks) {
      if (text.starts_with(blank)) text.remove_prefix(blank.size());
      if (text.ends_with(blank)) text.remove_suffix(blank.size());
    }
  }
  return text;
}

std::string Unwrapped(std::string_view text) {
  text = Trimmed(text);
  for (const auto& [open, close] : kQuotes) {
    if (text.starts_with(open) && text.substr(open.size()).ends_with(close))
      return std::string(Trimmed(text.substr(open.size(), text.size() - open.size() - close.size())));
  }
  return std::string(text);
}

std::vector<std::string> LinesOf(const std::string& text) {
  return absl::StrSplit(absl::StrReplaceAll(text, {{"\r\n", "\n"}}), absl::ByAnyChar("\r\n"));
}

std::string FromEnvironment(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? Unwrapped(value) : "";
}

Result<std::string> ReadTextFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (char c; text.size() < kMaxFileBytes && file.get(c);) text += c;
  if (!file.eof())
    return Status(Code::kInvalid, file ? "it is far too long" : std::generic_category().message(errno));
  if (text.find('\0') != std::string::npos)
    return Status(Code::kInvalid, "it has zero bytes, as UTF-16 does; save it as UTF-8");
  return text;
}

}  // namespace rangewell
