// Authenticated encryption of one message at a time, in pieces, from one place in memory to another.
#pragma once

#include <memory>

#include "io/tls_keys.h"

namespace rangewell::io {

// It encrypts or decrypts according to the direction that it was made for.
class Aead {
 public:
  using Tag = std::array<uint8_t, 16>;

  // The fastest that this machine has for the keys' cipher.
  static std::unique_ptr<Aead> Make(const TlsKeys& keys, TlsDirection direction);
  static std::unique_ptr<Aead> MakeWithOpenSsl(const TlsKeys& keys, TlsDirection direction);
  virtual ~Aead() = default;

  virtual void Begin(const TlsKeys::Nonce& nonce, std::span<const uint8_t> associated_data) = 0;
  virtual void Update(const void* in, void* out, size_t length) = 0;
  virtual Tag FinishEncrypting() = 0;
  // Until this has returned true, what Update wrote may be an attacker's.
  [[nodiscard]] virtual bool FinishDecrypting(Tag tag) = 0;
};

}  // namespace rangewell::io
