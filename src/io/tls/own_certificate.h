// What peers will make of a context's own certificate.
#pragma once

#include <array>
#include <string>

#include "io/tls/tls_context.h"

namespace rangewell::io {

// A certificate that fails one of these may serve all the same, since peers may trust other authorities than
// its owner does, and etcd may ask for none. One that is outside its dates, which is kDenied, cannot.
enum CertificateCheck {
  kAsServer,    // A peer with the same authorities accepts it for `host`, if that is not empty.
  kAsClient,    // So does a server that asks for it, if it is `shown_to_servers`.
  kWholeChain,  // A peer that trusts only the root needs nothing that is not sent.
  kCertificateChecks
};
using CertificateReport = std::array<Status, kCertificateChecks>;

// Ask before any other thread has the context, since OpenSSL fills caches as it checks.
CertificateReport CheckOwnCertificate(const TlsContext& context, const std::string& host,
                                      bool shown_to_servers);

// It, or any other in the chain that a peer with the same authorities builds.
bool OwnCertificateHasExpired(const TlsContext& context);

}  // namespace rangewell::io
