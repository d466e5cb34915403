// Reads a process's keys from its files, and again whenever they change.
#pragma once

#include <map>
#include <string>
#include <thread>
#include <vector>

#include "access/credentials.h"
#include "io/tls/own_certificate.h"

namespace rangewell::access {

// Text that is given as it is, or else by the path of a file.
struct TextOrFile {
  std::string text;
  std::string file;

  bool empty() const { return text.empty() && file.empty(); }
};

struct KeySources {
  TextOrFile token;    // A client's.
  TextOrFile secrets;  // A server's.
  io::TlsFiles tls;
  std::string host;  // By which peers reach a server, and which its certificate must therefore name.
  std::optional<uid_t> only_user = {};  // As in Keys.
  bool for_etcd = false;                // Which asks its clients for their certificates.
};

Result<Keys> LoadKeys(const KeySources& sources);

// If any source is a file, a thread looks at it for as long as this object lasts. A file that cannot be used
// is complained of and tried again, and the keys stay as they were. So is a certificate that peers would
// refuse, unless they would have refused the one in use on the same count.
class KeyWatcher {
 public:
  static Result<KeyWatcher> Start(const KeySources& sources);

  KeyWatcher(KeyWatcher&&) = default;
  ~KeyWatcher();

  CredentialsPtr credentials() const { return credentials_; }

 private:
  struct Shared;

  KeyWatcher() = default;
  static void Watch(const std::shared_ptr<Shared>& shared, const KeySources& sources,
                    std::map<std::string, std::string> seen, io::CertificateReport in_use,
                    Credentials& credentials);

  std::shared_ptr<Credentials> credentials_;
  std::shared_ptr<Shared> shared_;
  std::thread thread_;
};

}  // namespace rangewell::access
