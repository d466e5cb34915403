#include "io/aead.h"

#include <openssl/evp.h>

#ifdef RANGEWELL_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

#include "base/check.h"

namespace rangewell::io {
namespace {

const EVP_CIPHER* OpenSslCipher(TlsKeys::Cipher cipher) {
  if (cipher == TlsKeys::Cipher::kChaCha20Poly1305) return EVP_chacha20_poly1305();
  return cipher == TlsKeys::Cipher::kAes128Gcm ? EVP_aes_128_gcm() : EVP_aes_256_gcm();
}

class OpenSslAead final : public Aead {
 public:
  OpenSslAead(const TlsKeys& keys, TlsDirection direction) {
    RW_CHECK(context_ != nullptr);
    RW_CHECK(EVP_CipherInit_ex(context_.get(), OpenSslCipher(keys.cipher), nullptr, keys.key.data(), nullptr,
                               direction == TlsDirection::kSend ? 1 : 0) == 1);
  }

  void Begin(const TlsKeys::Nonce& nonce, std::span<const uint8_t> associated_data) override {
    RW_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), -1) == 1);
    Update(associated_data.data(), nullptr, associated_data.size());
  }

  void Update(const void* in, void* out, size_t length) override {
    int written = 0;
    RW_CHECK(EVP_CipherUpdate(context_.get(), static_cast<uint8_t*>(out), &written,
                              static_cast<const uint8_t*>(in), static_cast<int>(length)) == 1);
  }

  Tag FinishEncrypting() override {
    Tag tag{};
    RW_CHECK(Finish() && Control(EVP_CTRL_AEAD_GET_TAG, tag));
    return tag;
  }

  bool FinishDecrypting(Tag tag) override { return Control(EVP_CTRL_AEAD_SET_TAG, tag) && Finish(); }

 private:
  bool Control(int order, Tag& tag) {
    return EVP_CIPHER_CTX_ctrl(context_.get(), order, static_cast<int>(tag.size()), tag.data()) == 1;
  }

  bool Finish() {
    std::array<uint8_t, EVP_MAX_BLOCK_LENGTH> rest{};  // These ciphers hold nothing back.
    int written = 0;
    return EVP_CipherFinal_ex(context_.get(), rest.data(), &written) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                      EVP_CIPHER_CTX_free};
};

#ifdef RANGEWELL_HAS_IPSEC_MB
// Intel's library uses the AES instructions on 512-bit vectors, which OpenSSL 3.0 does not, and is then
// several times as fast. Null on a processor that lacks them.
IMB_MGR* VectorAesFunctions() {
  static IMB_MGR* const functions = []() -> IMB_MGR* {
    constexpr uint64_t kNeeded = IMB_FEATURE_AVX512_SKX | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
    if ((imb_get_feature_flags() & kNeeded) != kNeeded) return nullptr;
    IMB_MGR* manager = alloc_mb_mgr(0);
    if (manager != nullptr) init_mb_mgr_avx512(manager);
    return manager != nullptr && imb_get_errno(manager) == 0 ? manager : nullptr;
  }();
  return functions;
}

// The calls used here keep no state in the manager, so all threads share one.
class VectorAes128Gcm final : public Aead {
 public:
  VectorAes128Gcm(const TlsKeys& keys, TlsDirection direction)
      : update_(direction == TlsDirection::kSend ? functions_->gcm128_enc_update
                                                 : functions_->gcm128_dec_update) {
    IMB_AES128_GCM_PRE(functions_, keys.key.data(), &key_);
  }
  ~VectorAes128Gcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void Begin(const TlsKeys::Nonce& nonce, std::span<const uint8_t> associated_data) override {
    IMB_AES128_GCM_INIT(functions_, &key_, &context_, nonce.data(), associated_data.data(),
                        associated_data.size());
  }

  void Update(const void* in, void* out, size_t length) override {
    update_(&key_, &context_, static_cast<uint8_t*>(out), static_cast<const uint8_t*>(in), length);
  }

  Tag FinishEncrypting() override {
    Tag tag{};
    IMB_AES128_GCM_ENC_FINALIZE(functions_, &key_, &context_, tag.data(), tag.size());
    return tag;
  }

  bool FinishDecrypting(Tag tag) override {
    Tag expected{};
    IMB_AES128_GCM_DEC_FINALIZE(functions_, &key_, &context_, expected.data(), expected.size());
    return CRYPTO_memcmp(tag.data(), expected.data(), tag.size()) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
  gcm_context_data context_{};
  const IMB_MGR* const functions_ = VectorAesFunctions();
  const aes_gcm_enc_dec_update_t update_;
};
#endif

}  // namespace

std::unique_ptr<Aead> Aead::Make(const TlsKeys& keys, TlsDirection direction) {
#ifdef RANGEWELL_HAS_IPSEC_MB
  if (keys.cipher == TlsKeys::Cipher::kAes128Gcm && VectorAesFunctions() != nullptr)
    return std::make_unique<VectorAes128Gcm>(keys, direction);
#endif
  return MakeWithOpenSsl(keys, direction);
}

std::unique_ptr<Aead> Aead::MakeWithOpenSsl(const TlsKeys& keys, TlsDirection direction) {
  return std::make_unique<OpenSslAead>(keys, direction);
}

}  // namespace rangewell::io
