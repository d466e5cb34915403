#include "io/tls/session_cache.h"

#include <openssl/x509v3.h>

#include <algorithm>

#include "base/ids.h"

namespace rangewell::io {
namespace {

constexpr std::time_t kLifeSeconds = 3600;
constexpr size_t kMaxSessions = 4096;

std::time_t EndOfLife(SSL* connection) {
  std::time_t end = std::time(nullptr) + kLifeSeconds;
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(connection);
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    std::tm expiry{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, i)), &expiry);
    end = std::min(end, timegm(&expiry));
  }
  return end;
}

// As ExpectHost has a handshake decide it.
bool Names(X509* certificate, const std::string& host) {
  constexpr int kNoIpAddress = -2;
  const int as_address = X509_check_ip_asc(certificate, host.c_str(), 0);
  if (as_address != kNoIpAddress) return as_address == 1;
  return !host.empty() && X509_check_host(certificate, host.data(), host.size(), 0, nullptr) == 1;
}

}  // namespace

// Both calls make copies, since OpenSSL spoils a session whose connection is reset.
void SessionCache::Keep(const std::string& address, SSL* connection) {
  Kept kept{{SSL_SESSION_dup(SSL_get0_session(connection)), SSL_SESSION_free}, EndOfLife(connection)};
  if (!kept.session) return;
  const std::lock_guard lock(mutex_);
  if (by_address_.size() >= kMaxSessions) by_address_.clear();  // Most are of servers that have gone.
  by_address_.insert_or_assign(address, std::move(kept));
  latest_address_ = address;
}

SSL_SESSION* SessionCache::Find(const std::string& address) const {
  const auto unexpired = [&](const std::string& of) {
    const auto found = by_address_.find(of);
    const bool good = found != by_address_.end() && std::time(nullptr) < found->second.expires;
    return good ? found->second.session.get() : nullptr;
  };
  if (SSL_SESSION* own = unexpired(address)) return own;
  SSL_SESSION* latest = unexpired(latest_address_);
  return latest != nullptr && Names(SSL_SESSION_get0_peer(latest), std::string(HostOf(address))) ? latest
                                                                                                 : nullptr;
}

void SessionCache::Offer(const std::string& address, SSL* connection) {
  const std::lock_guard lock(mutex_);
  const SSL_SESSION* found = Find(address);
  if (found == nullptr) return;
  const Session copy(SSL_SESSION_dup(found), SSL_SESSION_free);
  SSL_set_session(connection, copy.get());
}

}  // namespace rangewell::io
