#include "access/grant.h"

#include <algorithm>
#include <array>

#include "base/ids.h"

namespace rangewell::access {
namespace {

constexpr std::array<std::string_view, 6> kRightNames = {"none", "watch", "read", "write", "admin", "server"};

}  // namespace

std::string_view ToString(Right right) { return kRightNames[static_cast<size_t>(right)]; }

std::optional<Right> ParseRight(std::string_view text) {
  const auto found = std::ranges::find(kRightNames, text);
  if (found == kRightNames.end()) return std::nullopt;
  return static_cast<Right>(found - kRightNames.begin());
}

Grant::Grant(Right right, const std::vector<std::string>& name_spaces) : right_(right) {
  for (const std::string& name : name_spaces) {
    if (name == kEveryNamespace) {
      every_namespace_ = true;
    } else {
      name_spaces_.push_back({name, MarkOfNamespace(name)});
    }
  }
}

const Grant::Namespace* Grant::Find(std::string_view qualified_key) const {
  const auto found = std::ranges::find(name_spaces_, NamespaceOf(qualified_key), &Namespace::name);
  return found != name_spaces_.end() ? &*found : nullptr;
}

bool Grant::Allows(Right right, std::string_view qualified_key) const {
  return Allows(right) && (every_namespace_ || Find(qualified_key) != nullptr);
}

bool Grant::AllowsReadingIn(std::string_view name_space) const {
  return Allows(Right::kRead) &&
         (every_namespace_ || std::ranges::count(name_spaces_, name_space, &Namespace::name) > 0);
}

bool Grant::AllowsReading(const Version& version) const {
  return Allows(Right::kRead) &&
         (every_namespace_ || std::ranges::count(name_spaces_, MarkOf(version), &Namespace::mark) > 0);
}

bool Grant::AllowsCreating(std::string_view qualified_key, const Version& version) const {
  if (!Allows(Right::kWrite, qualified_key)) return false;
  return every_namespace_ || Find(qualified_key)->mark == MarkOf(version);
}

}  // namespace rangewell::access
