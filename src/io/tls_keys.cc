#include "io/tls_keys.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <memory>
#include <string>

namespace rangewell::io {
namespace {

bool ExpandLabel(std::string digest, std::span<const uint8_t> secret, std::string label,
                 std::span<uint8_t> out) {
  // Fetched once: OpenSSL otherwise looks the algorithm up, under a lock, on every call.
  static EVP_KDF* const kdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, void (*)(EVP_KDF_CTX*)> context(EVP_KDF_CTX_new(kdf), EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string prefix = "tls13 ";
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, const_cast<uint8_t*>(secret.data()),
                                        secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  return context && EVP_KDF_derive(context.get(), out.data(), out.size(), parameters.data()) == 1;
}

}  // namespace

std::optional<TlsKeys> TlsKeys::Derive(uint16_t suite, std::span<const uint8_t> traffic_secret) {
  TlsKeys keys{.cipher = static_cast<Cipher>(suite)};
  if (keys.cipher < Cipher::kAes128Gcm || keys.cipher > Cipher::kChaCha20Poly1305) return std::nullopt;
  const bool long_hash = keys.cipher == Cipher::kAes256Gcm;
  if (traffic_secret.size() != (long_hash ? 48 : 32)) return std::nullopt;
  const char* digest = long_hash ? "SHA384" : "SHA256";
  if (!ExpandLabel(digest, traffic_secret, "key", std::span(keys.key).first(keys.key_bytes())) ||
      !ExpandLabel(digest, traffic_secret, "iv", keys.iv)) {
    return std::nullopt;
  }
  return keys;
}

}  // namespace rangewell::io
