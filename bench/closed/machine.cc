#include "closed/machine.h"

#include <sched.h>

#include <algorithm>

#include "common/clock.h"
#include "common/must.h"
#include "common/sandbox.h"
#include "launch/process.h"

namespace rangewell::bench {
namespace {

void RouteWithCubic() {
  const auto ip = launch::FindProgram("ip");
  if (!ip) return;
  auto process = Must(launch::Process::Start(
      {*ip, "route", "replace", "local", "127.0.0.1", "dev", "lo", "table", "local", "congctl", "cubic"},
      {}));
  while (process.Running()) SleepFor(0.002);
}

}  // namespace

Machine ClaimMachine() {
  cpu_set_t allowed;
  MustCall(sched_getaffinity(0, sizeof allowed, &allowed), "list the cores");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  const auto border = cores.end() - cores.size() * 3 / 8;
  Machine machine{.system_cores = {cores.begin(), border},
                  .checker_cores = {border == cores.end() ? cores.begin() : border, cores.end()},
                  .own_network = EnterNewNetwork()};
  if (machine.own_network) RouteWithCubic();
  RunOn(machine.system_cores);
  return machine;
}

void RunOn(const std::vector<int>& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  MustCall(sched_setaffinity(0, sizeof set, &set), "choose cores");
}

int DefaultNodeThreads(const Machine& machine) {
  return std::clamp<int>(machine.system_cores.size() / 2, 1, 8);
}

}  // namespace rangewell::bench
