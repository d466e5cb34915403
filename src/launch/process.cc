#include "launch/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>
#include <sstream>
#include <thread>
#include <utility>

#include "base/time.h"

namespace rangewell::launch {
namespace {

namespace fs = std::filesystem;

// Runs between vfork and exec, in its parent's memory, so it may only make system calls.
[[noreturn]] void BecomeChild(char* const* argv, int log, pid_t parent, bool die_with_parent) {
  setsid();
  if (die_with_parent && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent)) _exit(127);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  closefrom(STDERR_FILENO + 1);  // An inherited pipe or lock would stay open for as long as the pool runs.
  execv(argv[0], argv);
  _exit(127);
}

// A process that has ended but was not reaped keeps its entry in /proc. Its first thread may end before
// the others, and its ports are free only after the last.
bool Gone(pid_t pid) {
  std::ifstream status(fs::path("/proc") / std::to_string(pid) / "status");
  bool ended = false;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:")) ended = line.find("(zombie)") != std::string::npos;
    if (line.starts_with("Threads:")) return ended && std::stoi(line.substr(8)) <= 1;
  }
  return true;
}

// Leaves in `pids` those that are still there after `limit`.
void AwaitGone(std::vector<pid_t>& pids, Duration limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  for (;;) {
    std::erase_if(pids, Gone);
    if (pids.empty() || std::chrono::steady_clock::now() >= deadline) return;
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace

Result<Process> Process::Start(const Argv& argv, const Options& options) {
  const auto failure = [](const std::string& what) {
    return Status(Code::kUnavailable, "cannot " + what + ": " + std::strerror(errno));
  };
  if (access(argv.at(0).c_str(), X_OK) != 0) return failure("run " + argv[0]);
  std::vector<char*> arguments;
  for (const std::string& argument : argv) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);

  const int log = open(options.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (log < 0) return failure("write " + options.log.string());
  const pid_t parent = getpid();
  // A fork would stall the other threads of a large process, such as a benchmark's clients, for up to 100 ms.
  const pid_t pid = vfork();  // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (pid == 0) BecomeChild(arguments.data(), log, parent, options.die_with_parent);
  Result<Process> result = pid < 0 ? Result<Process>(failure("start " + argv[0])) : Process(pid);
  close(log);
  return result;
}

Process::Process(Process&& other) noexcept : pid_(other.pid_), owned_(std::exchange(other.owned_, false)) {}

Process& Process::operator=(Process&& other) noexcept {
  Kill();
  pid_ = other.pid_;
  owned_ = std::exchange(other.owned_, false);
  return *this;
}

Process::~Process() { Kill(); }

void Process::Signal(int signal) {
  if (owned_) kill(pid_, signal);
}

bool Process::Running() {
  if (owned_ && waitpid(pid_, nullptr, WNOHANG) != 0) owned_ = false;
  return owned_;
}

void Process::Kill() {
  if (!std::exchange(owned_, false)) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

fs::path ThisProgram() { return fs::read_symlink("/proc/self/exe"); }

void RaiseOpenFileLimit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

std::optional<fs::path> FindProgram(const std::string& name) {
  const char* path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/local/bin:/usr/bin:/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path candidate = fs::path(folder) / name;
    if (access(candidate.c_str(), X_OK) == 0) return fs::absolute(candidate);
  }
  return std::nullopt;
}

std::vector<pid_t> FindProcesses(const std::vector<Argv>& command_lines) {
  std::vector<pid_t> found;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const pid_t pid = std::atoi(entry.path().filename().c_str());
    if (pid == 0) continue;
    std::ifstream file(entry.path() / "cmdline");
    Argv argv;
    for (std::string argument; std::getline(file, argument, '\0');) argv.push_back(argument);
    if (!argv.empty() && std::ranges::count(command_lines, argv) > 0) found.push_back(pid);
  }
  return found;
}

Status StopProcesses(const std::vector<pid_t>& pids, Duration grace) {
  std::vector<pid_t> left = pids;
  for (const pid_t pid : left) {
    kill(pid, SIGTERM);
    kill(pid, SIGCONT);
  }
  AwaitGone(left, grace);
  for (const pid_t pid : left) kill(pid, SIGKILL);
  AwaitGone(left, 30s);
  if (left.empty()) return {};
  return {Code::kUnavailable, "cannot stop process " + std::to_string(left[0]) + "; is it another user's?"};
}

std::string LogTail(const fs::path& log, size_t lines) {
  std::ifstream file(log);
  std::deque<std::string> last;
  for (std::string line; std::getline(file, line);) {
    last.push_back(line);
    if (last.size() > lines) last.pop_front();
  }
  std::string text;
  for (const std::string& line : last) text += (text.empty() ? "  " : "\n  ") + line;
  return text;
}

}  // namespace rangewell::launch
