// A dialer's TLS sessions. A connection that resumes one still makes a key exchange, but no certificate is
// sent, parsed or checked. A process has several connections to each server, and replaces one whenever it
// gives up a transfer. And a pool's servers mostly share one certificate, so that a session with one of them
// is good for the first connection to each of the others too.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <openssl/ssl.h>

#include <ctime>
#include <memory>
#include <mutex>
#include <string>

namespace rangewell::io {

// Safe to use from any thread.
class SessionCache {
 public:
  // From a connection that has checked the server's certificates, and has been sent a ticket. The session is
  // good for an hour, or until one of those expires.
  void Keep(const std::string& address, SSL* connection);
  // For a connection that has not begun its handshake: the address's own session, or else the latest, if its
  // certificate names that host too (RFC 8446, section 4.6.1). A server with another certificate ignores it.
  void Offer(const std::string& address, SSL* connection);

 private:
  using Session = std::unique_ptr<SSL_SESSION, void (*)(SSL_SESSION*)>;
  struct Kept {
    Session session;
    std::time_t expires;
  };

  SSL_SESSION* Find(const std::string& address) const;

  std::mutex mutex_;  // Guards the rest.
  absl::flat_hash_map<std::string, Kept> by_address_;
  std::string latest_address_;
};

}  // namespace rangewell::io
