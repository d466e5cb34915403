#include "ledger/guard/snapshot_watch.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_future.hpp>
#include <csignal>
#include <thread>

#include "base/time.h"
#include "io/endpoint.h"
#include "ledger/etcd/etcd_json.h"
#include "ledger/guard/etcd_settings.h"
#include "ledger/guard/http.h"

namespace rangewell::guard {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;

constexpr Duration kLookEvery = 1s;
// Of the quota. Compaction and eviction keep a member below this, and the meta servers still take some puts.
constexpr double kEndSnapshotsFrom = 0.8;
static_assert(ledger::Space::kCrowded < kEndSnapshotsFrom);

bool IsTooFull(uint64_t bytes, uint64_t quota) {
  return ledger::Space{quota, bytes}.share_used() >= kEndSnapshotsFrom;
}

asio::awaitable<std::optional<ledger::etcd::Reply>> AskForMetrics(const EtcdSettings& settings) {
  for (const std::string& url : settings.client_urls) {
    const std::optional<Answer> answer = co_await Ask(url, settings.client_tls, "/metrics", "");
    if (answer && answer->ok) co_return ledger::etcd::ParseMetrics(answer->body);
  }
  co_return std::nullopt;
}

// Nothing tells a snapshot's connection from the others, whose clients simply connect again.
int HangUpOnClients(pid_t etcd, const EtcdSettings& settings) {
  const auto process = static_cast<int>(syscall(SYS_pidfd_open, etcd, 0));
  int count = 0;
  std::error_code ignored;
  for (const fs::path& entry : fs::directory_iterator(fmt::format("/proc/{}/fd", etcd), ignored)) {
    const auto socket = static_cast<int>(syscall(SYS_pidfd_getfd, process, std::stoi(entry.filename()), 0));
    if (socket < 0) continue;
    const std::optional<io::Endpoint> local = io::Endpoint::LocalOf(socket);
    const auto at_its_port = [&](const std::string& url) {
      return PortIn(url) == std::to_string(local->port());
    };
    if (local && io::Endpoint::PeerOf(socket) && std::ranges::any_of(settings.client_urls, at_its_port))
      count += shutdown(socket, SHUT_RDWR) == 0 ? 1 : 0;
    close(socket);
  }
  close(process);
  return count;
}

[[noreturn]] void Watch(pid_t etcd, const std::vector<std::string>& command, const EtcdSettings& at_start) {
  for (uint64_t begun_when_ended = 0;; std::this_thread::sleep_for(kLookEvery)) {
    std::error_code absent;
    const uint64_t file_bytes = fs::file_size(at_start.database, absent);
    if (absent || !IsTooFull(file_bytes, at_start.quota)) continue;
    const auto settings = EtcdSettings::From(command);  // Its certificates may have been renewed.
    if (!settings.ok()) continue;
    asio::io_context context;
    auto asked = asio::co_spawn(context, AskForMetrics(*settings), asio::use_future);
    context.run();
    const std::optional<ledger::etcd::Reply> metrics = asked.get();
    if (!metrics || !metrics->snapshot_open() || !IsTooFull(metrics->bytes_in_use, metrics->quota)) continue;
    if (std::exchange(begun_when_ended, metrics->snapshots_begun) == metrics->snapshots_begun) continue;
    spdlog::warn(
        HangUpOnClients(etcd, *settings) > 0
            ? "a snapshot was about to fill etcd, so its clients' connections have been closed"
            : "a snapshot is about to fill etcd, and pidfd_getfd may not be used to end it: stop the "
              "backup");
  }
}

}  // namespace

Status WatchSnapshots(const std::vector<std::string>& command, const EtcdSettings& settings) {
  const pid_t etcd = getpid();
  const pid_t child = fork();
  if (child < 0) return {Code::kUnavailable, "cannot fork: " + std::generic_category().message(errno)};
  if (child > 0) {
    prctl(PR_SET_PTRACER, child);  // Under Yama, a child may not otherwise borrow its parent's descriptors.
    return {};
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "snapshot-watch");
  if (getppid() != etcd) _exit(0);
  Watch(etcd, command, settings);
}

}  // namespace rangewell::guard
