// `rangewell node` and `rangewell meta`.

#include <fmt/core.h>
#include <netdb.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <future>

#include "cli/commands.h"
#include "cli/stop_signals.h"
#include "cli/units.h"
#include "io/loop_threads.h"
#include "ledger/open.h"
#include "meta/server.h"
#include "monitor/sites.h"
#include "node/node.h"

namespace rangewell::cli {
namespace {

// A handover waits up to 2 s for its heirs to catch up, and then for the ledger.
constexpr Duration kHandoverLimit = 5s;

enum class Reach { kLoopback, kOneInterface, kAllInterfaces };

Result<Reach> ReachOf(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos)
    return Status(Code::kInvalid, fmt::format("'{}' is not HOST:PORT", address));
  std::string host = address.substr(0, colon);
  std::erase_if(host, [](char c) { return c == '[' || c == ']'; });
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    return Status(Code::kInvalid, fmt::format("cannot listen on '{}': {}", address, gai_strerror(error)));
  }
  Reach reach = Reach::kLoopback;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next) {
    char digits[NI_MAXHOST] = {};
    getnameinfo(entry->ai_addr, entry->ai_addrlen, digits, sizeof(digits), nullptr, 0, NI_NUMERICHOST);
    const std::string_view ip = digits;
    if (ip.starts_with("127.") || ip == "::1") continue;
    reach = std::max(reach, ip == "0.0.0.0" || ip == "::" ? Reach::kAllInterfaces : Reach::kOneInterface);
  }
  freeaddrinfo(found);
  return reach;
}

Status CheckAddresses(const std::string& listen, const std::string& advertise, const ServerOptions& options) {
  for (const std::string& address : {listen, options.http.empty() ? listen : options.http}) {
    const Result<Reach> reach = ReachOf(address);
    if (!reach.ok()) return reach.status();
    if (*reach != Reach::kLoopback && !options.insecure && SecretSource(options.secret_file).empty()) {
      return {
          Code::kInvalid,
          fmt::format(
              "{} is beyond loopback, so whoever reaches it could read and remove "
              "every object; give the pool a secret (--secret-file or RANGEWELL_SECRET), or add --insecure",
              address)};
    }
    if (*reach == Reach::kAllInterfaces && address == listen && advertise.empty()) {
      return {Code::kInvalid, fmt::format("others cannot connect to {}; add --advertise HOST:PORT", address)};
    }
  }
  return {};
}

Result<access::KeyWatcher> WatchKeys(const ServerOptions& options) {
  const io::TlsFiles& tls = options.tls;
  if (!tls.empty() && (tls.authority.empty() || tls.certificate.empty() || tls.key.empty())) {
    return Status(Code::kInvalid, "TLS needs all of --tls-ca, --tls-cert and --tls-key");
  }
  return access::KeyWatcher::Start({.secrets = SecretSource(options.secret_file), .tls = tls});
}

// Hundreds of hosts each keep several connections open, and the usual soft limit is 1024.
void RaiseOpenFileLimit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

// A node shares its host with serving, and the small nodes of a local pool share theirs with each other.
int DefaultNodeThreads(uint64_t memory) {
  constexpr uint64_t kMemoryPerThread = uint64_t{128} << 20;
  cpu_set_t allowed;
  const uint64_t cores =
      sched_getaffinity(0, sizeof(allowed), &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
  return static_cast<int>(std::clamp<uint64_t>(std::min(cores / 2, memory / kMemoryPerThread), 1, 8));
}

// Null if no address was given.
Result<std::unique_ptr<monitor::HttpServer>> ServeHttp(const std::string& address, monitor::Site site) {
  if (address.empty()) return std::unique_ptr<monitor::HttpServer>();
  return monitor::HttpServer::Start(address, std::move(site));
}

}  // namespace

Status RunNode(const NodeOptions& options) {
  node::Config config = options.config;
  if (Status status = CheckAddresses(config.listen, config.advertise, options.server); !status.ok())
    return status;
  const StopSignals stop;
  RaiseOpenFileLimit();
  const auto keys = WatchKeys(options.server);
  if (!keys.ok()) return keys.status();
  config.credentials = keys->credentials();

  const int thread_count = options.threads > 0 ? options.threads : DefaultNodeThreads(config.memory);
  io::LoopThreads threads(thread_count, "node");
  auto node = node::Node::Start(threads.loops(), config);
  if (!node.ok()) return node.status();
  auto http = ServeHttp(options.server.http, monitor::NodeSite(**node, threads.loops()));
  if (!http.ok()) return http.status();
  spdlog::info("node on {} with {} and {} threads", (*node)->address(), FormatSize(config.memory),
               thread_count);
  threads.Start();
  stop.Wait();
  (*http).reset();
  threads.Stop();
  return {};
}

Status RunMeta(const MetaOptions& options) {
  meta::Config config = options.config;
  if (Status status = CheckAddresses(config.listen, config.advertise, options.server); !status.ok())
    return status;
  const StopSignals stop;
  RaiseOpenFileLimit();
  const auto keys = WatchKeys(options.server);
  if (!keys.ok()) return keys.status();
  config.credentials = keys->credentials();
  const auto ledger_keys = access::KeyWatcher::Start(
      {.tls = options.ledger_tls.empty() ? options.server.tls : options.ledger_tls});
  if (!ledger_keys.ok()) return ledger_keys.status();

  io::LoopThreads threads(1, "meta");
  io::Loop& loop = *threads.loops().front();
  auto ledger = ledger::Open(loop, options.ledger, ledger_keys->credentials());
  if (!ledger.ok()) return ledger.status();
  auto server = meta::Server::Start(loop, **ledger, config);
  if (!server.ok()) return server.status();
  auto http = ServeHttp(options.server.http, monitor::MetaSite(**server, loop, config.credentials));
  if (!http.ok()) return http.status();
  spdlog::info("meta server on {} with ledger {}", (*server)->address(), options.ledger);
  threads.Start();
  stop.Wait();

  std::promise<void> left;
  loop.Post([&] { (*server)->Leave([&] { left.set_value(); }); });
  if (left.get_future().wait_for(kHandoverLimit) == std::future_status::ready) {
    spdlog::info("this server has left the pool, and owns no shard");
  } else {
    spdlog::warn(
        "the ledger did not record a handover, so the other meta servers will take over by themselves");
  }
  (*http).reset();
  threads.Stop();
  return {};
}

}  // namespace rangewell::cli
