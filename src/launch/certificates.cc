#include "launch/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "access/token.h"
#include "base/check.h"
#include "launch/private_file.h"

namespace rangewell::launch {
namespace {

namespace fs = std::filesystem;

using PrivateKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr long kDaySeconds = 24 * 3600;

struct Identity {
  PrivateKey key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free};
  Certificate certificate{X509_new(), X509_free};
};

// False if an extension is malformed.
bool Certify(Identity& subject, const std::string& name, const Extensions& extensions,
             const Identity& issuer) {
  X509* certificate = subject.certificate.get();
  RW_CHECK(subject.key != nullptr && certificate != nullptr);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), std::stoull(access::RandomHex(7), nullptr, 16));
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kDaySeconds);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 365 * kDaySeconds);
  X509_set_pubkey(certificate, subject.key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str());
    if (extension == nullptr) return false;
    X509_add_ext(certificate, extension, -1);
    X509_EXTENSION_free(extension);
  }
  return X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
}

template <typename Write, typename... Arguments>
std::string Pem(Write write, Arguments... arguments) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> memory(BIO_new(BIO_s_mem()), BIO_free);
  RW_CHECK(write(memory.get(), arguments...) == 1);
  char* bytes = nullptr;
  const long length = BIO_get_mem_data(memory.get(), &bytes);
  return {bytes, static_cast<size_t>(length)};
}

std::string AlternativeNames(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    in6_addr ip;
    const bool numeric =
        inet_pton(AF_INET, host.c_str(), &ip) == 1 || inet_pton(AF_INET6, host.c_str(), &ip) == 1;
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", numeric ? "IP" : "DNS", host);
  }
  return names;
}

}  // namespace

io::TlsFiles CertificatesIn(const fs::path& folder) {
  return {folder / "ca.pem", folder / "cert.pem", folder / "key.pem"};
}

Result<io::TlsFiles> WriteCertificates(const fs::path& folder, const std::vector<std::string>& hosts) {
  Identity authority;
  Identity server;
  RW_CHECK(Certify(authority, "Rangewell test authority " + access::RandomHex(4),
                   {{NID_basic_constraints, "critical,CA:TRUE"},
                    {NID_key_usage, "critical,keyCertSign"},
                    {NID_subject_key_identifier, "hash"}},
                   authority));
  // Meta servers, and etcd's own gateway, show it to etcd as a client's.
  if (!Certify(server, "Rangewell test server",
               {{NID_subject_alt_name, AlternativeNames(hosts)},
                {NID_ext_key_usage, "serverAuth,clientAuth"},
                {NID_authority_key_identifier, "keyid"}},
               authority)) {
    return Status(Code::kInvalid, "a host is neither a name nor an IP address: " + io::TakeOpenSslError());
  }
  const io::TlsFiles files = CertificatesIn(folder);
  for (const auto& [path, pem] :
       {std::pair(files.authority, Pem(PEM_write_bio_X509, authority.certificate.get())),
        {files.certificate, Pem(PEM_write_bio_X509, server.certificate.get())},
        {files.key,
         Pem(PEM_write_bio_PrivateKey, server.key.get(), nullptr, nullptr, 0, nullptr, nullptr)}}) {
    if (Status status = WritePrivateFile(path, pem); !status.ok()) return status;
  }
  fs::permissions(files.authority, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  return files;
}

}  // namespace rangewell::launch
