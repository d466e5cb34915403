#include "pool/network_namespace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "common/must.h"
#include "common/sandbox.h"
#include "launch/process.h"

namespace rangewell::bench {
namespace {

int OpenCurrent() {
  return MustCall(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open a network namespace");
}

}  // namespace

NetworkNamespace::NetworkNamespace() {
  fd_ = OpenCurrent();
  const Visit round_trip(this);
  close(fd_);
  MustCall(EnterNewNetwork() ? 0 : -1, "make a network namespace");
  fd_ = OpenCurrent();
  std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;  // Its chatter would count as traffic.
}

NetworkNamespace::~NetworkNamespace() { close(fd_); }

NetworkNamespace::Visit::Visit(const NetworkNamespace* place) {
  if (place == nullptr) return;
  home_ = OpenCurrent();
  MustCall(setns(place->fd_, CLONE_NEWNET), "enter a network namespace");
}

NetworkNamespace::Visit::~Visit() {
  if (home_ < 0) return;
  setns(home_, CLONE_NEWNET);
  close(home_);
}

void NetworkNamespace::RunScript(const std::string& program, const std::string& option,
                                 const std::string& script) const {
  const std::filesystem::path file = ScratchFolder() / fmt::format("script-{}", gettid());
  std::ofstream(file) << script;
  const std::string found = launch::FindProgram(program).value_or("/usr/sbin/" + program);
  const char* argv[] = {found.c_str(), option.c_str(), file.c_str(), nullptr};
  const Visit visit(this);
  pid_t pid;
  if (posix_spawn(&pid, argv[0], nullptr, nullptr, const_cast<char**>(argv), environ) != 0) {
    throw std::runtime_error("cannot run " + program + "; install it (Debian: iproute2 and nftables)");
  }
  int status = 0;
  waitpid(pid, &status, 0);
  if (status != 0) throw std::runtime_error(program + " failed on:\n" + script.substr(0, 500));
}

std::string NetworkNamespace::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), fd_); }

}  // namespace rangewell::bench
