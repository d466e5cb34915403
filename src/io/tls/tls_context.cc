#include "io/tls/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>

#include "base/check.h"
#include "io/tls/handshake_secrets.h"
#include "io/tls/session_cache.h"

namespace rangewell::io {
namespace {

Status Unusable(std::string_view what, const std::string& path) {
  return {Code::kInvalid, fmt::format("cannot use '{}' as the TLS {}: {}", path, what, TakeOpenSslError())};
}

// OpenSSL parses a certificate's extensions when a handshake first needs them, and publishes the result to
// other threads in a way that ThreadSanitizer cannot see. Done now, it leaves nothing for them to share but
// constants.
void ParseExtensions(X509_STORE* authorities) {
  STACK_OF(X509)* all = X509_STORE_get1_all_certs(authorities);
  for (int i = 0; i < sk_X509_num(all); ++i) X509_check_purpose(sk_X509_value(all, i), -1, 0);
  sk_X509_pop_free(all, X509_free);
}

// A dialer would drop a second ticket, since a session must not outlive the check that began it.
SSL_TICKET_RETURN UseWithoutRenewing(SSL*, SSL_SESSION*, const unsigned char*, size_t,
                                     SSL_TICKET_STATUS status, void*) {
  const bool good = status == SSL_TICKET_SUCCESS || status == SSL_TICKET_SUCCESS_RENEW;
  return good ? SSL_TICKET_RETURN_USE : SSL_TICKET_RETURN_IGNORE_RENEW;
}

// Servers with the same certificate and key take each other's tickets, and so does one that has restarted.
// To open one proves what a signature would: that it has this certificate's key.
bool DeriveTicketKeys(SSL_CTX* context) {
  constexpr std::string_view kLabel = "Rangewell session tickets";
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new(BIO_s_secmem()), BIO_free);
  if (input == nullptr || BIO_write(input.get(), kLabel.data(), kLabel.size()) <= 0 ||
      i2d_X509_bio(input.get(), SSL_CTX_get0_certificate(context)) != 1 ||
      i2d_PrivateKey_bio(input.get(), SSL_CTX_get0_privatekey(context)) != 1) {
    return false;
  }
  char* bytes = nullptr;
  const long length = BIO_get_mem_data(input.get(), &bytes);
  std::array<unsigned char, 80> keys{};  // A public name, and a key each for the MAC and the cipher.
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> hash(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool set = hash != nullptr && EVP_DigestInit_ex(hash.get(), EVP_shake256(), nullptr) == 1 &&
                   EVP_DigestUpdate(hash.get(), bytes, length) == 1 &&
                   EVP_DigestFinalXOF(hash.get(), keys.data(), keys.size()) == 1 &&
                   SSL_CTX_set_tlsext_ticket_keys(context, keys.data(), keys.size()) == 1;
  OPENSSL_cleanse(keys.data(), keys.size());
  return set;
}

}  // namespace

TlsContext::TlsContext()
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free), sessions_(std::make_shared<SessionCache>()) {
  SSL_CTX* context = native();
  if (context == nullptr) return;
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context,
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_num_tickets(context, 0);                          // Only a TlsStream resumes sessions.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);  // A server keeps nothing for them.
  SSL_CTX_set_session_ticket_cb(context, nullptr, UseWithoutRenewing, nullptr);
  tls::HandshakeSecrets::Enable(context);
  // Most of a process's connections are idle at any moment. The chain is sent just as the file has it.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // An encrypted key fails, instead of asking for its password on a terminal that nobody watches.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
}

Result<TlsContext::Ptr> TlsContext::Load(const TlsFiles& files) {
  if (files.authority.empty() || files.certificate.empty() != files.key.empty()) {
    return Status(Code::kInvalid, "TLS needs an authority's certificate, and a certificate needs its key");
  }
  ERR_clear_error();
  Ptr loaded(new TlsContext);
  SSL_CTX* context = loaded->native();
  // Whatever openssl.cnf says. A stranger's hello that asked for a large finite field would cost 140 ms.
  if (context == nullptr || SSL_CTX_set1_groups_list(context, "X25519:P-256") != 1) {
    return Status(Code::kInvalid,
                  fmt::format("OpenSSL offers no TLS 1.3 with X25519 and P-256 ({}): check the providers in "
                              "openssl.cnf, or in the file that OPENSSL_CONF names",
                              TakeOpenSslError()));
  }
  ERR_clear_error();
  if (SSL_CTX_load_verify_file(context, files.authority.c_str()) != 1) {
    return Unusable("authority", files.authority);
  }
  ParseExtensions(SSL_CTX_get_cert_store(context));
  if (files.certificate.empty()) return loaded;
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) != 1) {
    return Unusable("certificate", files.certificate);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return Unusable("key", files.key);
  }
  if (!DeriveTicketKeys(context)) ERR_clear_error();  // It keeps OpenSSL's random ones.
  return loaded;
}

bool TlsContext::HasCertificateOf(const TlsContext& other) const {
  const auto signatures = [](const TlsContext& of) {
    std::string all;
    const auto add = [&](const X509* certificate) {
      const ASN1_BIT_STRING* bits = nullptr;
      X509_get0_signature(&bits, nullptr, certificate);
      all.append(reinterpret_cast<const char*>(ASN1_STRING_get0_data(bits)), ASN1_STRING_length(bits));
    };
    if (const X509* own = SSL_CTX_get0_certificate(of.native())) add(own);
    STACK_OF(X509)* chain = nullptr;
    SSL_CTX_get0_chain_certs(of.native(), static_cast<void*>(&chain));
    for (int i = 0; i < sk_X509_num(chain); ++i) add(sk_X509_value(chain, i));
    return all;
  };
  const std::string ours = signatures(*this);
  return !ours.empty() && ours == signatures(other);
}

void ExpectHost(SSL* session, const std::string& host) {
  SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) == 1) return;
  // With no name to compare, OpenSSL would accept any certificate of the authority's.
  if (host.empty() || SSL_set1_host(session, host.c_str()) != 1)
    return SSL_set_verify(session, SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 0; });
  SSL_set_tlsext_host_name(session, host.c_str());
}

std::string TakeOpenSslError() {
  const unsigned long first = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(first)) return std::generic_category().message(ERR_GET_REASON(first));
  const char* reason = ERR_reason_error_string(first);
  return reason != nullptr ? reason : "OpenSSL gives no reason";
}

}  // namespace rangewell::io
