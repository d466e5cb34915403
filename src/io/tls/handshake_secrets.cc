#include "io/tls/handshake_secrets.h"

#include <string_view>

#include "base/check.h"

namespace rangewell::io::tls {
namespace {

int Index() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

// A line is a label, the client's random value and the secret, in the format of SSLKEYLOGFILE.
void TakeLine(const SSL* session, const char* text) {
  auto* secrets = static_cast<HandshakeSecrets*>(SSL_get_ex_data(session, Index()));
  const std::string_view line = text;
  const bool of_dialer = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (secrets == nullptr || !(of_dialer || line.starts_with("SERVER_TRAFFIC_SECRET_0 "))) return;
  Secret& secret = of_dialer ? secrets->of_dialer : secrets->of_server;
  RW_CHECK(OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &secret.size,
                                 text + line.rfind(' ') + 1, '\0') == 1);
}

// An end's Finished is the last that it sends under the handshake's key. A message is told of after the
// records that carry it.
void CountRecords(int sent, int /*version*/, int type, const void* bytes, size_t /*length*/, SSL* /*session*/,
                  void* secrets) {
  if (sent == 0) return;
  uint64_t& records = static_cast<HandshakeSecrets*>(secrets)->records_made;
  if (type == SSL3_RT_HEADER) ++records;
  if (type == SSL3_RT_HANDSHAKE && *static_cast<const uint8_t*>(bytes) == SSL3_MT_FINISHED) records = 0;
}

}  // namespace

void HandshakeSecrets::Enable(SSL_CTX* context) { SSL_CTX_set_keylog_callback(context, TakeLine); }

void HandshakeSecrets::Watch(SSL* session) {
  RW_CHECK(SSL_set_ex_data(session, Index(), this) == 1);
  SSL_set_msg_callback(session, CountRecords);
  SSL_set_msg_callback_arg(session, this);
}

}  // namespace rangewell::io::tls
