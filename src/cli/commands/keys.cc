// `rangewell secret`, `rangewell token` and `rangewell certs`.

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "access/cryptography.h"
#include "access/key_sources.h"
#include "base/text.h"
#include "cli/commands.h"
#include "launch/certificates.h"
#include "launch/private_file.h"

namespace rangewell::cli {
namespace {

Status Deliver(const std::string& text, const std::string& output) {
  if (output != "-") return launch::WritePrivateFile(output, text + "\n");
  fmt::print("{}\n", text);
  return {};
}

// A new token takes the place of an old one, or of an empty file. Anything else may be the only copy of a
// key.
bool MayHoldNewToken(const std::string& path) {
  if (path == "-" || !launch::IsTaken(path)) return true;
  std::error_code unknown;
  if (!std::filesystem::is_regular_file(path, unknown)) return false;
  const Result<std::string> text = ReadTextFile(path);
  if (!text.ok()) return false;
  return text->empty() ? !std::filesystem::is_symlink(path, unknown) : access::Token::Parse(*text).ok();
}

}  // namespace

access::TextOrFile SecretSource(const std::string& file) {
  return {FromEnvironment("RANGEWELL_SECRET"), file};
}

Status MakeSecret(const std::string& output) {
  if (Status status = access::CheckCryptography(); !status.ok()) return status;
  // Overwriting a pool's only secret by mistake would lock every client out.
  if (output != "-" && launch::IsTaken(output)) {
    return {Code::kInvalid,
            fmt::format("{0} exists; to add a secret to it, run `rangewell secret >> {0}`", output)};
  }
  // The file that this is appended to, perhaps through a pipe, may lack its last newline. An empty line does
  // no harm.
  if (struct stat file{}; output == "-" && fstat(STDOUT_FILENO, &file) == 0 &&
                          (S_ISREG(file.st_mode) ? file.st_size > 0 : isatty(STDOUT_FILENO) == 0))
    fmt::print("\n");
  return Deliver(access::Secrets::NewSecret(), output);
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
  if (!MayHoldNewToken(command.output)) {
    return {Code::kInvalid,
            fmt::format("{} exists, and is not a token; name another file, or delete it", command.output)};
  }
  return Deliver(token->Reveal(), command.output);
}

Status MakeCertificates(const std::string& dir, const std::vector<std::string>& hosts, bool replace) {
  if (Status status = access::CheckCryptography(); !status.ok()) return status;
  const io::TlsFiles existing = launch::CertificatesIn(dir);
  for (const std::string& file : {existing.authority, existing.certificate, existing.key}) {
    if (!replace && launch::IsTaken(file))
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
