#include "common/sandbox.h"

#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>

#include "common/must.h"
#include "launch/process.h"

namespace rangewell::bench {
namespace {

std::filesystem::path scratch;
pid_t child = 0;

}  // namespace

int RunSandboxed(const std::function<int()>& body) {
  std::string pattern = std::filesystem::temp_directory_path() / "rangewell-bench-XXXXXX";
  MustCall(mkdtemp(pattern.data()) != nullptr ? 0 : -1, "make the folder " + pattern);
  scratch = pattern;
  launch::RaiseOpenFileLimit();
  prctl(PR_SET_CHILD_SUBREAPER, 1);

  child = MustCall(fork(), "start a process");
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::exit(body());
  }
  // Each process of a run dies with its parent, so ending the first ends them all.
  for (const int stop : {SIGINT, SIGTERM, SIGHUP}) std::signal(stop, [](int) { kill(child, SIGKILL); });
  int status = 0;
  waitpid(child, &status, 0);
  for (const int stop : {SIGINT, SIGTERM, SIGHUP}) std::signal(stop, SIG_IGN);
  while (wait(nullptr) > 0) {
  }
  std::filesystem::remove_all(scratch);
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  std::fprintf(stderr, "rangewell-bench: stopped early (%s)\n", strsignal(WTERMSIG(status)));
  return 128 + WTERMSIG(status);
}

const std::filesystem::path& ScratchFolder() { return scratch; }

bool EnterNewNetwork() {
  if (unshare(CLONE_NEWNET) != 0) return false;
  ifreq loopback{};
  std::strcpy(loopback.ifr_name, "lo");
  loopback.ifr_flags = IFF_UP | IFF_LOOPBACK | IFF_RUNNING;
  const int control = MustCall(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket");
  MustCall(ioctl(control, SIOCSIFFLAGS, &loopback), "bring loopback up");
  close(control);
  return true;
}

}  // namespace rangewell::bench
