#pragma once

#include <string>

#include "io/tls/record_reader.h"

namespace rangewell::fuzz {

// A peer that has the connection's key, and puts what it likes in its records.
class TlsPeer {
 public:
  // `inner` is the content, its type and the padding.
  std::string Seal(std::string_view inner) {
    const size_t length = inner.size() + io::tls::kTagBytes;
    std::string record = {io::tls::kData, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
    record.append(inner).append(io::tls::kTagBytes, 0);
    auto* const header = reinterpret_cast<uint8_t*>(record.data());
    uint8_t* const body = header + io::tls::kHeaderBytes;
    key_.Begin({header, body});
    if (!inner.empty()) key_.Run(body, body, inner.size());
    key_.Seal(body + inner.size());
    return record;
  }
  void ChangeKey() { key_.Update(); }

  static io::tls::RecordReader Reader(bool dialed) {
    return {Suite(), Shared(), dialed ? [](io::tls::ConstBytes) {} : io::tls::RecordReader::OnTicket()};
  }

 private:
  static const SSL_CIPHER* Suite() {
    static SSL* const any = SSL_new(SSL_CTX_new(TLS_method()));
    constexpr std::array<uint8_t, 2> kAes128GcmSha256 = {0x13, 0x01};
    return SSL_CIPHER_find(any, kAes128GcmSha256.data());
  }
  static io::tls::Secret Shared() {
    io::tls::Secret secret;
    secret.size = 32;
    return secret;
  }

  io::tls::RecordKey key_{Suite(), Shared(), io::tls::RecordKey::Use::kEncrypt};
};

}  // namespace rangewell::fuzz
