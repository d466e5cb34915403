// The keys of a server in a pool that has a secret.
#pragma once

#include <string>

#include "access/credentials.h"

namespace rangewell {

// `more_lines` follow the secret in its file.
inline access::Keys ServerKeys(const std::string& more_lines = "") {
  return access::Keys::OfServer(*access::Secrets::Parse(std::string(32, 's') + "\n" + more_lines));
}

}  // namespace rangewell
