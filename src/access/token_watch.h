// A connection keeps the grant of its handshake, so whoever keeps connections open must notice a new token.
#pragma once

#include <string>
#include <utility>

#include "access/credentials.h"

namespace rangewell::access {

class TokenWatch {
 public:
  explicit TokenWatch(CredentialsPtr credentials) : credentials_(std::move(credentials)) {}

  // Rises when the token has changed. It is cheap enough to look at for every request.
  uint64_t Changes() {
    if (!credentials_ || credentials_->generation() == generation_) return changes_;
    generation_ = credentials_->generation();
    const auto keys = credentials_->keys();
    if (keys->token && std::exchange(claims_, keys->token->claims) != keys->token->claims) ++changes_;
    return changes_;
  }

 private:
  CredentialsPtr credentials_;
  uint64_t generation_ = 0;
  std::string claims_;
  uint64_t changes_ = 0;
};

}  // namespace rangewell::access
