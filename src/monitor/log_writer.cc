#include "monitor/log_writer.h"

#include <poll.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <mutex>
#include <thread>
#include <utility>

#include "base/time.h"

namespace rangewell::monitor {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kNoWaitingFor = 10s;  // Once the patience is spent.
constexpr Duration kWaitForFlush = 1s;

// What the log refuses is lost, as when its disk is full or its reader has gone.
bool WriteAll(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(descriptor, text.data(), text.size()));
    if (written > 0) {
      text.remove_prefix(written);
    } else if (pollfd room{descriptor, POLLOUT}; written == 0 || errno != EAGAIN || poll(&room, 1, -1) < 0) {
      return false;
    }
  }
  return true;
}

// As many as a pipe keeps whole among those of other processes, and at least one.
std::string_view FirstLines(std::string_view text) {
  const size_t last = text.rfind('\n', PIPE_BUF - 1);
  return text.substr(0, std::min(last == std::string_view::npos ? text.find('\n') : last, text.size()) + 1);
}

}  // namespace

struct LogWriter::Queue {
  explicit Queue(Limits given) : limits(given) {}

  [[noreturn]] void WriteTo(int descriptor, const DescribeGap& describe_gap) {
    bool refusing = false;
    for (std::unique_lock lock(mutex);;) {
      changed.wait(lock, [&] { return !text.empty(); });
      const std::string taken = std::exchange(text, {});
      size_t gap = std::exchange(dropped, 0);
      lock.unlock();
      for (std::string_view rest = taken; !rest.empty();) {
        const std::string_view lines = FirstLines(rest);
        if (!std::exchange(refusing, !WriteAll(descriptor, lines)) && refusing)
          gap += std::ranges::count(lines, '\n');
        rest.remove_prefix(lines.size());
      }
      if (gap > 0) WriteAll(descriptor, describe_gap(gap));
      lock.lock();
      bytes_written += taken.size();
      behind &= !text.empty();
      changed.notify_all();
    }
  }

  void AwaitWritten(std::unique_lock<std::mutex>& lock, uint64_t end) {
    const auto began = Clock::now();
    if (behind || began < wait_again_at) return;
    if (began >= second_began + 1s) second_began = began, waited = {};
    behind = !changed.wait_for(lock, limits.patience - waited, [&] { return bytes_written >= end; });
    // Threads that wait side by side count once.
    const auto now = Clock::now();
    waited += now - std::max(began, std::exchange(waited_until, now));
    if (behind) wait_again_at = now + kNoWaitingFor;
  }

  const Limits limits;
  std::mutex mutex;
  std::condition_variable changed;
  std::string text;
  size_t dropped = 0;   // Lines that came after `text`.
  bool behind = false;  // Somebody has given up waiting, and the log has not caught up since.
  Duration waited{};    // Since `second_began`.
  Clock::time_point second_began;
  Clock::time_point waited_until;
  Clock::time_point wait_again_at;
  std::atomic<uint64_t> bytes_queued = 0;
  std::atomic<uint64_t> bytes_written = 0;
};

LogWriter::LogWriter(int descriptor, Limits limits, DescribeGap describe_gap)
    : queue_(std::make_shared<Queue>(limits)) {
  sigset_t all, before;  // The thread must take none of the signals that the server waits for.
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread(&Queue::WriteTo, queue_, descriptor, std::move(describe_gap)).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void LogWriter::Write(std::string_view line) const {
  Queue& queue = *queue_;
  std::unique_lock lock(queue.mutex);
  if (queue.text.size() >= queue.limits.queued_bytes) return void(++queue.dropped);
  queue.text += line;
  const uint64_t end = queue.bytes_queued += line.size();
  queue.changed.notify_all();
  queue.AwaitWritten(lock, end);
}

void LogWriter::Flush() const {
  const auto deadline = Clock::now() + kWaitForFlush;
  while (queue_->bytes_written < queue_->bytes_queued && Clock::now() < deadline)
    std::this_thread::sleep_for(1ms);
}

// The stream itself is replaced, or a failed check or a last remark would keep the process from ending.
void DecoupleStandardError() {
  constexpr LogWriter::Limits kLimits = {.patience = 50ms, .queued_bytes = size_t{1} << 20};
  static const LogWriter* const kWriter = new LogWriter(STDERR_FILENO, kLimits, [](size_t lines) {
    return fmt::format("{} lines are missing here, since this log was not being read\n", lines);
  });
  const auto write = [](void*, const char* bytes, size_t size) {
    kWriter->Write({bytes, size});
    return static_cast<ssize_t>(size);
  };
  FILE* const stream = fopencookie(nullptr, "w", {.write = write});
  if (stream == nullptr) return;
  std::setvbuf(stream, nullptr, _IOLBF, BUFSIZ);
  const bool coloured = spdlog::sinks::stderr_color_sink_mt().should_color();
  stderr = stream;
  spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::stderr_color_sink_mt>(
      coloured ? spdlog::color_mode::always : spdlog::color_mode::never)};
  std::atexit([] { kWriter->Flush(); });
  std::signal(SIGABRT, [](int) {
    kWriter->Flush();
    std::signal(SIGABRT, SIG_DFL);
    std::raise(SIGABRT);
  });
}

}  // namespace rangewell::monitor
