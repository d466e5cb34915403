#include "io/tls/session_cache.h"

#include <algorithm>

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

}  // namespace

// Both calls make copies, since OpenSSL spoils a session whose connection is reset.
void SessionCache::Keep(const std::string& address, SSL* connection) {
  Kept kept{{SSL_SESSION_dup(SSL_get0_session(connection)), SSL_SESSION_free}, EndOfLife(connection)};
  if (!kept.session) return;
  const std::lock_guard lock(mutex_);
  if (by_address_.size() >= kMaxSessions) by_address_.clear();  // Most are of servers that have gone.
  by_address_.insert_or_assign(address, std::move(kept));
}

void SessionCache::Offer(const std::string& address, SSL* connection) {
  const std::lock_guard lock(mutex_);
  const auto found = by_address_.find(address);
  if (found == by_address_.end() || std::time(nullptr) >= found->second.expires) return;
  const Session copy(SSL_SESSION_dup(found->second.session.get()), SSL_SESSION_free);
  SSL_set_session(connection, copy.get());
}

}  // namespace rangewell::io
