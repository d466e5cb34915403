// Writes a log on a thread of its own, so that a stalled reader or file system holds up no server.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/time.h"

namespace rangewell::monitor {

// Any thread may use it. Its own thread lasts as long as the process, since it may never return from a write.
class LogWriter {
 public:
  // Gives what to write in the place of so many lines that were dropped, or that the log began to refuse.
  using DescribeGap = std::function<std::string(size_t lines)>;

  struct Limits {
    Duration patience;  // How long those who write may wait for the log, in all, in one second.
    size_t queued_bytes;
  };

  // `descriptor` must stay open.
  LogWriter(int descriptor, Limits limits, DescribeGap describe_gap);
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;
  ~LogWriter() { Flush(); }

  // While the log keeps up, the line has been written on return, and so outlasts a kill.
  void Write(std::string_view line) const;
  // Waits briefly for what is queued. A signal handler may call it.
  void Flush() const;

 private:
  struct Queue;
  std::shared_ptr<Queue> queue_;
};

// From now on, the process's log and all else that goes to `stderr` pass through a LogWriter. Call it before
// any other thread starts.
void DecoupleStandardError();

}  // namespace rangewell::monitor
