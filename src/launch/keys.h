// Secrets, tokens and certificates for pools that are started to be tried out or tested.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/tls/tls_context.h"
#include "launch/process.h"

namespace rangewell::launch {

// Paths, each empty if the pool goes without.
struct PoolKeys {
  std::string secret;
  std::string token;  // An administrator's.
  io::TlsFiles tls;

  // There is a secret if the token is to open a `name_space`, and TLS if there are hosts. No file that is
  // there already is changed, since others may rely on it.
  static Result<PoolKeys> Write(const std::filesystem::path& folder, const std::string& name_space,
                                const std::vector<std::string>& tls_hosts);

  Argv TlsFlags() const;
  Argv ServerFlags() const;
};

}  // namespace rangewell::launch
