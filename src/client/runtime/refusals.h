// Ends the calls that are made when a client's threads can no longer run them: as it closes, in a forked
// child, or late in the exit.
#pragma once

#include <atomic>
#include <functional>

namespace rangewell::client {

class Refusals {
 public:
  // Runs `work` on this thread. A `done` may call again, so whatever comes here from inside it runs
  // afterwards. One that retries whatever the answer would never stop, and is dropped after about a million
  // tries.
  void Run(std::function<void()> work);

 private:
  std::atomic<size_t> nested_ = 0;
};

}  // namespace rangewell::client
