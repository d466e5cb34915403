// What OpenSSL's handshake leaves for the records that follow it.
#pragma once

#include "io/tls/record_key.h"

namespace rangewell::io::tls {

class HandshakeSecrets {
 public:
  // OpenSSL tells its secrets only to a callback of the whole context.
  static void Enable(SSL_CTX* context);

  // Before its handshake begins. This must outlive the session.
  void Watch(SSL* session);

  bool complete() const { return of_dialer.size > 0 && of_server.size > 0; }

  Secret of_dialer;
  Secret of_server;
  uint64_t records_made = 0;  // By OpenSSL, under this end's secret: a server's ticket.
};

}  // namespace rangewell::io::tls
