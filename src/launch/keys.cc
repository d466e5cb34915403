#include "launch/keys.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "access/key_sources.h"
#include "access/secrets.h"
#include "base/text.h"
#include "launch/certificates.h"
#include "launch/private_file.h"

namespace rangewell::launch {
namespace {

namespace fs = std::filesystem;

// A token that is there already must open this pool, since clients are told to use it.
Status CheckTokenFile(const PoolKeys& keys) {
  const auto secrets = access::LoadKeys({.secrets = {.file = keys.secret}});
  if (!secrets.ok() && IsTaken(keys.secret)) return secrets.status();
  const Result<std::string> token = ReadTextFile(keys.token);
  if (secrets.ok() && token.ok() &&
      access::CheckToken(std::make_shared<access::Credentials>(*secrets), *token).ok())
    return {};
  return {Code::kInvalid, fmt::format("{} is not a token that the secret in {} accepts; move it away, or use "
                                      "another folder",
                                      keys.token, keys.secret)};
}

Status WriteSecretAndToken(const PoolKeys& keys, const std::string& name_space) {
  if (IsTaken(keys.token)) return CheckTokenFile(keys);
  if (!IsTaken(keys.secret)) {
    if (Status status = WritePrivateFile(keys.secret, access::Secrets::NewSecret() + "\n"); !status.ok())
      return status;
  }
  const auto loaded = access::LoadKeys({.secrets = {.file = keys.secret}});
  if (!loaded.ok()) return loaded.status();
  auto token = loaded->secrets->Issue("admin", access::Right::kAdmin, {name_space});
  if (!loaded->secrets->Expect(token->claims).ok())  // That name has been revoked.
    token = loaded->secrets->Issue("admin-" + access::RandomHex(4), access::Right::kAdmin, {name_space});
  return WritePrivateFile(keys.token, token->Reveal() + "\n");
}

}  // namespace

Result<PoolKeys> PoolKeys::Write(const fs::path& folder, const std::string& name_space,
                                 const std::vector<std::string>& tls_hosts) {
  PoolKeys keys;
  if (!tls_hosts.empty()) keys.tls = CertificatesIn(folder);
  const std::array tls_files = {keys.tls.authority, keys.tls.certificate, keys.tls.key};
  const bool has_certificates = std::ranges::any_of(tls_files, IsTaken);
  if (has_certificates && !std::ranges::all_of(tls_files, IsTaken)) {
    return Status(Code::kInvalid, fmt::format("{} has only some of ca.pem, cert.pem and key.pem; add the "
                                              "others, move them away, or use another folder",
                                              folder.string()));
  }
  if (!name_space.empty()) {
    keys.secret = folder / "secret";
    keys.token = folder / "token";
    if (Status status = WriteSecretAndToken(keys, name_space); !status.ok()) return status;
  }
  if (!tls_hosts.empty() && !has_certificates) {
    if (const auto files = WriteCertificates(folder, tls_hosts); !files.ok()) return files.status();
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
