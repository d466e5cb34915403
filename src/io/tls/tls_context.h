// The certificates and settings from which TLS connections are made.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "rangewell/status.h"

namespace rangewell::io {

// Paths of PEM files. TLS is off if all are empty. Only a server needs the last two.
struct TlsFiles {
  std::string authority;
  std::string certificate;
  std::string key;

  bool empty() const { return authority.empty() && certificate.empty() && key.empty(); }
};

class SessionCache;

// Any thread may use it.
class TlsContext {
 public:
  using Ptr = std::shared_ptr<const TlsContext>;
  static Result<Ptr> Load(const TlsFiles& files);

  SSL_CTX* native() const { return context_.get(); }
  // They go with the context, so none outlasts the authorities that it was checked against.
  const std::shared_ptr<SessionCache>& sessions() const { return sessions_; }

  bool HasCertificateOf(const TlsContext& other) const;  // With the same intermediates.

 private:
  TlsContext();

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
  const std::shared_ptr<SessionCache> sessions_;
};

// Makes `session` accept only a certificate that the authority issued for `host`, a name or an IP address.
void ExpectHost(SSL* session, const std::string& host);

// Describes and clears this thread's OpenSSL errors.
std::string TakeOpenSslError();

}  // namespace rangewell::io
