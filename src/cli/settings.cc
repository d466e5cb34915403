#include "cli/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace rangewell::cli {
namespace {

using Settings = std::map<std::string, Setting>;

constexpr std::string_view kPrefix = "RANGEWELL_";

std::string VariableFor(const std::string& name) {
  return std::string(kPrefix) + absl::AsciiStrToUpper(absl::StrReplaceAll(name, {{"-", "_"}}));
}

std::string Stripped(const std::string& text) { return std::string(absl::StripAsciiWhitespace(text)); }

// Values are never quoted back, since somebody may have put a secret here.
Result<Settings> ReadSettings(const std::vector<std::string>& names, const std::string& path) {
  std::ifstream file(path);
  Settings settings;
  std::string line;
  for (int number = 1; std::getline(file, line); ++number) {
    line = Stripped(line.substr(0, std::min(line.find(" #"), line.find("\t#"))));
    if (line.empty() || line.starts_with('#')) continue;
    const std::string origin = fmt::format("{}, line {}", path, number);
    const size_t equals = line.find('=');
    if (equals == std::string::npos) return Status(Code::kInvalid, origin + ": write NAME = VALUE");
    const std::string name = Stripped(line.substr(0, equals));
    if (std::ranges::count(names, name) == 0) {
      return Status(Code::kInvalid, fmt::format("{}: there is no setting '{}'; this command has {}", origin,
                                                name, fmt::join(names, ", ")));
    }
    if (!settings.emplace(name, Setting{Stripped(line.substr(equals + 1)), origin}).second) {
      return Status(Code::kInvalid, fmt::format("{}: '{}' is set twice", origin, name));
    }
  }
  if (file.eof()) return settings;
  return Status(Code::kInvalid,
                fmt::format("cannot read {}: {}", path, std::generic_category().message(errno)));
}

}  // namespace

Result<Settings> GatherSettings(const std::vector<std::string>& names, const std::string& file) {
  Result<Settings> settings = file.empty() ? Settings() : ReadSettings(names, file);
  if (!settings.ok()) return settings;
  for (const std::string& name : names) {
    const std::string variable = VariableFor(name);
    const char* value = std::getenv(variable.c_str());
    if (value != nullptr && *value != '\0') (*settings)[name] = {value, variable};
  }
  return settings;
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
