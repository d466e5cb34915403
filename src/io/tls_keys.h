// The keys that protect one direction of a TLS 1.3 connection, once its handshake is over.
#pragma once

#include <openssl/crypto.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>

namespace rangewell::io {

enum class TlsDirection { kSend, kReceive };

struct TlsKeys {
  // The values are those of the cipher suites on the wire.
  enum class Cipher : uint16_t { kAes128Gcm = 0x1301, kAes256Gcm = 0x1302, kChaCha20Poly1305 = 0x1303 };
  using Nonce = std::array<uint8_t, 12>;

  // As in RFC 8446, section 7.3. Gives nothing for a suite that is not listed above.
  static std::optional<TlsKeys> Derive(uint16_t suite, std::span<const uint8_t> traffic_secret);

  ~TlsKeys() { OPENSSL_cleanse(key.data(), key.size()); }
  size_t key_bytes() const { return cipher == Cipher::kAes128Gcm ? 16 : 32; }

  Cipher cipher{};
  std::array<uint8_t, 32> key{};
  Nonce iv{};
};

}  // namespace rangewell::io
