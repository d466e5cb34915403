// The key of one direction of a TLS 1.3 connection, and the count of records that gives each its nonce. The
// cipher and the derivation of keys are OpenSSL's.
#pragma once

#include <openssl/evp.h>
#include <openssl/ssl.h>

#include <array>
#include <memory>

#include "io/tls/record_format.h"

namespace rangewell::io::tls {

// A traffic secret, which is wiped when it goes.
struct Secret {
  Secret() = default;
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

  std::array<uint8_t, EVP_MAX_MD_SIZE> bytes{};
  size_t size = 0;
};

class RecordKey {
 public:
  enum class Use { kDecrypt, kEncrypt };

  // `records` have been made under this secret already.
  RecordKey(const SSL_CIPHER* suite, const Secret& secret, Use use, uint64_t records = 0);

  // Moves on to the next secret, and forgets this one.
  void Update();
  uint64_t records() const { return records_; }

  // These encrypt the next record: Begin, Run for each run of it, and Seal. No nonce is ever used twice.
  void Begin(ConstBytes header);
  void Run(const uint8_t* from, uint8_t* to, size_t length);
  // The same for the next `length` bytes of a user's buffers. It gives the end of their place in `record`.
  uint8_t* Run(Cursor& user, uint8_t* record, size_t length);
  void Seal(uint8_t* tag);

  // To decrypt, Verify takes the place of Seal. A record can be decrypted again until it has been passed.
  bool Verify(const uint8_t* tag);
  void Pass() { ++records_; }

 private:
  void Install();
  void Expand(std::string_view label, Bytes out) const;

  const SSL_CIPHER* const suite_;
  const Use use_;
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_;
  Secret secret_;
  std::array<uint8_t, 12> iv_{};
  uint64_t records_;
};

}  // namespace rangewell::io::tls
