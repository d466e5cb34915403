#include "launch/keys.h"

#include "access/key_sources.h"
#include "access/secrets.h"
#include "launch/certificates.h"
#include "launch/private_file.h"

namespace rangewell::launch {

Result<PoolKeys> PoolKeys::Write(const std::filesystem::path& folder, const std::string& name_space,
                                 const std::vector<std::string>& tls_hosts) {
  PoolKeys keys;
  if (!name_space.empty()) {
    keys = {.secret = folder / "secret", .token = folder / "token"};
    if (!std::filesystem::exists(keys.secret)) {
      if (Status status = WritePrivateFile(keys.secret, access::Secrets::NewSecret() + "\n"); !status.ok())
        return status;
    }
    const auto loaded = access::LoadKeys({.secrets = {.file = keys.secret}});
    if (!loaded.ok()) return loaded.status();
    const auto token = loaded->secrets->Issue("admin", access::Right::kAdmin, {name_space});
    if (Status status = WritePrivateFile(keys.token, token->Reveal() + "\n"); !status.ok()) return status;
  }
  if (!tls_hosts.empty()) {
    keys.tls = CertificatesIn(folder);
    if (!std::filesystem::exists(keys.tls.authority)) {
      if (const auto files = WriteCertificates(folder, tls_hosts); !files.ok()) return files.status();
    }
  }
  return keys;
}

Argv PoolKeys::TlsFlags() const {
  if (tls.empty()) return {};
  return {"--tls-ca", tls.authority, "--tls-cert", tls.certificate, "--tls-key", tls.key};
}

Argv PoolKeys::ServerFlags() const {
  Argv flags = TlsFlags();
  if (!secret.empty()) flags.insert(flags.end(), {"--secret-file", secret});
  return flags;
}

}  // namespace rangewell::launch
