#include "io/kernel_tls.h"

#include <linux/tls.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <string_view>

namespace rangewell::io {
namespace {

// Asking a kernel that has no TLS makes it look for a module, which takes milliseconds. So it is asked once.
std::atomic<bool>& WorthAsking() {
  static std::atomic<bool> worth_asking = [] {
    const char* setting = std::getenv("RANGEWELL_KERNEL_TLS");
    return setting == nullptr || std::string_view(setting) != "0";
  }();
  return worth_asking;
}

template <typename Info>
bool SetKeys(int socket, int option, uint16_t cipher, const TlsKeys& keys) {
  Info info{.info = {.version = TLS_1_3_VERSION, .cipher_type = cipher}};
  constexpr size_t kSaltBytes = sizeof keys.iv - sizeof info.iv;
  if constexpr (kSaltBytes > 0) std::memcpy(info.salt, keys.iv.data(), kSaltBytes);
  std::memcpy(info.iv, keys.iv.data() + kSaltBytes, sizeof info.iv);
  std::memcpy(info.key, keys.key.data(), sizeof info.key);
  const bool set = setsockopt(socket, SOL_TLS, option, &info, sizeof info) == 0;
  OPENSSL_cleanse(&info, sizeof info);
  return set;
}

bool SetKeys(int socket, int option, const TlsKeys& keys) {
  switch (keys.cipher) {
    case TlsKeys::Cipher::kAes128Gcm:
      return SetKeys<tls12_crypto_info_aes_gcm_128>(socket, option, TLS_CIPHER_AES_GCM_128, keys);
    case TlsKeys::Cipher::kAes256Gcm:
      return SetKeys<tls12_crypto_info_aes_gcm_256>(socket, option, TLS_CIPHER_AES_GCM_256, keys);
    case TlsKeys::Cipher::kChaCha20Poly1305:
      return false;  // Only chosen where AES is ruled out, and not in older kernels' headers.
  }
  return false;
}

}  // namespace

bool EnableKernelTls(int socket, const TlsKeys& keys, TlsDirection direction) {
  if (!WorthAsking()) return false;
  constexpr std::string_view kTls = "tls";
  if (setsockopt(socket, IPPROTO_TCP, TCP_ULP, kTls.data(), kTls.size()) != 0 && errno != EEXIST) {
    if (errno == ENOENT || errno == ENOPROTOOPT) WorthAsking() = false;
    return false;
  }
  if (direction == TlsDirection::kSend) return SetKeys(socket, TLS_TX, keys);
  if (!SetKeys(socket, TLS_RX, keys)) return false;
#ifdef TLS_RX_EXPECT_NO_PAD
  // Lets Linux 6.0 and later decrypt straight into the reader's memory. Without it, there is one more copy.
  const int on = 1;
  setsockopt(socket, SOL_TLS, TLS_RX_EXPECT_NO_PAD, &on, sizeof on);
#endif
  return true;
}

std::optional<uint8_t> TlsRecordTypeIn(const cmsghdr& note) {
  if (note.cmsg_level != SOL_TLS || note.cmsg_type != TLS_GET_RECORD_TYPE) return std::nullopt;
  return *CMSG_DATA(&note);
}

}  // namespace rangewell::io
