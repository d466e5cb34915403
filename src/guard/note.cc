#include "guard/note.h"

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

Status Failure(const std::string& what) {
  return {Code::kUnavailable, "cannot " + what + ": " + std::generic_category().message(errno)};
}

std::string Text(const LogEnd& end) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return fmt::format("{} {} {} {}\n", boot, end.position.term, end.position.index, end.checksum);
}

// The folder is held open, so that one which takes its place is never mistaken for it.
[[noreturn]] void WriteWhenEnded(int lifeline, const std::filesystem::path& log_folder, int note) {
  setsid();
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) std::signal(signal, SIG_IGN);
  int folder = -1;
  for (pollfd ended{.fd = lifeline, .events = POLLIN}; ended.revents == 0;) {
    if (folder < 0) folder = open(log_folder.c_str(), O_RDONLY | O_DIRECTORY);
    poll(&ended, 1, folder < 0 ? kLookForLogEveryMs : -1);
  }
  const auto end = folder >= 0 && fchdir(folder) == 0 ? ReadLogEnd(".") : std::nullopt;
  const std::string text = end ? Text(*end) : "";
  _exit(pwrite(note, text.data(), text.size(), 0) == std::ssize(text) ? 0 : 1);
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
