#include "closed/systems/servers.h"

#include <fmt/format.h>

#include "common/must.h"
#include "common/sandbox.h"

namespace rangewell::bench {

uint16_t Servers::ReservePort() {
  const std::string address = Must(ports_.Reserve());
  return std::stoi(address.substr(address.find(':') + 1));
}

std::filesystem::path Servers::Start(launch::Argv argv, const launch::Argv& environment) {
  static int started = 0;
  argv.insert(argv.begin(), environment.begin(), environment.end());
  argv.insert(argv.begin(), "/usr/bin/env");
  logs_.push_back(ScratchFolder() / fmt::format("peer-{}.log", started++));
  processes_.push_back(Must(launch::Process::Start(argv, {.log = logs_.back()})));
  return logs_.back();
}

void Servers::CheckRunning() {
  for (size_t i = 0; i < processes_.size(); ++i) {
    if (!processes_[i].Running()) throw std::runtime_error("a process ended: " + launch::LogTail(logs_[i]));
  }
}

std::vector<pid_t> Servers::pids() const {
  std::vector<pid_t> pids;
  for (const launch::Process& process : processes_) pids.push_back(process.pid());
  return pids;
}

}  // namespace rangewell::bench
