#include "launch/keys.h"

#include "access/secrets.h"
#include "launch/certificates.h"
#include "launch/private_file.h"

namespace rangewell::launch {

Result<PoolKeys> PoolKeys::Write(const std::filesystem::path& folder, const std::string& name_space,
                                 const std::vector<std::string>& tls_hosts) {
  PoolKeys keys;
  if (!name_space.empty()) {
    keys = {.secret = folder / "secret", .token = folder / "token"};
    const std::string text = access::Secrets::NewSecret();
    const auto token = access::Secrets::Parse(text)->Issue("admin", access::Right::kAdmin, {name_space});
    if (Status status = WritePrivateFile(keys.secret, text + "\n"); !status.ok()) return status;
    if (Status status = WritePrivateFile(keys.token, token->Reveal() + "\n"); !status.ok()) return status;
  }
  if (!tls_hosts.empty()) {
    const auto files = WriteCertificates(folder, tls_hosts);
    if (!files.ok()) return files.status();
    keys.tls = *files;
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
