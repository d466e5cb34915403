#include "launch/etcd.h"

namespace rangewell::launch {

Result<std::vector<Argv>> EtcdCommands(const std::vector<EtcdMember>& members, const io::TlsFiles& tls) {
  const auto etcd = FindProgram("etcd");
  if (!etcd) return Status(Code::kUnavailable, "etcd is not in PATH; install it (Debian: etcd-server)");

  const std::string scheme = tls.empty() ? "http://" : "https://";
  std::string cluster;
  for (const EtcdMember& member : members) {
    cluster += (cluster.empty() ? "" : ",") + member.name + "=" + scheme + member.peer;
  }
  std::vector<Argv> commands;
  for (const EtcdMember& member : members) {
    commands.push_back({
        etcd->string(),
        "--name=" + member.name,
        "--data-dir=" + member.data_dir.string(),
        "--listen-client-urls=" + scheme + member.client,
        "--advertise-client-urls=" + scheme + member.client,
        "--listen-peer-urls=" + scheme + member.peer,
        "--initial-advertise-peer-urls=" + scheme + member.peer,
        "--initial-cluster=" + cluster,
        // An election should be over before the owners of shards stop being confirmed, and a member that
        // comes back should not force one.
        "--heartbeat-interval=50",
        "--election-timeout=500",
        "--pre-vote",
        "--logger=zap",
        "--log-level=warn",
    });
    if (tls.empty()) continue;
    for (const std::string side : {"--", "--peer-"}) {
      commands.back().insert(
          commands.back().end(),
          {side + "trusted-ca-file=" + tls.authority, side + "cert-file=" + tls.certificate,
           side + "key-file=" + tls.key, side + "client-cert-auth"});
    }
  }
  return commands;
}

std::string EtcdLedgerAddress(const std::vector<EtcdMember>& members) {
  std::string clients;
  for (const EtcdMember& member : members) clients += (clients.empty() ? "" : ",") + member.client;
  return "etcd:" + clients;
}

}  // namespace rangewell::launch
