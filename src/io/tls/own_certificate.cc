#include "io/tls/own_certificate.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

namespace rangewell::io {
namespace {

constexpr int kMaxFlights = 16;  // Enough for the longest chain that OpenSSL takes.

Status Refusal(std::string_view role, std::string_view why) {
  return {Code::kInvalid, fmt::format("peers would refuse the TLS certificate{}: {}", role, why)};
}

STACK_OF(X509) * IntermediatesOf(const TlsContext& context) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context.native(), static_cast<void*>(&chain));
  return chain;
}

// Has the context shake hands with itself. The dialer checks the server's certificate for `host`, or without
// one, the server checks the dialer's. Gives the length of the chain, with its root.
Result<int> ShakeHands(const TlsContext& context, const std::string& host) {
  using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;
  const Session dialer(SSL_new(context.native()), SSL_free), server(SSL_new(context.native()), SSL_free);
  BIO *near = nullptr, *far = nullptr;
  if (!dialer || !server || BIO_new_bio_pair(&near, 0, &far, 0) != 1)
    return Status(Code::kUnavailable, "cannot check the TLS certificate: " + TakeOpenSslError());
  SSL_set_bio(dialer.get(), near, near);
  SSL_set_bio(server.get(), far, far);
  SSL_set_connect_state(dialer.get());
  SSL_set_accept_state(server.get());
  SSL* const checker = host.empty() ? server.get() : dialer.get();
  host.empty() ? SSL_set_verify(checker, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr)
               : ExpectHost(checker, host);
  ERR_clear_error();
  for (int flight = 0; flight < kMaxFlights; ++flight) {
    SSL* const end = flight % 2 == 0 ? dialer.get() : server.get();
    if (SSL_get_error(end, SSL_do_handshake(end)) == SSL_ERROR_SSL) break;
    if (SSL_is_init_finished(server.get())) return sk_X509_num(SSL_get0_verified_chain(checker));
  }
  const long verdict = SSL_get_verify_result(checker);
  const std::string error = "TLS 1.3 cannot use it, so check its type of key (" + TakeOpenSslError() + ")";
  const Status refusal =
      Refusal(host.empty() ? " as a client's, which needs clientAuth" : " for " + host,
              verdict == X509_V_OK ? error.c_str() : X509_verify_cert_error_string(verdict));
  const bool out_of_date = verdict == X509_V_ERR_CERT_NOT_YET_VALID || verdict == X509_V_ERR_CERT_HAS_EXPIRED;
  return Status(out_of_date ? Code::kDenied : refusal.code(), refusal.message());
}

}  // namespace

CertificateReport CheckOwnCertificate(const TlsContext& context, const std::string& host,
                                      bool shown_to_servers) {
  CertificateReport report;
  if (SSL_CTX_get0_certificate(context.native()) == nullptr) return report;
  const int sent = 1 + std::max(sk_X509_num(IntermediatesOf(context)), 0);
  const auto note = [&](CertificateCheck check, const Result<int>& chain) {
    report.at(check) = chain.status();
    if (chain.ok() && *chain > sent + 1)
      report[kWholeChain] = Refusal(" if they trust only its root", "add the intermediates to its file");
  };
  if (!host.empty()) note(kAsServer, ShakeHands(context, host));
  if (shown_to_servers) note(kAsClient, ShakeHands(context, ""));
  return report;
}

bool OwnCertificateHasExpired(const TlsContext& context) {
  X509* const own = SSL_CTX_get0_certificate(context.native());
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  if (own == nullptr || !check ||
      X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context.native()), own,
                          IntermediatesOf(context)) != 1)
    return false;
  bool expired = false;
  X509_STORE_CTX_set_app_data(check.get(), &expired);
  // It goes on past other faults, since peers may trust other authorities.
  X509_STORE_CTX_set_verify_cb(check.get(), [](int /*sound*/, X509_STORE_CTX* at) {
    *static_cast<bool*>(X509_STORE_CTX_get_app_data(at)) |=
        X509_STORE_CTX_get_error(at) == X509_V_ERR_CERT_HAS_EXPIRED;
    return 1;
  });
  X509_verify_cert(check.get());
  ERR_clear_error();
  return expired;
}

}  // namespace rangewell::io
