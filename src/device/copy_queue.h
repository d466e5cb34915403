// Runs copies in one direction on a few streams of a device, each with a thread that waits for it. While one
// stream is being given work or is scattering, the others keep the bus busy.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "device/device.h"
#include "io/loop.h"

namespace rangewell::device {

class CopyQueue {
 public:
  using Copy = std::function<Status(Stream&)>;

  // Results are delivered on `loop`.
  CopyQueue(io::Loop& loop, std::vector<std::unique_ptr<Stream>> streams);

  // Copies start in the order given, and may end in any. When `done` runs, none of these is under way. Those
  // that have not begun by the deadline are dropped.
  void Submit(Copy copy, Time deadline, std::function<void(Status)> done);

 private:
  struct Job {
    Copy copy;
    Time deadline;
    std::function<void(Status)> done;
  };

  void Serve(Stream& stream, const std::stop_token& stop);

  io::Loop& loop_;
  std::mutex mutex_;
  std::condition_variable_any submitted_;
  std::deque<Job> jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace rangewell::device
