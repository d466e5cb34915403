// What an operator, careful or not, does to the pool's etcd members.
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "common/clock.h"
#include "common/must.h"
#include "pool/pool.h"

namespace rangewell::bench {
namespace {

namespace fs = std::filesystem;

constexpr double kPatienceSeconds = 60;

template <typename Attempt>
void Insist(const std::string& what, Attempt attempt) {
  for (const double limit = Now() + kPatienceSeconds; !attempt(); SleepFor(0.2)) {
    if (Now() > limit) throw std::runtime_error("etcd would not " + what);
  }
}

}  // namespace

fs::path Pool::EtcdData(uint32_t member) const { return folder_ / fmt::format("etcd-{}", member); }

// The JSON that etcdctl prints after asking `member`, if it succeeds.
std::optional<std::string> Pool::Etcdctl(uint32_t member, const launch::Argv& arguments) {
  const auto program = launch::FindProgram("etcdctl");
  if (!program) throw std::runtime_error("etcdctl is not in PATH; install it (Debian: etcd-client)");
  launch::Argv argv = {*program, "--endpoints=" + AddressOf({Role::kEtcd, member}), "--write-out=json",
                       "--command-timeout=1s"};
  if (const io::TlsFiles& tls = keys_.tls; !tls.empty()) {
    argv.insert(argv.end(), {"--cacert=" + tls.authority, "--cert=" + tls.certificate, "--key=" + tls.key});
  }
  argv.insert(argv.end(), arguments.begin(), arguments.end());
  const fs::path output = folder_ / "etcdctl.log";
  fs::remove(output);
  const auto visit = VisitOwnHost();
  for (auto process = Must(launch::Process::Start(argv, {output})); process.Running();) SleepFor(0.005);
  std::string line;
  std::getline(std::ifstream(output), line);
  if (!nlohmann::json::accept(line) || line.find("\"header\"") == std::string::npos) return std::nullopt;
  return line;
}

uint32_t Pool::EtcdLeader() {
  uint32_t member = 0;
  Insist("elect a leader", [&] {
    for (member = 0; member < shape_.etcds; ++member) {
      const auto answer = Etcdctl(member, {"endpoint", "status"});
      if (!answer) continue;
      const nlohmann::json status = nlohmann::json::parse(*answer).at(0).at("Status");
      if (status.value("leader", uint64_t{0}) == status.at("header").at("member_id")) return true;
    }
    return false;
  });
  return member;
}

void Pool::BackUpEtcd(uint32_t member) {
  const fs::path backup = EtcdData(member) += ".old";
  fs::remove_all(backup);
  Pause({Role::kEtcd, member});
  SleepFor(0.01);
  fs::copy(EtcdData(member), backup, fs::copy_options::recursive);
  Resume({Role::kEtcd, member});
}

void Pool::RestoreEtcd(uint32_t member) {
  Server& server = servers_[IndexOf({Role::kEtcd, member})];
  Kill(server.target);
  server.dying.reset();
  fs::remove_all(EtcdData(member));
  fs::rename(EtcdData(member) += ".old", EtcdData(member));
  Start(server);
  server.may_end = true;
}

void Pool::ReplaceEtcd(uint32_t member) {
  Server& server = servers_[IndexOf({Role::kEtcd, member})];
  Kill(server.target);
  server.dying.reset();
  server.may_end = false;
  fs::remove_all(EtcdData(member));

  const std::string flag = "--listen-peer-urls=";
  const std::string url = std::ranges::find_if(server.argv, [&](auto& word) {
                            return word.starts_with(flag);
                          })->substr(flag.size());
  // A change that timed out may have been made, so the list of members decides what is left to do.
  const uint32_t other = (member + 1) % shape_.etcds;
  Insist("replace a member", [&] {
    const auto answer = Etcdctl(other, {"member", "list"});
    if (!answer) return false;
    const nlohmann::json members = nlohmann::json::parse(*answer).at("members");
    for (const nlohmann::json& listed : members) {
      if (listed.at("peerURLs").at(0) != url) continue;
      if (!listed.contains("name")) return true;  // Added, and not yet started.
      Etcdctl(other, {"member", "remove", fmt::format("{:x}", listed.at("ID").get<uint64_t>())});
      return false;
    }
    Etcdctl(other, {"member", "add", fmt::format("etcd{}", member), "--peer-urls=" + url});
    return false;
  });
  const std::string joining = "--initial-cluster-state=existing";
  if (server.argv.back() != joining) server.argv.push_back(joining);
  Start(server);
}

}  // namespace rangewell::bench
