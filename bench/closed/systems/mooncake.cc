#include "closed/systems/mooncake.h"

#include <fmt/format.h>

#include <fstream>

#include "closed/systems/python_clients.h"
#include "common/clock.h"

namespace rangewell::bench {
namespace {

constexpr char kVenv[] = ".venv-mooncake";
constexpr int kTimerSlackNs = 1000000;

// The queues are long enough for 16,000 ranges in flight.
const launch::Argv kEnvironment = {"MC_TCP_BIND_ADDRESS=127.0.0.1",
                                   "MC_TCP_ENABLE_CONNECTION_POOL=1",
                                   "MC_TCP_MAX_QUEUED_TRANSFERS_PER_PEER=65535",
                                   "MC_TCP_MAX_PENDING_ADMISSIONS_PER_PEER=65535",
                                   "MC_TCP_ADMISSION_TIMEOUT_MS=60000",
                                   "MC_TCP_SLICE_SIZE=1048576",
                                   "MC_STORE_CLIENT_METRIC=0"};

// The package's launcher would start the master as a child, out of sight of the CPU count.
std::filesystem::path FindMaster() {
  const std::filesystem::path venv = std::filesystem::path(PythonCommand(kVenv, {})[0]).parent_path() / "..";
  for (const auto& python : std::filesystem::directory_iterator(venv / "lib")) {
    const auto master = python.path() / "site-packages/mooncake/mooncake_master";
    if (exists(master)) return master;
  }
  throw std::runtime_error("Mooncake is not installed; run `make bench`");
}

class Mooncake final : public System {
 public:
  Mooncake(const Deployment& deployment, const SharedMemory& memory) {
    const uint16_t port = servers_.ReservePort();
    const std::string address = fmt::format("127.0.0.1:{}", port);
    servers_.Start({FindMaster(), "--rpc_address=127.0.0.1", fmt::format("--rpc_port={}", port),
                    "--metrics_host=127.0.0.1", fmt::format("--metrics_port={}", servers_.ReservePort()),
                    "--enable_metric_reporting=false"});
    try {
      Socket::Connect(port);
    } catch (const std::exception&) {
      servers_.CheckRunning();  // If the master has ended, its log is the better explanation.
      throw;
    }

    // Each process moves its bytes on one thread. Large ranges want as many as the nodes have threads, and
    // small ones do better with fewer. Room for one more copy keeps the master from evicting.
    const bool large = deployment.shape.prefix_bytes >= 64 << 10;
    const int count =
        deployment.nodes * (large ? deployment.node_threads : std::min(2, deployment.node_threads));
    const uint64_t bytes =
        (deployment.copies + 1) * (deployment.shape.objects / count + 1) * deployment.shape.object_bytes();
    const nlohmann::json segment = {
        {"role", "mooncake-segment"}, {"address", address}, {"segment_bytes", bytes}};
    std::vector<std::filesystem::path> logs;
    for (int i = 0; i < count; ++i)
      logs.push_back(servers_.Start(PythonCommand(kVenv, segment), kEnvironment));
    nlohmann::json settings = {{"role", "mooncake"}, {"address", address}, {"timer_slack_ns", kTimerSlackNs}};
    for (const auto& log : logs) settings["segments"].push_back(AwaitSegmentName(log));

    clients_.emplace(deployment, memory, PythonClients::Setup{kVenv, settings, kEnvironment, large ? 16 : 8});
  }

  void Load(uint32_t object, ConstBuffer contents) override { clients_->Load(object, contents); }

  void Read(int reader, uint32_t object, Buffer into, Done done) override {
    clients_->Read(reader, object, into, std::move(done));
  }

  std::vector<pid_t> processes() const override {
    std::vector<pid_t> pids = servers_.pids();
    std::ranges::copy(clients_->pids(), back_inserter(pids));
    return pids;
  }

 private:
  std::string AwaitSegmentName(const std::filesystem::path& log) {
    constexpr std::string_view kMounted = "mounted ";
    for (const double limit = Now() + 60; Now() < limit; SleepFor(0.02)) {
      servers_.CheckRunning();
      std::ifstream lines(log);
      for (std::string line; std::getline(lines, line);) {
        if (line.starts_with(kMounted) && !lines.eof()) return line.substr(kMounted.size());
      }
    }
    throw std::runtime_error("Mooncake did not mount a segment: " + launch::LogTail(log));
  }

  Servers servers_;
  std::optional<PythonClients> clients_;
};

}  // namespace

std::unique_ptr<System> StartMooncake(const Deployment& deployment, const SharedMemory& memory) {
  return std::make_unique<Mooncake>(deployment, memory);
}

}  // namespace rangewell::bench
