// Gives each reader a thread, so that a blocking client can stand behind System::Read.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace rangewell::bench {

class ReaderThreads {
 public:
  explicit ReaderThreads(int readers);

  // A job that is handed over from the reader's own thread, as the next read is, costs no wake-up.
  void Run(int reader, std::function<void()> job);

 private:
  struct Worker {
    void Serve(const std::stop_token& stop);

    std::mutex mutex;
    std::condition_variable_any wake;
    std::function<void()> job;
    std::jthread thread{[this](const std::stop_token& stop) { Serve(stop); }};
  };
  std::deque<Worker> workers_;
};

}  // namespace rangewell::bench
