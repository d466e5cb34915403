#include "access/cryptography.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <sys/random.h>

#include <array>
#include <system_error>

#include "access/token.h"
#include "base/digest.h"
#include "io/tls/tls_context.h"

namespace rangewell::access {

Status CheckCryptography() {
  std::array<unsigned char, EVP_MAX_MD_SIZE> in{}, out{};
  if (getrandom(in.data(), in.size(), 0) < 0) {
    return {Code::kInvalid, "the kernel gives no random bytes (" + std::generic_category().message(errno) +
                                "): let this process call getrandom"};
  }
  if (EVP_Digest(in.data(), in.size(), out.data(), nullptr, EVP_sha256(), nullptr) != 1 ||
      HMAC(EVP_sha256(), in.data(), in.size(), in.data(), in.size(), out.data(), nullptr) == nullptr ||
      RAND_bytes(out.data(), out.size()) != 1) {
    return {Code::kInvalid,
            "OpenSSL offers no SHA-256, HMAC or random bytes (" + io::TakeOpenSslError() +
                "): check the providers in openssl.cnf, or in the file that OPENSSL_CONF names"};
  }
  Mac(DigestOf(""), "");  // Each keeps the algorithm that it first finds.
  return {};
}

}  // namespace rangewell::access
