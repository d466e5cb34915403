#include "cli/settings/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/text.h"

namespace rangewell::cli {
namespace {

using Settings = std::map<std::string, Setting>;

constexpr std::string_view kPrefix = "RANGEWELL_";

std::string VariableFor(const std::string& name) {
  return std::string(kPrefix) + absl::AsciiStrToUpper(absl::StrReplaceAll(name, {{"-", "_"}}));
}

// A comment begins with a # that follows a blank, and is not within quotes around the value.
std::string WithoutComment(const std::string& line) {
  size_t from = 0;
  if (const size_t value = line.find_first_not_of(" \t", line.find('=') + 1); value != std::string::npos) {
    if (line[value] == '"' || line[value] == '\'') from = line.find(line[value], value + 1);
  }
  return std::string(Trimmed(line.substr(0, std::min(line.find(" #", from), line.find("\t#", from)))));
}

// Values are never quoted back, since somebody may have put a secret here.
Result<Settings> ReadSettings(const std::vector<std::string>& names, const std::string& path) {
  const Result<std::string> text = ReadTextFile(path);
  if (!text.ok())
    return Status(Code::kInvalid, fmt::format("cannot read {}: {}", path, text.status().message()));
  Settings settings;
  int number = 0;
  for (const std::string& whole_line : LinesOf(*text)) {
    ++number;
    const std::string line = WithoutComment(whole_line);
    if (line.empty() || line.starts_with('#')) continue;
    const std::string origin = fmt::format("{}, line {}", path, number);
    const size_t equals = line.find('=');
    if (equals == std::string::npos) return Status(Code::kInvalid, origin + ": write NAME = VALUE");
    const std::string name = Unwrapped(line.substr(0, equals));
    if (std::ranges::count(names, name) == 0) {
      return Status(Code::kInvalid, fmt::format("{}: there is no setting '{}'; this command has {}", origin,
                                                name, fmt::join(names, ", ")));
    }
    if (!settings.emplace(name, Setting{std::string(Trimmed(line.substr(equals + 1))), origin}).second) {
      return Status(Code::kInvalid, fmt::format("{}: '{}' is set twice", origin, name));
    }
  }
  return settings;
}

}  // namespace

Result<Settings> GatherSettings(const std::vector<std::string>& names, const std::string& file) {
  Result<Settings> settings = file.empty() ? Settings() : ReadSettings(names, file);
  if (!settings.ok()) return settings;
  for (const std::string& name : names) {
    const std::string variable = VariableFor(name);
    if (const char* value = std::getenv(variable.c_str()); value != nullptr && !Unwrapped(value).empty())
      (*settings)[name] = {value, variable};
  }
  return settings;
}

std::vector<std::string> MembersOf(std::string_view list) {
  const std::string_view first = list.substr(0, list.find(','));
  const std::string bare = Unwrapped(first) == Trimmed(first) ? Unwrapped(list) : std::string(list);
  std::vector<std::string> members = absl::StrSplit(bare, ',');
  std::ranges::transform(members, members.begin(), Unwrapped);
  std::erase(members, "");
  return members;
}

std::vector<std::string> VariablesOtherThan(const std::vector<std::string>& names) {
  std::vector<std::string> others;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string variable(text.substr(0, text.find('=')));
    if (variable.starts_with(kPrefix) && std::ranges::count(names, variable, VariableFor) == 0) {
      others.push_back(variable);
    }
  }
  return others;
}

}  // namespace rangewell::cli
