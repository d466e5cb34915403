#include "access/token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/check.h"
#include "base/pool_address.h"
#include "base/text.h"
#include "base/values.h"

namespace rangewell::access {
namespace {

constexpr std::string_view kFormat = "rw1";
constexpr size_t kMaxNameBytes = 64;

Status NotAToken() { return {Code::kInvalid, "that is not a token; `rangewell token` makes one"}; }

const unsigned char* BytesOf(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// Fetched once, since the process may change OpenSSL's settings later. It can be copied only once it has a
// key.
const EVP_MAC_CTX* HmacSha256() {
  static const EVP_MAC_CTX* const pattern = [] {
    EVP_MAC* const hmac = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
    EVP_MAC_CTX* const context = hmac != nullptr ? EVP_MAC_CTX_new(hmac) : nullptr;
    std::string digest = "SHA256";
    const std::array settings = {OSSL_PARAM_construct_utf8_string("digest", digest.data(), 0),
                                 OSSL_PARAM_construct_end()};
    const std::array<unsigned char, kMacBytes> key{};
    RW_CHECK(context != nullptr && EVP_MAC_init(context, key.data(), key.size(), settings.data()) == 1);
    return context;
  }();
  return pattern;
}

}  // namespace

// Names appear in logs, and come from peers who have proved nothing yet.
bool IsName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.';
  });
}

std::string Mac(std::string_view key, std::string_view text) {
  const std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> hmac(EVP_MAC_CTX_dup(HmacSha256()),
                                                                  EVP_MAC_CTX_free);
  std::string mac(kMacBytes, '\0');
  RW_CHECK(hmac && EVP_MAC_init(hmac.get(), BytesOf(key.empty() ? "" : key), key.size(), nullptr) == 1 &&
           EVP_MAC_update(hmac.get(), BytesOf(text), text.size()) == 1 &&
           EVP_MAC_final(hmac.get(), reinterpret_cast<unsigned char*>(mac.data()), nullptr, mac.size()) == 1);
  return mac;
}

bool SameMac(std::string_view a, std::string_view b) {
  return a.size() == kMacBytes && b.size() == kMacBytes && CRYPTO_memcmp(a.data(), b.data(), kMacBytes) == 0;
}

std::string RandomHex(size_t bytes) {
  std::string random(bytes, '\0');
  RW_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(random.data()), static_cast<int>(bytes)) == 1);
  return absl::BytesToHexString(random);
}

Result<Claims> Claims::Parse(std::string_view text) {
  if (text.size() > kMaxClaimsBytes) {
    return Status(Code::kInvalid, "one token cannot name that many namespaces; make several");
  }
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), '/');
  if (fields.size() < 4 || fields[0] != kFormat || !IsName(fields[1])) return NotAToken();
  const std::optional<Right> right = ParseRight(fields[3]);
  if (!right || !IsName(fields[2])) return NotAToken();
  const std::pair<std::string, std::string> ids = absl::StrSplit(fields[1], absl::MaxSplits('.', 1));
  const Result<uint64_t> pool_id = ids.second.empty() ? uint64_t{0} : ParsePoolId(ids.second);
  if (!pool_id.ok()) return NotAToken();
  return Claims{ids.first, fields[2], *right, {fields.begin() + 4, fields.end()}, *pool_id};
}

std::string Claims::ToString() const {
  const std::string pool = pool_id != 0 ? "." + FormatPoolId(pool_id) : "";
  std::string text = fmt::format("{}/{}{}/{}/{}", kFormat, secret_id, pool, name, access::ToString(right));
  for (const std::string& name_space : name_spaces) text += "/" + name_space;
  return text;
}

Status Claims::Check() const {
  if (!IsName(name)) {
    return {Code::kInvalid,
            fmt::format("a token's name has 1 to {} letters, digits, dots, dashes or underscores",
                        kMaxNameBytes)};
  }
  for (const std::string& name_space : name_spaces) {
    if (Status status = CheckNamespace(name_space); !status.ok()) return status;
  }
  return Parse(ToString()).status();
}

Result<Token> Token::Parse(std::string_view text) {
  const std::string stripped = Unwrapped(text);
  const size_t slash = stripped.rfind('/');
  if (slash == std::string::npos) return NotAToken();
  const std::string digits = stripped.substr(slash + 1);
  if (digits.size() != 2 * kMacBytes || !std::ranges::all_of(digits, absl::ascii_isxdigit))
    return NotAToken();
  Token token{stripped.substr(0, slash), absl::HexStringToBytes(digits)};
  if (const auto claims = Claims::Parse(token.claims); !claims.ok()) return claims.status();
  return token;
}

std::string Token::Reveal() const { return claims + "/" + absl::BytesToHexString(key); }

}  // namespace rangewell::access
