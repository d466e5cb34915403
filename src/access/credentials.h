// What a process proves itself with, and checks others against. It may change while the process runs.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "access/secrets.h"
#include "io/tls/tls_context.h"

namespace rangewell::access {

struct Keys {
  std::optional<Token> token;      // Proved on the connections that this process opens.
  std::optional<Secrets> secrets;  // A server without them lets those whom it admits do everything.
  io::TlsContext::Ptr tls;
  // Whom such a server admits, and whose servers on loopback a dialer without a token or TLS speaks to, if
  // not everybody.
  std::optional<uid_t> only_user = {};

  uint64_t pool_id() const;  // That its token names, or 0. A server's token is made from its secrets.

  static Keys OfServer(Secrets secrets) { return {secrets.IssueForServer(), std::move(secrets), nullptr}; }
};

// Safe to use from any thread.
class Credentials {
 public:
  explicit Credentials(Keys keys) { Replace(std::move(keys)); }

  void Replace(Keys keys) {
    std::lock_guard lock(mutex_);
    const bool revokes =
        keys_ && keys_->secrets && keys.secrets && keys.secrets->RevokesTokensOf(*keys_->secrets);
    keys_ = std::make_shared<const Keys>(std::move(keys));
    ++generation_;
    if (revokes) ++revocations_;
  }

  std::shared_ptr<const Keys> keys() const {
    std::lock_guard lock(mutex_);
    return keys_;
  }

  // Changes when the keys do, and is cheap enough to look at for every request.
  uint64_t generation() const { return generation_; }
  // How often new keys have refused tokens that the old ones accepted. It rises after generation() has.
  uint64_t revocations() const { return revocations_; }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Keys> keys_;
  std::atomic<uint64_t> generation_ = 0;
  std::atomic<uint64_t> revocations_ = 0;
};

// Null stands for no keys at all.
using CredentialsPtr = std::shared_ptr<const Credentials>;

std::shared_ptr<const Keys> KeysOf(const CredentialsPtr& credentials);

// For a token that is shown whole instead of proved, as over HTTP.
Result<Grant> CheckToken(const CredentialsPtr& credentials, std::string_view text);

}  // namespace rangewell::access
