#include "ledger/guard/note.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>

namespace rangewell::guard {
namespace {

constexpr int kLookForLogEveryMs = 10;
constexpr int kFollowLogEveryMs = 100;

Status Failure(const std::string& what) {
  return {Code::kUnavailable, "cannot " + what + ": " + std::generic_category().message(errno)};
}

std::string Text(const LogEnd& end) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return fmt::format("{} {} {} {}\n", boot, end.position.term, end.position.index, end.checksum);
}

bool Write(int note, const std::string& text) {
  return pwrite(note, text.data(), text.size(), 0) == std::ssize(text) &&
         ftruncate(note, std::ssize(text)) == 0;
}

// It stays in the folder, so that one which takes its place is never mistaken for it. And it follows the log
// as that grows, since the files may be overwritten with old ones before etcd is stopped.
[[noreturn]] void WriteWhenEnded(int lifeline, const std::filesystem::path& log_folder, int note) {
  setsid();
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) std::signal(signal, SIG_IGN);
  pollfd ended{.fd = lifeline, .events = POLLIN};
  while (chdir(log_folder.c_str()) != 0) {
    if (poll(&ended, 1, kLookForLogEveryMs) > 0) _exit(0);
  }
  LogReader follower(".");
  do {
    if (const auto end = follower.ReadToEnd()) Write(note, "running: " + Text(*end));
  } while (poll(&ended, 1, kFollowLogEveryMs) <= 0);
  const auto end = LogReader(".").ReadToEnd();
  _exit(Write(note, end && end == follower.ReadToEnd() ? Text(*end) : "") ? 0 : 1);
}

}  // namespace

Result<Note> Note::Open(const std::filesystem::path& path) {
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (file < 0 || flock(file, LOCK_EX) != 0) return Failure("use " + path.string());
  return Note(file);
}

bool Note::VouchesFor(const std::optional<LogEnd>& end) const {
  std::string text(256, '\0');
  text.resize(std::max<ssize_t>(pread(file_, text.data(), text.size(), 0), 0));
  return text.starts_with("vote") || (end && text == Text(*end));
}

Status Note::Renew(const std::filesystem::path& log_folder) const {
  std::array<int, 2> lifeline{};
  if (ftruncate(file_, 0) != 0 || pipe(lifeline.data()) != 0) return Failure("clear the note");
  const pid_t child = fork();
  if (child < 0) return Failure("fork");
  close(lifeline[child == 0 ? 1 : 0]);
  if (child == 0) WriteWhenEnded(lifeline[0], log_folder, file_);
  return {};
}

}  // namespace rangewell::guard
