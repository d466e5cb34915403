#include "base/digest.h"

// Through EVP, a short digest takes three times as long in a thread that has just been woken. Every lookup
// makes one.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <array>

namespace rangewell {

std::string DigestOf(std::string_view bytes) {
  SHA256_CTX state;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256_Init(&state);
  SHA256_Update(&state, bytes.data(), bytes.size());
  SHA256_Final(digest.data(), &state);
  return {reinterpret_cast<const char*>(digest.data()), 16};
}

}  // namespace rangewell
