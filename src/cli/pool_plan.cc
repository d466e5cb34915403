#include "cli/pool_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "launch/certificates.h"
#include "launch/etcd.h"

namespace rangewell::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kEtcdMembers = 3;
constexpr uint16_t kFirstMetaPort = 7400;
constexpr uint16_t kFirstNodePort = 7410;
constexpr uint16_t kFirstEtcdPort = 7600;
constexpr uint16_t kSecondPortOffset = 100;

// Each has two ports: `listen`, and for now in `http` its second one.
Result<std::vector<Member>> Reserve(const std::string& role, uint32_t count, uint16_t first_port,
                                    const fs::path& folder, launch::PortReservations& ports) {
  std::vector<Member> members;
  for (uint32_t i = 0; i < count; ++i) {
    const auto listen = ports.Reserve("127.0.0.1", first_port == 0 ? 0 : first_port + i);
    if (!listen.ok()) return listen.status();
    const auto second = ports.Reserve("127.0.0.1", first_port == 0 ? 0 : first_port + kSecondPortOffset + i);
    if (!second.ok()) return second.status();
    members.push_back({.name = fmt::format("{}:{}", role, i),
                       .listen = *listen,
                       .http = *second,
                       .log = folder / fmt::format("{}-{}.log", role, i)});
  }
  return members;
}

// Returns the ledger's address.
Result<std::string> PlanEtcd(std::vector<Member>& members, const fs::path& folder, const io::TlsFiles& tls) {
  std::vector<launch::EtcdMember> etcd;
  for (Member& member : members) {
    const std::string name = fs::path(member.log).stem();
    etcd.push_back({name, member.listen, member.http, LedgerFolder(folder) / name});
    member.http = member.listen;  // etcd serves its metrics to clients; its second port is for its peers.
  }
  const auto commands = launch::EtcdCommands(etcd, tls);
  if (!commands.ok()) return commands.status();
  for (size_t i = 0; i < members.size(); ++i) {
    const fs::path note = fs::path(members[i].log).replace_extension("note");
    std::ofstream(note) << "vote\n";  // The cluster is new, so there is nothing to forget.
    members[i].argv = {launch::ThisProgram(), "guard", "--note", note, "--"};
    std::ranges::copy((*commands)[i], std::back_inserter(members[i].argv));
  }
  return launch::EtcdLedgerAddress(etcd);
}

// What follows that flag in the meta servers' command lines, if it is there.
std::string MetasValueOf(const Cluster& cluster, const std::string& flag) {
  for (const Member& member : cluster.processes) {
    const auto at = std::ranges::find(member.argv, flag);
    if (member.name.starts_with("meta:") && member.argv.end() - at > 1) return at[1];
  }
  return "";
}

}  // namespace

fs::path LedgerFolder(const fs::path& folder) { return folder / "rangewell-ledger"; }
fs::path LedgerTlsFolder(const fs::path& folder) { return folder / "rangewell-ledger-tls"; }

fs::path DiskFolder(const fs::path& folder, const Member& node) {
  return folder / fs::path(node.log).filename().replace_extension("disk");
}

Result<Cluster> PlanPool(const UpOptions& options, const fs::path& folder, const launch::PoolKeys& keys,
                         launch::PortReservations& ports) {
  // Only the default pool asks for the default ports. If all did, a new pool would take the port of another's
  // killed meta server, and with it that pool's nodes.
  const auto reserve = [&](const std::string& role, uint32_t count, uint16_t first_port) {
    return Reserve(role, count, options.dir.empty() ? first_port : 0, folder, ports);
  };
  auto metas = reserve("meta", options.metas, kFirstMetaPort);
  auto nodes = reserve("node", options.nodes, kFirstNodePort);
  auto etcd = reserve("etcd", options.ledger == "etcd" ? kEtcdMembers : 0, kFirstEtcdPort);
  for (const auto* members : {&metas, &nodes, &etcd}) {
    if (!members->ok()) return members->status();
  }
  // Certificates are all that can keep the host's other users out of etcd, and from posing as it.
  const bool own_certificates = !etcd->empty() && keys.tls.empty() && !options.insecure;
  if (own_certificates) fs::create_directory(LedgerTlsFolder(folder));
  const Result<io::TlsFiles> ledger_tls =
      own_certificates ? launch::WriteCertificates(LedgerTlsFolder(folder), {"127.0.0.1", "localhost"})
                       : keys.tls;
  if (!ledger_tls.ok()) return ledger_tls.status();
  const Result<std::string> ledger = etcd->empty() ? "sqlite:" + (LedgerFolder(folder) / "ledger.db").string()
                                                   : PlanEtcd(*etcd, folder, *ledger_tls);
  if (!ledger.ok()) return ledger.status();

  Cluster cluster;
  const std::string program = launch::ThisProgram();
  launch::Argv access_flags = keys.ServerFlags();
  if (options.insecure) access_flags.emplace_back("--insecure");
  std::string& address = cluster.address;
  // In every command line, since `down` goes by those, and another pool may have the same ports.
  const std::string name = fmt::format("up-{:08x}{:08x}", std::random_device()(), std::random_device()());
  for (Member& meta : *metas) {
    meta.argv = {program,    "meta", "--listen", meta.listen, "--http",     meta.http,
                 "--domain", name,   "--ledger", *ledger,     "--replicas", std::to_string(options.replicas)};
    if (own_certificates) {
      meta.argv.insert(std::ranges::find(meta.argv, "--ledger"),
                       {"--ledger-tls-ca", ledger_tls->authority, "--ledger-tls-cert",
                        ledger_tls->certificate, "--ledger-tls-key", ledger_tls->key});
    }
    if (!options.shedding) meta.argv.insert(meta.argv.end(), {"--shedding", "off"});
    std::ranges::copy(access_flags, std::back_inserter(meta.argv));
    address += (address.empty() ? "" : ",") + meta.listen;
  }
  cluster.custodian = {.name = "custodian",
                       .argv = {program, "custodian", name, "--many-nodes"},
                       .log = folder / "custodian.log"};
  for (Member& node : *nodes) {
    // Here a process is what fails, so each node is a failure domain of its own.
    node.argv = {program,    "node",    "--listen",    node.listen, "--http",
                 node.http,  "--pool",  address,       "--memory",  std::to_string(options.memory),
                 "--domain", node.name, "--custodian", name};
    if (options.overcommit) node.argv.emplace_back("--overcommit");
    if (options.disk_size > 0) {
      const auto disk = DiskFolder(folder, node);
      node.argv.insert(node.argv.end(), {"--disk", disk, "--disk-size", std::to_string(options.disk_size)});
    }
    if (options.share_memory) node.argv.emplace_back("--share-memory");
    std::ranges::copy(access_flags, std::back_inserter(node.argv));
  }
  for (auto* members : {&*nodes, &*metas, &*etcd}) {
    cluster.processes.insert(cluster.processes.end(), members->begin(), members->end());
  }
  return cluster;
}

void SetPoolId(Cluster& cluster, uint64_t id) {
  cluster.pool_id = id;
  for (Member& member : cluster.processes) {
    if (!IsEtcd(member) && member.argv.size() >= 2)
      member.argv.insert(member.argv.begin() + 2, {"--pool-id", FormatPoolId(id)});
  }
}

LocalLedger LedgerOf(const Cluster& cluster) {
  const std::string prefix = MetasValueOf(cluster, "--ledger-tls-ca").empty() ? "--tls" : "--ledger-tls";
  return {MetasValueOf(cluster, "--ledger"),
          {MetasValueOf(cluster, prefix + "-ca"), MetasValueOf(cluster, prefix + "-cert"),
           MetasValueOf(cluster, prefix + "-key")}};
}

std::string RecoverCommandFor(const Cluster& cluster) {
  std::string command = "rangewell recover --pool " + cluster.address;
  for (const char* flag : {"--ledger", "--secret-file", "--tls-ca", "--tls-cert", "--tls-key",
                           "--ledger-tls-ca", "--ledger-tls-cert", "--ledger-tls-key"}) {
    if (const std::string value = MetasValueOf(cluster, flag); !value.empty())
      command += fmt::format(" {} '{}'", flag, value);
  }
  return command;
}

UpOptions OptionsOf(const Cluster& cluster) {
  UpOptions options{.nodes = 0, .metas = 0};
  launch::Argv words;
  for (const Member& member : cluster.processes) {
    if (IsEtcd(member)) {
      options.ledger = "etcd";
      continue;
    }
    ++(member.name.starts_with("node:") ? options.nodes : options.metas);
    std::ranges::copy(member.argv, std::back_inserter(words));
  }
  const auto has = [&](std::string_view flag) { return std::ranges::count(words, flag) > 0; };
  const auto number = [&](std::string_view flag) -> uint64_t {
    const auto at = std::ranges::find(words, flag);
    return words.end() - at > 1 ? std::strtoull(at[1].c_str(), nullptr, 10) : 0;
  };
  options.memory = number("--memory");
  options.overcommit = has("--overcommit");
  options.replicas = static_cast<uint32_t>(number("--replicas"));
  options.shedding = !has("--shedding");
  options.secure = has("--secret-file");
  options.insecure = has("--insecure");
  options.share_memory = has("--share-memory");
  options.disk_size = number("--disk-size");
  options.tls = has("--tls-ca");
  return options;
}

std::string UpFlags(const UpOptions& options) {
  std::string flags =
      fmt::format("--nodes {} --metas {} --memory {} --replicas {} --ledger {}", options.nodes, options.metas,
                  options.memory, options.replicas, options.ledger);
  if (options.disk_size > 0) flags += fmt::format(" --disk-size {}", options.disk_size);
  for (const auto& [flag, given] : {std::pair(" --shedding off", !options.shedding),
                                    {" --overcommit", options.overcommit},
                                    {" --secure", options.secure},
                                    {" --insecure", options.insecure},
                                    {" --share-memory", options.share_memory},
                                    {" --tls", options.tls}}) {
    if (given) flags += flag;
  }
  return flags;
}

}  // namespace rangewell::cli
