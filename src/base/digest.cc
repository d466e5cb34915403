#include "base/digest.h"

#include <openssl/evp.h>

#include <array>

#include "base/check.h"

namespace rangewell {

std::string DigestOf(std::string_view bytes) {
  // Fetched once: OpenSSL otherwise looks the algorithm up, under a lock, on every call.
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  RW_CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, sha256, nullptr) == 1);
  return {reinterpret_cast<const char*>(digest.data()), 16};
}

}  // namespace rangewell
