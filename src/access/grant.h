// What the holder of a token may do.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rangewell/types.h"

namespace rangewell::access {

// Each includes those before it. kWatch sees figures and no object, kAdmin may drain nodes and set quotas,
// and kServer is what nodes and meta servers have.
enum class Right { kNone, kWatch, kRead, kWrite, kAdmin, kServer };

std::string_view ToString(Right right);
std::optional<Right> ParseRight(std::string_view text);

inline constexpr std::string_view kEveryNamespace = "*";

class Grant {
 public:
  Grant() = default;  // Allows nothing.
  Grant(Right right, const std::vector<std::string>& name_spaces);
  static Grant Everything() { return {Right::kServer, {std::string(kEveryNamespace)}}; }

  bool Allows(Right right) const { return right_ >= right; }
  bool Allows(Right right, std::string_view qualified_key) const;  // Or a namespace alone.
  bool AllowsReadingIn(std::string_view name_space) const;
  // Only a first check, since two names can be made to have one mark. Whoever finds the object checks its
  // name.
  bool AllowsReading(const Version& version) const;
  // The version must be of the key's namespace too, or it could be made to stand for another's object.
  bool AllowsCreating(std::string_view qualified_key, const Version& version) const;

 private:
  struct Namespace {
    std::string name;
    uint64_t mark;
  };

  const Namespace* Find(std::string_view qualified_key) const;

  Right right_ = Right::kNone;
  bool every_namespace_ = false;
  std::vector<Namespace> name_spaces_;
};

}  // namespace rangewell::access
