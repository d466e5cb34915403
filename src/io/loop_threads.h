// The real side of the seam: each Loop has a thread.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "io/loop.h"

namespace rangewell::io {

class EpollLoop;

// Make this, build the server or client on loops(), Start, and at the end Stop before destroying them:
//
//   LoopThreads threads(4, "node");
//   auto node = node::Node::Start(threads.loops(), config);
//   threads.Start();
//   ...
//   threads.Stop();
class LoopThreads {
 public:
  LoopThreads(int count, std::string name);
  ~LoopThreads();

  std::vector<Loop*> loops() const;
  // Each thread first runs `prepare`, if that is given. One whose callback calls exit() runs `on_exit`,
  // before the program's exit handlers.
  void Start(void (*prepare)() = nullptr, const std::function<void()>& on_exit = nullptr);
  // Waits for the threads, other than the calling one. Callbacks that have not run by then never do.
  void Stop();

 private:
  std::string name_;
  std::vector<std::unique_ptr<EpollLoop>> loops_;
  std::vector<std::thread> threads_;
};

// For a thread that works for moments only. When it wakes it then goes ahead of others that wait for a
// processor, but gets no larger share of one. Kernels before Linux 6.12 ignore it.
void AskForShortTimeSlices();

}  // namespace rangewell::io
