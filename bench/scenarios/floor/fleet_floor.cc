#include "scenarios/floor/fleet_floor.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <deque>

#include "common/clock.h"
#include "common/must.h"
#include "common/shared_array.h"
#include "common/usage.h"
#include "pool/network.h"
#include "scenarios/floor/bare_programs.h"

namespace rangewell::bench {
namespace {

constexpr uint32_t kMaxClientsPerProcess = 20;
constexpr uint32_t kMaxSocketsPerProcess = 13'000;
constexpr double kWarmUp = 3;  // For connections to leave slow start.

// Children of this process, which end with this object.
class Processes {
 public:
  Processes() = default;
  Processes(const Processes&) = delete;
  ~Processes() {
    for (const pid_t pid : pids_) kill(pid, SIGKILL);
    for (const pid_t pid : pids_) waitpid(pid, nullptr, 0);
  }

  // A body ends only by failing.
  void Start(const std::function<void()>& body) {
    if (const pid_t pid = MustCall(fork(), "start a process"); pid != 0) return pids_.push_back(pid);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setsid();  // As a pool's processes do.
    std::set_terminate([] { _exit(1); });
    [&]() noexcept { body(); }();
  }

  double CpuSeconds() const {
    double total = 0;
    for (const pid_t pid : pids_) {
      if (waitpid(pid, nullptr, WNOHANG) != 0) throw std::runtime_error("a process of the floor ended early");
      total += bench::CpuSeconds(pid);
    }
    return total;
  }

 private:
  std::vector<pid_t> pids_;
};

struct Tally {
  std::atomic<uint32_t> connected = 0;
  std::atomic<uint64_t> reads = 0;
};

// A client's thread, and what wakes it.
struct Caller {
  const int bell = eventfd(0, 0);
  std::atomic<int> due = 0;
};

class Floor {
 public:
  explicit Floor(const Workload& workload) : pool_(workload.pool), seconds_(workload.end - workload.warm_up) {
    const auto count = [&](Kind kind) {
      return static_cast<double>(
          std::ranges::count_if(workload.ops, [&](const Op& op) { return !op.set_up() && op.kind == kind; }));
    };
    reads_per_s_ = count(Kind::kRead) / workload.end;
    puts_per_read_ = count(Kind::kPut) / count(Kind::kRead);
    for (uint32_t host = 0; host < pool_.nodes + pool_.metas; ++host) {
      const NetworkNamespace::Visit visit(&network_.host(host));
      const Socket listener = Socket::Listen(BareClient::kPort, Network::Address(host));
      (host < pool_.nodes ? nodes_ : metas_).Start([&] { ServeBarely(listener); });
    }
    const uint32_t most = std::clamp(kMaxSocketsPerProcess / pool_.nodes, 1U, kMaxClientsPerProcess);
    for (uint32_t first = 0; first < pool_.nodes; first += most)
      clients_.Start([&] { Call(first, std::min(most, pool_.nodes - first)); });
  }

  Report Measure() {
    for (; tally_.connected < pool_.nodes; SleepFor(0.01)) CpuSeconds();  // Which notices a failure.
    SleepFor(kWarmUp);
    const std::array before = CpuSeconds();
    const uint64_t reads_before = tally_.reads;
    const double began = Now();
    SleepFor(seconds_);
    const std::array after = CpuSeconds();
    const auto reads = static_cast<double>(tally_.reads - reads_before);
    const double seconds = Now() - began;
    const auto used = [&](size_t role) { return after[role] - before[role]; };
    return {{"reads_per_s", Ratio(reads, seconds)},
            {"cores_used",
             {{"client", Ratio(used(0), seconds)},
              {"node", Ratio(used(1), seconds)},
              {"meta", Ratio(used(2), seconds)}}},
            {"cpu_us_per_read", Ratio(1e6 * (used(0) + used(1) + used(2)), reads)}};
  }

 private:
  std::array<double, 3> CpuSeconds() const {
    return {clients_.CpuSeconds(), nodes_.CpuSeconds(), metas_.CpuSeconds()};
  }

  // Is the caller of `count` clients.
  [[noreturn]] void Call(uint32_t first, uint32_t count) {
    std::deque<Caller> callers(count);
    for (uint32_t i = 0; i < count; ++i) {
      const NetworkNamespace::Visit visit(&network_.host(first + i));
      std::thread(&Floor::Read, this, first + i, std::ref(callers[i])).detach();
    }
    while (tally_.connected < pool_.nodes) SleepFor(0.01);
    prctl(PR_SET_TIMERSLACK, 1);
    std::minstd_rand random(first + 1);
    std::exponential_distribution gap(reads_per_s_ * count / pool_.nodes);
    for (double due = Now();;) {
      SleepUntil(due += gap(random));
      Caller& caller = callers[random() % count];
      ++caller.due;
      eventfd_write(caller.bell, 1);
    }
  }

  [[noreturn]] void Read(uint32_t host, Caller& caller) {
    BareClient client(host, pool_.nodes, pool_.metas);
    const int poll = epoll_create1(0);
    epoll_event event{.events = EPOLLIN | EPOLLET};
    MustCall(epoll_ctl(poll, EPOLL_CTL_ADD, caller.bell, &event), "watch an eventfd");
    ++tally_.connected;
    while (true) {
      epoll_wait(poll, &event, 1, -1);
      for (; caller.due > 0; --caller.due, ++tally_.reads) client.Read(puts_per_read_);
    }
  }

  const PoolShape pool_;
  const double seconds_;
  double reads_per_s_ = 0;
  double puts_per_read_ = 0;
  const SharedArray<Tally> shared_{1};
  Tally& tally_ = shared_[0];
  const Network network_{/*caps_mbit=*/std::vector<double>(pool_.nodes + pool_.metas)};
  Processes nodes_;
  Processes metas_;
  Processes clients_;
};

}  // namespace

void CompareWithFleetFloor(const Workload& workload, Report& rangewell) {
  Progress("running the floor");
  Report floor = Floor(workload).Measure();
  double cores = 0;
  for (const auto& [role, used] : rangewell["cores_used"].items()) {
    if (role != "benchmark") cores += used.get<double>();
  }
  rangewell["cpu_us_per_read"] = Ratio(1e6 * cores, rangewell["reads_per_s"]);
  floor["rangewell_over_cpu"] = Ratio(rangewell["cpu_us_per_read"], floor["cpu_us_per_read"]);
  rangewell["against"]["floor"] = floor;
}

}  // namespace rangewell::bench
