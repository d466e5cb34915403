// `rangewell secret`, `rangewell token` and `rangewell certs`.

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "access/key_sources.h"
#include "base/text.h"
#include "cli/commands.h"
#include "launch/certificates.h"
#include "launch/private_file.h"

namespace rangewell::cli {
namespace {

// Overwriting a pool's only secret by mistake would lock every client out.
Status Deliver(const std::string& text, const std::string& output, bool may_replace) {
  if (output == "-") {
    fmt::print("{}\n", text);
    return {};
  }
  if (!may_replace && std::filesystem::exists(output)) {
    return {Code::kInvalid,
            fmt::format("{0} exists; to add a secret to it, run `rangewell secret >> {0}`", output)};
  }
  return launch::WritePrivateFile(output, text + "\n");
}

}  // namespace

access::TextOrFile SecretSource(const std::string& file) {
  return {FromEnvironment("RANGEWELL_SECRET"), file};
}

Status MakeSecret(const std::string& output) {
  // The file that this is appended to, perhaps through a pipe, may lack its last newline. An empty line does
  // no harm.
  if (struct stat file{}; output == "-" && fstat(STDOUT_FILENO, &file) == 0 &&
                          (S_ISREG(file.st_mode) ? file.st_size > 0 : isatty(STDOUT_FILENO) == 0))
    fmt::print("\n");
  return Deliver(access::Secrets::NewSecret(), output, /*may_replace=*/false);
}

Status MakeToken(const TokenCommand& command) {
  const Result<access::Keys> keys = access::LoadKeys({.secrets = SecretSource(command.secret_file)});
  if (!keys.ok()) return keys.status();
  if (!keys->secrets) {
    return {Code::kInvalid, "a token is made from the pool's secret; give --secret-file or RANGEWELL_SECRET"};
  }
  const Result<access::Token> token =
      keys->secrets->Issue(command.name.empty() ? access::RandomHex(4) : command.name,
                           access::ParseRight(command.right).value(), command.name_spaces);
  if (!token.ok()) return token.status();
  return Deliver(token->Reveal(), command.output, /*may_replace=*/true);
}

Status MakeCertificates(const std::string& dir, const std::vector<std::string>& hosts, bool replace) {
  const io::TlsFiles existing = launch::CertificatesIn(dir);
  for (const std::string& file : {existing.authority, existing.certificate, existing.key}) {
    if (!replace && std::filesystem::exists(file))
      return {Code::kInvalid, fmt::format("{} exists; name another folder, or add --replace", file)};
  }
  std::filesystem::create_directories(dir);
  const Result<io::TlsFiles> files = launch::WriteCertificates(dir, hosts);
  if (!files.ok()) return files.status();
  fmt::print("For servers: --tls-ca {0} --tls-cert {1} --tls-key {2}\nFor clients: RANGEWELL_TLS_CA={0}\n",
             files->authority, files->certificate, files->key);
  return {};
}

}  // namespace rangewell::cli
