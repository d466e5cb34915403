#include "io/loop_threads.h"

#include <pthread.h>

#include "io/epoll_loop.h"
#include "io/fork_guard.h"

namespace rangewell::io {

LoopThreads::LoopThreads(int count, std::string name) : name_(std::move(name)) {
  for (int i = 0; i < count; ++i) loops_.push_back(std::make_unique<EpollLoop>());
}

LoopThreads::~LoopThreads() { Stop(); }

std::vector<Loop*> LoopThreads::loops() const {
  std::vector<Loop*> loops;
  for (const auto& loop : loops_) loops.push_back(loop.get());
  return loops;
}

void LoopThreads::Start() {
  constexpr size_t kMaxThreadName = 15;
  for (const auto& loop : loops_) {
    std::string name = ("rw-" + name_ + "-" + std::to_string(threads_.size())).substr(0, kMaxThreadName);
    threads_.emplace_back([&loop = *loop, name] {
      pthread_setname_np(pthread_self(), name.c_str());
      loop.Run();
      FreeOpenSslThreadState();
    });
  }
}

void LoopThreads::Stop() {
  for (auto& loop : loops_) loop->Stop();
  for (auto& thread : threads_) thread.join();
  threads_.clear();
}

}  // namespace rangewell::io
