#include "ledger/guard/etcd_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <map>

#include "ledger/guard/http.h"
#include "ledger/ledger.h"

namespace rangewell::guard {
namespace {

std::string Setting(const std::vector<std::string>& command, const std::string& name,
                    const std::string& otherwise = "") {
  const char* variable =
      std::getenv(("ETCD_" + absl::AsciiStrToUpper(absl::StrReplaceAll(name, {{"-", "_"}}))).c_str());
  std::string value = variable != nullptr ? variable : "";
  for (size_t i = 1; i < command.size(); ++i) {
    for (const std::string& flag : {"-" + name, "--" + name}) {
      if (command[i].starts_with(flag + "=")) value = command[i].substr(flag.size() + 1);
      if (command[i] == flag && i + 1 < command.size()) value = command[i + 1];
    }
  }
  return value.empty() ? otherwise : value;
}

// From 3.5 on, etcd may have a second certificate, which is for dialing.
Result<io::TlsContext::Ptr> LoadTls(const std::vector<std::string>& command, const std::string& side,
                                    bool dials) {
  const bool second = dials && !Setting(command, side + "client-cert-file").empty();
  const std::string own = second ? side + "client-" : side;
  if (Setting(command, own + "cert-file").empty()) return io::TlsContext::Ptr();
  return io::TlsContext::Load(
      {Setting(command, side + "trusted-ca-file", Setting(command, "peer-trusted-ca-file")),
       Setting(command, own + "cert-file"), Setting(command, own + "key-file")});
}

}  // namespace

Result<EtcdSettings> EtcdSettings::From(const std::vector<std::string>& command) {
  const std::string name = Setting(command, "name", "default");
  std::map<std::string, std::string> members;
  for (const auto& member : absl::StrSplit(Setting(command, "initial-cluster"), ',', absl::SkipEmpty()))
    members.insert(std::pair<std::string, std::string>(absl::StrSplit(member, '=')));
  if (!members.contains(name) || !Setting(command, "config-file").empty()) {
    return Status(Code::kInvalid,
                  "etcd needs an --initial-cluster with every member in it, its own --name too. Give its "
                  "settings as flags or in the environment, and not in a --config-file");
  }
  EtcdSettings settings;
  const std::string data = Setting(command, "data-dir", name + ".etcd");
  settings.log_folder = Setting(command, "wal-dir", data + "/member/wal");
  settings.database = data + "/member/snap/db";
  if (!absl::SimpleAtoi(Setting(command, "quota-backend-bytes"), &settings.quota) || settings.quota == 0)
    settings.quota = ledger::Space::kDefaultQuota;
  settings.joins = Setting(command, "initial-cluster-state") == "existing";
  settings.client_urls = absl::StrSplit(Setting(command, "advertise-client-urls") + "," +
                                            Setting(command, "listen-client-urls", "http://localhost:2379"),
                                        ',', absl::SkipEmpty());
  settings.http_urls = absl::StrSplit(Setting(command, "listen-client-http-urls"), ',', absl::SkipEmpty());
  settings.client_urls.insert(settings.client_urls.begin(), settings.http_urls.begin(),
                              settings.http_urls.end());
  settings.listen =
      absl::StrSplit(Setting(command, "listen-peer-urls", "http://localhost:2380"), ',', absl::SkipEmpty());
  settings.self = members.extract(name).mapped();
  for (const auto& [other, url] : members) settings.others.push_back(url);

  const auto listen_tls = LoadTls(command, "peer-", /*dials=*/false);
  if (!listen_tls.ok()) return listen_tls.status();
  const auto peer_tls = LoadTls(command, "peer-", /*dials=*/true);
  if (!peer_tls.ok()) return peer_tls.status();
  const auto client_tls = LoadTls(command, "", /*dials=*/true);
  if (!client_tls.ok()) return client_tls.status();
  settings.listen_tls = *listen_tls;
  settings.peer_tls = *peer_tls;
  settings.client_tls = *client_tls;
  if (UsesTls(settings.self) && !settings.listen_tls)
    return Status(Code::kInvalid, "with https, etcd needs --peer-cert-file and --peer-trusted-ca-file");
  return settings;
}

}  // namespace rangewell::guard
