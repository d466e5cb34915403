// A token is its claims, which are public, and a key, which a secret of the pool makes from them:
//
//   rw1/SECRET_ID[.POOL_ID]/NAME/RIGHT/NAMESPACE/.../KEY
//
// So a server that has the secret can check any token without having been told of it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "access/grant.h"
#include "rangewell/status.h"

namespace rangewell::access {

inline constexpr size_t kMaxClaimsBytes = 3072;
inline constexpr size_t kMacBytes = 32;

// Whether a token may be called that.
bool IsName(std::string_view name);

// HMAC-SHA256, and a comparison whose time does not depend on where the bytes differ.
std::string Mac(std::string_view key, std::string_view text);
bool SameMac(std::string_view a, std::string_view b);

// Hexadecimal digits for so many bytes from the system's random source.
std::string RandomHex(size_t bytes);

struct Claims {
  std::string secret_id;
  std::string name;  // By which it is revoked.
  Right right = Right::kNone;
  std::vector<std::string> name_spaces;
  uint64_t pool_id = 0;  // If the secret names its pool. A client then uses no other.

  static Result<Claims> Parse(std::string_view text);
  std::string ToString() const;
  Status Check() const;  // Whether ToString would parse back to the same.
};

struct Token {
  std::string claims;
  std::string key;

  // An error never quotes `text`.
  static Result<Token> Parse(std::string_view text);
  std::string Reveal() const;
};

}  // namespace rangewell::access
