#include "io/tls/record_key.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include "base/check.h"

namespace rangewell::io::tls {
namespace {

OSSL_PARAM Octets(const char* name, const void* bytes, size_t length) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(bytes), length);
}

}  // namespace

RecordKey::RecordKey(const SSL_CIPHER* suite, const Secret& secret, Use use, uint64_t records)
    : suite_(suite),
      use_(use),
      cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free),
      secret_(secret),
      records_(records) {
  RW_CHECK(cipher_ != nullptr &&
           EVP_CipherInit_ex2(cipher_.get(), EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(suite)), nullptr,
                              nullptr, use == Use::kEncrypt ? 1 : 0, nullptr) == 1);
  Install();
}

// RFC 8446, section 7.2.
void RecordKey::Update() {
  Secret next = secret_;
  Expand("traffic upd", Bytes(next.bytes).first(next.size));
  secret_ = next;
  records_ = 0;
  Install();
}

// Section 7.3.
void RecordKey::Install() {
  Secret key;
  Expand("key", Bytes(key.bytes).first(EVP_CIPHER_CTX_get_key_length(cipher_.get())));
  Expand("iv", iv_);
  RW_CHECK(EVP_CipherInit_ex2(cipher_.get(), nullptr, key.bytes.data(), nullptr, -1, nullptr) == 1);
}

// HKDF-Expand-Label, of section 7.1.
void RecordKey::Expand(std::string_view label, Bytes out) const {
  static EVP_KDF* const kdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, void (*)(EVP_KDF_CTX*)> context(EVP_KDF_CTX_new(kdf), EVP_KDF_CTX_free);
  constexpr std::string_view kPrefix = "tls13 ";
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const char* digest = EVP_MD_get0_name(SSL_CIPHER_get_handshake_digest(suite_));
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(digest), 0),
      Octets(OSSL_KDF_PARAM_KEY, secret_.bytes.data(), secret_.size),
      Octets(OSSL_KDF_PARAM_PREFIX, kPrefix.data(), kPrefix.size()),
      Octets(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  RW_CHECK(context != nullptr &&
           EVP_KDF_derive(context.get(), out.data(), out.size(), parameters.data()) == 1);
}

// Section 5.3.
void RecordKey::Begin(ConstBytes header) {
  auto nonce = iv_;
  for (size_t i = 0; i < sizeof records_; ++i)
    nonce[nonce.size() - 1 - i] ^= static_cast<uint8_t>(records_ >> 8 * i);
  RW_CHECK(EVP_CipherInit_ex2(cipher_.get(), nullptr, nullptr, nonce.data(), -1, nullptr) == 1);
  Run(header.data(), nullptr, header.size());
}

void RecordKey::Run(const uint8_t* from, uint8_t* to, size_t length) {
  int written = 0;
  RW_CHECK(EVP_CipherUpdate(cipher_.get(), to, &written, from, static_cast<int>(length)) == 1);
}

uint8_t* RecordKey::Run(Cursor& user, uint8_t* record, size_t length) {
  user.Advance(length, [&](Bytes run) {
    use_ == Use::kEncrypt ? Run(run.data(), record, run.size()) : Run(record, run.data(), run.size());
    record += run.size();
  });
  return record;
}

void RecordKey::Seal(uint8_t* tag) {
  int written = 0;  // These ciphers hold nothing back.
  RW_CHECK(EVP_CipherFinal_ex(cipher_.get(), tag, &written) == 1 &&
           EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
  Pass();
}

bool RecordKey::Verify(const uint8_t* tag) {
  std::array<uint8_t, EVP_MAX_BLOCK_LENGTH> none{};
  int written = 0;
  return EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, const_cast<uint8_t*>(tag)) ==
             1 &&
         EVP_CipherFinal_ex(cipher_.get(), none.data(), &written) == 1;
}

}  // namespace rangewell::io::tls
